package dev.pulsecache.http.server;

import dev.pulsecache.config.HeapShare;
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

  static final long MAX_PIPELINED_BYTES = HeapShare.HTTP_PIPELINING.getBytes();
  static final long MAX_TOTAL_HEAD_BYTES = HeapShare.HTTP_HEADS.getBytes();
  static final long MAX_BLOCKED_OUTPUT_BYTES = HeapShare.HTTP_BLOCKED_OUTPUT.getBytes();

  /** Limits that scale with the heap, with one connection per 16 KiB. */
  public static final HttpLimits DEFAULT =
      new HttpLimits(
          DEFAULT_BODY_BYTES,
          Math.max(DEFAULT_BODY_BYTES, HeapShare.HTTP_BODIES.getBytes()),
          Math.clamp(HeapShare.HTTP_CONNECTIONS.getBytes() >> 14, 1024, 65_536),
          Duration.ofSeconds(75));
}
