package dev.pulsecache.replication.network;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pulsecache.protocol.ClusterVersion;
import dev.pulsecache.replication.ReplicatedLog;
import dev.pulsecache.transport.ChannelFactory;
import dev.pulsecache.transport.FramedConnection;
import dev.pulsecache.transport.IoLoop;
import dev.pulsecache.transport.WireFormatException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.timeout.IdleState;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * One TCP connection between two replicas. Confined to the event loop.
 *
 * <p>A frame is its body's length and CRC-32C, then the body. The first frame in each direction is
 * a handshake, and an empty frame is a keepalive.
 */
final class PeerConnection extends FramedConnection<Consumer<ByteBuf>> {
  static final int HEADER_BYTES = 8;
  static final int MAX_HANDSHAKE_BYTES = 4096;
  private static final int MAX_MESSAGE_BYTES = ReplicatedLog.MAX_ENTRY_BYTES + (2 << 20);
  private static final int KEEPALIVE_INTERVAL_MS = 1000;
  static final int TIMEOUT_MS = 5000;
  private static final int CONGESTION_BYTES = 512 << 10;

  private final PeerNetwork network;
  private final Channel channel;
  private ClusterVersion handshakeVersion = ClusterVersion.OLDEST;

  /** Whether an {@link AddressCheck} has started. The input stays unread until it has ended. */
  private boolean isAddressRequested;

  private boolean isAddressConfirmed;

  private PeerConnection(PeerNetwork network, IoLoop loop, Channel channel) {
    super(loop, "an unidentified replica", 3 * MAX_MESSAGE_BYTES);
    this.network = network;
    this.channel = channel;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A close future does not fail.
  static void attachTo(Channel channel, PeerNetwork network, IoLoop loop) {
    channel.config().setConnectTimeoutMillis(TIMEOUT_MS);
    channel
        .pipeline()
        .addLast(new IdleStateHandler(TIMEOUT_MS, KEEPALIVE_INTERVAL_MS, 0, TimeUnit.MILLISECONDS));
    var connection = new PeerConnection(network, loop, channel);
    connection.attachChannel(channel);
    channel.closeFuture().addListener(_ -> connection.close("the channel is closed"));
  }

  boolean isWritable() {
    return isOpen() && getQueuedBytes() <= CONGESTION_BYTES;
  }

  @Override
  protected void writeHandshake(ByteBuf output) {
    handshakeVersion = network.getClusterVersion();
    writeFrame(body -> body.writeCharSequence(network.getLocalHandshake(), UTF_8), output);
  }

  @Override
  protected @Nullable String readHandshake(ByteBuf input) {
    if (handshakeVersion != network.getClusterVersion()) {
      close("the cluster version has risen, so the peer must check a new handshake");
      return null;
    }
    int startIndex = input.readerIndex();
    ByteBuf body = readBody(input, MAX_HANDSHAKE_BYTES);
    if (body == null) {
      return null;
    }
    String handshake = body.toString(UTF_8);
    String peerId = network.identifyPeer(handshake);
    if (isAddressConfirmed
        || peerId.equals(channel.attr(ChannelFactory.PEER_ID).get())
        || network.isKnownProcess(peerId, handshake)) {
      return peerId;
    }
    input.readerIndex(startIndex);
    if (!isAddressRequested) {
      isAddressRequested = true;
      var _ =
          network
              .fetchHandshake(peerId)
              .thenAcceptAsync(
                  answer -> finishAddressCheck(peerId, answer.equals(handshake)), loop);
    }
    return null;
  }

  private void finishAddressCheck(String peerId, boolean isSameProcess) {
    if (!isOpen()) {
      return;
    }
    if (isSameProcess) {
      isAddressConfirmed = true;
      ChannelHandlerContext context = channel.pipeline().context(this);
      try {
        channelRead(context, Unpooled.EMPTY_BUFFER);
      } catch (Exception e) {
        exceptionCaught(context, e);
      }
    } else {
      network.reportFailure(
          new WireFormatException(
              "the process that connects as %s from %s does not answer on that member's raft address; it may belong to another deployment"
                  .formatted(peerId, channel.remoteAddress())));
      close("its address is not confirmed");
    }
  }

  @Override
  protected void writeFrame(Consumer<ByteBuf> encoder, ByteBuf output) {
    int headerIndex = output.writerIndex();
    int bodyIndex = headerIndex + HEADER_BYTES;
    encoder.accept(output.writeZero(HEADER_BYTES));
    ByteBuf body = output.slice(bodyIndex, output.writerIndex() - bodyIndex);
    output.setInt(headerIndex, body.readableBytes());
    output.setInt(headerIndex + Integer.BYTES, computeChecksum(body));
  }

  @Override
  protected void readFrame(ByteBuf input) {
    ByteBuf body = readBody(input, MAX_MESSAGE_BYTES);
    if (body != null && body.isReadable()) {
      network.deliverMessage(getPeerId(), this, body);
    }
  }

  /** Consumes a frame and returns its body, or returns null if it is incomplete. */
  private @Nullable ByteBuf readBody(ByteBuf input, int maxLength) {
    if (input.readableBytes() < HEADER_BYTES) {
      return null;
    }
    long length = input.getUnsignedInt(input.readerIndex());
    if (length > maxLength) {
      throw new WireFormatException("frame length " + length + " exceeds " + maxLength);
    }
    if (input.readableBytes() < HEADER_BYTES + length) {
      if (wasEstablished() && length >= CONGESTION_BYTES) {
        network.reportPartialMessage(getPeerId());
      }
      return null;
    }
    int expectedChecksum = input.skipBytes(Integer.BYTES).readInt();
    ByteBuf body = input.readSlice((int) length);
    if (computeChecksum(body) != expectedChecksum) {
      throw new WireFormatException("frame checksum mismatch");
    }
    return body;
  }

  @Override
  protected void onEstablished() {
    network.addConnection(getPeerId(), this);
  }

  @Override
  protected void onProtocolError(Throwable cause) {
    network.reportFailure(cause);
  }

  @Override
  protected void onClosed(String reason) {
    network.removeConnection(getPeerId(), this);
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof IdleStateEvent idle) {
      if (idle.state() == IdleState.READER_IDLE) {
        close("no frame for " + TIMEOUT_MS + " ms");
      } else {
        send(_ -> {});
      }
    }
  }

  private static int computeChecksum(ByteBuf body) {
    var checksum = new CRC32C();
    checksum.update(body.nioBuffer());
    return (int) checksum.getValue();
  }
}
