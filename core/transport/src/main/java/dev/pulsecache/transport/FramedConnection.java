package dev.pulsecache.transport;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.unix.DomainSocketChannel;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.function.Consumer;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A TCP connection between two processes of a cluster. A subclass supplies the wire format.
 * Confined to the event loop.
 *
 * <p>Each side sends its handshake on connecting, and holds its frames until it has checked the
 * peer's. Frames are encoded into one direct buffer, which is written at the end of the loop
 * iteration, or as soon as it is large. Any failure closes the connection, because the protocols
 * tolerate a lost suffix of frames but not a gap.
 *
 * @param <F> a frame to send
 */
@SuppressWarnings("FutureReturnValueIgnored") // Netty reports these failures through the channel.
public abstract class FramedConnection<F> extends ByteToMessageDecoder {
  private static final Logger logger = LoggerFactory.getLogger(FramedConnection.class);
  private static final int INITIAL_BUFFER_BYTES = 4 * 1024;
  private static final int EAGER_FLUSH_BYTES = 60 * 1024;

  protected final IoLoop loop;
  private final int maxQueuedBytes;
  private final Runnable flushTask = this::flushOutput;
  private @Nullable Channel channel;
  private @Nullable AckDelay ackDelay;

  /** Encoded frames not yet passed to the channel. */
  private @Nullable ByteBuf output;

  private String peerId;
  private boolean established;
  private boolean open = true;

  /**
   * Creates a connection without a channel.
   *
   * @param peerName stands for the peer's id until the handshake
   * @param maxQueuedBytes the connection closes when more bytes are unsent
   */
  protected FramedConnection(IoLoop loop, String peerName, int maxQueuedBytes) {
    this.loop = loop;
    this.peerId = peerName;
    this.maxQueuedBytes = maxQueuedBytes;
  }

  protected abstract void writeHandshake(ByteBuf output);

  /** Consumes and checks the peer's handshake. Returns its id, or null if it is incomplete. */
  protected abstract @Nullable String readHandshake(ByteBuf input);

  protected abstract void writeFrame(F frame, ByteBuf output);

  /** Consumes and delivers the next frame if it is complete. */
  protected abstract void readFrame(ByteBuf input);

  protected abstract void onEstablished();

  /** Precedes the close for a violation of TLS, the wire format or a limit. */
  protected abstract void onProtocolError(Throwable cause);

  /** Called once, possibly from within {@link #send}. */
  protected abstract void onClosed(String reason);

  protected void onSocketWrite(int byteCount) {}

  /**
   * Sends a further message of the handshake, and calls {@link #readHandshake} again if the peer
   * has sent bytes that it left unread.
   */
  final void continueHandshake(Consumer<ByteBuf> writer) {
    ChannelHandlerContext context = requireNonNull(channel).pipeline().context(this);
    sendHandshake(context, writer);
    try {
      channelRead(context, Unpooled.EMPTY_BUFFER);
    } catch (Exception e) {
      closeOnFailure(e);
    }
  }

  /** Writes to the socket at once, ahead of the frames that await the end of the handshake. */
  final void sendBeforeQueuedFrames(Consumer<ByteBuf> writer) {
    sendHandshake(requireNonNull(channel).pipeline().context(this), writer);
  }

  public final void attachChannel(Channel newChannel) {
    channel = newChannel;
    ackDelay = new AckDelay(newChannel);
    newChannel
        .config()
        .setWriteBufferWaterMark(new WriteBufferWaterMark(maxQueuedBytes, maxQueuedBytes));
    newChannel.pipeline().addLast(this);
  }

  final AckDelay getAckDelay() {
    return requireNonNull(ackDelay);
  }

  public final String getPeerId() {
    return peerId;
  }

  public final boolean isOpen() {
    return open;
  }

  public final boolean wasEstablished() {
    return established;
  }

  /** Returns the bytes that were sent and that the socket has not accepted yet. */
  public final long getQueuedBytes() {
    long channelBytes =
        channel == null || !channel.isActive()
            ? 0
            : maxQueuedBytes + 1L - channel.bytesBeforeUnwritable();
    return channelBytes + (output == null ? 0 : output.readableBytes());
  }

  /** Queues {@code frame}, or drops it if the connection is closed. */
  public final void send(F frame) {
    loop.checkInEventLoop();
    if (!open) {
      return;
    }
    try {
      if (output == null) {
        loop.requestFlush(flushTask);
        output = ByteBufAllocator.DEFAULT.directBuffer(INITIAL_BUFFER_BYTES);
      }
      writeFrame(frame, output);
      if (output.readableBytes() >= EAGER_FLUSH_BYTES) {
        flushOutput();
      }
    } catch (RuntimeException | Error e) {
      discardOutput();
      closeOnFailure(e);
    }
  }

  /** Writes the queued frames that the socket accepts without blocking, and closes. Idempotent. */
  public final void close(String reason) {
    loop.checkInEventLoop();
    if (!open) {
      return;
    }
    open = false;
    logger.debug("Connection with {} closed: {}", peerId, reason);
    writeOutput();
    discardOutput();
    if (channel != null) {
      channel.close();
    }
    onClosed(reason);
  }

  final void closeOnFailure(Throwable failure) {
    Throwable cause = failure;
    while (cause.getCause() != null) {
      cause = cause.getCause();
    }
    if (open) {
      switch (cause) {
        case WireFormatException _, SSLException _, GeneralSecurityException _ ->
            onProtocolError(cause);
        case IOException _ -> {} // Refused and reset connections are routine.
        default -> logger.error("Closing the connection with {}", peerId, cause);
      }
      close(cause.getMessage() == null ? cause.toString() : cause.getMessage());
    }
  }

  @Override
  public final void channelActive(ChannelHandlerContext context) {
    sendHandshake(context, this::writeHandshake);
  }

  private static void sendHandshake(ChannelHandlerContext context, Consumer<ByteBuf> writer) {
    ByteBuf handshake = context.alloc().directBuffer();
    writer.accept(handshake);
    context.writeAndFlush(handshake, context.voidPromise());
  }

  @Override
  public final void channelInactive(ChannelHandlerContext context) throws Exception {
    close("connection closed by the peer");
    super.channelInactive(context);
  }

  @Override
  public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    closeOnFailure(cause);
  }

  @Override
  protected final void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused) {
    if (!open) {
      input.skipBytes(input.readableBytes());
    } else if (established) {
      readFrame(input);
    } else {
      String id = readHandshake(input);
      if (id != null) {
        established = true;
        peerId = id;
        context.channel().attr(ChannelFactory.PEER_ID).set(id);
        loop.requestFlush(flushTask);
        onEstablished();
      }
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
      onSocketWrite(frames.readableBytes());
      getAckDelay().prepareWrite();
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
  public String toString() {
    return peerId;
  }

  public boolean isUnixSocket() {
    return channel instanceof DomainSocketChannel;
  }
}
