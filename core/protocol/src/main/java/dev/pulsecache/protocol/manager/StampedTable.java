package dev.pulsecache.protocol.manager;

import dev.pulsecache.protocol.table.RecordTable;

/**
 * Records whose first field is a stamp: a generation, suspension flags and a state. A slot never
 * has the same generation twice, so a stale reference to a reused slot is always recognized.
 */
@SuppressWarnings("EnumOrdinal") // A stamp holds its state's ordinal.
class StampedTable<S extends Enum<S> & RecordState<S>> extends RecordTable {
  /**
   * R20: an entry that its grantor has suspended, or a result with an edge to a suspended entry.
   */
  static final int SUSPENDED_BY_INPUT = 1 << 3;

  /** R20: an entry whose link may not be in R5's minimum. */
  static final int SUSPENDED_BY_LINK = 1 << 4;

  static final int SUSPENSION_MASK = SUSPENDED_BY_INPUT | SUSPENDED_BY_LINK;

  private static final int FREE_ORDINAL = 0;
  private static final int VALID_ORDINAL = 1;
  private static final int STAMP = 0;
  private static final int STATE_MASK = (1 << 3) - 1;
  private static final int GENERATION_SHIFT = 5;

  private final Manager manager;
  private final S[] states;

  /** Bit n of element m is set if state m may change to state n. */
  private final int[] legalTransitions;

  StampedTable(int width, Manager manager, S[] states) {
    super(width);
    this.manager = manager;
    manager.budget.addTable(this);
    this.states = states;
    this.legalTransitions = new int[states.length];
    for (S state : states) {
      for (S next : states) {
        legalTransitions[state.ordinal()] |= state.canTransitionTo(next) ? 1 << next.ordinal() : 0;
      }
    }
  }

  final S getState(int slot) {
    return states[get(slot, STAMP) & STATE_MASK];
  }

  final int getGeneration(int slot) {
    return get(slot, STAMP) >>> GENERATION_SHIFT;
  }

  /** Returns the stamp that the record in {@code slot} has while it is valid and not suspended. */
  final int getValidStamp(int slot) {
    return (getGeneration(slot) << GENERATION_SHIFT) | VALID_ORDINAL;
  }

  final boolean isValid(int slot) {
    return (get(slot, STAMP) & STATE_MASK) == VALID_ORDINAL;
  }

  final int getSuspensionFlags(int slot) {
    return get(slot, STAMP) & SUSPENSION_MASK;
  }

  final void setSuspensionFlags(int slot, int flags) {
    setStamp(slot, (get(slot, STAMP) & ~SUSPENSION_MASK) | flags);
  }

  /** The only way in which a record changes its state. An illegal change stops the manager. */
  final void transitionTo(int slot, S next) {
    int stamp = get(slot, STAMP);
    int current = stamp & STATE_MASK;
    if ((legalTransitions[current] & (1 << next.ordinal())) == 0) {
      throw new IllegalStateException(
          "%s of slot %d cannot change from %s to %s"
              .formatted(next.getDeclaringClass().getSimpleName(), slot, states[current], next));
    }
    if (manager.transitionListener != null) {
      manager.transitionListener.accept(states[current], next);
    }
    setStamp(
        slot,
        next.ordinal() == FREE_ORDINAL
            ? (getGeneration(slot) + 1) << GENERATION_SHIFT
            : (stamp & ~STATE_MASK) | next.ordinal());
  }

  void setStamp(int slot, int stamp) {
    set(slot, STAMP, stamp);
  }

  @Override
  public void free(int slot) {
    transitionTo(slot, states[FREE_ORDINAL]);
    if (get(slot, STAMP) < 0) {
      retire(); // Its generations are used up.
    } else {
      super.free(slot);
    }
  }
}
