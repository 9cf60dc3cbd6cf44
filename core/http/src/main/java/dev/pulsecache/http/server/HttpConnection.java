package dev.pulsecache.http.server;

import dev.pulsecache.transport.ChannelFactory;
import dev.pulsecache.transport.IoLoop;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.ssl.ReferenceCountedOpenSslEngine;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Orders the exchanges of one connection. Confined to the event loop of its group, which changes
 * only between exchanges.
 *
 * <p>Pipelined GET requests run concurrently; any other method runs alone (RFC 9112, section
 * 9.3.2), so a read behind a write sees that write. Nothing starts while the socket is full, and a
 * request that cannot start yet pauses the input. Responses leave in request order, at the end of
 * the loop iteration.
 *
 * <p>Running ahead is an optimization within the server's pipeline budget. A response that does not
 * fit is discarded, and its request runs again when it is the oldest.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Netty reports these failures through the channel.
final class HttpConnection {
  private static final Logger logger = LoggerFactory.getLogger(HttpConnection.class);
  private static final int MAX_CONCURRENT_REQUESTS = 64;

  /** Small, because a paused connection keeps the rest of its last read. */
  private static final RecvByteBufAllocator READ_ALLOCATOR =
      new FixedRecvByteBufAllocator(8 << 10).maxMessagesPerRead(16);

  /** How long input is discarded after the last response, so that no reset destroys it. */
  private static final long LINGER_TIMEOUT_MS = 5000;

  /**
   * Replaces the idle timeout of a client that does not read while response memory is half used.
   */
  private static final long SLOW_READER_TIMEOUT_MS = 2000;

  /** Bounds the time for which the buffered input of a closed connection holds the loop. */
  private static final int MAX_ORPHANED_REQUEST_COUNT = 4096;

  /** The life cycle. It only advances, except that {@link #MOVING} returns to {@link #OPEN}. */
  private enum State {
    OPEN,
    /** On its way to the event loop of another group. */
    MOVING,
    /** The last response has been sent, and input is discarded until the client closes. */
    OUTPUT_ENDED,
    /** The channel is closed, and its buffered input is being parsed. */
    PARSING_AFTER_CLOSE,
    /** The channel is closed, and the writes that it delivered are being started. */
    WRITING_AFTER_CLOSE,
    /** The server no longer counts the connection. */
    REMOVED;

    boolean isClosed() {
      return compareTo(PARSING_AFTER_CLOSE) >= 0;
    }
  }

  private final HttpServer server;
  private final Channel channel;
  private final int number;
  private final RequestReader reader;
  private final ResponseWriter writer;
  private final Runnable flushTask = this::flushResponses;

  /** Started exchanges whose responses are not yet encoded, in request order. */
  private final Queue<HttpExchange> activeExchanges = new ArrayDeque<>(2);

  /** The exchange that cannot start yet. Input is paused exactly while there is one. */
  private @Nullable HttpExchange blockedExchange;

  /** The complete writes that had not started when the client disconnected. They run in order. */
  private final Queue<HttpExchange> orphanedWrites = new ArrayDeque<>(0);

  private int orphanedRequestCount;

  /** The exchange whose body the writer is copying. */
  private @Nullable HttpExchange writingExchange;

  private ConnectionGroup group;
  private long idleMs;
  private State state = State.OPEN;
  private boolean isFlushRequested;

  /** The client may half-close in any state. */
  private volatile boolean hasInputEnded;

  HttpConnection(HttpServer server, ConnectionGroup group, Channel channel, int number) {
    this.group = group;
    this.number = number;
    this.server = server;
    this.channel = channel;
    this.reader = new RequestReader(server, this);
    this.writer = new ResponseWriter(channel, server.getBlockedConnections(), this::requestFlush);
    channel.config().setRecvByteBufAllocator(READ_ALLOCATOR);
    channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
    channel.pipeline().addLast(reader);
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    if (tls != null && tls.engine() instanceof ReferenceCountedOpenSslEngine engine) {
      channel.pipeline().addFirst(new TlsHalfCloseHandler(engine, this::handleEndOfInput));
    }
  }

  HttpServer getServer() {
    return server;
  }

  IoLoop getLoop() {
    return group.loop;
  }

  Channel getChannel() {
    return channel;
  }

  /** Thread-safe. */
  boolean hasClientClosed() {
    return hasInputEnded || !channel.isActive();
  }

