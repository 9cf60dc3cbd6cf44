package dev.pulsecache.http;

import dev.pulsecache.config.HeapShare;
import dev.pulsecache.http.server.ProblemException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Limits the heap that large JSON request bodies take while they are decoded, which can be 50 times
 * their length. Thread-safe.
 */
final class DecodingLimit {
  /** What an array or object takes as a small set or map. */
  private static final int CONTAINER_BYTES = 200;

  private static final int ELEMENT_BYTES = 48;
  private static final int BYTES_PER_PERMIT = 1024;
  private static final long WAIT_TIMEOUT_MS = 2000;

  private static final long LIMIT_BYTES = HeapShare.HTTP_DECODING.getBytes();
  private static final Semaphore PERMITS =
      new Semaphore((int) (LIMIT_BYTES / BYTES_PER_PERMIT), /* fair= */ true);

  private DecodingLimit() {}

  /** Runs {@code decoder} once {@code json} fits, or throws {@link ProblemException}. Blocks. */
  static <T> T decodeWithinLimit(byte[] json, Supplier<T> decoder) {
    int permitCount = (int) (Math.min(estimateBytes(json), LIMIT_BYTES) / BYTES_PER_PERMIT);
    if (!tryAcquire(permitCount)) {
      throw new ProblemException(
          503,
          "Request bodies that are being decoded are at the limit of " + LIMIT_BYTES + " bytes");
    }
    try {
      return decoder.get();
    } finally {
      PERMITS.release(permitCount);
    }
  }

  private static boolean tryAcquire(int permitCount) {
    try {
      return PERMITS.tryAcquire(permitCount, WAIT_TIMEOUT_MS, TimeUnit.MILLISECONDS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return false;
    }
  }

  /** Only containers can refuse a body, because its elements may be those of a primitive array. */
  private static long estimateBytes(byte[] json) {
    long containerCount = 0;
    long elementCount = 0;
    boolean isInString = false;
    boolean isEscaped = false;
    for (byte character : json) {
      if (isInString) {
        isInString = isEscaped || character != '"';
        isEscaped = !isEscaped && character == '\\';
      } else {
        isInString = character == '"';
        containerCount += character == '[' || character == '{' ? 1 : 0;
        elementCount += character == ',' ? 1 : 0;
      }
    }
    if (containerCount > LIMIT_BYTES / CONTAINER_BYTES) {
      throw new ProblemException(
          413,
          "The request body has %d arrays and objects; the limit for this heap is %d"
              .formatted(containerCount, LIMIT_BYTES / CONTAINER_BYTES));
    }
    return json.length + containerCount * CONTAINER_BYTES + elementCount * ELEMENT_BYTES;
  }
}
