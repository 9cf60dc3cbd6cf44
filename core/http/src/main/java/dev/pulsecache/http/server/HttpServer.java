package dev.pulsecache.http.server;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.pulsecache.config.HeapShare;
import dev.pulsecache.transport.ChannelFactory;
import dev.pulsecache.transport.EpollLoop;
import dev.pulsecache.transport.IoLoop;
import dev.pulsecache.transport.RetainedBodies;
import io.netty.channel.Channel;
import io.netty.handler.codec.DateFormatter;
import io.netty.handler.codec.http.HttpRequest;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A listening HTTP/1.1 server. It accepts on its main loop, and moves idle connections among the
 * loops that its {@link LoopPolicy} asks for. Thread-safe.
 */
public final class HttpServer implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(HttpServer.class);
  private static final long DRAINING_KEEP_ALIVE_MS = 500;
  private static final long MAX_DRAIN_EXTENSION_MS = 4000;

  /** Later input is discarded, so that no pipeline or upload prolongs a drain. */
  private static final long DRAIN_INPUT_TIMEOUT_MS = 8000;

  /** Leaves the node time to release its entries before the process's drain times out. */
  private static final long DRAIN_OUTPUT_TIMEOUT_MS = 18_000;

  private final IoLoop loop;
  private final HttpLimits limits;
  private final Consumer<HttpExchange> handler;
  private final ConnectionGroup mainGroup;
  private final List<ConnectionGroup> additionalGroups = new CopyOnWriteArrayList<>();
  private final AtomicInteger connectionCount = new AtomicInteger();
  private final ByteBudget requestBodyBudget = new ByteBudget();
  private final ByteBudget headBudget = new ByteBudget();
  private final ByteBudget pipelineBudget = new ByteBudget();
  private final BlockedConnections blockedConnections =
      new BlockedConnections(HttpLimits.MAX_BLOCKED_OUTPUT_BYTES);
  private final CompletableFuture<Void> drained = new CompletableFuture<>();
  private final RetainedBodies responseBodies =
      new RetainedBodies(HeapShare.HTTP_RESPONSES.getBytes());
  private final Channel serverChannel;

  private volatile Runnable rejectionListener = () -> {};
  private volatile Consumer<HttpRequest> overloadListener = _ -> {};
  private volatile LoopPolicy loopPolicy = LoopPolicy.MAIN_LOOP_ONLY;
  private volatile byte[] dateHeader = formatDateHeader();
  private volatile boolean draining;
  private volatile long drainStartNs;

  /** The time from the start of the drain to its latest response. */
  private volatile long drainExtensionMs;

  /** How many of {@link #additionalGroups} are in use. Written on the main loop. */
  private volatile int additionalLoopCount;

  // Confined to the main loop.
  private int nextConnectionNumber;
  private boolean hasLoopCountChanged;

  /**
   * Binds {@code address}. Blocks, so it must not be called on {@code loop}.
   *
   * @param handler runs on the exchange's loop, which is {@code loop} unless a policy is set. It
   *     answers on that loop, at once or later, or throws {@link ProblemException}.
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
    this.mainGroup = new ConnectionGroup(loop, this::handleTimer);
    try {
      this.serverChannel =
          channelFactory.listen(
              loop,
              address,
              limits.maxConnectionCount(),
              this::addConnection,
              this::reportRejection);
    } catch (IOException e) {
      loop.runUnlessStopped(mainGroup::close);
      throw e;
    }
  }

  public InetSocketAddress getAddress() {
    return (InetSocketAddress) serverChannel.localAddress();
  }

  /**
   * Sets what runs on the loop when a connection is refused, when a malformed or oversized request
   * bypasses the handler, and when the handler's response is replaced or cut off.
   */
  public void setRejectionListener(Runnable listener) {
    rejectionListener = listener;
  }

  /** Sets what learns, on a connection's loop, of each request that a memory limit fails. */
  public void setOverloadListener(Consumer<HttpRequest> listener) {
    overloadListener = listener;
  }

  /** Lets the server use more loops. Its handler must then be thread-safe. */
  public void setLoopPolicy(LoopPolicy policy) {
    loopPolicy = policy;
  }

  void reportRejection() {
    rejectionListener.run();
  }

  void reportOverload(HttpRequest request) {
    overloadListener.accept(request);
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
          mainGroup.close();
        });
    for (ConnectionGroup group : additionalGroups) {
      group.loop.runUnlessStopped(group::close);
      group.loop.close();
    }
  }

  /** Returns the group to which the connection with this number belongs now. */
  ConnectionGroup selectGroup(int connectionNumber) {
    int loopCount = additionalLoopCount;
    return loopCount == 0
        ? mainGroup
        : additionalGroups.get(Math.floorMod(connectionNumber, loopCount));
  }

  HttpLimits getLimits() {
    return limits;
  }

  RetainedBodies getResponseBodies() {
    return responseBodies;
  }

  ByteBudget getHeadBudget() {
    return headBudget;
  }

  ByteBudget getPipelineBudget() {
    return pipelineBudget;
  }

  BlockedConnections getBlockedConnections() {
    return blockedConnections;
  }

  byte[] getDateHeader() {
    return dateHeader;
  }

  boolean isDraining() {
    return draining;
  }

  long getKeepAliveTimeoutMs() {
    return draining ? DRAINING_KEEP_ALIVE_MS + drainExtensionMs : limits.idleTimeout().toMillis();
  }

  /** Keeps idle connections open while a client still takes one from its pool for each request. */
  void extendDrain() {
    drainExtensionMs = Math.min(getDrainElapsedMs(), MAX_DRAIN_EXTENSION_MS);
  }

  /** Returns the timeout of a client that stalls within a request body or a response. */
  long getTransferTimeoutMs() {
    return draining
        ? DRAINING_KEEP_ALIVE_MS + MAX_DRAIN_EXTENSION_MS
        : limits.idleTimeout().toMillis();
  }

  boolean acceptsInput() {
    return getDrainElapsedMs() < DRAIN_INPUT_TIMEOUT_MS;
  }

  boolean isDrainOverdue() {
    return getDrainElapsedMs() >= DRAIN_OUTPUT_TIMEOUT_MS;
  }

  private long getDrainElapsedMs() {
    return draining ? Duration.ofNanos(System.nanoTime() - drainStartNs).toMillis() : 0;
  }

  void reserveBodyBytes(int byteCount) {
    if (!requestBodyBudget.tryReserve(byteCount, limits.maxTotalBodyBytes())) {
      throw new ProblemException(
          503,
          "Request bodies in progress are at the limit of "
              + limits.maxTotalBodyBytes()
              + " bytes");
    }
  }

  void releaseBodyBytes(int byteCount) {
    requestBodyBudget.releaseBytes(byteCount);
  }

  void dispatchExchange(HttpExchange exchange) {
    try {
      handler.accept(exchange);
    } catch (RuntimeException e) {
      sendFailure(exchange, e);
    }
  }

  /** Answers {@code exchange} as if its handler had thrown {@code failure}. Call it on its loop. */
  public void sendFailure(HttpExchange exchange, Throwable failure) {
    if (failure instanceof ProblemException problem) {
      exchange.sendProblem(problem);
    } else {
      logger.error("HTTP handler failed", failure);
      exchange.sendProblem(
          new ProblemException(500, "Internal error; see the log of this process"));
    }
  }

  private void addConnection(Channel channel) {
    var connection = new HttpConnection(this, mainGroup, channel, nextConnectionNumber++);
    connectionCount.incrementAndGet();
    mainGroup.addConnection(connection);
    channel.closeFuture().addListener(_ -> connection.handleClose());
  }

  /** Called once per connection, when it is closed and has no request left to start. */
  void removeConnection() {
    connectionCount.decrementAndGet();
    checkDrained();
  }

  private void startDraining() {
    if (draining) {
      return;
    }
    ChannelFactory.stopListening(serverChannel);
    drainStartNs = System.nanoTime();
    draining = true;
    // Clients are about to reuse their idle connections, because each response now ends one.
    mainGroup.resetIdleTimes();
    additionalGroups.forEach(group -> group.loop.execute(group::resetIdleTimes));
    checkDrained();
  }

  private void checkDrained() {
    if (draining && connectionCount.get() == 0) {
      drained.complete(null);
    }
  }

  private void handleTimer() {
    dateHeader = formatDateHeader();
    if (hasLoopCountChanged) {
      // The other loops' latest measurements began before the change, and could reverse it.
      hasLoopCountChanged = false;
      return;
    }
    double totalUtilization = 0;
    for (int index = 0; index < additionalLoopCount; index++) {
      totalUtilization += additionalGroups.get(index).getUtilization();
    }
    int loopCount =
        loopPolicy.computeLoopCount(
            additionalLoopCount, mainGroup.getUtilization(), totalUtilization);
    if (!draining) {
      while (additionalGroups.size() < loopCount) {
        additionalGroups.add(
            new ConnectionGroup(
                EpollLoop.createCoordinated("pulse-http-" + additionalGroups.size()), () -> {}));
      }
      hasLoopCountChanged = loopCount != additionalLoopCount;
      additionalLoopCount = loopCount;
    }
  }

  private static byte[] formatDateHeader() {
    return ("Date: " + DateFormatter.format(Date.from(Instant.now())) + "\r\n").getBytes(US_ASCII);
  }
}
