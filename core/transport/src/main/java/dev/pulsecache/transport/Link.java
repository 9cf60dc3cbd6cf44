package dev.pulsecache.transport;

import dev.pulsecache.protocol.FrameSink;

/**
 * One TCP connection between two processes, confined to the event loop. The peer receives a prefix
 * of the frames sent, in order, except that a large id batch arrives as several frames. Frames sent
 * in one loop iteration share one socket write. {@link #close} first writes the queued frames that
 * the socket accepts without blocking; no frame is delivered after it.
 */
public interface Link extends FrameSink {
  /** Returns the peer's instance id, or its address while the id is unknown. */
  String getPeerId();

  /** Returns whether the link is connecting or connected. */
  boolean isOpen();

  /** Returns whether the handshake ever completed. If not, no frame has left this process. */
  boolean wasEstablished();

  /** Returns false if the link is closed, or so backlogged that requests should be shed. */
  boolean isWritable();

  /** Returns the bytes that were sent and that the socket has not accepted yet. */
  default long getQueuedBytes() {
    return 0;
  }

  /**
   * Closes this outbound link if it stays silent although its address answers a new connection, as
   * in TCP's retransmission backoff or after a host name has moved. Call it while a reply is
   * overdue.
   */
  default void closeIfPathFailed() {}

  /** Returns the delay that was subtracted from the timeout of the last write that arrived. */
  default long getLastWriteDelayNs() {
    return 0;
  }

  /** Returns whether the link is a Unix socket, which sends no packets. */
  default boolean isUnixSocket() {
    return false;
  }
}
