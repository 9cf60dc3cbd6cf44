package dev.pulsecache.postgres;

/** Ends the tracking of a statement, which then runs uncached. It never reaches the application. */
final class UncacheableException extends Exception {
  final UncacheableReason reason;
  final String detail;

  UncacheableException(UncacheableReason reason, String detail) {
    super(detail, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
    this.reason = reason;
    this.detail = detail;
  }
}
