package dev.pulsecache.http.server;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.pulsecache.transport.AckDelay;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the responses of one connection into one direct buffer per socket write. A large body is
 * copied only as fast as the client reads it, so a slow client holds one buffer.
 */
final class ResponseWriter {
  private static final int BUFFER_BYTES = 64 * 1024;
  private static final int GENERATED_HEADER_BYTES = 96;
  private static final byte[] CONTINUE = "HTTP/1.1 100 Continue\r\n\r\n".getBytes(US_ASCII);
  private static final byte[] CLOSE = "Connection: close\r\n".getBytes(US_ASCII);
  private static final byte[] KEEP_ALIVE = "Connection: keep-alive\r\n".getBytes(US_ASCII);
  private static final byte[] CONTENT_LENGTH = "Content-Length: ".getBytes(US_ASCII);
  private static final int CRLF = 0x0D0A;

  private final Channel channel;
  private final AckDelay ackDelay;
  private final BlockedConnections blockedConnections;
  private final Runnable writabilityListener;
  private @Nullable ByteBuf output;
  private boolean isWritable = true;

  /** The body of which bytes from {@code bodyOffset} on remain to be copied. */
  private byte @Nullable [] body;

  private int bodyOffset;

  ResponseWriter(
      Channel channel, BlockedConnections blockedConnections, Runnable writabilityListener) {
    this.channel = channel;
    this.ackDelay = new AckDelay(channel);
    this.blockedConnections = blockedConnections;
    this.writabilityListener = writabilityListener;
  }

  /** Returns whether the socket has taken all flushed output. */
  boolean isWritable() {
    return isWritable;
  }

  /** Encodes the head of {@code response}. The previous body must be complete. */
  void startResponse(
      HttpRequest request, HttpExchange.Response response, byte[] dateHeader, boolean isLast) {
    byte[] head = response.head().getBytes();
    int bodyLength = response.body().length - response.bodyOffset();
    ByteBuf buffer = getOutput(head.length + GENERATED_HEADER_BYTES + bodyLength);
    buffer.writeBytes(head).writeBytes(dateHeader);
    if (isLast) {
      buffer.writeBytes(CLOSE);
    } else if (!request.protocolVersion().isKeepAliveDefault()) {
      buffer.writeBytes(KEEP_ALIVE);
    }
    if (!response.head().permitsBody()) {
      buffer.writeShort(CRLF);
      return;
    }
    buffer.writeBytes(CONTENT_LENGTH).writeCharSequence(Integer.toString(bodyLength), US_ASCII);
    buffer.writeShort(CRLF).writeShort(CRLF);
    body = response.body();
    bodyOffset = request.method().equals(HttpMethod.HEAD) ? body.length : response.bodyOffset();
  }

  /** Copies the body while the channel is writable. Returns whether another response may start. */
  boolean writeBody() {
    while (body != null && isWritable) {
      int remainingLength = body.length - bodyOffset;
      ByteBuf buffer = getOutput(remainingLength);
      int length = Math.clamp((long) BUFFER_BYTES - buffer.readableBytes(), 0, remainingLength);
      buffer.writeBytes(body, bodyOffset, length);
      bodyOffset += length;
      if (length == remainingLength) {
        body = null;
      }
      if (buffer.readableBytes() >= BUFFER_BYTES) {
        flush();
      }
    }
    return isWritable;
  }

  boolean hasPendingBody() {
    return body != null;
  }

  void writeContinue() {
    getOutput(CONTINUE.length).writeBytes(CONTINUE);
  }

  void flush() {
    ByteBuf buffer = output;
    if (buffer == null || !isWritable) {
      return;
    }
    output = null;
    int bufferBytes = buffer.capacity();
    ackDelay.prepareWrite();
    ChannelFuture write = channel.writeAndFlush(buffer);
    if (!write.isSuccess()) {
      isWritable = false;
      blockedConnections.addChannel(channel, bufferBytes);
      var _ = write.addListener(_ -> finishBlockedWrite(write.isSuccess()));
    }
  }

  private void finishBlockedWrite(boolean hasSucceeded) {
    blockedConnections.removeChannel(channel);
    if (hasSucceeded) {
      isWritable = true;
      writabilityListener.run();
    } else {
      var _ = channel.close();
    }
  }

  void discardOutput() {
    if (output != null) {
      output.release();
      output = null;
    }
  }

  private ByteBuf getOutput(int expectedLength) {
    if (output == null) {
      output = channel.alloc().directBuffer(Math.min(expectedLength, BUFFER_BYTES));
    }
    return output;
  }
}
