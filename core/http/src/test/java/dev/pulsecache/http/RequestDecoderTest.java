package dev.pulsecache.http;

import static dev.pulsecache.http.server.RawHttpClient.formatRequest;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.api.ReadEndpoint;
import dev.pulsecache.api.WriteEndpoint;
import dev.pulsecache.http.server.RawHttpClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;

@Timeout(180)
class RequestDecoderTest {
  private static final int BLOCKING_VALUE = 987;

  record SlowRequest(int value) {
    static final CountDownLatch started = new CountDownLatch(1);
    static final AtomicInteger blockedCount = new AtomicInteger();
    static final CompletableFuture<Void> released = new CompletableFuture<>();

    SlowRequest {
      if (value == BLOCKING_VALUE) {
        blockedCount.incrementAndGet();
        started.countDown();
        released.join();
      }
    }
  }

  /** A request with a positive value is decoded only once {@link #released} is complete. */
  record StuckRequest(int value) {
    static volatile CompletableFuture<Void> released = new CompletableFuture<>();

    StuckRequest {
      if (value > 0) {
        released.join();
      }
    }
  }

  @Test
  void retriesOfAStuckRequestDoNotStopItsEndpoint() throws Exception {
    assertThat(getStatusAfterStuckRequests(List.of(1, 1, 1, 1, 1, 1), 100)).isEqualTo(200);
  }

  @Test
  @ExpectedToFail(
      value = "A thread cannot be stopped, and an endpoint has only five for decoding",
      withExceptions = AssertionError.class)
  void differentStuckRequestsDoNotStopTheirEndpoint() throws Exception {
    assertThat(getStatusAfterStuckRequests(List.of(1, 2, 3, 4, 5, 6), 2)).isEqualTo(200);
  }

  /** Returns the last status of an ordinary request, which is repeated while it fails. */
  private static int getStatusAfterStuckRequests(List<Integer> values, int maxAttemptCount)
      throws Exception {
    StuckRequest.released = new CompletableFuture<>();
    var endpoint = ReadEndpoint.of("shop.get", StuckRequest.class, Integer.class);
    try (var shop =
            new GatewayProcess(
                "request_timeout: 200ms", registry -> registry.addRead(endpoint, (_, _) -> 0));
        var client = new RawHttpClient(shop.gateway.getAddress())) {
      for (int value : values) {
        client.sendText(formatRequest("GET /shop/get?value=" + value));
        client.readResponse();
      }
      int status = 0;
      for (int index = 0; index < maxAttemptCount && status != 200; index++) {
        client.sendText(formatRequest("GET /shop/get?value=0"));
        status = client.readResponse().getStatusCode();
      }
      return status;
    } finally {
      StuckRequest.released.complete(null);
    }
  }

  @Test
  void largeRequestDoesNotPreventCachingOfSlowComputation() throws Exception {
    var computations = new LinkedBlockingQueue<CompletableFuture<Integer>>();
    var compute = ReadEndpoint.of("shop.compute", Integer.class, Integer.class);
    var measure = WriteEndpoint.of("shop.measure", String.class, Integer.class);
    String body = '"' + "x".repeat(RequestDecoder.MAX_INLINE_BODY_BYTES) + '"';
    try (var shop =
            new GatewayProcess(
                "request_timeout: 60s",
                registry -> {
                  registry.addRead(
                      compute,
                      (_, _) -> {
                        var computation = new CompletableFuture<Integer>();
                        computations.add(computation);
                        return computation.join();
                      });
                  registry.addWrite(
                      measure,
                      (_, text) -> {
                        Thread.sleep(100);
                        return text.length();
                      });
                });
        var reader = new RawHttpClient(shop.gateway.getAddress());
        var writer = new RawHttpClient(shop.gateway.getAddress())) {
      String head = "";
      // A timer that an earlier test has left may prevent the save of one run.
      for (int key = 0; key < 50 && !head.contains("stored"); key++) {
        reader.sendText(formatRequest("GET /shop/compute?value=" + key));
        CompletableFuture<Integer> computation = computations.take();
        for (int index = 0; index < 5; index++) {
          writer.sendText(
              formatRequest("POST /shop/measure", "Content-Length: " + body.length()) + body);
          assertThat(writer.readResponse().getStatusCode()).isEqualTo(200);
        }
        computation.complete(key);
        head = reader.readResponse().head();
      }

      assertThat(head).contains("stored");
    }
  }

  @Test
  void blockedConstructorsStopOnlyTheirRequests() throws Exception {
    List<RawHttpClient> clients = new ArrayList<>();
    try (var shop =
        new GatewayProcess(
            "request_timeout: 2s",
            registry ->
                registry.addRead(
                    ReadEndpoint.of("shop.get", SlowRequest.class, Integer.class), (_, _) -> 0))) {
      try {
        for (int index = 0; index < 20; index++) {
          clients.add(new RawHttpClient(shop.gateway.getAddress()));
          clients.getLast().sendText(formatRequest("GET /shop/get?value=" + BLOCKING_VALUE));
        }
        SlowRequest.started.await();

        assertThat(shop.loop.submit(() -> true)).succeedsWithin(Duration.ofSeconds(30));
        for (RawHttpClient client : clients) {
          assertThat(client.readResponse().getStatusCode()).isEqualTo(503);
        }
        assertThat(SlowRequest.blockedCount).as("equal requests take turns").hasValueLessThan(5);
      } finally {
        SlowRequest.released.complete(null);
      }
      clients.getFirst().sendText(formatRequest("GET /shop/get?value=1"));
      assertThat(clients.getFirst().readResponse().getStatusCode()).isEqualTo(200);
    } finally {
      for (RawHttpClient client : clients) {
        client.close();
      }
    }
  }
}
