package dev.pulsecache.inmemory;

/** One direction of a connection. It delivers every write, in order. */
final class TcpStream {
  final SimulatedProcess sender;
  final SimulatedProcess receiver;

  // Confined to the sender's host.
  long lastSendNs;

  // Confined to the receiver's host.
  long lastReadIteration;

  TcpStream(SimulatedProcess sender, SimulatedProcess receiver) {
    this.sender = sender;
    this.receiver = receiver;
  }

  /** Makes one socket write, whose arrival runs {@code delivery} on the receiver's loop. */
  void write(Runnable delivery) {
    sender.loop.writePacket(new Packet(this, delivery));
  }
}
