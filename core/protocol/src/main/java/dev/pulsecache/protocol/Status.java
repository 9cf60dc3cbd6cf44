package dev.pulsecache.protocol;

/** The outcome of a request. The body of any response but {@code OK} is a UTF-8 message. */
public enum Status {
  OK,
  /** The handler reported that the requested entity does not exist. */
  NOT_FOUND,
  /** The request is malformed. It had no effect. */
  INVALID_REQUEST,
  UNKNOWN_ENDPOINT,
  /** The application rejected the request, for example for insufficient stock. */
  REJECTED,
  /** The handler threw an exception. */
  FAILED,
  /** Admission control shed the request. It had no effect. */
  OVERLOADED,
  /** The callee or a dependency is draining or unreachable. The request had no effect. */
  UNAVAILABLE,
  /** The store replica does not lead its shard. The body names the leader, if known. */
  NOT_LEADER,
  /** The request timed out or lost its link. A write may have taken effect wholly or partly. */
  OUTCOME_UNKNOWN,
  /** The shard cannot deduplicate this write's id. The body is its session generation, an i64. */
  SESSION_EXPIRED,
  /** The application did not accept the caller's credentials. */
  UNAUTHENTICATED,
  /** The application does not allow the caller to make this request. */
  FORBIDDEN,
  /** The application did not accept the values of a well-formed request. */
  UNPROCESSABLE,
  /** A key, value, batch or response is above its size limit. The request had no effect. */
  LIMIT_EXCEEDED,
  /** The shard does not serve the partition. The body is its map, or empty during a move. */
  WRONG_SHARD;

  /** Returns whether a response with this status may be saved. */
  public boolean isCacheable() {
    return this == OK || this == NOT_FOUND;
  }

  /** Returns whether this is an answer with which the application refuses a request. */
  public boolean isRefusal() {
    return this == REJECTED
        || this == UNAUTHENTICATED
        || this == FORBIDDEN
        || this == UNPROCESSABLE;
  }
}
