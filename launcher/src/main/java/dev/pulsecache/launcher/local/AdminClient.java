package dev.pulsecache.launcher.local;

import dev.pulsecache.config.ProcessConfig;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;

/** Calls the admin servers of a cluster's processes. Thread-safe. */
public final class AdminClient implements AutoCloseable {
  private final HttpClient client =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .proxy(HttpClient.Builder.NO_PROXY)
          .build();

  /** Returns the URL of the admin server, without a trailing slash. */
  public String getUrl(ProcessConfig process) {
    return "http://" + process.adminAddress();
  }

  /**
   * Sends a request with no body and returns the body of the response.
   *
   * @param target the path and query, such as {@code /metrics}
   * @throws IOException on a timeout, a connection failure or a status other than 2xx
   */
  public String sendRequest(ProcessConfig process, String method, String target, Duration timeout)
      throws IOException, InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(getUrl(process) + target))
            .method(method, HttpRequest.BodyPublishers.noBody())
            .timeout(timeout)
            .build();
    HttpResponse<String> response = client.send(request, HttpResponse.BodyHandlers.ofString());
    if (response.statusCode() / 100 != 2) {
      throw new IOException(
          "%s %s on %s returned status %d: %s"
              .formatted(method, target, process.id(), response.statusCode(), response.body()));
    }
    return response.body();
  }

  @Override
  public void close() {
    client.shutdownNow();
  }
}
