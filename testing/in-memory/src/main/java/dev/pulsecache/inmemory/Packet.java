package dev.pulsecache.inmemory;

import org.jspecify.annotations.Nullable;

/** One socket write. Its time is that of its next step, and its owner the host that takes it. */
final class Packet extends ScheduledEvent {
  final TcpStream stream;
  final Runnable delivery;

  /** The next of the later writes that a retransmission carries in the same packet. */
  @Nullable Packet next;

  int dropCount;

  private Packet last = this;

  Packet(TcpStream stream, Runnable delivery) {
    super(0, stream.sender);
    this.stream = stream;
    this.delivery = delivery;
  }

  void appendPacket(Packet later) {
    last.next = later;
    last = later.last;
  }
}
