package dev.pulsecache.protocol;

/**
 * Records whose first field is a stamp: a generation and a state. A slot never has the same
 * generation twice, so a stale reference to a reused slot is always recognized.
 */
class StampedTable extends RecordTable {
  static final int FREE = 0;
  static final int VALID = 1;

  private static final int STAMP = 0;
  private static final int STATE_BITS = 3;
  private static final int STATE_MASK = (1 << STATE_BITS) - 1;

  StampedTable(int width) {
    super(width);
  }

  final int getState(int slot) {
    return get(slot, STAMP) & STATE_MASK;
  }

  final int getGeneration(int slot) {
    return get(slot, STAMP) >>> STATE_BITS;
  }

  /** Returns the stamp that the record in {@code slot} has when it is in {@code state}. */
  final int getStamp(int slot, int state) {
    return (get(slot, STAMP) & ~STATE_MASK) | state;
  }

  final void setState(int slot, int state) {
    setStamp(slot, getStamp(slot, state));
  }

  void setStamp(int slot, int stamp) {
    set(slot, STAMP, stamp);
  }

  @Override
  void free(int slot) {
    int nextStamp = (getGeneration(slot) + 1) << STATE_BITS;
    setStamp(slot, nextStamp);
    if (nextStamp < 0) {
      retire();
    } else {
      super.free(slot);
    }
  }
}
