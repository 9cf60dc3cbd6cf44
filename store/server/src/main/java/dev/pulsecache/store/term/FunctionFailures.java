package dev.pulsecache.store.term;

import dev.pulsecache.api.ServiceException;
import dev.pulsecache.api.internal.TypeConflictException;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.runtime.call.Failures;
import dev.pulsecache.runtime.call.LimitExceededException;
import dev.pulsecache.store.state.WriteReply;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Converts an exception from the evaluation of a read or write to what the client may see. */
public final class FunctionFailures {
  private static final Logger logger = LoggerFactory.getLogger(FunctionFailures.class);

  /** Limits the log to one stack trace a second. */
  private static volatile long lastLoggedSecond;

  /** Ends a write that would call a disabled function, whose name is the message. */
  public static final class DisabledException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public DisabledException(String functionName) {
      super(functionName);
    }
  }

  private FunctionFailures() {}

  public static WriteReply describeTimeout(String functionName) {
    return WriteReply.createError(
        Status.UNAVAILABLE,
        "the function %s has not returned within request_timeout".formatted(functionName));
  }

  public static WriteReply describeDisabled(String functionName) {
    return WriteReply.createError(
        Status.UNAVAILABLE,
        "the function %s is disabled, because earlier calls have not returned"
            .formatted(functionName));
  }

  public static WriteReply describeFailure(Throwable exception) {
    if (exception instanceof DisabledException) {
      return describeDisabled(String.valueOf(exception.getMessage()));
    }
    Status status =
        switch (exception) {
          case LimitExceededException _ -> Status.LIMIT_EXCEEDED;
          case TypeConflictException _ -> Status.UNAVAILABLE;
          // A store client reads NOT_FOUND as an absent row or as a failed expectation.
          case ServiceException failure when Failures.isRefusal(Failures.toStatus(failure)) ->
              Failures.toStatus(failure);
          default -> Status.FAILED;
        };
    if (status != Status.FAILED) {
      return WriteReply.createError(status, String.valueOf(exception.getMessage()));
    }
    long second = TimeUnit.MILLISECONDS.toSeconds(System.currentTimeMillis());
    if (second != lastLoggedSecond) {
      lastLoggedSecond = second;
      logger.error("An update or initial value function failed", exception);
    }
    // The exception's message may hold private data, so only the log gets it.
    return WriteReply.createError(
        status, "an update or initial value function threw " + exception.getClass().getName());
  }
}
