package dev.pulsecache.api;

import java.util.EnumSet;
import java.util.Set;

/** A call that did not succeed. Uncaught, it becomes the outcome of the calling handler. */
public class ServiceException extends RuntimeException {
  /** What happened to the call. */
  public enum Kind {
    /** The callee threw {@link NotFoundException}. */
    NOT_FOUND,
    /** The callee or an update function threw {@link RejectedException}. */
    REJECTED,
    /** The callee threw another exception, or could not accept the request. Nothing was written. */
    FAILED,
    /** The callee or one of its dependencies shed the request. Nothing was written. */
    OVERLOADED,
    /** The callee or one of its dependencies could not be reached. Nothing was written. */
    UNAVAILABLE,
    /** The call timed out or failed midway. A write may have taken effect wholly or partly. */
    OUTCOME_UNKNOWN,
    /** The callee threw {@link UnauthenticatedException}. */
    UNAUTHENTICATED,
    /** The callee threw {@link ForbiddenException}. */
    FORBIDDEN,
    /** The callee threw {@link InvalidRequestException}. */
    INVALID,
    /** A key, value, batch or response is above its size limit. Nothing was written. */
    LIMIT_EXCEEDED
  }

  private static final Set<Kind> ANSWERS =
      EnumSet.of(Kind.NOT_FOUND, Kind.REJECTED, Kind.UNAUTHENTICATED, Kind.FORBIDDEN, Kind.INVALID);

  private final Kind kind;

  public ServiceException(Kind kind, String message) {
    // The application's own answers are ordinary outcomes, which should not pay for a stack trace.
    super(message, null, true, !ANSWERS.contains(kind));
    this.kind = kind;
  }

  public Kind getKind() {
    return kind;
  }
}
