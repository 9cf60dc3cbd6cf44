package dev.pulsecache.inmemory;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import dev.pulsecache.protocol.Frame;
import dev.pulsecache.transport.IoLoop;
import dev.pulsecache.transport.Link;
import dev.pulsecache.transport.LinkListener;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One end of a simulated connection, confined to its process's loop. Frames travel by reference,
 * unencoded, so the link has no size limits, counts no bytes and is never backlogged. Connecting
 * takes two round trips, as TCP and the handshake do.
 */
final class InMemoryLink implements Link {
  private final InMemoryTransport transport;
  private final InMemoryProcess process;
  private @Nullable LinkListener listener;
  private IoLoop.@Nullable Timer handshakeTimer;

  /** The other end, once the link is established. */
  private @Nullable InMemoryLink remote;

  private @Nullable TcpStream stream;
  private @Nullable PacketCounter packets;

  /** The frames of the next write. */
  private @Nullable List<Frame> output;

  private String peerId;

  private boolean isOutbound;
  private boolean isOpen = true;

  InMemoryLink(InMemoryTransport transport, String peerId) {
    this.transport = transport;
    this.process = transport.process;
    this.peerId = peerId;
    transport.addLink(this);
  }

  void connect(
      @Nullable InMemoryTransport server,
      @Nullable String expectedPeerId,
      LinkListener newListener) {
    listener = newListener;
    isOutbound = true;
    long timeoutNs = transport.settings.connectTimeoutNs();
    handshakeTimer =
        process.loop.schedule(
            () -> close("no handshake within " + TimeUnit.NANOSECONDS.toMillis(timeoutNs) + " ms"),
            timeoutNs);
    process.loop.schedule(
        () -> {
          if (server == null || server.process.isStopped()) {
            close("connection refused");
          } else {
            process.sendMessage(server.process, () -> acceptAt(server, expectedPeerId));
          }
        },
        2 * process.simulation.costs.latencyNs());
  }

  /** Runs on the loop of {@code server}, so it touches only the final fields of this end. */
  private void acceptAt(InMemoryTransport server, @Nullable String expectedPeerId) {
    Function<Link, LinkListener> acceptor = server.acceptor;
    String refusal;
    if (acceptor == null) {
      refusal = "connection refused";
    } else if (!server.clusterName.equals(transport.clusterName)) {
      refusal = describeMismatch("cluster name", server.clusterName, transport.clusterName);
    } else if (expectedPeerId != null && !expectedPeerId.equals(server.instanceId)) {
      refusal = describeMismatch("instance id", server.instanceId, expectedPeerId);
    } else {
      var accepted = new InMemoryLink(server, transport.instanceId);
      accepted.setRemote(this);
      accepted.sendToRemote(() -> handleHandshake(accepted));
      LinkListener acceptedListener = acceptor.apply(accepted);
      accepted.listener = acceptedListener;
      if (!accepted.isOpen) {
        server
            .getLoop()
            .execute(() -> acceptedListener.onClosed("closed while it was being accepted"));
      }
      return;
    }
    server.process.sendMessage(process, () -> close(refusal));
  }

  private static String describeMismatch(String field, String actual, String expected) {
    return "peer's %s is '%s', expected '%s'".formatted(field, actual, expected);
  }

  private void handleHandshake(InMemoryLink accepted) {
    if (!isOpen) {
      process.sendMessage(accepted.process, accepted::handleReset);
      return;
    }
    requireNonNull(handshakeTimer).cancel();
    handshakeTimer = null;
    setRemote(accepted);
    peerId = accepted.transport.instanceId;
    process.loop.requestFlush(this::writeOutput);
  }

  @Nullable InMemoryProcess findCallee() {
    return isOutbound && remote != null ? remote.process : null;
  }

  @Override
  public String getPeerId() {
    return peerId;
  }

  @Override
  public boolean isOpen() {
    return isOpen;
  }

  @Override
  public boolean wasEstablished() {
    return remote != null;
  }

  @Override
  public boolean isWritable() {
    return isOpen;
  }

  @Override
  public void send(Frame frame) {
    process.loop.checkInEventLoop();
    if (isOpen) {
      if (output == null) {
        output = new ArrayList<>(2);
        process.loop.requestFlush(this::writeOutput);
      }
      output.add(frame);
      transport.getStatistics().recordFrame(frame);
    }
  }

  private void writeOutput() {
    List<Frame> frames = output;
    InMemoryLink receiver = remote;
    if (frames != null && receiver != null) {
      output = null;
      transport.getStatistics().recordWrite(0);
      process.writeObserver.recordWrite(receiver.process, frames);
      chargeFrames(frames);
      String content = describeFrames(frames);
      requireNonNull(packets).recordWrite(content);
      sendToRemote(() -> receiver.receiveFrames(frames, content));
    }
  }

  private static String describeFrames(List<Frame> frames) {
    return frames.size() == 1
        ? getTypeName(frames.getFirst())
        : frames.stream().map(InMemoryLink::getTypeName).distinct().sorted().collect(joining("+"));
  }

  private static String getTypeName(Frame frame) {
    return frame instanceof Frame.Response ? "Response" : frame.getClass().getSimpleName();
  }

  private void receiveFrames(List<Frame> frames, String content) {
    if (packets != null) {
      packets.recordRead(content);
    }
    chargeFrames(frames);
    try {
      for (int index = 0; index < frames.size() && isOpen; index++) {
        Frame frame = frames.get(index);
        if (frame instanceof Frame.Response) {
          process.consumeCpu(process.simulation.costs.responseNs());
        } else if (frame instanceof Frame.Request) {
          process.consumeCpu(process.requestCpuNs);
        }
        requireNonNull(listener).onFrame(frame);
      }
    } catch (RuntimeException e) {
      process.simulation.recordFailure(process, e);
      close(e.toString());
    }
  }

  private void chargeFrames(List<Frame> frames) {
    CostModel costs = process.simulation.costs;
    long durationNs = 0;
    for (Frame frame : frames) {
      durationNs += costs.frameNs() + countKeys(frame) * costs.keyNs();
    }
    process.consumeCpu(durationNs);
  }

  private static int countKeys(Frame frame) {
    return switch (frame) {
      case Frame.Invalidate invalidate -> invalidate.grantIds().length;
      case Frame.Ack ack -> ack.grantIds().length;
      case Frame.Release release -> release.grantIds().length;
      case Frame.Suspend suspend -> suspend.grantIds().length;
      case Frame.Resume resume -> resume.grantIds().length;
      case Frame.Reclaim reclaim -> reclaim.calls().size();
      default -> 0;
    };
  }

  private void setRemote(InMemoryLink otherEnd) {
    remote = otherEnd;
    stream = new TcpStream(process, otherEnd.process);
    packets = new PacketCounter(process, otherEnd.process);
  }

  private void sendToRemote(Runnable task) {
    requireNonNull(stream).write(task);
  }

  void sendReset() {
    if (remote != null) {
      sendToRemote(remote::handleReset);
    }
  }

  private void handleReset() {
    output = null;
    close("connection closed by the peer");
  }

  @Override
  public void close(String reason) {
    process.loop.checkInEventLoop();
    if (!isOpen) {
      return;
    }
    isOpen = false;
    transport.removeLink(this);
    writeOutput();
    output = null;
    sendReset();
    LinkListener closedListener = listener;
    if (closedListener != null) {
      process.loop.execute(() -> closedListener.onClosed(reason));
    }
  }

  @Override
  public String toString() {
    return peerId;
  }
}
