package dev.pulsecache.postgres;

import dev.pulsecache.protocol.UnsavedReason;

/** Ends the tracking of a statement, which then runs uncached. It never reaches the application. */
final class UncacheableException extends Exception {
  final UnsavedReason reason;
  final String detail;

  UncacheableException(UnsavedReason reason, String detail) {
    super(detail, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
    this.reason = reason;
    this.detail = detail;
  }
}
