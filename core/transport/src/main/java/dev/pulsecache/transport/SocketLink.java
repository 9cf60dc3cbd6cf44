package dev.pulsecache.transport;

import static java.util.Objects.requireNonNull;

import dev.pulsecache.protocol.Frame;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A link on a Netty channel, confined to the event loop.
 *
 * <p>Each side sends its {@link Handshake} on connecting, and holds its frames until it has checked
 * the peer's. Frames are encoded into one direct buffer, which is written at the end of the loop
 * iteration, or as soon as it is large. Any failure closes the link, because the protocol tolerates
 * a lost suffix of frames but not a gap.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Netty reports these failures through the channel.
final class SocketLink extends ByteToMessageDecoder implements Link {
  private static final Logger logger = LoggerFactory.getLogger(SocketLink.class);
  private static final int INITIAL_BUFFER_BYTES = 4 * 1024;
  private static final int EAGER_FLUSH_BYTES = 60 * 1024;

  private final SocketTransport transport;
  private final IoLoop loop;
  private final int maxQueuedBytes;
  private final @Nullable String expectedPeerId;
  private final FrameEncoder encoder = new FrameEncoder();
  private final FrameDecoder decoder = new FrameDecoder();
  private final Runnable flushTask = this::flushOutput;
  private final IoLoop.Timer handshakeTimer;

  private @Nullable Function<Link, LinkListener> acceptor;
  private @Nullable LinkListener listener;
  private @Nullable Channel channel;

  /** Encoded frames not yet passed to the channel. */
  private @Nullable ByteBuf output;

  private String peerId;
  private boolean established;
  private boolean open = true;

  private SocketLink(
      SocketTransport transport, String address, @Nullable String expectedPeerId, long timeoutNs) {
    this.transport = transport;
    this.loop = transport.getLoop();
    this.maxQueuedBytes = transport.getSettings().maxQueuedBytes();
    this.expectedPeerId = expectedPeerId;
    this.peerId = expectedPeerId == null ? address : expectedPeerId;
    this.handshakeTimer =
        loop.schedule(
            () -> close("no handshake within " + TimeUnit.NANOSECONDS.toMillis(timeoutNs) + " ms"),
            timeoutNs);
  }

  static SocketLink createOutbound(
      SocketTransport transport,
      String address,
      @Nullable String expectedPeerId,
      LinkListener listener) {
    var link =
        new SocketLink(
            transport, address, expectedPeerId, transport.getSettings().connectTimeoutNs());
    link.listener = listener;
    return link;
  }

  static SocketLink createInbound(
      SocketTransport transport, String address, Function<Link, LinkListener> acceptor) {
    // The connecting side times out first, so it never sends frames to a side that has given up.
    var link =
        new SocketLink(transport, address, null, 2 * transport.getSettings().connectTimeoutNs());
    link.acceptor = acceptor;
    return link;
  }

  void attachChannel(Channel newChannel) {
    channel = newChannel;
    newChannel.attr(ChannelFactory.PEER_ID).set(expectedPeerId);
    newChannel
        .config()
        .setWriteBufferWaterMark(new WriteBufferWaterMark(maxQueuedBytes, maxQueuedBytes));
    newChannel.pipeline().addLast(this);
  }

  @Override
  public String getPeerId() {
    return peerId;
  }

  @Override
  public int getWireVersion() {
    return encoder.wireVersion;
  }

  @Override
  public boolean isOpen() {
    return open;
  }

  @Override
  public boolean wasEstablished() {
    return established;
  }

  @Override
  public boolean isWritable() {
    return open && getQueuedBytes() < maxQueuedBytes / 4;
  }

  @Override
  public void send(Frame frame) {
    loop.checkInEventLoop();
    if (!open) {
      return;
    }
    try {
      if (output == null) {
        loop.requestFlush(flushTask);
        output = SocketBuffers.ALLOCATOR.directBuffer(INITIAL_BUFFER_BYTES);
      }
      encoder.encode(frame, output);
      transport.getStatistics().recordFrame(frame);
      if (output.readableBytes() >= EAGER_FLUSH_BYTES) {
        flushOutput();
      }
    } catch (RuntimeException | Error e) {
      discardOutput();
      closeOnFailure(e);
    }
  }

