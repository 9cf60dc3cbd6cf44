package dev.pulsecache.sidecar.http2;

import dev.pulsecache.http.server.ByteBudget;
import dev.pulsecache.http.server.HttpLimits;
import dev.pulsecache.transport.ChannelFactory;
import dev.pulsecache.transport.IoLoop;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.handler.codec.http2.DefaultHttp2GoAwayFrame;
import io.netty.handler.codec.http2.DefaultHttp2PingFrame;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2FrameCodecBuilder;
import io.netty.handler.codec.http2.Http2PingFrame;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Accepts HTTP/2 connections. Public methods are thread-safe. */
@SuppressWarnings("FutureReturnValueIgnored") // Netty reports these failures through the channel.
public final class Http2Server implements AutoCloseable {
  /** A stream may never end by itself. */
  private static final long DRAIN_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(10);

  private static final long PING_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(2);

  /** Covers the TLS handshake. */
  private static final long PREFACE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(20);

  private final IoLoop loop;
  private final StreamBudget streamBudget;
  private final Channel serverChannel;
  private final Set<Channel> connections = new HashSet<>();
  private final ByteBudget bodyBudget = new ByteBudget();
  private final CompletableFuture<Boolean> drained = new CompletableFuture<>();
  private final Consumer<IncomingCall> handler;
  private final Runnable failureListener;
  private boolean isDraining;

  /**
   * Binds {@code address}. Blocks, so it must not be called on {@code loop}.
   *
   * @param handler gets each call once its headers have arrived
   * @param failureListener runs when a call may have failed without reaching {@code handler}
   */
  public Http2Server(
      IoLoop loop,
      ChannelFactory factory,
      StreamBudget streamBudget,
      InetSocketAddress address,
      Consumer<IncomingCall> handler,
      Runnable failureListener)
      throws IOException {
    this.loop = loop;
    this.streamBudget = streamBudget;
    this.handler = handler;
    this.failureListener = failureListener;
    this.serverChannel =
        factory.listen(
            loop,
            address,
            HttpLimits.DEFAULT.maxConnectionCount(),
            this::addConnection,
            failureListener);
  }

  /** The codec writes first, so it must wait until it is known whether the client uses TLS. */
  private final class PrefaceHandler extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
      addHandlers(context.channel());
      context.pipeline().remove(this);
      context.fireChannelRead(bytes);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      failureListener.run();
      context.close();
    }
  }

  private void addHandlers(Channel connection) {
    var streamInitializer =
        new ChannelInitializer<>() {
          @Override
          protected void initChannel(Channel stream) {
            stream
                .pipeline()
                .addLast(new IncomingCall(stream, bodyBudget, handler, failureListener));
          }
        };
    Http2Pipeline.addHandlers(
        connection,
        Http2FrameCodecBuilder.forServer(),
        streamBudget,
        streamInitializer,
        failureListener,
        frame -> {
          if (isDraining && frame instanceof Http2PingFrame ping && ping.ack()) {
            connection.close();
          }
        });
  }

  /**
   * Excludes no stream, because calls may be on their way. The client has sent all of them when it
   * acknowledges the PING (RFC 9113, section 6.8).
   */
  private void drainConnection(Channel connection) {
    if (connection.pipeline().get(PrefaceHandler.class) != null) {
      connection.close();
      return;
    }
    connection.write(
        new DefaultHttp2GoAwayFrame(Http2Error.NO_ERROR).setExtraStreamIds(Integer.MAX_VALUE));
    connection.writeAndFlush(new DefaultHttp2PingFrame(0));
    var _ = loop.schedule(connection::close, PING_TIMEOUT_NS);
  }

  private void addConnection(Channel connection) {
    connection.pipeline().addLast(new PrefaceHandler());
    IoLoop.Timer timer =
        loop.schedule(
            () -> {
              if (connection.pipeline().get(PrefaceHandler.class) != null) {
                failureListener.run();
                connection.close();
              }
            },
            PREFACE_TIMEOUT_NS);
    connections.add(connection);
    connection
        .closeFuture()
        .addListener(
            _ -> {
              timer.cancel();
              connections.remove(connection);
              checkDrained();
            });
  }

  /** Stops listening and sends GOAWAY. Completes when the calls in progress have ended. */
  public CompletableFuture<?> drain() {
    loop.execute(
        () -> {
          ChannelFactory.stopListening(serverChannel);
          isDraining = true;
          List.copyOf(connections).forEach(this::drainConnection);
          checkDrained();
        });
    return loop.completeOnTimeout(drained, false, DRAIN_TIMEOUT_NS);
  }

  private void checkDrained() {
    if (isDraining && connections.isEmpty()) {
      drained.complete(true);
    }
  }

  @Override
  public void close() {
    loop.runUnlessStopped(
        () -> {
          serverChannel.close();
          List.copyOf(connections).forEach(Http2Pipeline::abortConnection);
        });
  }
}
