package dev.pulsecache.sidecar;

import dev.pulsecache.bridge.ApplicationClient;
import dev.pulsecache.bridge.Messages;
import dev.pulsecache.config.HeapShare;
import dev.pulsecache.http.server.ByteBudget;
import dev.pulsecache.http.server.HttpExchange;
import dev.pulsecache.http.server.ProblemException;
import dev.pulsecache.sidecar.api.HttpMessage;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaders;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;

/** Forwards requests to hosts outside the cluster, over HTTP or HTTPS. */
final class ExternalClient {
  private static final long MAX_TOTAL_BYTES =
      Math.max(ApplicationClient.MAX_BODY_BYTES, HeapShare.EXTERNAL_RESPONSES.getBytes());
  private static final int SMALL_BODY_BYTES = 64 << 10;

  private final ByteBudget budget = new ByteBudget();
  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  CompletableFuture<HttpMessage> sendRequest(HttpExchange exchange, String url, Duration timeout) {
    URI uri = URI.create(url);
    HttpRequest.Builder request =
        HttpRequest.newBuilder(uri)
            .method(
                exchange.getRequest().method().name(),
                HttpRequest.BodyPublishers.ofByteArray(exchange.getRequestBody()));
    HttpHeaders headers = exchange.getRequest().headers().remove("Host");
    Messages.removeHopHeaders(headers);
    headers.forEach(header -> request.header(header.getKey(), header.getValue()));
    var body = new ResponseBody();
    var sending =
        client.sendAsync(request.build(), BodyHandlers.ofByteArrayConsumer(body::addPart));
    return sending
        .applyToEither(body.failure, response -> convertResponse(response, body.getParts()))
        .orTimeout(timeout.toNanos(), TimeUnit.NANOSECONDS)
        .whenComplete((_, _) -> body.release())
        .exceptionally(
            failure -> {
              sending.cancel(true);
              throw new ProblemException(
                  502,
                  "The request to "
                      + uri.getHost()
                      + " failed: "
                      + Objects.requireNonNullElse(failure.getCause(), failure));
            });
  }

  void close() {
    client.shutdownNow();
  }

  private static HttpMessage convertResponse(HttpResponse<Void> response, ByteBuffer[] parts) {
    HttpHeaders headers = new DefaultHttpHeaders();
    response.headers().map().forEach(headers::add);
    return Messages.createResponse(
        response.request().method(), response.statusCode(), headers, parts);
  }

  /** The received parts of one body, which count against {@code budget} until {@link #release}. */
  private final class ResponseBody {
    final CompletableFuture<HttpResponse<Void>> failure = new CompletableFuture<>();
    private final List<ByteBuffer> parts = new ArrayList<>();
    private int byteCount;
    private boolean isReleased;

    synchronized void addPart(Optional<byte[]> part) {
      if (part.isEmpty() || isReleased) {
        return;
      }
      int length = part.get().length;
      // Large bodies are refused first, so ordinary calls continue.
      long limitBytes = byteCount < SMALL_BODY_BYTES ? MAX_TOTAL_BYTES * 3 / 2 : MAX_TOTAL_BYTES;
      if (length > ApplicationClient.MAX_BODY_BYTES - byteCount) {
        fail("the response is above the limit of " + ApplicationClient.MAX_BODY_BYTES + " bytes");
      } else if (!budget.tryReserve(length, limitBytes)) {
        fail("the responses of outside hosts are at the limit of " + limitBytes + " bytes");
      } else {
        byteCount += length;
        parts.add(ByteBuffer.wrap(part.get()));
      }
    }

    private void fail(String message) {
      failure.completeExceptionally(new IOException(message));
      release();
    }

    synchronized ByteBuffer[] getParts() {
      if (isReleased) {
        throw new CompletionException(failure.exceptionNow());
      }
      return parts.toArray(ByteBuffer[]::new);
    }

    synchronized void release() {
      budget.releaseBytes(byteCount);
      byteCount = 0;
      parts.clear();
      isReleased = true;
    }
  }
}
