package dev.pulsecache.protocol;

/**
 * The sending side of one link, confined to the manager's thread. Neither method calls back into
 * the manager: a close is reported in a later event.
 */
public interface FrameSink {
  int LATEST_WIRE_VERSION = ClusterVersion.LATEST.getWireVersion();

  /** Returns the version that the link uses. A grantor knows it from the start. */
  default int getWireVersion() {
    return LATEST_WIRE_VERSION;
  }

  /** Enqueues {@code frame} in order. A full queue closes the link; a closed link discards it. */
  void send(Frame frame);

  /** Closes the link. Idempotent. */
  void close(String reason);
}
