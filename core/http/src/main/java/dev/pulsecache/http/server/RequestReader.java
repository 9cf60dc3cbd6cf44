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

  /** The limit on connections covers this much for a head, and for the parser's buffer. */
  private static final int UNCOUNTED_HEAD_BYTES = 2048;

  private final HttpServer server;
  private final HttpConnection connection;
  private @Nullable HttpRequest request;
  private byte[] body = EMPTY_BODY;

  /** The used length of {@code body}, all of it reserved in the server's budget. */
  private int bodyLength;

  private int headerCount;

  /** The value of {@link #headerCount} after the previous call of the parser. */
  private int parsedHeaderCount;

  /** The parsed text of the current request's head and trailers. */
  private int headLength;

  /** The superclass keeps a buffer for the longest line so far, until the connection closes. */
  private int lineBufferBytes;

  /** This reader's part of the server's head budget. */
  private int reservedHeadBytes;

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

  /** Frees the memory of a closed connection. */
  void releaseMemory() {
    discardInput();
    server.getHeadBudget().releaseBytes(reservedHeadBytes);
    reservedHeadBytes = 0;
  }

  /** Returns whether the connection should end, because its idle memory could deny requests. */
  boolean holdsScarceMemory() {
    return lineBufferBytes > UNCOUNTED_HEAD_BYTES
        && server.getHeadBudget().getReservedBytes() > HttpLimits.MAX_TOTAL_HEAD_BYTES / 2;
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
      int startIndex = input.readerIndex();
      super.decode(context, input, parts);
      try {
        countHead(input, input.readerIndex() - startIndex, parts);
        for (int i = 0; i < parts.size(); i++) {
          handlePart((HttpObject) parts.get(i));
        }
      } catch (ProblemException problem) {
        HttpRequest refused = request;
        if (refused == null) {
          refused = (HttpRequest) createInvalidMessage();
        }
        var exchange = new HttpExchange(connection, refused, EMPTY_BODY, 0);
        server.reportRejection();
        if (problem.getStatusCode() == 503) {
          server.reportOverload(refused);
        }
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

  /** Reserves the memory of a head, of which a call of the parser consumed a part. */
  private void countHead(ByteBuf input, int consumedLength, List<Object> parts) {
    int length = consumedLength;
    for (int i = 0; i < parts.size(); i++) {
      if (parts.get(i) instanceof HttpRequest head) {
        request = head;
      } else if (parts.get(i) instanceof HttpContent content) {
        length -= content.content().readableBytes();
      }
    }
    // The lines that announce chunks are not retained.
    if (headerCount > parsedHeaderCount || request == null || headLength == 0) {
      headLength =
          Math.min(
              headLength + length, HttpLimits.MAX_REQUEST_LINE_BYTES + HttpLimits.MAX_HEADER_BYTES);
    }
    parsedHeaderCount = headerCount;
    lineBufferBytes =
        Math.max(lineBufferBytes, Math.min(2 * length, HttpLimits.MAX_REQUEST_LINE_BYTES));
    int incompleteLineLength = parts.isEmpty() && consumedLength == 0 ? input.readableBytes() : 0;
    int byteCount =
        getHeadBytes() + Math.max(0, lineBufferBytes + incompleteLineLength - UNCOUNTED_HEAD_BYTES);
    if (byteCount > reservedHeadBytes) {
      if (!server
          .getHeadBudget()
          .tryReserve(byteCount - reservedHeadBytes, HttpLimits.MAX_TOTAL_HEAD_BYTES)) {
        lineBufferBytes = HttpLimits.MAX_REQUEST_LINE_BYTES;
        throw new ProblemException(
            503, "Request heads are at the limit of " + HttpLimits.MAX_TOTAL_HEAD_BYTES + " bytes");
      }
      reservedHeadBytes = byteCount;
    }
  }

  private int getHeadBytes() {
    return Math.max(
        0, headLength + headerCount * HttpExchange.HEADER_OVERHEAD_BYTES - UNCOUNTED_HEAD_BYTES);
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
      int headBytes = getHeadBytes();
      reservedHeadBytes -= headBytes;
      var exchange = new HttpExchange(connection, requireNonNull(request), completeBody, headBytes);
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
    parsedHeaderCount = 0;
    headLength = 0;
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) throws Exception {
    paused = false;
    try {
      super.channelInactive(context); // Parses the buffered input.
    } finally {
      connection.finishInput();
    }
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
