package dev.pulsecache.sidecar;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNullElse;

import dev.pulsecache.bridge.ApplicationClient;
import dev.pulsecache.bridge.Messages;
import dev.pulsecache.config.HeapShare;
import dev.pulsecache.http.client.ConnectionPool;
import dev.pulsecache.http.client.PooledRequest;
import dev.pulsecache.http.server.ByteBudget;
import dev.pulsecache.http.server.HttpExchange;
import dev.pulsecache.http.server.ProblemException;
import dev.pulsecache.sidecar.ExternalConnections.Destination;
import dev.pulsecache.sidecar.api.HttpMessage;
import dev.pulsecache.transport.EpollLoop;
import dev.pulsecache.transport.IoLoop;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaders;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.net.UnknownHostException;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * Forwards requests to hosts outside the cluster, over HTTP or HTTPS. The path and the query go out
 * byte for byte, because a signature may cover them. It has its own event loop, so that handshakes
 * delay no lease. Names and trusted authorities are the JVM's. Thread-safe.
 */
final class ExternalClient {
  private static final long MAX_TOTAL_BYTES =
      Math.max(ApplicationClient.MAX_BODY_BYTES, HeapShare.EXTERNAL_RESPONSES.getBytes());
  private static final int SMALL_BODY_BYTES = 64 << 10;
  private static final int HTTP_PORT = 80;
  private static final int HTTPS_PORT = 443;

  private final ByteBudget budget = new ByteBudget();
  private final IoLoop loop = new EpollLoop("pulse-external");
  private final ExternalConnections connections = new ExternalConnections(loop);

  CompletableFuture<HttpMessage> sendRequest(
      HttpExchange exchange, AbsoluteTarget url, Duration timeout) {
    var call = new Call(exchange, url);
    var _ =
        CompletableFuture.supplyAsync(() -> resolveDestination(url), Thread::startVirtualThread)
            .thenAcceptAsync(call::start, loop)
            .exceptionally(
                failure -> {
                  call.response.completeExceptionally(failure);
                  return null;
                });
    return call.response
        .orTimeout(timeout.toNanos(), TimeUnit.NANOSECONDS)
        .exceptionally(
            failure -> {
              throw new ProblemException(
                  502,
                  "The request to %s failed: %s"
                      .formatted(url.host(), requireNonNullElse(failure.getCause(), failure)));
            });
  }

  void close() {
    loop.close();
  }

  /** Blocks. */
  private static Destination resolveDestination(AbsoluteTarget url) {
    boolean usesTls = url.url().regionMatches(/* ignoreCase= */ true, 0, "https:", 0, 6);
    String portText = url.authority().substring(url.host().length());
    int defaultPort = usesTls ? HTTPS_PORT : HTTP_PORT;
    int port = portText.length() > 1 ? Integer.parseInt(portText.substring(1)) : defaultPort;
    try {
      return new Destination(
          url.host().replaceAll("^\\[|[].]$", ""),
          new InetSocketAddress(InetAddress.getByName(url.host()), port),
          usesTls ? SSLContext.getDefault() : null);
    } catch (UnknownHostException | NoSuchAlgorithmException e) {
      throw new CompletionException(e);
    }
  }

  /** One request. Confined to the event loop, except for its constructor and {@code response}. */
  private final class Call {
    final CompletableFuture<HttpMessage> response = new CompletableFuture<>();

    private final String method;
    private final boolean isRepeatable;
    private final byte[] head;
    private final byte[] body;
    private @Nullable Attempt attempt;
    private int reservedBytes;

    Call(HttpExchange exchange, AbsoluteTarget url) {
      method = exchange.getRequest().method().name();
      isRepeatable = exchange.isSafe();
      body = exchange.getRequestBody();
      HttpHeaders headers = exchange.getRequest().headers().remove("Host");
      Messages.removeHopHeaders(headers);
      if (body.length > 0 || !isRepeatable) {
        headers.set("Content-Length", body.length);
      }
      String target = url.originForm().split("#", 2)[0];
      var text =
          new StringBuilder(
              "%s %s HTTP/1.1\r\nHost: %s\r\n".formatted(method, target, url.authority()));
      headers.forEach(
          header ->
              text.append(header.getKey()).append(": ").append(header.getValue()).append("\r\n"));
      head = text.append("\r\n").toString().getBytes(ISO_8859_1);
    }

    void start(Destination destination) {
      if (response.isDone()) {
        return;
      }
      ConnectionPool pool = connections.acquirePool(destination);
      var _ = response.whenCompleteAsync((_, _) -> finish(destination), loop);
      startAttempt(pool);
    }

    private void startAttempt(ConnectionPool pool) {
      attempt = new Attempt(pool);
      pool.sendRequest(attempt);
    }

    private void finish(Destination destination) {
      if (attempt != null) {
        attempt.cancel();
      }
      budget.releaseBytes(reservedBytes);
      connections.releasePool(destination);
    }

    private final class Attempt extends PooledRequest {
      private final ConnectionPool pool;

      Attempt(ConnectionPool pool) {
        this.pool = pool;
      }

      @Override
      protected ByteBuf encodeMessage(ByteBufAllocator allocator) {
        return Unpooled.wrappedBuffer(head, body);
      }

      @Override
      protected boolean isHead() {
        return method.equals("HEAD");
      }

      @Override
      protected void handleBodySize(int bodyBytes) {
        // Large bodies are refused first, so ordinary calls continue.
        long limitBytes = bodyBytes <= SMALL_BODY_BYTES ? MAX_TOTAL_BYTES * 3 / 2 : MAX_TOTAL_BYTES;
        if (budget.tryReserve(bodyBytes - reservedBytes, limitBytes)) {
          reservedBytes = bodyBytes;
        } else {
          cancel();
          response.completeExceptionally(
              new IOException(
                  "the responses of outside hosts are at the limit of " + limitBytes + " bytes"));
        }
      }

      @Override
      protected void handleResponse(FullHttpResponse received, boolean isFramingExact) {
        try {
          response.complete(
              Messages.createResponse(
                  method,
                  received.status().code(),
                  received.headers(),
                  received.content().nioBuffers()));
        } catch (RuntimeException e) {
          response.completeExceptionally(e);
        }
      }

      /** The server may have closed an idle connection just as the request left. */
      @Override
      protected void handleFailure(Throwable cause) {
        if (isRepeatable
            && wasConnectionReused()
            && reservedBytes == 0
            && !(cause instanceof ProtocolException)) {
          pool.closeIdleConnections();
          startAttempt(pool);
        } else {
          response.completeExceptionally(cause);
        }
      }
    }
  }
}
