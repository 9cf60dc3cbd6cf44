package dev.pulsecache.bridge;

import dev.pulsecache.protocol.UnsavedReason;

/** Why an application's response to a read is not cached, in more detail than its callers get. */
public enum UncachedReason {
  /** The path is not cacheable. */
  ROUTE(UnsavedReason.UNTRACKED_INPUT),
  /** The response has no tracked input, and its path is not constant. */
  NO_TRACKED_INPUT(UnsavedReason.UNTRACKED_INPUT),
  /** No visible process listens on the port, so a restart would go unnoticed. */
  UNOBSERVABLE_APPLICATION(UnsavedReason.UNTRACKED_INPUT),
  /** The request has credentials, and the response does not permit a shared cache to store it. */
  CREDENTIALS(UnsavedReason.UNTRACKED_INPUT),
  /** The request has {@code Cache-Control: no-store} or {@code no-cache}. */
  REQUEST_DIRECTIVE(UnsavedReason.NONDETERMINISTIC),
  /** The response has {@code no-store}, {@code no-cache}, {@code private} or {@code Vary: *}. */
  RESPONSE_DIRECTIVE(UnsavedReason.NONDETERMINISTIC),
  SET_COOKIE(UnsavedReason.NONDETERMINISTIC),
  /** The response was stale on arrival. */
  EXPIRED(UnsavedReason.NONDETERMINISTIC),
  /** The status code is cacheable only with an explicit lifetime. */
  STATUS_CODE(UnsavedReason.NONDETERMINISTIC),
  /** The status code is an error other than 404 and 410. */
  ERROR_STATUS_CODE(UnsavedReason.ERROR);

  private final UnsavedReason unsavedReason;

  UncachedReason(UnsavedReason unsavedReason) {
    this.unsavedReason = unsavedReason;
  }

  public UnsavedReason getUnsavedReason() {
    return unsavedReason;
  }
}
