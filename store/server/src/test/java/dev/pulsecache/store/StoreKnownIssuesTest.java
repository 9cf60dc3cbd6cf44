package dev.pulsecache.store;

import static dev.pulsecache.store.StoreCluster.TIMEOUT;
import static dev.pulsecache.store.StoreCluster.waitUntil;
import static dev.pulsecache.store.TestApplication.ACCOUNTS;
import static dev.pulsecache.store.TestApplication.COUNTERS;
import static dev.pulsecache.store.TestApplication.READER;
import static dev.pulsecache.store.TestApplication.WRITER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.pulsecache.api.Update;
import dev.pulsecache.api.UpdateFunction;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

final class StoreKnownIssuesTest extends StoreScenario {
  private volatile boolean isReleased;

  private final UpdateFunction<Long, Boolean, Boolean> compute =
      UpdateFunction.of(
          "compute",
          COUNTERS,
          Boolean.class,
          Boolean.class,
          (_, isEndless) -> {
            while (isEndless && !isReleased) {
              Thread.onSpinWait();
            }
            return new Update<>(1L, true);
          });

  @AfterEach
  void releaseFunctions() {
    isReleased = true;
  }

  @Test
  @ExpectedToFail(
      value = "A table that an earlier release wrote with two part counts needs a repartition",
      withExceptions = AssertionError.class)
  void servesATableWhoseRowsAllowNoPartCount() throws Exception {
    startCluster(2);
    var keys = createKeys(COUNTERS, 10);
    putRowsOnShards(keys, 8, /* shardOffset= */ 0);
    putRowsOnShards(keys, 7, /* shardOffset= */ 1);
    // Like an upgrade, it logs the evidence of all rows.
    restoreBackup(WRITER, writeBackup("backup"), Map.of());

    assertThatCode(() -> getRows(READER, keys)).doesNotThrowAnyException();
  }

  @Test
  @ExpectedToFail(
      value = "A restarted shard of a resharded store waits for every other shard",
      withExceptions = AssertionError.class)
  void restartedShardOfAReshardedStoreServesWhileAnotherIsDown() throws Exception {
    startCluster(1);
    growStore(2);
    List.of(0, 1).forEach(index -> listReplicaIds(index).forEach(cluster::stopProcess));

    startShard(0);

    List<StoreNode> replicas = listReplicaIds(0).stream().map(cluster::getReplica).toList();
    waitUntil(
        () ->
            replicas.stream()
                .anyMatch(replica -> replica.isLeader() || replica.layoutSync.isAwaitingPeers()));
    assertThat(replicas).anyMatch(StoreNode::isLeader);
  }

  @Test
  @ExpectedToFail(
      value = "Four calls that compute forever disable their function for every key",
      withExceptions = AssertionError.class)
  void endlessComputationsAffectOnlyTheirKeys() {
    cluster =
        new StoreCluster(
            directory,
            1,
            Map.of("app", 2),
            Map.of("request_timeout", "1s"),
            registry -> registry.addUpdateFunction(compute));
    IntStream.range(0, 4)
        .mapToObj(key -> startUpdate(key, true).exceptionally(_ -> false))
        .toList()
        .forEach(CompletableFuture::join);

    assertThat(startUpdate(4, false)).succeedsWithin(TIMEOUT);
  }

  @Test
  @ExpectedToFail(
      value = "With several shards, a read fixes the partition part count of an empty table",
      withExceptions = AssertionError.class)
  void firstWriteOfATableMayUseAnotherCountThanAnEarlierRead() {
    startCluster(2);
    var _ = getRows(WRITER, List.of(ACCOUNTS.getKey("shop", 1)));

    assertThatCode(() -> putRows(List.of(ACCOUNTS.withPartitionParts(2).getKey("shop", 1)), 7))
        .doesNotThrowAnyException();
  }

  private CompletableFuture<Boolean> startUpdate(int key, boolean isEndless) {
    return cluster.evaluateAsync(
        WRITER,
        TIMEOUT,
        context -> context.getStore().update(COUNTERS.getKey(key), compute, isEndless));
  }
}
