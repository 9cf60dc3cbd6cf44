package dev.pulsecache.runtime.call;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pulsecache.api.ForbiddenException;
import dev.pulsecache.api.InvalidRequestException;
import dev.pulsecache.api.NotFoundException;
import dev.pulsecache.api.RejectedException;
import dev.pulsecache.api.ServiceException;
import dev.pulsecache.api.UnauthenticatedException;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.UnsavedReason;
import dev.pulsecache.protocol.manager.Outcome;
import java.util.regex.Pattern;

/** Creates failed outcomes, and converts between them and the API's exceptions. */
public final class Failures {
  private static final String SHED_MESSAGE = "the instance is overloaded";

  /**
   * A callee's name, and the message of a call that reached neither that service nor that shard.
   */
  private static final Pattern UNREACHABLE_CALLEE =
      Pattern.compile("[^:]+: (link to |no leader of |the cluster has no instance )");

  /** The answer of an instance that shed the request itself. See {@link #isShed}. */
  public static final Outcome SHED = create(Status.OVERLOADED, SHED_MESSAGE);

  public static final Outcome TIMEOUT = create(Status.OUTCOME_UNKNOWN, "the deadline has passed");

  /** Not a timeout, so admission does not take a cancellation for a sign of overload. */
  public static final Outcome CANCELLED = create(Status.UNAVAILABLE, "the read was cancelled");

  private Failures() {}

  public static Outcome create(Status status, String message) {
    return new Outcome.Unsaved(status, message.getBytes(UTF_8), UnsavedReason.ERROR);
  }

  /** Returns a variant of {@link #SHED} that names a limit. */
  public static Outcome createShed(String reason) {
    return create(Status.OVERLOADED, SHED_MESSAGE + ": " + reason);
  }

  /**
   * Returns whether the called instance itself shed a request, so that another one may do better.
   * The message of an overload further down starts with an endpoint's name.
   */
  public static boolean isShed(Status status, byte[] body) {
    return status == Status.OVERLOADED && new String(body, UTF_8).startsWith(SHED_MESSAGE);
  }

  /**
   * Returns whether the called instance itself could not reach a dependency, so that another one
   * may do better. The message of such a failure further down starts with several names.
   */
  public static boolean isDependencyUnreachable(Status status, byte[] body) {
    return status == Status.UNAVAILABLE
        && UNREACHABLE_CALLEE.matcher(new String(body, UTF_8)).lookingAt();
  }

  /** Returns the exception for a response of {@code endpoint} whose status is not OK. */
  public static ServiceException toException(String endpoint, Status status, byte[] body) {
    String message = formatMessage(status, body);
    String qualified = endpoint + ": " + message;
    return switch (status) {
      case NOT_FOUND -> new NotFoundException(message);
      case REJECTED -> new RejectedException(message);
      case UNAUTHENTICATED -> new UnauthenticatedException(message);
      case FORBIDDEN -> new ForbiddenException(message);
      case UNPROCESSABLE -> new InvalidRequestException(message);
      case LIMIT_EXCEEDED -> new ServiceException(ServiceException.Kind.LIMIT_EXCEEDED, qualified);
      case INVALID_REQUEST, UNKNOWN_ENDPOINT, FAILED ->
          new ServiceException(ServiceException.Kind.FAILED, qualified);
      case OVERLOADED -> new ServiceException(ServiceException.Kind.OVERLOADED, qualified);
      case UNAVAILABLE, NOT_LEADER, SESSION_EXPIRED, WRONG_SHARD ->
          new ServiceException(ServiceException.Kind.UNAVAILABLE, qualified);
      case OUTCOME_UNKNOWN ->
          new ServiceException(ServiceException.Kind.OUTCOME_UNKNOWN, qualified);
      case OK -> throw new IllegalArgumentException("status OK of " + endpoint + " is no failure");
    };
  }

  /** Returns the text of a failure. The body of a store's redirect is data for its client. */
  static String formatMessage(Status status, byte[] body) {
    return switch (status) {
      case NOT_LEADER -> "no leader of the shard is reachable";
      case SESSION_EXPIRED -> "the write session has expired";
      case WRONG_SHARD -> "the partition is moving, or its shard is not listed in store.shards";
      default -> new String(body, UTF_8);
    };
  }

  public static Status toStatus(ServiceException exception) {
    return switch (exception.getKind()) {
      case NOT_FOUND -> Status.NOT_FOUND;
      case REJECTED -> Status.REJECTED;
      case UNAUTHENTICATED -> Status.UNAUTHENTICATED;
      case FORBIDDEN -> Status.FORBIDDEN;
      case INVALID -> Status.UNPROCESSABLE;
      case LIMIT_EXCEEDED -> Status.LIMIT_EXCEEDED;
      case FAILED -> Status.FAILED;
      case OVERLOADED -> Status.OVERLOADED;
      case UNAVAILABLE -> Status.UNAVAILABLE;
      case OUTCOME_UNKNOWN -> Status.OUTCOME_UNKNOWN;
    };
  }

  /** Returns whether {@code status} is the application's own answer, and no fault. */
  public static boolean isAnswer(Status status) {
    return status.isCacheable() || isRefusal(status);
  }

  public static boolean isAnswer(RuntimeException failure) {
    return failure instanceof ServiceException exception && isAnswer(toStatus(exception));
  }

  /** Returns whether {@code status} is an answer with which the application refuses a request. */
  public static boolean isRefusal(Status status) {
    return status.isRefusal();
  }

  /** Returns whether a write that ended with {@code status} may have changed anything. */
  public static boolean mayHaveEffect(Status status) {
    return isAnswer(status) || status == Status.OUTCOME_UNKNOWN;
  }

  /** Returns the status of a failed write: unknown exactly if it may have taken effect. */
  public static Status getFailedWriteStatus(Status failure, boolean mayHaveEffect) {
    if (mayHaveEffect) {
      return Status.OUTCOME_UNKNOWN;
    }
    return failure == Status.OUTCOME_UNKNOWN ? Status.UNAVAILABLE : failure;
  }
}
