package dev.pulsecache.inmemory;

import dev.pulsecache.inmemory.PacketObserver.PacketType;
import org.jspecify.annotations.Nullable;

/**
 * Reports the packets that one end of a connection sends to another host: its writes, and the pure
 * acknowledgements that Linux would add. The latter are only counted, and use no queue.
 *
 * <p>After a write, the kernel delays an acknowledgement until the next write, the second segment
 * or a timeout. After a timeout it acknowledges every segment at once, until that mode is restored.
 * Confined to the event loop.
 */
final class PacketCounter {
  /** Linux's TCP_ATO_MIN. */
  private static final long ACK_TIMEOUT_NS = 40_000_000;

  /** The typical time from a read until {@link dev.pulsecache.transport.AckDelay} acts. */
  private static final long MODE_RESTORATION_NS = 60_000_000;

  private final InMemoryProcess process;
  private final InMemoryProcess peer;
  private @Nullable String unacknowledgedContent;
  private long ackDeadlineNs;
  private long lastReadNs;
  private boolean delaysAcks;

  PacketCounter(InMemoryProcess process, InMemoryProcess peer) {
    this.process = process;
    this.peer = peer;
  }

  void recordWrite(String content) {
    applyAckTimeout();
    unacknowledgedContent = null;
    delaysAcks = true;
    reportPacket(PacketType.WRITE, content);
  }

  void recordRead(String content) {
    applyAckTimeout();
    lastReadNs = process.getTimeNs();
    if (delaysAcks && unacknowledgedContent == null) {
      unacknowledgedContent = content;
      ackDeadlineNs = process.getTimeNs() + ACK_TIMEOUT_NS;
    } else {
      unacknowledgedContent = null;
      reportPacket(PacketType.PURE_ACK, content);
    }
  }

  private void applyAckTimeout() {
    if (unacknowledgedContent != null && process.getTimeNs() > ackDeadlineNs) {
      reportPacket(PacketType.PURE_ACK, unacknowledgedContent);
      unacknowledgedContent = null;
      delaysAcks = false;
    }
    delaysAcks |= process.getTimeNs() > lastReadNs + MODE_RESTORATION_NS;
  }

  private void reportPacket(PacketType type, String content) {
    if (!process.host.equals(peer.host)) {
      process.packetObserver.recordPacket(peer, type, content);
    }
  }
}
