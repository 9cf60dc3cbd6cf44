package dev.pulsecache.protocol.manager;

import dev.pulsecache.protocol.Clock;
import dev.pulsecache.protocol.FillCause;
import dev.pulsecache.protocol.Revocation;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds the {@link FillCause} of each save, at no cost to hits. Manager's thread only.
 *
 * <p>A removed result leaves a tombstone of two bytes in a direct-mapped table: its cause, and a
 * fingerprint of its key. A displaced tombstone makes a call count as new. The written keys are in
 * a smaller table, so only the more recent tombstones have one.
 */
public final class FillHistory {
  private static final int BUDGET_BYTES_PER_TOMBSTONE = 256;
  private static final int MAX_TOMBSTONE_COUNT = 1 << 20;
  private static final int TOMBSTONES_PER_KEY = 32;
  private static final int CAUSE_BITS = 4;
  private static final int CAUSE_MASK = (1 << CAUSE_BITS) - 1;
  private static final int SAMPLES_PER_ENDPOINT = 16;
  private static final long SAMPLE_RETENTION_NS = 15_000_000_000L;
  private static final FillCause[] CAUSES = FillCause.values();

  /** One save of {@code endpoint} that a write of {@code key} has caused. */
  @SuppressWarnings("ArrayRecordComponent") // The key is shared, not copied.
  public record WriteSample(String endpoint, byte[] key, long timeNs) {}

  private final Map<String, Deque<WriteSample>> samplesByEndpoint = new HashMap<>();
  private final char[] tombstones;
  private final int[] callHashes;
  private final byte[] @Nullable [] writtenKeys;

  FillHistory(long budgetBytes) {
    int tombstoneCount =
        Integer.highestOneBit(
            Math.clamp(
                budgetBytes / BUDGET_BYTES_PER_TOMBSTONE, TOMBSTONES_PER_KEY, MAX_TOMBSTONE_COUNT));
    tombstones = new char[tombstoneCount];
    callHashes = new int[tombstoneCount / TOMBSTONES_PER_KEY];
    writtenKeys = new byte[callHashes.length][];
  }

  /** Records why {@code result} can serve no further hit. */
  @SuppressWarnings("EnumOrdinal") // Ordinals are stored within this class only.
  void recordRemoval(CachedResponse result, Clock clock) {
    int hash = result.getKey().hashCode();
    Revocation revocation = result.getRevocation();
    FillCause cause = revocation.cause();
    if (result.expiry != null && result.expiry.hasPassed(clock)) {
      cause = isShadow(result) ? FillCause.SHADOW : FillCause.EXPIRED;
    }
    tombstones[hash & (tombstones.length - 1)] =
        (char) (getFingerprint(hash) | (cause.ordinal() + 1));
    if (cause == FillCause.WRITTEN) {
      callHashes[hash & (callHashes.length - 1)] = hash;
      writtenKeys[hash & (callHashes.length - 1)] = revocation.key();
    }
  }

  /** Returns why {@code result} had to be computed. The removal of its predecessor is recorded. */
  FillCause recordFill(CachedResponse result, long nowNs) {
    if (isShadow(result)) {
      return FillCause.SHADOW;
    }
    int hash = result.getKey().hashCode();
    int tombstone = tombstones[hash & (tombstones.length - 1)];
    if (tombstone == 0 || (tombstone & ~CAUSE_MASK) != getFingerprint(hash)) {
      return FillCause.NEW;
    }
    FillCause cause = CAUSES[(tombstone & CAUSE_MASK) - 1];
    int keyIndex = hash & (callHashes.length - 1);
    byte[] key =
        cause == FillCause.WRITTEN && callHashes[keyIndex] == hash ? writtenKeys[keyIndex] : null;
    if (key != null) {
      addSample(new WriteSample(result.endpoint, key, nowNs));
    }
    return cause;
  }

  List<WriteSample> listWriteSamples(long nowNs) {
    return samplesByEndpoint.values().stream()
        .flatMap(Deque::stream)
        .filter(sample -> nowNs - sample.timeNs < SAMPLE_RETENTION_NS)
        .toList();
  }

  private void addSample(WriteSample sample) {
    Deque<WriteSample> samples =
        samplesByEndpoint.computeIfAbsent(sample.endpoint, _ -> new ArrayDeque<>());
    if (samples.size() == SAMPLES_PER_ENDPOINT) {
      samples.removeFirst();
    }
    samples.addLast(sample);
  }

  private static boolean isShadow(CachedResponse result) {
    return result.expiry != null && result.expiry.monotonicNs() == Deadlines.EXPIRED;
  }

  private static int getFingerprint(int hash) {
    return (hash >>> Character.SIZE) & ~CAUSE_MASK;
  }
}