  void addExchange(HttpExchange exchange) {
    idleMs = 0;
    if (state.isClosed()) {
      addOrphanedExchange(exchange);
    } else if (!tryStartExchange(exchange)) {
      blockedExchange = exchange;
      reader.pauseInput();
    }
  }

  /** Sends 100 (Continue) unless it would overtake a response; the client then times out on it. */
  void sendContinue() {
    if (isIdle() && !state.isClosed()) {
      writer.writeContinue();
      requestFlush();
    }
  }

  void requestFlush() {
    if (!isFlushRequested) {
      group.loop.requestFlush(flushTask);
      isFlushRequested = true;
    }
  }

  void handleEndOfInput() {
    hasInputEnded = true;
    requestFlush();
  }

  void resetIdleTime() {
    idleMs = 0;
  }

  /** Closes the connection if the client has made no progress for too long. */
  void checkTimeout(long elapsedMs) {
    boolean awaitsHandler = !activeExchanges.isEmpty() && writer.isWritable();
    idleMs = awaitsHandler ? 0 : idleMs + elapsedMs;
    long timeoutMs =
        (isIdle() && writer.isWritable() && !reader.isReadingBody()) || isOutputShutdown()
            ? server.getKeepAliveTimeoutMs()
            : server.getTransferTimeoutMs();
    boolean isSlowReader =
        idleMs > SLOW_READER_TIMEOUT_MS
            && !writer.isWritable()
            && server.getResponseBodies().isAboveHalfOfLimit();
    if (idleMs > timeoutMs
        || isSlowReader
        || (!awaitsHandler && server.isDrainOverdue())
        || (isOutputShutdown() && idleMs > LINGER_TIMEOUT_MS)
        || (isOutputShutdown() && reader.holdsScarceMemory())) {
      abort();
    }
  }

  /** Closes the connection, and starts no further request of it. */
  void abort() {
    reader.discardInput();
    if (blockedExchange != null) {
      blockedExchange.releaseRequest();
      blockedExchange = null;
    }
    channel.close();
  }

  void closeOnFailure(Throwable failure) {
    if (failure instanceof IOException || failure.getCause() instanceof IOException) {
      logger.debug("HTTP connection from {} failed", channel.remoteAddress(), failure);
    } else {
      logger.error("Closing the HTTP connection from {}", channel.remoteAddress(), failure);
    }
    channel.close();
  }

  /** Frees the output of a closed connection. Its complete requests run without a response. */
  void handleClose() {
    if (!state.isClosed()) {
      state = State.PARSING_AFTER_CLOSE;
    }
    if (!writer.isWritable()) {
      server.reportRejection();
    }
    group.removeConnection(this);
    writer.discardOutput();
    releaseWrittenResponse();
    activeExchanges.forEach(HttpExchange::releaseMemory);
    if (blockedExchange == null) {
      finishInput();
    } else {
      // The reader parses the input behind it, and then calls finishInput.
      addOrphanedExchange(blockedExchange);
      blockedExchange = null;
    }
  }

  private void addOrphanedExchange(HttpExchange exchange) {
    boolean hasEffect = !exchange.isSafe() && !exchange.isAnswered();
    boolean fits =
        ++orphanedRequestCount <= MAX_ORPHANED_REQUEST_COUNT
            && (!hasEffect || exchange.tryReserveRequest());
    if (fits && hasEffect) {
      orphanedWrites.add(exchange);
      return;
    }
    exchange.releaseRequest();
    if (!fits) {
      reader.discardInput();
    }
  }

  /** Called when no further request of a closed connection will be parsed. Idempotent. */
  void finishInput() {
    if (state != State.REMOVED) {
      state = State.WRITING_AFTER_CLOSE;
    }
    reader.releaseMemory();
    continueAfterClose();
  }

  /** Counts each request until its handler has answered, and starts the next write. */
  private void continueAfterClose() {
    while (!activeExchanges.isEmpty() && activeExchanges.element().isAnswered()) {
      activeExchanges.remove().releaseRequest();
    }
    while (activeExchanges.isEmpty() && !orphanedWrites.isEmpty()) {
      HttpExchange write = orphanedWrites.remove();
      write.releaseMemory();
      if (server.acceptsInput()) {
        activeExchanges.add(write);
        group.loop.execute(() -> server.dispatchExchange(write));
      } else {
        write.releaseRequest();
      }
    }
    if (state == State.WRITING_AFTER_CLOSE && orphanedWrites.isEmpty()) {
      state = State.REMOVED;
      server.removeConnection();
    }
  }

