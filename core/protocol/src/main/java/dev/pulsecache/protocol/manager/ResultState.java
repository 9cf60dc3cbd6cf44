package dev.pulsecache.protocol.manager;

/**
 * The state of a result at its grantor. Only {@link #VALID} can be served, and none returns to it.
 */
enum ResultState implements RecordState<ResultState> {
  FREE,
  VALID,
  /** A write changed its output. It tracks only the kept grants (R14). */
  SUPERSEDED,
  /** Every grant has been invalidated, and some are not acknowledged yet (R2). */
  REVOKING,
  /** Freed, in the protocol's terms. Its memory is reclaimed later. */
  DEAD;

  @Override
  public boolean canTransitionTo(ResultState next) {
    return switch (this) {
      case FREE -> next == VALID;
      case VALID, SUPERSEDED -> next == SUPERSEDED || next == REVOKING || next == DEAD;
      case REVOKING -> next == DEAD;
      case DEAD -> next == FREE;
    };
  }
}
