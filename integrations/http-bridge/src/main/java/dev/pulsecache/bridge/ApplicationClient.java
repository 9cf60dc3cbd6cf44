package dev.pulsecache.bridge;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.pulsecache.sidecar.api.HttpMessage;
import dev.pulsecache.transport.ChannelFactory;
import dev.pulsecache.transport.IoLoop;
import dev.pulsecache.transport.WireLimits;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.FullHttpMessage;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseDecoder;
import io.netty.handler.codec.http.HttpUtil;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** A pool of HTTP/1.1 connections to the application, confined to the event loop. */
@SuppressWarnings("FutureReturnValueIgnored") // Netty reports these failures through the channel.
public final class ApplicationClient {
  private static final int MAX_HEADER_BYTES = 64 * 1024;
  public static final int MAX_BODY_BYTES = WireLimits.MAX_PAYLOAD_BYTES - 2 * MAX_HEADER_BYTES;

  /** Below the keep-alive timeouts of common servers, so a write does not race with their close. */
  private static final long IDLE_TIMEOUT_NS = 1_000_000_000;

  private static final long TIMER_INTERVAL_NS = 100_000_000;

  /** One request. The consumer of {@code response} releases its buffer. */
  static final class Exchange {
    final CompletableFuture<FullHttpResponse> response = new CompletableFuture<>();

    /** Whether the application may have received the request. Published by {@code response}. */
    boolean wasSent;

    /** Whether only the end of the connection ends the body, so a crash may have truncated it. */
    boolean isCloseDelimited;

    /** Headers to add, each ending with CRLF. */
    String headerLines = "";

    private final HttpMessage request;

    private final long deadlineNs;

    Exchange(HttpMessage request, long timeoutNs) {
      this.request = request;
      this.deadlineNs = System.nanoTime() + timeoutNs;
    }
  }

  private final IoLoop loop;
  private final InetSocketAddress address;
  private final Set<Connection> connections = new HashSet<>();
  private final Deque<Connection> idleConnections = new ArrayDeque<>();
  private final IoLoop.Timer timer;

  public ApplicationClient(IoLoop loop, InetSocketAddress address) {
    this.loop = loop;
    this.address = address;
    this.timer = loop.scheduleWithFixedDelay(this::closeOverdueConnections, TIMER_INTERVAL_NS);
  }

  void sendRequest(Exchange exchange) {
    Connection idleConnection = idleConnections.pollLast();
    if (idleConnection != null && System.nanoTime() < idleConnection.deadlineNs) {
      idleConnection.writeRequest(exchange);
    } else {
      sendOnNewConnection(exchange);
    }
  }

  private void sendOnNewConnection(Exchange exchange) {
    var connecting = ChannelFactory.LOOPBACK.connect(loop, address, _ -> {});
    connecting.addListener(
        _ -> {
          if (connecting.isSuccess()) {
            new Connection(connecting.channel()).writeRequest(exchange);
          } else {
            exchange.response.completeExceptionally(connecting.cause());
          }
        });
  }

  /** Makes later requests use new connections. Requests in progress continue. */
  public void retireConnections() {
    connections.forEach(connection -> connection.isRetired = true);
    List.copyOf(idleConnections)
        .forEach(connection -> connection.abort(new IOException("retired")));
  }

  public void close() {
    timer.cancel();
    List.copyOf(connections)
        .forEach(connection -> connection.abort(new IOException("the sidecar is stopping")));
  }

  private void closeOverdueConnections() {
    long nowNs = System.nanoTime();
    for (Connection connection : List.copyOf(connections)) {
      if (nowNs >= connection.deadlineNs) {
        connection.abort(new TimeoutException("request_timeout has passed"));
      }
    }
  }

  private final class Connection extends SimpleChannelInboundHandler<FullHttpResponse> {
    private final Channel channel;
    private @Nullable Exchange exchange;

    /** The deadline of the exchange, or the end of the idle timeout if there is none. */
    private long deadlineNs;

    private boolean wasReused;
    private boolean isRetired;

    Connection(Channel channel) {
      this.channel = channel;
      connections.add(this);
      var config =
          new HttpDecoderConfig()
              .setMaxHeaderSize(MAX_HEADER_BYTES)
              .setMaxChunkSize(Integer.MAX_VALUE);
      channel.pipeline().addLast(new HttpResponseDecoder(config), new Aggregator(), this);
    }

    void writeRequest(Exchange newExchange) {
      exchange = newExchange;
      deadlineNs = newExchange.deadlineNs;
      if (System.nanoTime() >= deadlineNs) {
        abort(new TimeoutException("request_timeout has passed"));
        return;
      }
      HttpMessage request = newExchange.request;
      byte[] bytes = HttpMessage.CODEC.encode(request);
      int bodyLength = bytes.length - request.getBodyOffset();
      String head = request.getHead() + newExchange.headerLines;
      head +=
          bodyLength == 0 && head.startsWith("GET ")
              ? "\r\n"
              : "Content-Length: " + bodyLength + "\r\n\r\n";
      ByteBuf output = channel.alloc().directBuffer(head.length() + bodyLength);
      output
          .writeBytes(head.getBytes(ISO_8859_1))
          .writeBytes(bytes, request.getBodyOffset(), bodyLength);
      newExchange.wasSent = true;
      channel.writeAndFlush(output, channel.voidPromise());
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) {
      Exchange completed = exchange;
      if (completed == null || response.decoderResult().isFailure()) {
        abort(new IOException("the response is malformed or truncated"));
      } else if (response.status().code() >= 200) {
        exchange = null;
        if (HttpUtil.isKeepAlive(response) && channel.isActive() && !isRetired) {
          wasReused = true;
          deadlineNs = System.nanoTime() + IDLE_TIMEOUT_NS;
          idleConnections.addLast(this);
        } else {
          channel.close();
        }
        completed.response.complete(response.retain());
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      exceptionCaught(context, new IOException("the connection was closed"));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      // The application may close an idle connection just as a request is sent on it.
      Exchange failed = exchange;
      if (failed != null
          && wasReused
          && cause instanceof IOException
          && failed.request.getMethod().equals("GET")) {
        exchange = null;
        abort(cause);
        sendOnNewConnection(failed);
      } else {
        abort(cause);
      }
    }

    private final class Aggregator extends HttpObjectAggregator {
      Aggregator() {
        super(MAX_BODY_BYTES);
      }

      @Override
      protected FullHttpMessage beginAggregation(
          io.netty.handler.codec.http.HttpMessage head, ByteBuf content) throws Exception {
        if (exchange != null && head instanceof HttpResponse response) {
          int statusCode = response.status().code();
          exchange.isCloseDelimited =
              statusCode != 204
                  && statusCode != 304
                  && !HttpUtil.isContentLengthSet(head)
                  && !HttpUtil.isTransferEncodingChunked(head);
        }
        return super.beginAggregation(head, content);
      }
    }

    void abort(Throwable cause) {
      connections.remove(this);
      idleConnections.remove(this);
      Exchange failed = exchange;
      exchange = null;
      channel.close();
      if (failed != null) {
        failed.response.completeExceptionally(cause);
      }
    }
  }
}
