package dev.pulsecache.protocol;

/**
 * The sending side of one link, confined to the manager's thread. Neither method calls back into
 * the manager: a close is reported in a later event.
 */
public interface FrameSink {
  /** Enqueues {@code frame} in order. A full queue closes the link; a closed link discards it. */
  void send(Frame frame);

  /** Closes the link. Idempotent. */
  void close(String reason);
}