  private void releaseWrittenResponse() {
    if (writingExchange != null) {
      writingExchange.releaseMemory();
      writingExchange = null;
    }
  }

  private boolean canStart(HttpExchange exchange) {
    HttpExchange oldest = activeExchanges.peek();
    return writer.isWritable()
        && (oldest == null
            || (oldest.isSafe()
                && exchange.isSafe()
                && activeExchanges.size() < MAX_CONCURRENT_REQUESTS));
  }

  private boolean tryStartExchange(HttpExchange exchange) {
    if (!canStart(exchange) || !(activeExchanges.isEmpty() || exchange.tryReserveRequest())) {
      return false;
    }
    blockedExchange = null;
    activeExchanges.add(exchange);
    if (exchange.getResponse() == null) {
      server.dispatchExchange(exchange);
    } else {
      requestFlush();
    }
    return true;
  }

  private boolean isIdle() {
    return activeExchanges.isEmpty() && blockedExchange == null && !writer.hasPendingBody();
  }

  private void flushResponses() {
    isFlushRequested = false;
    if (state.isClosed()) {
      continueAfterClose();
      return;
    }
    try {
      encodeResponses();
      if (!writer.hasPendingBody()) {
        releaseWrittenResponse();
      }
      writer.flush();
      HttpExchange oldest = activeExchanges.peek();
      if (oldest != null && writer.isWritable() && oldest.consumeRerunRequest()) {
        group.loop.execute(() -> server.dispatchExchange(oldest));
      }
      if (blockedExchange != null && canStart(blockedExchange)) {
        // In the next iteration, so that a pipelining client cannot monopolize this one.
        group.loop.execute(this::startBlockedExchange);
      }
      if ((hasInputEnded || reader.isDiscarding()) && isIdle()) {
        endOutput();
      } else {
        moveIfReassigned();
      }
    } catch (RuntimeException | Error e) {
      closeOnFailure(e);
    }
  }

  private boolean canMove() {
    return isIdle()
        && !isFlushRequested
        && !hasInputEnded
        && !reader.isDiscarding()
        && channel.isActive();
  }

  private void moveIfReassigned() {
    ConnectionGroup target = server.selectGroup(number);
    if (!target.equals(group) && state == State.OPEN && !server.isDraining() && canMove()) {
      state = State.MOVING;
      channel.config().setAutoRead(false);
      // Netty deregisters in a later task, and an end of input is still read until then.
      channel.deregister().addListener(_ -> finishMove(canMove() ? target : group));
    }
  }

  private void finishMove(ConnectionGroup target) {
    if (!channel.isOpen()) {
      return;
    }
    group.removeConnection(this);
    group = target;
    ChannelFactory.registerChannel(target.loop, channel)
        .addListener(
            _ -> {
              if (state == State.MOVING) {
                state = State.OPEN;
              }
              target.addConnection(this);
              channel.config().setAutoRead(blockedExchange == null);
            });
  }

  private void startBlockedExchange() {
    if (blockedExchange != null && tryStartExchange(blockedExchange)) {
      reader.resumeInput();
    }
  }

  private void encodeResponses() {
    idleMs = 0;
    while (writer.writeBody() && !activeExchanges.isEmpty()) {
      HttpExchange.Response response = activeExchanges.element().getResponse();
      if (response == null) {
        return;
      }
      HttpExchange exchange = activeExchanges.remove();
      exchange.releaseRequest();
      boolean isLast =
          (reader.isDiscarding() || server.isDraining() || reader.holdsScarceMemory()) && isIdle();
      if (isLast) {
        reader.discardInput();
      }
      if (server.isDraining()) {
        server.extendDrain();
      }
      releaseWrittenResponse();
      writingExchange = exchange;
      writer.startResponse(exchange.getRequest(), response, server.getDateHeader(), isLast);
    }
  }

  /** Half-closes after the last response, and closes once the client has done so too. */
  private void endOutput() {
    if (hasInputEnded || reader.holdsScarceMemory()) {
      channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(_ -> channel.close());
    } else if (state != State.OUTPUT_ENDED) {
      state = State.OUTPUT_ENDED;
      SslHandler tls = channel.pipeline().get(SslHandler.class);
      (tls == null ? channel.writeAndFlush(Unpooled.EMPTY_BUFFER) : tls.closeOutbound())
          .addListener(_ -> ((DuplexChannel) channel).shutdownOutput());
    }
  }

  private boolean isOutputShutdown() {
    return ((DuplexChannel) channel).isOutputShutdown();
  }
}
