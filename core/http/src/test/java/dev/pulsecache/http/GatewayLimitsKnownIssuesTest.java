package dev.pulsecache.http;

import static dev.pulsecache.http.server.RawHttpClient.formatRequest;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.api.ReadEndpoint;
import dev.pulsecache.http.server.RawHttpClient;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;

@Timeout(180)
class GatewayLimitsKnownIssuesTest {
  record SlowRequest(int value) {
    static final CountDownLatch started = new CountDownLatch(1);
    static final CompletableFuture<Void> released = new CompletableFuture<>();

    SlowRequest {
      if (value == 987) {
        started.countDown();
        released.join();
      }
    }
  }

  @Test
  @ExpectedToFail(
      value = "Request constructors run on the event loop",
      withExceptions = AssertionError.class)
  void keepsLoopRunningDuringSlowRequestConstructor() throws Exception {
    try (var shop =
            new GatewayProcess(
                "",
                registry ->
                    registry.addRead(
                        ReadEndpoint.of("shop.get", SlowRequest.class, Integer.class),
                        (_, _) -> 0));
        var client = new RawHttpClient(shop.gateway.getAddress())) {
      client.sendText(formatRequest("GET /shop/get?value=987"));
      try {
        SlowRequest.started.await();
        assertThat(shop.loop.submit(() -> true)).succeedsWithin(Duration.ofSeconds(1));
      } finally {
        SlowRequest.released.complete(null);
      }
    }
  }
}
