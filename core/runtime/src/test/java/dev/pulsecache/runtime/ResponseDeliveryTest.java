package dev.pulsecache.runtime;

import static dev.pulsecache.runtime.TestCluster.waitUntil;
import static dev.pulsecache.runtime.TestEndpoints.FRONT;
import static dev.pulsecache.runtime.TestEndpoints.FRONT_WRITE;
import static dev.pulsecache.runtime.TestEndpoints.LEAF;
import static dev.pulsecache.runtime.TestEndpoints.LEAF_WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.api.Codec;
import dev.pulsecache.api.ReadEndpoint;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.manager.Outcome;
import dev.pulsecache.runtime.call.CallScope;
import dev.pulsecache.runtime.handler.HandlerContext;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(180)
class ResponseDeliveryTest {
  @AutoClose private final TestCluster cluster = new TestCluster();

  private static List<Integer> listKeys(int firstKey, int count) {
    return IntStream.range(firstKey, firstKey + count).boxed().toList();
  }

  @Test
  void keepsLinkOpenDuringBurstOfMediumResponses() {
    var blob = ReadEndpoint.of("leaf.blob", Codec.json(Integer.class), Codec.bytes());
    var blobResponse = new CompletableFuture<byte[]>();
    var writeResponse = new CompletableFuture<Integer>();
    cluster.addRead(FRONT, (context, key) -> context.callAll(blob, listKeys(60 * key, 60)).size());
    cluster.addRead(blob, (_, _) -> blobResponse.join());
    cluster.addWrite(FRONT_WRITE, (context, key) -> context.call(LEAF_WRITE, key));
    cluster.addWrite(LEAF_WRITE, (_, _) -> writeResponse.join());
    cluster.start("front-0", "leaf-0");
    CompletableFuture<Outcome> write = cluster.invoke(FRONT_WRITE, 0);
    for (int key : listKeys(1, 50)) {
      var _ = cluster.invoke(FRONT, key);
      waitUntil(() -> cluster.getRunCount(blob) >= 60L * key);
    }

    Runnable resumption = cluster.pause("front-0");
    blobResponse.complete(new byte[30_000]);
    waitUntil(
        () ->
            cluster
                    .getLoop("leaf-0")
                    .submit(
                        cluster.getNode("leaf-0").dispatcher.getAdmission()::getRunningHandlerCount)
                    .join()
                == 1);
    resumption.run();
    writeResponse.complete(0);

    assertThat(write.join().status()).isEqualTo(Status.OK);
  }

  /** A wait for that lock can last as long as the worker queue of a handler's other threads. */
  @Test
  void completesCallWithoutTheLockOfItsScope() {
    var scope = new CompletableFuture<CallScope>();
    var leafResponse = new CompletableFuture<Integer>();
    var completed = new CompletableFuture<Boolean>();
    cluster.addRead(
        FRONT,
        (context, key) -> {
          var call = context.callAsync(LEAF, key);
          CallScope ownScope = ((HandlerContext) context).getScope();
          cluster
              .getLoop("front-0")
              .execute(
                  () -> {
                    ownScope.whenDone(call, () -> completed.complete(true));
                    scope.complete(ownScope);
                  });
          return call.join();
        });
    cluster.addRead(LEAF, (_, _) -> leafResponse.join());
    cluster.start("front-0", "leaf-0");
    CompletableFuture<Outcome> response = cluster.invoke(FRONT, 0);

    synchronized (scope.join()) {
      leafResponse.complete(7);
      assertThat(completed).succeedsWithin(Duration.ofSeconds(20));
    }

    assertThat(response.join().status()).isEqualTo(Status.OK);
  }
}
