package dev.pulsecache.http.server;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.pulsecache.transport.ChannelFactory;
import dev.pulsecache.transport.IoLoop;
import dev.pulsecache.transport.RetainedBodies;
import io.netty.channel.Channel;
import io.netty.handler.codec.DateFormatter;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.util.Date;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A listening HTTP/1.1 server. Public methods are thread-safe; state is confined to the loop. */
@SuppressWarnings("FutureReturnValueIgnored") // Netty reports these failures through the channel.
public final class HttpServer implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(HttpServer.class);
  private static final long TIMER_INTERVAL_MS = 500;

  private final IoLoop loop;
  private final HttpLimits limits;
  private final Consumer<HttpExchange> handler;
  private final Set<HttpConnection> connections = new HashSet<>();
  private final CompletableFuture<Void> drained = new CompletableFuture<>();
  private final RetainedBodies responseBodies =
      new RetainedBodies(Runtime.getRuntime().maxMemory() / 8);
  private final Channel serverChannel;
  private final IoLoop.Timer timer;
  private volatile Runnable rejectionListener = () -> {};
  private byte[] dateHeader = formatDateHeader();
  private long reservedBodyBytes;
  private boolean draining;

  /**
   * Binds {@code address}. Blocks, so it must not be called on {@code loop}.
   *
   * @param handler runs on {@code loop}. It answers each exchange on that loop, at once or later,
   *     or throws {@link ProblemException}.
   */
  public HttpServer(
      IoLoop loop,
      ChannelFactory channelFactory,
      InetSocketAddress address,
      HttpLimits limits,
      Consumer<HttpExchange> handler)
      throws IOException {
    this.loop = loop;
    this.limits = limits;
    this.handler = handler;
    this.serverChannel =
        channelFactory.listen(loop, address, limits.maxConnectionCount(), this::addConnection);
    this.timer =
        loop.scheduleWithFixedDelay(
            this::handleTimer, TimeUnit.MILLISECONDS.toNanos(TIMER_INTERVAL_MS));
  }

  public InetSocketAddress getAddress() {
    return (InetSocketAddress) serverChannel.localAddress();
  }

  /** Sets what runs on the loop when a malformed or oversized request bypasses the handler. */
  public void setRejectionListener(Runnable listener) {
    rejectionListener = listener;
  }

  void reportRejection() {
    rejectionListener.run();
  }

  /**
   * Stops listening, and ends each connection after its next response or a short idle time. The
   * future completes when none is left.
   */
  public CompletableFuture<Void> drain() {
    loop.execute(this::startDraining);
    return drained;
  }

  /** Closes every connection, and waits for that. Must not be called on the event loop. */
  @Override
  public void close() {
    loop.runUnlessStopped(
        () -> {
          startDraining();
          List.copyOf(connections).forEach(connection -> connection.getChannel().close());
        });
  }

  IoLoop getLoop() {
    return loop;
  }

  HttpLimits getLimits() {
    return limits;
  }

  RetainedBodies getResponseBodies() {
    return responseBodies;
  }

  byte[] getDateHeader() {
    return dateHeader;
  }

  boolean isDraining() {
    return draining;
  }

  long getKeepAliveTimeoutMs() {
    return draining ? TIMER_INTERVAL_MS : limits.idleTimeout().toMillis();
  }

  void reserveBodyBytes(int byteCount) {
    if (reservedBodyBytes + byteCount > limits.maxTotalBodyBytes()) {
      throw new ProblemException(
          503,
          "Request bodies in progress are at the limit of "
              + limits.maxTotalBodyBytes()
              + " bytes");
    }
    reservedBodyBytes += byteCount;
  }

  void releaseBodyBytes(int byteCount) {
    reservedBodyBytes -= byteCount;
  }

  void dispatchExchange(HttpExchange exchange) {
    try {
      handler.accept(exchange);
    } catch (ProblemException problem) {
      exchange.sendProblem(problem);
    } catch (RuntimeException e) {
      logger.error("HTTP handler failed", e);
      exchange.sendProblem(
          new ProblemException(500, "Internal error; see the log of this process"));
    }
  }

  private void addConnection(Channel channel) {
    var connection = new HttpConnection(this, channel);
    connections.add(connection);
    channel
        .closeFuture()
        .addListener(
            _ -> {
              connection.releaseResources();
              connections.remove(connection);
              checkDrained();
            });
  }

  private void startDraining() {
    ChannelFactory.stopListening(serverChannel);
    draining = true;
    // Clients are about to reuse their idle connections, because each response now ends one.
    connections.forEach(HttpConnection::resetIdleTime);
    checkDrained();
  }

  private void checkDrained() {
    if (draining && connections.isEmpty()) {
      timer.cancel();
      drained.complete(null);
    }
  }

  private void handleTimer() {
    dateHeader = formatDateHeader();
    List.copyOf(connections).forEach(connection -> connection.checkTimeout(TIMER_INTERVAL_MS));
  }

  private static byte[] formatDateHeader() {
    return ("Date: " + DateFormatter.format(Date.from(Instant.now())) + "\r\n").getBytes(US_ASCII);
  }
}
