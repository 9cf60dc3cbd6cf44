package dev.pulsecache.inmemory;

/** One direction of a connection. It delivers every write, in order. */
final class TcpStream {
  final InMemoryProcess sender;
  final InMemoryProcess receiver;

  // Confined to the sender's host.
  long lastSendNs;

  // Confined to the receiver's host.
  long lastReadIteration;

  TcpStream(InMemoryProcess sender, InMemoryProcess receiver) {
    this.sender = sender;
    this.receiver = receiver;
  }

  /** Makes one socket write, whose arrival runs {@code delivery} on the receiver's loop. */
  void write(Runnable delivery) {
    sender.loop.writePacket(new Packet(this, delivery));
  }
}
