package dev.pulsecache.runtime.call;

import dev.pulsecache.protocol.CallKey;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a miss of one endpoint is worth saving when no caller's result needs it. Every
 * miss is, until the endpoint turns out to have almost no hits. From then on only a key that has
 * missed before is saved, as with TinyLFU's doorkeeper, so a wrong verdict costs one more miss per
 * key and corrects itself. Event loop only. See journal/adaptive-admission.md.
 */
public final class ReuseFilter {
  private static final int WINDOW_MISS_COUNT = 4096;
  private static final int MIN_WINDOW_HIT_COUNT = WINDOW_MISS_COUNT / 32;
  private static final int INDEX_BITS = 17;
  private static final int SAMPLE_BITS = 5;

  private final CallCounters counters;
  private long windowStartHitCount;
  private int missCount;

  /** The remaining hash bits of recently missed keys, or null while every miss is saved. */
  private short @Nullable [] fingerprints;

  /** The same for one key in 32, so that it detects reuse at 32 times the distance. */
  private short @Nullable [] sampledFingerprints;

  private int sampledRepeatCount;

  public ReuseFilter(CallCounters counters) {
    this.counters = counters;
  }

  /** Records a miss and returns whether to save its response. */
  public boolean admitMiss(CallKey key) {
    if (++missCount == WINDOW_MISS_COUNT) {
      finishWindow();
    }
    if (sampledFingerprints != null
        && (key.hashCode() >>> (Integer.SIZE - SAMPLE_BITS)) == 0
        && recordKey(sampledFingerprints, key)) {
      sampledRepeatCount++;
    }
    return fingerprints == null || recordKey(fingerprints, key);
  }

  /** Returns whether {@code key} was already recorded. */
  private static boolean recordKey(short[] fingerprints, CallKey key) {
    int index = key.hashCode() & (fingerprints.length - 1);
    short previous = fingerprints[index];
    fingerprints[index] = (short) ~(key.hashCode() >>> INDEX_BITS); // Never zero, the empty value.
    return fingerprints[index] == previous;
  }

  private void finishWindow() {
    long hitCount = counters.getHitCount();
    long reuseCount = hitCount - windowStartHitCount + (sampledRepeatCount << SAMPLE_BITS);
    if (reuseCount >= MIN_WINDOW_HIT_COUNT) {
      fingerprints = null;
    } else if (fingerprints == null) {
      fingerprints = new short[1 << INDEX_BITS];
      if (sampledFingerprints == null) {
        sampledFingerprints = new short[1 << INDEX_BITS];
      }
    }
    windowStartHitCount = hitCount;
    missCount = 0;
    sampledRepeatCount = 0;
  }
}
