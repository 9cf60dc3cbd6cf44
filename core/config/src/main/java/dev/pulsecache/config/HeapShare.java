package dev.pulsecache.config;

/**
 * The limits on a process's memory besides the cache's budgets, each as a share of its maximum
 * heap. The shares add up to more than 1, because each bounds another kind of overload. {@link
 * MemoryPlan} sizes the heap, and docs/operations/security.md lists what happens at each limit.
 */
public enum HeapShare {
  // Every service instance.

  /** The arguments, responses and decoded values of all running handlers. */
  HANDLER_VALUES(6),
  /** The threads of running handlers, at their highest expected size. */
  HANDLER_THREADS(1),
  /** Responses that wait for links whose sockets are full. */
  LINK_RESPONSES(8),

  // An HTTP server.

  /** Open connections, at their highest expected size. */
  HTTP_CONNECTIONS(1),
  /** Large request heads, and the parser's buffer that each one leaves on its connection. */
  HTTP_HEADS(8),
  /** Request bodies in progress. */
  HTTP_BODIES(16),
  /** JSON request bodies while they are decoded. */
  HTTP_DECODING(8),
  /** The requests and responses of the reads that run ahead of an earlier request. */
  HTTP_PIPELINING(8),
  /** Responses that wait for slow clients. */
  HTTP_RESPONSES(8),
  /** Output in direct buffers, which the JVM limits to the size of the heap. */
  HTTP_BLOCKED_OUTPUT(4),

  // An integration.

  /** Large responses that are being received from the application. */
  APPLICATION_RESPONSES(16),
  /** Responses that are being received from hosts outside the cluster. */
  EXTERNAL_RESPONSES(16),
  /** HTTP/2 messages that are being received. */
  HTTP2_MESSAGES(16),
  /** The frames of relayed HTTP/2 streams, in direct buffers. */
  HTTP2_STREAMS(4),
  /** A sidecar's scans outside a request, at their highest expected size. */
  DETACHED_SCANS(1),
  /** The requests that a Spring application is serving. */
  SERVLET_REQUESTS(4),

  // A store replica.

  /** The rows of the shard. */
  STORE_ROWS(3),
  /** The log since the last snapshot. */
  STORE_LOG(4),
  /** The old values that backups keep for the rows that were written since they began. */
  STORE_BACKUPS(12),
  /** Initial values that wait for backlogged links. */
  STORE_READS(16),
  /** Writes that wait at a leader. */
  STORE_WRITES(16);

  private final int divisor;

  HeapShare(int divisor) {
    this.divisor = divisor;
  }

  public long getBytes() {
    return Runtime.getRuntime().maxMemory() / divisor;
  }
}
