package dev.pulsecache.sidecar.http2;

import dev.pulsecache.transport.ChannelFactory;
import dev.pulsecache.transport.IoLoop;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http2.Http2FrameCodecBuilder;
import io.netty.handler.codec.http2.Http2StreamChannelBootstrap;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** Opens streams to one address, on as many connections as they need. */
@SuppressWarnings("FutureReturnValueIgnored") // Netty reports these failures through the channel.
public final class Http2Client {
  /**
   * The least limit that RFC 9113 recommends to servers. The streams of many clients share these
   * connections, and a call above a server's limit would wait for streams that may never end.
   */
  private static final int MAX_STREAMS_PER_CONNECTION = 100;

  private final IoLoop loop;
  private final ChannelFactory factory;
  private final StreamBudget budget;
  private final InetSocketAddress address;
  private final Set<Connection> connections = new LinkedHashSet<>();
  private boolean isClosed;

  /** An unresolved {@code address} is looked up for each connection. */
  public Http2Client(
      IoLoop loop, ChannelFactory factory, StreamBudget budget, InetSocketAddress address) {
    this.budget = budget;
    this.loop = loop;
    this.factory = factory;
    this.address = address;
  }

  /** Calls one of the consumers, possibly at once. */
  public void openStream(
      ChannelHandler handler, Consumer<Channel> opened, Consumer<Throwable> failed) {
    if (isClosed) {
      failed.accept(new IOException("the sidecar is stopping"));
      return;
    }
    connections.stream()
        .filter(connection -> !connection.isRetired)
        .filter(connection -> connection.streamCount < MAX_STREAMS_PER_CONNECTION)
        .findFirst()
        .orElseGet(Connection::new)
        .openStream(handler, opened, failed);
  }

  /** Makes later streams use new connections. Streams in progress continue. */
  public void retireConnections() {
    connections.forEach(Connection::retire);
  }

  public void close() {
    isClosed = true;
    List.copyOf(connections)
        .forEach(connection -> Http2Pipeline.abortConnection(connection.connecting.channel()));
  }

  private final class Connection {
    final ChannelFuture connecting = factory.connect(loop, address, this::addHandlers);
    private int streamCount;
    private boolean isRetired;

    Connection() {
      connections.add(this);
      loop.execute(() -> connecting.channel().closeFuture().addListener(_ -> handleClose()));
    }

    private void addHandlers(Channel channel) {
      Http2Pipeline.addHandlers(
          channel,
          Http2FrameCodecBuilder.forClient().encoderEnforceMaxConcurrentStreams(true),
          budget,
          new ChannelInboundHandlerAdapter(),
          this::retire,
          this::retire);
    }

    void openStream(ChannelHandler handler, Consumer<Channel> opened, Consumer<Throwable> failed) {
      streamCount++;
      Consumer<Throwable> failure =
          cause -> {
            retire();
            removeStream();
            failed.accept(cause);
          };
      Runnable opening = () -> openConnectedStream(handler, opened, failure);
      if (connecting.isDone()) {
        opening.run();
      } else {
        // The codec sends the preface only after the listeners of the connect have run.
        connecting.addListener(_ -> loop.execute(opening));
      }
    }

    private void openConnectedStream(
        ChannelHandler handler, Consumer<Channel> opened, Consumer<Throwable> failure) {
      if (!connecting.isSuccess()) {
        failure.accept(connecting.cause());
        return;
      }
      var opening = new Http2StreamChannelBootstrap(connecting.channel()).handler(handler).open();
      opening.addListener(
          _ -> {
            if (opening.isSuccess()) {
              opening.getNow().closeFuture().addListener(_ -> removeStream());
              opened.accept(opening.getNow());
            } else {
              failure.accept(opening.cause());
            }
          });
    }

    private void removeStream() {
      streamCount--;
      closeIfUnused();
    }

    void retire() {
      if (!isRetired) {
        isRetired = true;
        closeIfUnused();
      }
    }

    private void closeIfUnused() {
      if (streamCount == 0 && isRetired) {
        loop.execute(connecting.channel()::close);
      }
    }

    private void handleClose() {
      connections.remove(this);
      retire();
    }
  }
}
