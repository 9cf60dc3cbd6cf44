package dev.pulsecache.protocol.manager;

/** The state of a grant at its grantor. An acknowledgement, a release or a timeout frees it. */
enum GrantState implements RecordState<GrantState> {
  FREE,
  VALID,
  /** A probe is unanswered. {@code KEEP} makes it valid again (R14). */
  PROBED,
  /** An invalidation is unanswered (R2, R7). */
  INVALIDATED;

  @Override
  public boolean canTransitionTo(GrantState next) {
    return switch (this) {
      case FREE -> next == VALID;
      case VALID -> next != VALID;
      case PROBED -> next != PROBED;
      case INVALIDATED -> next == FREE;
    };
  }
}
