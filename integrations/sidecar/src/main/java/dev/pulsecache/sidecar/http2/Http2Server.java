package dev.pulsecache.sidecar.http2;

import dev.pulsecache.http.server.ByteBudget;
import dev.pulsecache.http.server.HttpLimits;
import dev.pulsecache.transport.ChannelFactory;
import dev.pulsecache.transport.IoLoop;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.handler.codec.http2.Http2FrameCodecBuilder;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Accepts plaintext HTTP/2 connections. Public methods are thread-safe. */
@SuppressWarnings("FutureReturnValueIgnored") // Netty reports these failures through the channel.
public final class Http2Server implements AutoCloseable {
  /** A stream may never end by itself. */
  private static final long DRAIN_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(10);

  private final IoLoop loop;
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
      InetSocketAddress address,
      Consumer<IncomingCall> handler,
      Runnable failureListener)
      throws IOException {
    this.loop = loop;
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

  private void addConnection(Channel connection) {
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
        streamInitializer,
        failureListener,
        () -> {});
    connections.add(connection);
    connection
        .closeFuture()
        .addListener(
            _ -> {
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
          List.copyOf(connections).forEach(Channel::close);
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
