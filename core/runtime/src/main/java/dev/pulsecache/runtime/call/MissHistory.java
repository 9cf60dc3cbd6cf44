package dev.pulsecache.runtime.call;

/**
 * Remembers when keys last missed, by hash. It is direct-mapped, so a key displaces an older one,
 * and it grows with the number of misses. Time is counted in misses.
 */
final class MissHistory {
  static final int NEVER = Integer.MAX_VALUE;

  private static final int MIN_SLOT_COUNT = 1 << 10;
  private static final int MAX_SLOT_COUNT = 1 << 16;

  // Fields of a slot. A time of 0 means none.
  private static final int HASH = 0;
  private static final int LAST_TIME = 1;
  private static final int EARLIER_TIME = 2;
  private static final int WIDTH = 3;

  private int[] slots = new int[MIN_SLOT_COUNT * WIDTH];
  private int time;

  /** Returns the misses since the last miss of {@code hash}, or {@link #NEVER}. */
  int getLastDistance(int hash) {
    return getDistance(hash, LAST_TIME);
  }

  /** Returns the misses since the last but one miss of {@code hash}, or {@link #NEVER}. */
  int getEarlierDistance(int hash) {
    return getDistance(hash, EARLIER_TIME);
  }

  private int getDistance(int hash, int field) {
    int offset = getOffset(hash);
    return slots[offset + HASH] != hash || slots[offset + field] == 0
        ? NEVER
        : (time - slots[offset + field]) & Integer.MAX_VALUE;
  }

  void recordMiss(int hash) {
    if (++time * 2 * WIDTH == slots.length && slots.length < MAX_SLOT_COUNT * WIDTH) {
      int[] oldSlots = slots;
      slots = new int[2 * oldSlots.length];
      for (int offset = 0; offset < oldSlots.length; offset += WIDTH) {
        if (oldSlots[offset + LAST_TIME] != 0) {
          System.arraycopy(oldSlots, offset, slots, getOffset(oldSlots[offset + HASH]), WIDTH);
        }
      }
    }
    int offset = getOffset(hash);
    slots[offset + EARLIER_TIME] = slots[offset + HASH] == hash ? slots[offset + LAST_TIME] : 0;
    slots[offset + LAST_TIME] = time;
    slots[offset + HASH] = hash;
  }

  private int getOffset(int hash) {
    return (hash & (slots.length / WIDTH - 1)) * WIDTH;
  }
}
