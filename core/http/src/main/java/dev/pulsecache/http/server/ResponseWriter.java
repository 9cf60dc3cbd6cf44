package dev.pulsecache.http.server;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the responses of one connection into one direct buffer per socket write. A large body is
 * copied only as fast as the client reads it, so a slow client holds a bounded amount of memory.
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
  private @Nullable ByteBuf output;

  /** The body of which bytes from {@code bodyOffset} on remain to be copied. */
  private byte @Nullable [] body;

  private int bodyOffset;

  ResponseWriter(Channel channel) {
    this.channel = channel;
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
    while (body != null && channel.isWritable()) {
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
    return channel.isWritable();
  }

  boolean hasPendingBody() {
    return body != null;
  }

  void writeContinue() {
    getOutput(CONTINUE.length).writeBytes(CONTINUE);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A void promise reports through the pipeline.
  void flush() {
    ByteBuf buffer = output;
    if (buffer != null) {
      output = null;
      channel.writeAndFlush(buffer, channel.voidPromise());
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
