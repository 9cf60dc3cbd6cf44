package dev.pulsecache.http.client;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.CompositeByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.PrematureChannelClosureException;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseDecoder;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.IOException;
import java.net.ProtocolException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One connection of a {@link ConnectionPool}, with one request at a time. Bytes that belong to no
 * request close it, so that they cannot become the response of the next (RFC 9112, section 6.3).
 */
@SuppressWarnings("FutureReturnValueIgnored") // Netty reports these failures through the channel.
final class ClientConnection extends SimpleChannelInboundHandler<HttpObject> {
  /** The pool's generation when the connection was requested. */
  final int generation;

  long idleSinceNs;
  long requestCount;

  private final ConnectionPool pool;
  private final Channel channel;
  private final Decoder decoder = new Decoder();
  private @Nullable PooledRequest request;
  private @Nullable HttpResponse head;
  private @Nullable CompositeByteBuf body;
  private boolean isCloseDelimited;
  private boolean isBodyProhibited;

  ClientConnection(ConnectionPool pool, Channel channel, int generation) {
    super(HttpObject.class);
    this.pool = pool;
    this.channel = channel;
    this.generation = generation;
    // A server may respond and close before it has read the request, so reading outlasts a failed
    // write.
    channel.config().setAutoClose(false);
    channel.pipeline().addLast(decoder, this);
    // Unlike channelInactive, this listener runs before another request can take the connection.
    channel.closeFuture().addListener(_ -> pool.removeConnection(this));
  }

  void sendRequest(PooledRequest newRequest) {
    request = newRequest;
    requestCount++;
    newRequest.connection = this;
    channel.writeAndFlush(newRequest.encodeMessage(channel.alloc()));
  }

  void setReading(boolean isReading) {
    channel.config().setAutoRead(isReading);
  }

  void close() {
    channel.close();
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject part) throws IOException {
    if (request == null) {
      return;
    }
    if (part.decoderResult().isFailure()) {
      Throwable cause = part.decoderResult().cause();
      throw cause instanceof PrematureChannelClosureException
          ? new IOException("the connection was closed within the response")
          : new ProtocolException("the response is malformed: " + cause.getClass().getSimpleName());
    }
    if (part instanceof HttpResponse response) {
      startResponse(response);
    }
    if (head == null || body == null || !(part instanceof HttpContent content)) {
      return; // The parts of an interim response.
    }
    if (content.content().readableBytes() > pool.maxBodyBytes - body.readableBytes()) {
      throw new ProtocolException(
          "the response is above the limit of " + pool.maxBodyBytes + " bytes");
    }
    body.addComponent(true, content.content().retain());
    if (!request.isDone) {
      request.handleBodySize(body.readableBytes());
    }
    if (part instanceof LastHttpContent) {
      finishResponse(request, head, body);
    }
  }

  private void startResponse(HttpResponse response) throws ProtocolException {
    int statusCode = response.status().code();
    if (statusCode < 100 || statusCode == 101 || statusCode > 999) {
      throw new ProtocolException("the response has the unsupported status code " + statusCode);
    }
    for (String coding : response.headers().getAll(HttpHeaderNames.TRANSFER_ENCODING)) {
      if (!coding.equalsIgnoreCase("chunked")) {
        throw new ProtocolException("the response's Transfer-Encoding is not chunked");
      }
    }
    if (statusCode >= 200) {
      head = response;
      body = channel.alloc().compositeBuffer(Integer.MAX_VALUE);
      isBodyProhibited = decoder.isContentAlwaysEmpty(response);
      isCloseDelimited =
          !isBodyProhibited
              && !HttpUtil.isContentLengthSet(response)
              && !HttpUtil.isTransferEncodingChunked(response);
    }
  }

  private void finishResponse(PooledRequest completed, HttpResponse response, ByteBuf content) {
    request = null;
    head = null;
    body = null;
    setReading(true);
    boolean isFramingExact = !isCloseDelimited && !decoder.hasBufferedInput();
    // Some servers send a prohibited body all the same, in a later packet.
    boolean mayBodyFollow =
        isBodyProhibited && (completed.isHead() || HttpUtil.getContentLength(response, 0L) > 0);
    if (isFramingExact
        && !mayBodyFollow
        && HttpUtil.isKeepAlive(response)
        && completed.permitsConnectionReuse(response)
        && channel.isActive()) {
      pool.releaseConnection(this);
    } else {
      close();
    }
    try {
      if (!completed.isDone) {
        completed.isDone = true;
        completed.handleResponse(
            new DefaultFullHttpResponse(
                response.protocolVersion(),
                response.status(),
                content,
                response.headers(),
                EmptyHttpHeaders.INSTANCE),
            isFramingExact);
      }
    } finally {
      content.release();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    exceptionCaught(context, new IOException("the connection was closed"));
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (!(cause instanceof IOException)) {
      context.fireExceptionCaught(cause);
    }
    PooledRequest failed = request;
    request = null;
    if (body != null) {
      body.release();
      body = null;
    }
    close();
    if (failed != null) {
      failed.fail(cause);
    }
  }

  private final class Decoder extends HttpResponseDecoder {
    Decoder() {
      super(
          new HttpDecoderConfig()
              .setMaxHeaderSize(ConnectionPool.MAX_HEADER_BYTES)
              .setMaxChunkSize(Integer.MAX_VALUE));
    }

    boolean hasBufferedInput() {
      return actualReadableBytes() > 0;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> parts)
        throws Exception {
      if (request == null) {
        input.skipBytes(input.readableBytes());
        close();
      } else {
        super.decode(context, input, parts);
      }
    }

    @Override
    protected boolean isContentAlwaysEmpty(HttpMessage message) {
      return (request != null && request.isHead()) || super.isContentAlwaysEmpty(message);
    }
  }
}
