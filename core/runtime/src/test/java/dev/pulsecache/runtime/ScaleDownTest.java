package dev.pulsecache.runtime;

import static dev.pulsecache.runtime.TestCluster.waitUntil;
import static dev.pulsecache.runtime.TestEndpoints.FRONT;
import static dev.pulsecache.runtime.TestEndpoints.FRONT_WRITE;
import static dev.pulsecache.runtime.TestEndpoints.LEAF;
import static dev.pulsecache.runtime.TestEndpoints.LEAF_WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.api.Endpoint;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.manager.CachedResponse;
import dev.pulsecache.runtime.integration.IntegrationContext;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(180)
class ScaleDownTest {
  @AutoClose private final TestCluster cluster = new TestCluster();

  private static List<Integer> listKeys(int firstKey, int count) {
    return IntStream.range(firstKey, firstKey + count).boxed().toList();
  }

  private List<Status> invokeConcurrently(Endpoint<Integer, ?> endpoint, int count) {
    var responses =
        listKeys(1, count).stream()
            .map(key -> cluster.invoke(endpoint, key, Duration.ofSeconds(2)))
            .toList();
    return responses.stream().map(response -> response.join().status()).toList();
  }

  private void startTwoLeaves() {
    cluster.addRead(
        FRONT, (context, key) -> context.callAll(LEAF, listKeys(100 * key, 100)).size());
    cluster.addRead(LEAF, (_, key) -> key);
    cluster.addWrite(FRONT_WRITE, (context, key) -> context.call(LEAF_WRITE, key));
    cluster.addWrite(LEAF_WRITE, (_, key) -> key);
    cluster.start("front-0", "leaf-0", "leaf-1");
  }

  @Test
  void movesUnsentWritesFromSilentInstance() {
    startTwoLeaves();
    var _ = cluster.pause("leaf-0");

    assertThat(invokeConcurrently(FRONT_WRITE, 30)).containsOnly(Status.OK);
  }

  /** A paused caller takes the whole migration timeout of 15 s, and then a request timeout. */
  @Test
  void countsTheDrainOfAServerTowardTheMigrationTimeout() {
    cluster.setField("request_timeout", "1s");
    cluster.setField("lease", Map.of());
    startTwoLeaves();
    waitUntil(
        () -> {
          cluster.invoke(FRONT, 0).join();
          return cluster.getRunCount("leaf-0", LEAF) > 0;
        });
    var _ = cluster.pause("front-0");
    var serverDrain = new CompletableFuture<>().completeOnTimeout(true, 12, TimeUnit.SECONDS);

    assertThat(cluster.getNode("leaf-0").drainAfter(serverDrain))
        .succeedsWithin(Duration.ofSeconds(25));
  }

  @Test
  void drainsInstanceThatWasRemovedDuringAShortStallWithoutWaitingForLease() {
    startTwoLeaves();
    var nextKey = new AtomicInteger();
    waitUntil(
        () -> {
          cluster.invoke(FRONT, nextKey.getAndIncrement()).join();
          return cluster.getNode("leaf-0").getStats().join().grantCount() > 0;
        });
    Runnable resumption = cluster.pause("leaf-0");
    cluster.invoke(FRONT, nextKey.get()).join(); // Ends once its caller has noticed the stall.

    var removal = CompletableFuture.runAsync(() -> cluster.removeMember("leaf-0"));
    ServiceNode front = cluster.getNode("front-0");
    waitUntil(() -> front.getConfig().services().get("leaf").instances().size() == 1);
    cluster.invoke(FRONT, nextKey.get() + 1).join();
    resumption.run();
    removal.join();

    assertThat(cluster.getNode("leaf-0").drain()).succeedsWithin(Duration.ofSeconds(20));
  }

  @Test
  void drainsRemovedInstanceWithoutWaitingForLease() {
    startTwoLeaves();
    var nextKey = new AtomicInteger();
    waitUntil(
        () -> {
          cluster.invoke(FRONT, nextKey.getAndIncrement()).join();
          return cluster.getNode("leaf-0").getStats().join().grantCount() > 0;
        });

    cluster.removeMember("leaf-0");

    assertThat(cluster.getNode("leaf-0").drain()).succeedsWithin(Duration.ofSeconds(2));
  }

  @Test
  void releasesGrantThatIsInTransitWhenInstanceIsRemoved() {
    var gate = new CountDownLatch(1);
    cluster.addRead(FRONT, (context, key) -> context.call(LEAF, key));
    cluster.addRead(
        LEAF,
        (_, key) -> {
          gate.await();
          return key;
        });
    cluster.start("front-0", "leaf-0", "leaf-1");
    var _ = cluster.invoke(FRONT, 0);
    waitUntil(() -> cluster.getRunCount(LEAF) > 0);
    String leafId = cluster.getRunCount("leaf-0", LEAF) > 0 ? "leaf-0" : "leaf-1";
    ServiceNode leaf = cluster.getNode(leafId);
    Runnable resumption = cluster.pause("front-0");
    gate.countDown();
    waitUntil(() -> leaf.getStats().join().grantCount() > 0);

    cluster.startRemoval(leafId);
    resumption.run();

    assertThat(leaf.drain()).succeedsWithin(Duration.ofSeconds(20));
  }

  @Test
  void dropsOutputOfRemovedInstanceIfItsSuccessorDoesNotSaveIt() {
    var isRemoved = new AtomicBoolean();
    cluster.addRead(FRONT, (context, key) -> context.call(LEAF, key));
    cluster.addRead(
        LEAF,
        (context, _) -> {
          if (!isRemoved.get()) {
            return 1;
          }
          var _ = IntegrationContext.of(context).startExternalRead(); // It prevents the save.
          return 2;
        });
    cluster.start("front-0", "leaf-0");
    waitUntil(() -> cluster.invoke(FRONT, 0).join() instanceof CachedResponse);
    cluster.start("leaf-1");
    isRemoved.set(true);

    cluster.removeMember("leaf-0");

    waitUntil(() -> cluster.call(FRONT, 0) == 2);
  }
}
