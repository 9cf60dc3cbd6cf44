package dev.pulsecache.inmemory;

/** Sees each packet that a link or the log of one process sends to another host, on its loop. */
@FunctionalInterface
public interface PacketObserver {
  /** What a TCP segment carries. */
  enum PacketType {
    WRITE,
    PURE_ACK
  }

  /**
   * Records one packet.
   *
   * @param content the types of the frames or the Raft message that it carries or acknowledges
   */
  void recordPacket(InMemoryProcess receiver, PacketType type, String content);
}
