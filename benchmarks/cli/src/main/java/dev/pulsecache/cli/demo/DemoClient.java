package dev.pulsecache.cli.demo;

import dev.pulsecache.config.Address;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.HdrHistogram.Recorder;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Sends each request to a random gateway of one shop and records its latency. Thread-safe. */
final class DemoClient implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(15);
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);
  private static final int MAX_ATTEMPT_COUNT = 100;

  private static final class RefusedException extends IOException {
    RefusedException(String message) {
      super(message);
    }
  }

  final Recorder readLatencyNs = new Recorder(3);
  final Recorder writeLatencyNs = new Recorder(3);
  private final List<Address> gateways;
  private final HttpClient client =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .proxy(HttpClient.Builder.NO_PROXY)
          .executor(Runnable::run)
          .build();

  DemoClient(List<Address> gateways) {
    this.gateways = gateways;
  }

  JsonNode sendRead(String endpoint, String query) throws IOException, InterruptedException {
    return JsonMapper.shared().readTree(sendRequest("GET", endpoint, query, readLatencyNs));
  }

  void sendWrite(String endpoint, String query) throws IOException, InterruptedException {
    sendRequest("POST", endpoint, query, writeLatencyNs);
  }

  /** Repeats a write that had no effect, as when a JVM that has just started sheds load. */
  void sendWriteUntilAccepted(String endpoint, String query)
      throws IOException, InterruptedException {
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        sendWrite(endpoint, query);
        return;
      } catch (RefusedException e) {
        if (attemptCount == MAX_ATTEMPT_COUNT) {
          throw e;
        }
        Thread.sleep(RETRY_DELAY);
      }
    }
  }

  private String sendRequest(String method, String endpoint, String query, Recorder latencyNs)
      throws IOException, InterruptedException {
    Address gateway = gateways.get(ThreadLocalRandom.current().nextInt(gateways.size()));
    URI uri = URI.create("http://" + gateway + "/gateway/" + endpoint + "?shop=1&" + query);
    HttpRequest request =
        HttpRequest.newBuilder(uri)
            .method(method, HttpRequest.BodyPublishers.noBody())
            .timeout(TIMEOUT)
            .build();
    long startNs = System.nanoTime();
    HttpResponse<String> response = client.send(request, HttpResponse.BodyHandlers.ofString());
    if (response.statusCode() != 200) {
      String message = method + " " + uri + " failed: " + response.body();
      throw response.statusCode() == 503 ? new RefusedException(message) : new IOException(message);
    }
    latencyNs.recordValue(System.nanoTime() - startNs);
    return response.body();
  }

  @Override
  public void close() {
    client.shutdownNow();
  }
}