  @Override
  public void close(String reason) {
    loop.checkInEventLoop();
    if (!open) {
      return;
    }
    open = false;
    logger.debug("Link with {} closed: {}", peerId, reason);
    handshakeTimer.cancel();
    transport.removeLink(this);
    writeOutput();
    discardOutput();
    if (channel != null) {
      channel.close();
    }
    LinkListener closedListener = listener;
    if (closedListener != null) {
      loop.execute(() -> closedListener.onClosed(reason));
    }
  }

  void closeOnFailure(Throwable failure) {
    Throwable cause = failure;
    while (cause.getCause() != null) {
      cause = cause.getCause();
    }
    String reason = cause.getMessage() == null ? cause.toString() : cause.getMessage();
    if (open) {
      switch (cause) {
        case WireFormatException _, SSLException _, GeneralSecurityException _ ->
            logger.warn("Closing the link with {}: {}", peerId, reason);
        case IOException _ -> {} // Refused and reset connections are routine; the listener is told.
        default -> logger.error("Closing the link with {}", peerId, cause);
      }
      close(reason);
    }
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    ByteBuf handshake = context.alloc().directBuffer();
    transport.getHandshake().encode(handshake);
    context.writeAndFlush(handshake, context.voidPromise());
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) throws Exception {
    close("connection closed by the peer");
    super.channelInactive(context);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    closeOnFailure(cause);
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused) {
    if (!open) {
      input.skipBytes(input.readableBytes());
    } else if (established) {
      Frame frame = decoder.decode(input);
      if (frame != null) {
        requireNonNull(listener).onFrame(frame);
      }
    } else {
      Handshake handshake = Handshake.decode(input);
      if (handshake != null) {
        handleHandshake(handshake);
      }
    }
  }

  private void handleHandshake(Handshake peer) {
    checkIdentity("cluster name", peer.clusterName(), transport.getHandshake().clusterName());
    if (expectedPeerId != null) {
      checkIdentity("instance id", peer.instanceId(), expectedPeerId);
    }
    handshakeTimer.cancel();
    established = true;
    encoder.wireVersion = peer.wireVersion();
    peerId = peer.instanceId();
    requireNonNull(channel).attr(ChannelFactory.PEER_ID).set(peerId);
    loop.requestFlush(flushTask);
    if (acceptor != null) {
      LinkListener accepted = acceptor.apply(this);
      listener = accepted;
      if (!open) {
        loop.execute(() -> accepted.onClosed("closed while it was being accepted"));
      }
    }
  }

  private static void checkIdentity(String field, String actual, String expected) {
    if (!actual.equals(expected)) {
      throw new WireFormatException(
          "peer's %s is '%s', expected '%s'".formatted(field, actual, expected));
    }
  }

  private void flushOutput() {
    writeOutput();
    if (open && getQueuedBytes() > maxQueuedBytes) {
      closeOnFailure(
          new WireFormatException("send queue is above the limit of " + maxQueuedBytes + " bytes"));
    }
  }

  private void writeOutput() {
    ByteBuf frames = output;
    if (frames != null && established) {
      output = null;
      transport.getStatistics().recordWrite(frames.readableBytes());
      requireNonNull(channel).writeAndFlush(frames, channel.voidPromise());
    }
  }

  private void discardOutput() {
    if (output != null) {
      output.release();
      output = null;
    }
  }

  @Override
  public long getQueuedBytes() {
    long channelBytes =
        channel == null || !channel.isActive()
            ? 0
            : maxQueuedBytes + 1L - channel.bytesBeforeUnwritable();
    return channelBytes + (output == null ? 0 : output.readableBytes());
  }

  @Override
  public String toString() {
    return peerId;
  }
}
