package dev.pulsecache.postgres.jdbc;

import dev.pulsecache.protocol.UnsavedReason;

/** Ends the tracking of a statement, which then runs uncached. It never reaches the application. */
public final class UncacheableException extends Exception {
  public final UnsavedReason reason;
  public final String detail;

  public UncacheableException(UnsavedReason reason, String detail) {
    super(detail, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
    this.reason = reason;
    this.detail = detail;
  }
}
