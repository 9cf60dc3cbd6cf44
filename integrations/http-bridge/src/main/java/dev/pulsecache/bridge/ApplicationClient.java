package dev.pulsecache.bridge;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import dev.pulsecache.http.client.ConnectionPool;
import dev.pulsecache.http.client.PooledRequest;
import dev.pulsecache.sidecar.api.HttpMessage;
import dev.pulsecache.transport.ChannelFactory;
import dev.pulsecache.transport.IoLoop;
import dev.pulsecache.transport.WireLimits;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpResponse;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Sends requests to the application, with a timeout. Confined to the event loop.
 *
 * <p>Surplus bytes of one response can arrive after the next request has left, and HTTP/1.1 cannot
 * tell them from its response. So a connection is reused only while its responses echo their
 * requests' context header, and only such a response or a connection's first is delivered. A write,
 * which cannot be repeated, and a repeated read take a new connection.
 */
public final class ApplicationClient implements ApplicationConnections {
  public static final int MAX_BODY_BYTES =
      WireLimits.MAX_PAYLOAD_BYTES - 2 * ConnectionPool.MAX_HEADER_BYTES;

  /** Below the keep-alive timeouts of common servers, so a write does not race with their close. */
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(1);

  private static final long TIMER_INTERVAL_NS = 100_000_000;

  /** A process that is exiting still accepts connections until it has closed its last socket. */
  private static final long LAST_ATTEMPT_DELAY_NS = 50_000_000;

  /** RFC 9110, section 9.3.7: a request that concerns no resource. */
  private static final HttpMessage PING =
      HttpMessage.CODEC.decode(
          "OPTIONS * HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n"
              .getBytes(ISO_8859_1));

  /** One request. The consumer of {@code response} calls {@link #releaseResponse}. */
  static final class Exchange {
    final CompletableFuture<FullHttpResponse> response = new CompletableFuture<>();

    /** Whether the application may have received the last attempt. */
    boolean wasSent;

    boolean isFramingExact;

    private final HttpMessage request;
    private final String method;
    private final boolean isRepeatable;
    private String token = "";
    private String headerLines = "";
    private long startNs;
    private int attemptCount;
    private @Nullable Attempt attempt;

    Exchange(HttpMessage request, boolean isRepeatable) {
      this.isRepeatable = isRepeatable;
      this.request = request;
      this.method = request.getMethod();
    }
  }

  private final IoLoop loop;
  private final ConnectionPool pool;
  private final ConnectionPool singleUsePool;
  private final long timeoutNs;
  private final boolean trustsFraming;
  private final IoLoop.Timer timer;
  private final ResponseBuffers buffers = new ResponseBuffers();

  /** In deadline order, because all have the same timeout. */
  private final SequencedSet<Exchange> exchanges = new LinkedHashSet<>();

  /** When the application last responded, or got a request while it had no other. */
  private long lastProgressNs;

  private boolean isClosed;

  /** {@code trustsFraming}: the server is known to write no surplus bytes, and need not echo. */
  public ApplicationClient(
      IoLoop loop, InetSocketAddress address, Duration timeout, boolean trustsFraming) {
    this.trustsFraming = trustsFraming;
    this.loop = loop;
    this.pool = createPool(loop, address);
    this.singleUsePool = createPool(loop, address);
    this.timeoutNs = timeout.toNanos();
    this.timer = loop.scheduleWithFixedDelay(this::expireExchanges, TIMER_INTERVAL_NS);
  }

  private static ConnectionPool createPool(IoLoop loop, InetSocketAddress address) {
    return new ConnectionPool(
        loop,
        ChannelFactory.LOOPBACK,
        address,
        IDLE_TIMEOUT,
        MAX_BODY_BYTES,
        () -> Integer.MAX_VALUE);
  }

  /** Sends the request with a context {@code token} and CRLF-terminated {@code headerLines}. */
  void sendRequest(Exchange exchange, String token, String headerLines) {
    exchange.token = token;
    exchange.headerLines = Messages.CONTEXT_HEADER + ": " + token + "\r\n" + headerLines;
    startExchange(exchange);
  }

  private void startExchange(Exchange exchange) {
    exchange.startNs = System.nanoTime();
    if (exchanges.isEmpty()) {
      lastProgressNs = exchange.startNs;
    }
    exchanges.add(exchange);
    startAttempt(exchange);
  }

  /** Sends {@code OPTIONS *}, and returns whether the application reacts before the timeout. */
  @Override
  public CompletableFuture<Boolean> sendPing() {
    var exchange = new Exchange(PING, /* isRepeatable= */ true);
    startExchange(exchange);
    return exchange.response.handle(
        (response, failure) -> {
          if (response != null) {
            releaseResponse(exchange);
          }
          return !(failure instanceof TimeoutException);
        });
  }

