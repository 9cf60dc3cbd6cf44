package dev.pulsecache.simulator.environment;

import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.FrameSink;
import java.util.function.Consumer;

/** One end of a TCP connection. The peer receives a prefix of the frames sent, in order. */
public final class SimulatedSocket implements FrameSink {
  final SimulatedProcess process;
  SimulatedSocket peer = this;

  private final Network network;
  private final Scheduler scheduler;
  private final OrderedChannel input;
  private Consumer<Frame> onFrame = _ -> {};
  private Runnable onClosed = () -> {};
  private int wireVersion = LATEST_WIRE_VERSION;
  private boolean isReset;
  private boolean isClosed;

  SimulatedSocket(Network network, Scheduler scheduler, SimulatedProcess process) {
    this.network = network;
    this.scheduler = scheduler;
    this.process = process;
    this.input = new OrderedChannel(scheduler, process);
  }

  public String getPeerName() {
    return peer.process.toString();
  }

  public void setListeners(Consumer<Frame> onFrame, Runnable onClosed) {
    this.onFrame = onFrame;
    this.onClosed = onClosed;
  }

  public void setWireVersion(int wireVersion) {
    this.wireVersion = wireVersion;
  }

  @Override
  public int getWireVersion() {
    return wireVersion;
  }

  @Override
  public void send(Frame frame) {
    if (!isClosed && !isReset) {
      scheduler.writeTrace(() -> process + " -> " + peer.process + " " + FrameText.format(frame));
      sendToPeer(() -> peer.receive(frame));
    }
  }

  private void receive(Frame frame) {
    if (!isClosed) {
      scheduler.writeTrace(() -> process + " <- " + peer.process + " " + FrameText.format(frame));
      onFrame.accept(frame);
    }
  }

  @Override
  public void close(String reason) {
    if (!isClosed) {
      isClosed = true;
      scheduler.writeTrace(() -> process + " closes its link to " + peer.process + ": " + reason);
      process.schedule(0, onClosed);
      if (!isReset) {
        sendToPeer(() -> peer.close("closed by the peer"));
      }
    }
  }

  /** Discards what is sent from now on. The process learns of it after {@code delayNs}. */
  void reset(long delayNs) {
    isReset = true;
    process.schedule(delayNs, () -> close("connection reset"));
  }

  void sendToPeer(Runnable action) {
    peer.input.send(network.getDelayNs(process, peer.process), action);
  }

  boolean isClosed() {
    return isClosed || !process.isAlive();
  }
}
