package dev.pulsecache.sidecar;

import dev.pulsecache.bridge.ApplicationClient;
import dev.pulsecache.bridge.Messages;
import dev.pulsecache.http.server.HttpExchange;
import dev.pulsecache.http.server.ProblemException;
import dev.pulsecache.sidecar.api.HttpMessage;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaders;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Forwards requests to hosts outside the cluster, over HTTP or HTTPS. */
final class ExternalClient {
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
    var sending =
        client.sendAsync(
            request.build(),
            BodyHandlers.limiting(BodyHandlers.ofByteArray(), ApplicationClient.MAX_BODY_BYTES));
    return sending
        .thenApply(ExternalClient::convertResponse)
        .orTimeout(timeout.toNanos(), TimeUnit.NANOSECONDS)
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

  private static HttpMessage convertResponse(HttpResponse<byte[]> response) {
    HttpHeaders headers = new DefaultHttpHeaders();
    response.headers().map().forEach(headers::add);
    return Messages.createResponse(
        response.request().method(),
        response.statusCode(),
        headers,
        ByteBuffer.wrap(response.body()));
  }
}
