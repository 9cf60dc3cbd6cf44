package dev.pulsecache.postgres;

import dev.pulsecache.protocol.UnsavedReason;

/** Why a result that reads PostgreSQL is not cached. */
public enum UncacheableReason {
  UNTRACKED_TABLE(UnsavedReason.UNTRACKED_TABLE),
  UNTRACKED_FUNCTION(UnsavedReason.UNTRACKED_FUNCTION),
  UNTRACKED_STATEMENT(UnsavedReason.UNTRACKED_STATEMENT),
  UNTRACKED_SESSION(UnsavedReason.UNTRACKED_SESSION),
  DATABASE_DETACHED(UnsavedReason.DATABASE_DETACHED),
  STORE_UNAVAILABLE(UnsavedReason.STORE_UNAVAILABLE),
  /** A JDBC call failed, and the application may have caught that and returned a fallback. */
  SQL_ERROR(UnsavedReason.ERROR);

  private final UnsavedReason unsavedReason;

  UncacheableReason(UnsavedReason unsavedReason) {
    this.unsavedReason = unsavedReason;
  }

  public UnsavedReason getUnsavedReason() {
    return unsavedReason;
  }
}
