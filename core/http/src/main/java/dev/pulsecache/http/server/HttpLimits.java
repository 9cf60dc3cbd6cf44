package dev.pulsecache.http.server;

import java.time.Duration;

/**
 * The limits of one HTTP server.
 *
 * @param maxBodyBytes a larger request body is refused with 413
 * @param maxTotalBodyBytes the limit of all request bodies in memory; further ones get 503
 * @param maxConnectionCount further connections are closed as they are accepted
 * @param idleTimeout closes a connection on which the client neither completes a request nor reads
 *     a response
 */
public record HttpLimits(
    int maxBodyBytes, long maxTotalBodyBytes, int maxConnectionCount, Duration idleTimeout) {
  static final int MAX_REQUEST_LINE_BYTES = 16 * 1024;
  static final int MAX_HEADER_BYTES = 16 * 1024;
  static final int MAX_HEADER_COUNT = 128;

  private static final int DEFAULT_BODY_BYTES = 4 << 20;
  private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

  /** For the requests and responses of the reads that run ahead of an earlier request. */
  static final long MAX_PIPELINED_BYTES = HEAP_BYTES / 8;

  /**
   * For large request heads, and for the parser's buffer that each one leaves on its connection.
   */
  static final long MAX_TOTAL_HEAD_BYTES = HEAP_BYTES / 8;

  /** For direct buffers, which the JVM limits to the size of the heap. */
  static final long MAX_BLOCKED_OUTPUT_BYTES = HEAP_BYTES / 4;

  /** Limits that scale with the heap: 1/16 of it for bodies, and one connection per 16 KiB. */
  public static final HttpLimits DEFAULT =
      new HttpLimits(
          DEFAULT_BODY_BYTES,
          Math.max(DEFAULT_BODY_BYTES, HEAP_BYTES / 16),
          Math.clamp(HEAP_BYTES >> 14, 1024, 65_536),
          Duration.ofSeconds(75));
}
