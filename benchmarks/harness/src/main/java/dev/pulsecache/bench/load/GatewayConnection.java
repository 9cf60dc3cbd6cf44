package dev.pulsecache.bench.load;

import dev.pulsecache.bench.service.CallResult;
import dev.pulsecache.bench.service.JsonResultCodec;
import dev.pulsecache.checker.history.Invocation;
import dev.pulsecache.workload.EndpointSpec;
import dev.pulsecache.workload.expression.Value;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseDecoder;
import io.netty.handler.codec.http.HttpUtil;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** One keep-alive connection of a {@link ConnectionPool}. */
@SuppressWarnings("FutureReturnValueIgnored") // Netty reports these failures through the channel.
final class GatewayConnection extends SimpleChannelInboundHandler<FullHttpResponse> {
  private static final int MAX_BODY_BYTES = 1 << 30;

  long idleSinceNs;

  private final ConnectionPool pool;
  private final Channel channel;
  private final String hostHeader;
  private @Nullable Attempt currentAttempt;

  private GatewayConnection(ConnectionPool pool, Channel channel) {
    super(FullHttpResponse.class);
    this.pool = pool;
    this.channel = channel;
    this.hostHeader = "Host: " + pool.address + "\r\n";
  }

  static void attach(ConnectionPool pool, Channel channel) {
    channel
        .pipeline()
        .addLast(
            new HttpResponseDecoder(new HttpDecoderConfig().setMaxChunkSize(MAX_BODY_BYTES)),
            new HttpObjectAggregator(MAX_BODY_BYTES),
            new GatewayConnection(pool, channel));
  }

  void sendAttempt(Attempt attempt) {
    ByteBuf request = ByteBufUtil.writeAscii(channel.alloc(), formatRequest(attempt.invocation));
    currentAttempt = attempt;
    attempt.connection = this;
    attempt.sentNs = pool.client.clock.getTimeNs();
    channel.writeAndFlush(request, channel.voidPromise());
  }

  void close() {
    channel.close();
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    // Unlike channelInactive, this listener runs before another request can take the connection.
    channel.closeFuture().addListener(_ -> handleClose());
    pool.releaseConnection(this);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) {
    Attempt attempt = currentAttempt;
    if (attempt == null || response.decoderResult().isFailure() || !channel.isActive()) {
      close();
      return;
    }
    int status = response.status().code();
    CallResult result = status == 200 ? decodeResult(response.content()) : null;
    currentAttempt = null;
    if (HttpUtil.isKeepAlive(response)) {
      pool.releaseConnection(this);
    } else {
      close();
    }
    if (result != null) {
      pool.client.completeAttempt(attempt, result, pool.address);
    } else {
      pool.client.failAttempt(
          attempt,
          switch (status) {
            case 503 -> Failure.REFUSED;
            case 504 -> Failure.OUTCOME_UNKNOWN;
            default -> Failure.BAD_RESPONSE;
          });
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (!(cause instanceof IOException)) {
      context.fireExceptionCaught(cause);
    }
    close();
  }

  private void handleClose() {
    pool.removeConnection(this);
    if (currentAttempt != null) {
      pool.client.failAttempt(currentAttempt, Failure.DISCONNECTED);
    }
  }

  private static @Nullable CallResult decodeResult(ByteBuf body) {
    try {
      return JsonResultCodec.decodeBody(body.nioBuffer());
    } catch (IllegalArgumentException e) {
      return null;
    }
  }

  private String formatRequest(Invocation invocation) {
    EndpointSpec endpoint = invocation.endpoint();
    var text = new StringBuilder(160).append(endpoint.isWrite() ? "POST /" : "GET /");
    text.append(endpoint.service()).append('/').append(endpoint.method());
    for (int index = 0; index < invocation.arguments().size(); index++) {
      Value argument = invocation.arguments().get(index);
      text.append(index == 0 ? '?' : '&').append(endpoint.argumentNames().get(index)).append('=');
      text.append(URLEncoder.encode(argument.toString(), StandardCharsets.US_ASCII));
    }
    text.append(" HTTP/1.1\r\n").append(hostHeader);
    return text.append(endpoint.isWrite() ? "Content-Length: 0\r\n\r\n" : "\r\n").toString();
  }
}
