package dev.pulsecache.replication.network;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pulsecache.replication.ReplicatedLog;
import dev.pulsecache.transport.ChannelFactory;
import dev.pulsecache.transport.IoLoop;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.handler.timeout.IdleState;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import java.io.IOException;
import java.util.List;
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
@SuppressWarnings("FutureReturnValueIgnored") // Netty reports these failures through the channel.
final class PeerConnection extends ByteToMessageDecoder {
  private static final int HEADER_BYTES = 8;
  private static final int MAX_HANDSHAKE_BYTES = 4096;
  private static final int MAX_MESSAGE_BYTES = ReplicatedLog.MAX_ENTRY_BYTES + (2 << 20);
  private static final int KEEPALIVE_INTERVAL_MS = 1000;
  private static final int TIMEOUT_MS = 5000;
  private static final WriteBufferWaterMark CONGESTION_BYTES =
      new WriteBufferWaterMark(256 << 10, 512 << 10);

  private final PeerNetwork network;
  private final IoLoop loop;
  private final Channel channel;
  private @Nullable String peerId;
  private boolean flushRequested;

  private PeerConnection(PeerNetwork network, IoLoop loop, Channel channel) {
    this.network = network;
    this.loop = loop;
    this.channel = channel;
  }

  static void attachTo(Channel channel, PeerNetwork network, IoLoop loop) {
    channel.config().setConnectTimeoutMillis(TIMEOUT_MS).setWriteBufferWaterMark(CONGESTION_BYTES);
    channel
        .pipeline()
        .addLast(
            new IdleStateHandler(TIMEOUT_MS, KEEPALIVE_INTERVAL_MS, 0, TimeUnit.MILLISECONDS),
            new PeerConnection(network, loop, channel));
  }

  void sendFrame(Consumer<ByteBuf> encoder) {
    if (channel.bytesBeforeWritable() > 2L * MAX_MESSAGE_BYTES) {
      close();
      return;
    }
    ByteBuf frame = channel.alloc().ioBuffer().writeZero(HEADER_BYTES);
    encoder.accept(frame);
    ByteBuf body = frame.slice(HEADER_BYTES, frame.writerIndex() - HEADER_BYTES);
    frame.setInt(0, body.readableBytes()).setInt(Integer.BYTES, computeChecksum(body));
    channel.write(frame, channel.voidPromise());
    if (!flushRequested) {
      flushRequested = true;
      loop.requestFlush(
          () -> {
            flushRequested = false;
            channel.flush();
          });
    }
  }

  boolean isWritable() {
    return channel.isWritable();
  }

  void close() {
    channel.close();
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    sendFrame(output -> output.writeCharSequence(network.getLocalHandshake(), UTF_8));
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused) {
    if (!channel.isActive()) {
      input.skipBytes(input.readableBytes());
    }
    if (input.readableBytes() < HEADER_BYTES) {
      return;
    }
    long length = input.getUnsignedInt(input.readerIndex());
    int maxLength = peerId == null ? MAX_HANDSHAKE_BYTES : MAX_MESSAGE_BYTES;
    if (length > maxLength) {
      throw new CorruptedFrameException("frame length " + length + " exceeds " + maxLength);
    }
    if (input.readableBytes() < HEADER_BYTES + length) {
      if (peerId != null && length >= CONGESTION_BYTES.high()) {
        network.reportPartialMessage(peerId);
      }
      return;
    }
    int expectedChecksum = input.skipBytes(Integer.BYTES).readInt();
    ByteBuf body = input.readSlice((int) length);
    if (computeChecksum(body) != expectedChecksum) {
      throw new CorruptedFrameException("frame checksum mismatch");
    }
    if (peerId == null) {
      String id = network.identifyPeer(body.toString(UTF_8));
      peerId = id;
      channel.attr(ChannelFactory.PEER_ID).set(id);
      network.addConnection(id, this);
      channel.closeFuture().addListener(_ -> network.removeConnection(id, this));
    } else if (body.isReadable()) {
      network.deliverMessage(peerId, this, body);
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof IdleStateEvent idle) {
      if (idle.state() == IdleState.READER_IDLE) {
        close();
      } else {
        sendFrame(_ -> {});
      }
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (!(cause instanceof IOException)) {
      network.reportFailure(cause);
    }
    close();
  }

  private static int computeChecksum(ByteBuf body) {
    var checksum = new CRC32C();
    checksum.update(body.nioBuffer());
    return (int) checksum.getValue();
  }
}
