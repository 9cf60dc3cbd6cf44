package dev.pulsecache.sidecar.http2;

import static java.util.Objects.requireNonNullElse;

import dev.pulsecache.transport.ChannelFactory;
import dev.pulsecache.transport.IoLoop;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http2.Http2FrameCodecBuilder;
import io.netty.handler.codec.http2.Http2GoAwayFrame;
import io.netty.handler.codec.http2.Http2SettingsFrame;
import io.netty.handler.codec.http2.Http2StreamChannelBootstrap;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Opens streams to one address, on as many connections as they need. */
@SuppressWarnings("FutureReturnValueIgnored") // Netty reports these failures through the channel.
public final class Http2Client {
  /** The least limit that RFC 9113 recommends to servers. */
  private static final int MAX_STREAMS_PER_CONNECTION = 100;

  /**
   * A connection that receives nothing for this long after a call gets no further call. A slow call
   * thus costs one connection, whereas servers close a connection with frequent PINGs.
   */
  private static final long SILENCE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(2);

  /** The least connect timeout of gRPC's own clients. */
  private static final long SETTINGS_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(20);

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
    connections.forEach(Connection::retireIfSilent);
    connections.stream()
        .filter(connection -> !connection.isRetired)
        .filter(connection -> connection.streamCount < connection.maxStreamCount)
        .findFirst()
        .orElseGet(Connection::new)
        .addStream(new StreamRequest(handler, opened, failed));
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

  private record StreamRequest(
      ChannelHandler handler, Consumer<Channel> opened, Consumer<Throwable> failed) {}

  private final class Connection {
    final ChannelFuture connecting = factory.connect(loop, address, this::addHandlers);

    /** They wait for the server's first SETTINGS, which have its limits. */
    private final Deque<StreamRequest> pendingRequests = new ArrayDeque<>();

    private final IoLoop.Timer settingsTimer =
        loop.schedule(
            () -> Http2Pipeline.abortConnection(connecting.channel()), SETTINGS_TIMEOUT_NS);
    private boolean hasSettings;
    private int streamCount;
    private boolean isRetired;

    /**
     * A call above the server's limit would wait for other clients' streams, which may never end.
     */
    private long maxStreamCount = MAX_STREAMS_PER_CONNECTION;

    /** When the first stream since the last received byte was opened. */
    private OptionalLong silenceStartNs = OptionalLong.empty();

    Connection() {
      connections.add(this);
      loop.execute(() -> connecting.channel().closeFuture().addListener(_ -> handleClose()));
    }

    private void addHandlers(Channel channel) {
      channel
          .pipeline()
          .addLast(
              new ChannelInboundHandlerAdapter() {
                @Override
                public void channelRead(ChannelHandlerContext context, Object bytes) {
                  silenceStartNs = OptionalLong.empty();
                  context.fireChannelRead(bytes);
                }
              });
      Http2Pipeline.addHandlers(
          channel,
          Http2FrameCodecBuilder.forClient().encoderEnforceMaxConcurrentStreams(true),
          budget,
          new ChannelInboundHandlerAdapter(),
          this::retire,
          this::handleFrame);
    }

    private void handleFrame(Object frame) {
      if (frame instanceof Http2GoAwayFrame) {
        retire();
      } else if (frame instanceof Http2SettingsFrame update) {
        long limit = requireNonNullElse(update.settings().maxConcurrentStreams(), maxStreamCount);
        maxStreamCount = Math.clamp(limit, 1, MAX_STREAMS_PER_CONNECTION);
        hasSettings = true;
        settingsTimer.cancel();
        openPendingStreams();
      }
    }

    void retireIfSilent() {
      if (silenceStartNs.isPresent()
          && System.nanoTime() - silenceStartNs.getAsLong() > SILENCE_TIMEOUT_NS) {
        retire();
      }
    }

    void addStream(StreamRequest request) {
      streamCount++;
      silenceStartNs = OptionalLong.of(silenceStartNs.orElseGet(System::nanoTime));
      if (hasSettings) {
        openConnectedStream(request);
      } else {
        pendingRequests.add(request);
      }
    }

    private void openPendingStreams() {
      while (pendingRequests.size() > maxStreamCount) {
        streamCount--;
        StreamRequest excess = pendingRequests.removeLast();
        loop.execute(() -> openStream(excess.handler, excess.opened, excess.failed));
      }
      while (!pendingRequests.isEmpty()) {
        openConnectedStream(pendingRequests.removeFirst());
      }
    }

    private void openConnectedStream(StreamRequest request) {
      var opening =
          new Http2StreamChannelBootstrap(connecting.channel()).handler(request.handler).open();
      opening.addListener(
          _ -> {
            if (opening.isSuccess()) {
              opening.getNow().closeFuture().addListener(_ -> removeStream());
              request.opened.accept(opening.getNow());
            } else {
              failStream(request, opening.cause());
            }
          });
    }

    private void failStream(StreamRequest request, Throwable cause) {
      retire();
      removeStream();
      request.failed.accept(cause);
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
      settingsTimer.cancel();
      Throwable cause =
          requireNonNullElse(
              connecting.cause(), new IOException("the server has sent no HTTP/2 settings"));
      while (!pendingRequests.isEmpty()) {
        failStream(pendingRequests.removeFirst(), cause);
      }
    }
  }
}
