package dev.pulsecache.spring.method;

import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.random.RandomGenerator;

/**
 * Decides before a run whether tracking its queries is likely to pay off. Thread-safe; a race only
 * loses an update. See journal/spring-cost.md.
 *
 * <p>Tracking costs about what one hit saves. So each recent key has a balance, which a hit
 * increments and a tracked run decrements. With a negative balance, only a random sample of the
 * key's runs is tracked. The endpoint has a balance too. While that is negative, a key needs more
 * than its initial balance.
 */
final class TrackingBudget {
  private static final int MIN_KEY_BALANCE = -1;
  private static final int INITIAL_KEY_BALANCE = 8;
  private static final int MAX_KEY_BALANCE = 16;
  private static final int MIN_ENDPOINT_BALANCE = -256;
  private static final int MAX_ENDPOINT_BALANCE = 4096;
  private static final int KEY_SAMPLING_INTERVAL = 16;
  private static final int ENDPOINT_SAMPLING_INTERVAL = 64;
  private static final int SLOT_COUNT = 1 << 14;

  private final AtomicInteger endpointBalance = new AtomicInteger(MAX_ENDPOINT_BALANCE);

  /** Each has a key's fingerprint in its upper 24 bits, and its balance in the lower 8. */
  private final AtomicIntegerArray slots = new AtomicIntegerArray(SLOT_COUNT);

  /** {@code key} is a digest of at least 8 bytes. */
  boolean shouldTrack(byte[] key, RandomGenerator random) {
    int balance = getBalance(key);
    return endpointBalance.get() >= 0
        ? balance >= 0 || random.nextInt(KEY_SAMPLING_INTERVAL) == 0
        : balance > INITIAL_KEY_BALANCE || random.nextInt(ENDPOINT_SAMPLING_INTERVAL) == 0;
  }

  void recordHit(byte[] key) {
    addToBalances(key, 1);
  }

  void recordTrackedRun(byte[] key) {
    addToBalances(key, -1);
  }

  private int getBalance(byte[] key) {
    int slot = slots.get(getSlotIndex(key));
    return (slot & ~0xff) == getFingerprint(key) ? (byte) slot : INITIAL_KEY_BALANCE;
  }

  /** Writes only changed values, so that the hits of a popular key share no written cache line. */
  private void addToBalances(byte[] key, int amount) {
    int balance = Math.clamp((long) getBalance(key) + amount, MIN_KEY_BALANCE, MAX_KEY_BALANCE);
    int slot = getFingerprint(key) | (balance & 0xff);
    if (slot != slots.get(getSlotIndex(key))) {
      slots.set(getSlotIndex(key), slot);
    }
    int oldTotal = endpointBalance.get();
    int newTotal = Math.clamp((long) oldTotal + amount, MIN_ENDPOINT_BALANCE, MAX_ENDPOINT_BALANCE);
    if (newTotal != oldTotal) {
      endpointBalance.set(newTotal);
    }
  }

  private static int getSlotIndex(byte[] key) {
    return ByteBuffer.wrap(key).getInt(0) & (SLOT_COUNT - 1);
  }

  private static int getFingerprint(byte[] key) {
    return ByteBuffer.wrap(key).getInt(Integer.BYTES) & ~0xff;
  }
}
