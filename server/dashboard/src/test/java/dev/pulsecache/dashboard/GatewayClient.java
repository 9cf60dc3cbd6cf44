package dev.pulsecache.dashboard;

import dev.pulsecache.config.InstanceConfig;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Calls the endpoints of the service {@code gateway}. */
final class GatewayClient implements AutoCloseable {
  private final HttpClient client = HttpClient.newHttpClient();

  CompletableFuture<HttpResponse<Void>> sendRequest(
      InstanceConfig gateway, String method, String target) {
    return client.sendAsync(
        HttpRequest.newBuilder(URI.create("http://" + gateway.httpAddress() + "/gateway/" + target))
            .version(HttpClient.Version.HTTP_1_1)
            .timeout(Duration.ofMinutes(1))
            .method(method, HttpRequest.BodyPublishers.noBody())
            .build(),
        HttpResponse.BodyHandlers.discarding());
  }

  @Override
  public void close() {
    client.shutdownNow();
  }
}
