package dev.pulsecache.runtime.call;

/**
 * A key, value or message is above its limit. Unlike other exceptions, its text goes to clients.
 */
public final class LimitExceededException extends IllegalArgumentException {
  public LimitExceededException(String field, long size, long limit) {
    super("%s is %d, above the limit of %d".formatted(field, size, limit));
  }
}
