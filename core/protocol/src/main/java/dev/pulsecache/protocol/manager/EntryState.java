package dev.pulsecache.protocol.manager;

/**
 * The state of an entry at its holder. Only {@link #VALID} can be served, and none returns to it.
 */
enum EntryState implements RecordState<EntryState> {
  FREE,
  VALID,
  /** Its grantor awaits the answer to a probe (R14). */
  PROBED,
  /** Tracked for the sake of dependents that survived a probe. */
  KEPT,
  /** The holder gave it up, and releases it when its dependents are freed (R12). */
  RELEASING,
  /** Its grantor awaits the acknowledgement, which follows when its dependents are freed (R3). */
  INVALIDATED,
  /** Acknowledged or released. Its memory is reclaimed later. */
  DEAD;

  @Override
  public boolean canTransitionTo(EntryState next) {
    return switch (this) {
      case FREE -> next == VALID;
      case VALID, KEPT ->
          next == PROBED || next == RELEASING || next == INVALIDATED || next == DEAD;
      case PROBED -> next == KEPT || next == INVALIDATED || next == DEAD;
      case RELEASING -> next == RELEASING || next == INVALIDATED || next == DEAD;
      case INVALIDATED -> next == INVALIDATED || next == DEAD;
      case DEAD -> next == FREE;
    };
  }
}
