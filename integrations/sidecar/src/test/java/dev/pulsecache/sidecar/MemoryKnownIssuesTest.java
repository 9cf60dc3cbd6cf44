package dev.pulsecache.sidecar;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.runtime.ServiceNode;
import dev.pulsecache.runtime.call.Caller;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.platform.commons.support.ReflectionSupport;
import org.junitpioneer.jupiter.ExpectedToFail;

class MemoryKnownIssuesTest extends SidecarTestBase {
  @Test
  @ExpectedToFail(
      value = "Each unknown endpoint name stays registered as a callee",
      withExceptions = AssertionError.class)
  void retainsNoUnknownEndpoint() throws Exception {
    for (int index = 0; index < 100; index++) {
      shop.sendOutbound("GET /http://calculator/unknown_" + index, "", "none");
    }

    var caller =
        (Caller)
            ReflectionSupport.tryToReadFieldValue(
                    ServiceNode.class.getDeclaredField("caller"), shop.sidecar.getNode())
                .get();
    assertThat(caller.getCallees()).hasSizeLessThan(100);
  }

  @Test
  @ExpectedToFail(
      value = "The application's responses are buffered without a total limit",
      withExceptions = AssertionError.class)
  void buffersLessThanAThirdOfTheHeap() throws Exception {
    byte[] chunk = new byte[100_000];
    int chunkCount = 70;
    int responseCount = (int) (Runtime.getRuntime().maxMemory() / 3 / chunk.length / chunkCount);
    var written = new CountDownLatch(responseCount);
    var released = new CompletableFuture<Void>();
    shop.addRoute(
        "/large",
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(200, (long) chunkCount * chunk.length + 1);
            for (int index = 0; index < chunkCount; index++) {
              exchange.getResponseBody().write(chunk);
            }
            written.countDown();
            released.join();
          }
        });
    shop.waitForReadiness(true);
    try {
      for (int index = 0; index < responseCount; index++) {
        Thread.startVirtualThread(new FutureTask<>(() -> shop.sendInbound("POST /large")));
      }

      assertThat(written.await(50, TimeUnit.SECONDS)).as("all responses were accepted").isFalse();
    } finally {
      released.complete(null);
    }
  }
}