  /** Frees the buffer of the response that {@code exchange} has received. Thread-safe. */
  void releaseResponse(Exchange exchange) {
    FullHttpResponse response = exchange.response.resultNow();
    boolean isCounted = response.content().writerIndex() >= ResponseBuffers.MIN_BODY_BYTES;
    response.release();
    if (isCounted) {
      loop.runUnlessStopped(() -> buffers.releaseBody(requireNonNull(exchange.attempt)));
    }
  }

  @Override
  public long getSilenceNs() {
    return exchanges.isEmpty() ? 0 : System.nanoTime() - lastProgressNs;
  }

  @Override
  public void retireConnections() {
    pool.retireConnections();
    singleUsePool.retireConnections();
  }

  @Override
  public void close() {
    isClosed = true;
    timer.cancel();
    pool.close();
    singleUsePool.close();
  }

  private void startAttempt(Exchange exchange) {
    if (exchange.response.isDone()) {
      return;
    }
    var attempt =
        new Attempt(
            exchange, trustsFraming || (exchange.isRepeatable && exchange.attemptCount == 0));
    exchange.attemptCount++;
    exchange.attempt = attempt;
    exchange.wasSent = false;
    if (isClosed) {
      failExchange(exchange, new IOException("the instance is stopping"));
    } else {
      (attempt.sharesConnection ? pool : singleUsePool).sendRequest(attempt);
    }
  }

  private void expireExchanges() {
    buffers.tick();
    long nowNs = System.nanoTime();
    while (!exchanges.isEmpty() && nowNs - exchanges.getFirst().startNs >= timeoutNs) {
      failExchange(exchanges.getFirst(), new TimeoutException("request_timeout has passed"));
    }
  }

  private void failExchange(Exchange exchange, Throwable cause) {
    exchanges.remove(exchange);
    if (exchange.attempt != null) {
      exchange.attempt.cancel();
      buffers.releaseBody(exchange.attempt);
    }
    exchange.response.completeExceptionally(cause);
  }

  private final class Attempt extends PooledRequest {
    private final Exchange exchange;

    private final boolean sharesConnection;

    Attempt(Exchange exchange, boolean sharesConnection) {
      this.sharesConnection = sharesConnection;
      this.exchange = exchange;
    }

    @Override
    protected ByteBuf encodeMessage(ByteBufAllocator allocator) {
      exchange.wasSent = true;
      HttpMessage request = exchange.request;
      byte[] bytes = HttpMessage.CODEC.encode(request);
      int bodyLength = bytes.length - request.getBodyOffset();
      String head = request.getHead() + exchange.headerLines;
      head +=
          bodyLength == 0 && Messages.isRead(exchange.method)
              ? "\r\n"
              : "Content-Length: " + bodyLength + "\r\n\r\n";
      return allocator
          .directBuffer(head.length() + bodyLength)
          .writeBytes(head.getBytes(ISO_8859_1))
          .writeBytes(bytes, request.getBodyOffset(), bodyLength);
    }

    @Override
    protected boolean isHead() {
      return exchange.method.equals("HEAD");
    }

    @Override
    protected boolean permitsConnectionReuse(HttpResponse response) {
      return trustsFraming
          || (sharesConnection
              && exchange.token.equals(response.headers().get(Messages.CONTEXT_HEADER)));
    }

    @Override
    protected void handleBodySize(int bodyBytes) {
      buffers.recordBodySize(this, bodyBytes);
    }

    @Override
    protected void handleResponse(FullHttpResponse response, boolean isFramingExact) {
      lastProgressNs = System.nanoTime();
      if (wasConnectionReused() && !permitsConnectionReuse(response)) {
        buffers.releaseBody(this);
        startAttempt(exchange); // The response may belong to the connection's previous request.
        return;
      }
      exchanges.remove(exchange);
      exchange.isFramingExact = isFramingExact;
      exchange.response.complete(response.retain());
    }

    /**
     * A read is repeated twice. That succeeds if the connection was the cause, and is refused if
     * the application has ended.
     */
    @Override
    protected void handleFailure(Throwable cause) {
      buffers.releaseBody(this);
      boolean mayRetrySucceed = wasConnectionReused() || !(cause instanceof ProtocolException);
      if (exchange.attemptCount > 2 || !wasSent() || !exchange.isRepeatable || !mayRetrySucceed) {
        failExchange(exchange, cause);
      } else if (exchange.attemptCount == 1) {
        pool.closeIdleConnections();
        startAttempt(exchange);
      } else {
        loop.schedule(() -> startAttempt(exchange), LAST_ATTEMPT_DELAY_NS);
      }
    }
  }
}
