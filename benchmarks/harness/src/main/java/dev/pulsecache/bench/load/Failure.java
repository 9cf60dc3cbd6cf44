package dev.pulsecache.bench.load;

/** Why a request did not succeed. */
public enum Failure {
  /** Status 503: it had no effect. */
  REFUSED,
  /** Status 504. */
  OUTCOME_UNKNOWN,
  /** Another status than 200, or a malformed response. */
  BAD_RESPONSE,
  /** The connection closed before the response. */
  DISCONNECTED,
  /** No response came within the client's timeout. */
  TIMEOUT,
  /** No connection to a gateway was available: it had no effect. */
  NOT_SENT;

  boolean mayHaveTakenEffect() {
    return this != REFUSED && this != NOT_SENT;
  }
}
