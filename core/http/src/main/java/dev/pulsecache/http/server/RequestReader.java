package dev.pulsecache.http.server;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.socket.ChannelInputShutdownReadComplete;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;
import io.netty.util.AsciiString;
import io.netty.util.ReferenceCountUtil;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The channel handler of an {@link HttpConnection}. It assembles complete requests within the
 * limits. While paused, it neither parses buffered input nor reads from the socket.
 */
final class RequestReader extends HttpRequestDecoder {
  private static final byte[] EMPTY_BODY = {};

  private final HttpServer server;
  private final HttpConnection connection;
  private @Nullable HttpRequest request;
  private byte[] body = EMPTY_BODY;

  /** The used length of {@code body}, all of it reserved in the server's budget. */
  private int bodyLength;

  private int headerCount;
  private boolean paused;
  private boolean discarding;

  RequestReader(HttpServer server, HttpConnection connection) {
    super(
        new HttpDecoderConfig()
            .setMaxInitialLineLength(HttpLimits.MAX_REQUEST_LINE_BYTES)
            .setMaxHeaderSize(HttpLimits.MAX_HEADER_BYTES)
            .setMaxChunkSize(Integer.MAX_VALUE));
    this.server = server;
    this.connection = connection;
  }

  void pauseInput() {
    paused = true;
    connection.getChannel().config().setAutoRead(false);
  }

  void resumeInput() {
    paused = false;
    try {
      // Not through the pipeline, whose TLS handler would consume the empty buffer.
      super.channelRead(connection.getChannel().pipeline().context(this), Unpooled.EMPTY_BUFFER);
    } catch (Exception | Error e) {
      connection.closeOnFailure(e);
    }
    connection.getChannel().config().setAutoRead(!paused);
  }

  /** Drops the partial request and all later input. */
  void discardInput() {
    discarding = true;
    server.releaseBodyBytes(bodyLength);
    resetRequest();
  }

  boolean isDiscarding() {
    return discarding;
  }

  /** Returns whether a request's head has arrived, but not all of its body. */
  boolean isReadingBody() {
    return request != null;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object input) throws Exception {
    if (server.acceptsInput()) {
      super.channelRead(context, input);
    } else {
      ReferenceCountUtil.release(input);
    }
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> parts)
      throws Exception {
    if (discarding) {
      input.skipBytes(input.readableBytes());
    } else if (!paused) {
      super.decode(context, input, parts);
      try {
        for (int i = 0; i < parts.size(); i++) {
          handlePart((HttpObject) parts.get(i));
        }
      } catch (ProblemException problem) {
        var exchange = new HttpExchange(connection, requireNonNull(request), EMPTY_BODY);
        server.reportRejection();
        exchange.sendProblem(problem);
        discardInput();
        connection.addExchange(exchange);
      } finally {
        for (int i = 0; i < parts.size(); i++) {
          ReferenceCountUtil.release(parts.get(i));
        }
        parts.clear();
      }
    }
  }

  @Override
  protected void decodeLast(ChannelHandlerContext context, ByteBuf input, List<Object> parts) {
    // A truncated request is never executed.
  }

  @Override
  protected AsciiString splitHeaderName(byte[] line, int startIndex, int length) {
    if (++headerCount > HttpLimits.MAX_HEADER_COUNT) {
      throw new TooLongHttpHeaderException("more than " + HttpLimits.MAX_HEADER_COUNT + " headers");
    }
    return super.splitHeaderName(line, startIndex, length);
  }

  @Override
  protected void handleTransferEncodingChunkedWithContentLength(HttpMessage message) {
    throw new IllegalArgumentException("both Content-Length and Transfer-Encoding are present");
  }

  private void handlePart(HttpObject part) {
    if (part instanceof HttpRequest head) {
      request = head;
    }
    if (part.decoderResult().isFailure()) {
      Throwable cause = part.decoderResult().cause();
      int statusCode =
          switch (cause) {
            case TooLongHttpLineException _ -> 414;
            case TooLongHttpHeaderException _ -> 431;
            default -> 400;
          };
      throw new ProblemException(statusCode, "Invalid HTTP request: " + cause.getMessage());
    }
    if (part instanceof HttpRequest head) {
      checkHead(head);
    }
    if (part instanceof HttpContent content && content.content().isReadable()) {
      appendBody(content.content());
    }
    if (part instanceof LastHttpContent) {
      byte[] completeBody = bodyLength == body.length ? body : Arrays.copyOf(body, bodyLength);
      var exchange = new HttpExchange(connection, requireNonNull(request), completeBody);
      discarding = !HttpUtil.isKeepAlive(request);
      resetRequest();
      connection.addExchange(exchange);
    }
  }

  private void checkHead(HttpRequest head) {
    String transferEncoding = head.headers().get(HttpHeaderNames.TRANSFER_ENCODING);
    if (transferEncoding != null && !transferEncoding.equalsIgnoreCase("chunked")) {
      throw new ProblemException(501, "Transfer-Encoding must be chunked, not " + transferEncoding);
    }
    checkBodyLength(HttpUtil.getContentLength(head, 0L));
    if (HttpUtil.is100ContinueExpected(head)) {
      connection.sendContinue();
    }
  }

  private void checkBodyLength(long length) {
    int limit = server.getLimits().maxBodyBytes();
    if (length > limit) {
      throw new ProblemException(413, "The request body is above the limit of " + limit + " bytes");
    }
  }

  private void appendBody(ByteBuf content) {
    int offset = bodyLength;
    int length = content.readableBytes();
    checkBodyLength((long) offset + length);
    server.reserveBodyBytes(length);
    bodyLength += length;
    if (bodyLength > body.length) {
      body =
          Arrays.copyOf(
              body, Math.clamp(2L * body.length, bodyLength, server.getLimits().maxBodyBytes()));
    }
    content.readBytes(body, offset, length);
    if (server.isDraining()) {
      connection.resetIdleTime();
    }
  }

  private void resetRequest() {
    request = null;
    body = EMPTY_BODY;
    bodyLength = 0;
    headerCount = 0;
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    // The superclass would request another read while input is paused.
    discardSomeReadBytes();
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownReadComplete) {
      connection.handleEndOfInput();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    connection.closeOnFailure(cause);
  }
}
