package dev.pulsecache.protocol;

import org.jspecify.annotations.Nullable;

/**
 * Why a response was not saved. A result inherits the reason of an unsaved dependency. The names
 * appear in metrics and {@code Cache-Status}, so a rename breaks users.
 */
public enum UnsavedReason {
  /** The request was a write or did not ask for a save. */
  NOT_REQUESTED,
  /** A handler declared itself nondeterministic. Callers never share such an outcome (R11). */
  NONDETERMINISTIC,
  /** A handler read from a source that the protocol does not track. Never shared either. */
  UNTRACKED_INPUT,
  /** A handler failed, or consumed an error or a timeout. */
  ERROR,
  /** A dependency was invalidated or evicted while the handler ran (R1). */
  INVALIDATED,
  /** A write barrier blocks a store key (R4). */
  WRITE_IN_PROGRESS,
  /** A dependency's link is late, or its lease is behind the lease limit (R6, R9). */
  LEASE_BEHIND,
  /** The result is above {@code max_height}. */
  TOO_HIGH,
  /** A memory budget is exhausted (R12). */
  OUT_OF_BUDGET,
  /** The instance is draining, caching is switched off, or the outcome had expired. */
  DISABLED,
  /** The store did not answer, so a database was read without grants. */
  STORE_UNAVAILABLE,
  /** A SQL statement read a table that is not tracked. */
  UNTRACKED_TABLE,
  /** A SQL statement called a function that may read more than its arguments. */
  UNTRACKED_FUNCTION,
  /** A SQL statement was a write, or its dependencies cannot be derived. */
  UNTRACKED_STATEMENT,
  /** Grants do not protect the database session, such as one on a standby. */
  UNTRACKED_SESSION,
  /** The database is detached, belongs to another cluster, or lacks the current schema. */
  DATABASE_DETACHED,
  /** A sidecar's path is not cacheable. This and the following are new in wire version 3. */
  ROUTE,
  /** A sidecar's response has no tracked input, and its path is not constant. */
  NO_TRACKED_INPUT,
  /** A sidecar's response is not marked with the version that its application has declared. */
  UNMARKED_RESPONSE,
  /** An HTTP request has credentials, and the response does not permit a shared cache. */
  CREDENTIALS,
  /** An HTTP request has {@code Cache-Control: no-store} or {@code no-cache}. */
  REQUEST_DIRECTIVE,
  /**
   * An HTTP response has {@code no-store}, {@code no-cache}, {@code private} or {@code Vary: *}.
   */
  RESPONSE_DIRECTIVE,
  SET_COOKIE,
  STALE_ON_ARRIVAL,
  /** An HTTP status code is cacheable only with an explicit lifetime. */
  STATUS_CODE;

  /** Returns whether several callers may share an outcome with this reason. */
  public boolean isShareable() {
    return this != NONDETERMINISTIC && !isUntrackedInput();
  }

  /**
   * Returns the reason of an outcome that loses its {@code expiry} by being unsaved. If that has
   * passed, as in shadow mode, the reason must keep callers from sharing the outcome (R11).
   */
  public UnsavedReason applyExpiry(@Nullable Expiry expiry, Clock clock) {
    return expiry != null && this != ERROR && isShareable() && expiry.hasPassed(clock)
        ? DISABLED
        : this;
  }

  /**
   * Returns whether this is {@link #UNTRACKED_INPUT} or one of its specific forms, which end the
   * enum.
   */
  public boolean isUntrackedInput() {
    return this == UNTRACKED_INPUT || compareTo(STORE_UNAVAILABLE) >= 0;
  }
}
