package dev.pulsecache.store;

import static dev.pulsecache.store.StoreCluster.waitUntil;
import static dev.pulsecache.store.TestApplication.COUNT_ROWS;
import static dev.pulsecache.store.TestApplication.GET;
import static dev.pulsecache.store.TestApplication.INCREMENT;
import static dev.pulsecache.store.TestApplication.READER;
import static dev.pulsecache.store.TestApplication.WRITER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.protocol.Status;
import dev.pulsecache.store.client.StoreClient;
import dev.pulsecache.store.state.ShardLayout;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * With a lease that no test can wait out, a write after a failover proves that the wait ended
 * early.
 */
class FailoverTest {
  enum Fault {
    CRASH,
    HANDOVER,
    PARTITION
  }

  @TempDir Path directory;
  @AutoClose StoreCluster cluster;

  /** The entry is granted after the reader's last lease, whose position the old disks contain. */
  @Test
  void holderCannotReclaimAWriteThatOldDisksLack() throws IOException {
    cluster =
        TestApplication.startCluster(
            directory.resolve("data"),
            1,
            Map.of(
                "lease",
                Map.of("duration", "9s", "link_timeout", "3s", "interval", "1500ms"),
                "audit_sample_rate",
                0));
    List<String> replicaIds = List.of("store-0-0", "store-0-1", "store-0-2");
    cluster.call(WRITER, INCREMENT, "key");
    cluster.callUntilCached(READER, GET, "other");
    try (Stream<Path> files = Files.walk(directory.resolve("data"))) {
      for (Path file : files.toList()) {
        Files.copy(
            file, directory.resolve("old").resolve(directory.resolve("data").relativize(file)));
      }
    }
    cluster.call(WRITER, INCREMENT, "key");
    assertThat(cluster.callUntilCached(READER, GET, "key")).isEqualTo(2);

    replicaIds.forEach(cluster::stopProcess);
    Files.move(directory.resolve("data"), directory.resolve("lost"));
    Files.move(directory.resolve("old"), directory.resolve("data"));
    replicaIds.forEach(cluster::startProcess);

    cluster.call(READER, GET, "new");
    cluster.call(WRITER, INCREMENT, "other"); // Waits until the reader has retired its old link.
    assertThat(cluster.call(READER, GET, "key")).isOne();
  }

  @Test
  void clientWithoutALeaseRetiresItsLinkToAPartitionedLeader() {
    cluster = TestApplication.startCluster(directory, 1, TestApplication.LONG_LEASE);
    StoreClient.fromNode(cluster.getInstance(WRITER))
        .createDetachedStore(StoreCluster.TIMEOUT.toNanos())
        .get(TestApplication.COUNTERS.getKey("key"));

    cluster.getNetwork().isolateProcess(cluster.awaitLeaderId(0));

    assertThat(cluster.invoke(WRITER, INCREMENT, "key", Duration.ofSeconds(5)).join().status())
        .isEqualTo(Status.OK);
  }

  @Test
  void successorDoesNotWaitForAToolThatHasGone() {
    cluster = TestApplication.startCluster(directory, 1, TestApplication.LONG_LEASE);
    assertThat(ShardLayout.fetchLayout(cluster.listShardClients(READER).getFirst()).getMove())
        .isNull();
    cluster.getNetwork().isolateProcess(READER);

    cluster.stopProcess(cluster.awaitLeaderId(0));

    assertThat(cluster.call(WRITER, INCREMENT, "key")).isOne();
  }

  @ParameterizedTest
  @EnumSource
  void resultsSurviveAndWritesResumeWithoutWaitingForTheLease(Fault fault) {
    cluster = TestApplication.startCluster(directory, 1, TestApplication.LONG_LEASE);
    cluster.call(WRITER, INCREMENT, "kept");
    cluster.callUntilCached(READER, GET, "kept");
    cluster.callUntilCached(READER, GET, "changed");
    cluster.callUntilCached(READER, COUNT_ROWS, "kept");

    String leaderId = cluster.awaitLeaderId(0);
    switch (fault) {
      case CRASH -> cluster.stopProcess(leaderId);
      case HANDOVER -> cluster.getReplica(leaderId).drain().join();
      case PARTITION -> {
        cluster.getNetwork().isolateProcess(leaderId);
        cluster.call(READER, GET, "other"); // An idle holder would notice only at link_timeout.
      }
    }
    assertThat(cluster.call(WRITER, INCREMENT, "changed")).isOne();

    waitUntil(() -> cluster.getInstance(READER).getStats().join().migratedEntryCount() >= 2);
    assertThat(cluster.isCached(READER, GET, "kept")).isTrue();
    assertThat(cluster.isCached(READER, COUNT_ROWS, "kept")).isTrue();
    assertThat(cluster.call(READER, GET, "changed")).isOne();
    cluster.call(WRITER, INCREMENT, "kept");
    assertThat(cluster.call(READER, GET, "kept")).isEqualTo(2);
  }

  @Test
  void retriesFirstWriteAfterEvictionOfAnotherSession() {
    cluster = TestApplication.startCluster(directory, 1, Map.of());
    cluster.callUntilCached(READER, GET, "key");
    String leaderId = cluster.awaitLeaderId(0);
    // Concurrent writes do not release each other's replies, so these exceed the session budget.
    cluster.getNetwork().delayTraffic(leaderId, WRITER, Duration.ofMillis(100));
    for (int round = 0; round < 2; round++) {
      cluster
          .evaluateAsync(
              WRITER,
              StoreCluster.TIMEOUT,
              context ->
                  LongStream.range(0, 10)
                      .mapToObj(
                          index ->
                              context
                                  .getStore()
                                  .updateAsync(
                                      TestApplication.COUNTERS.getKey(index),
                                      TestApplication.CREATE_REPLY,
                                      2_200_000))
                      .toList()
                      .getLast()
                      .join())
          .handle((_, _) -> true)
          .join();
    }
    String currentLeaderId = cluster.awaitLeaderId(0);
    cluster
        .getNetwork()
        .blockTraffic(
            (sender, receiver) -> sender.equals(currentLeaderId) && receiver.equals(READER));

    assertThat(
            cluster.evaluateAsync(
                READER,
                StoreCluster.TIMEOUT,
                context ->
                    context
                        .getStore()
                        .update(TestApplication.COUNTERS.getKey("other"), TestApplication.ADD, 1L)))
        .succeedsWithin(StoreCluster.TIMEOUT);
  }

  /** A lease is no longer renewed after 10 s without use, and passes 16 s later. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void idleClientRetiresItsLinkToAPartitionedLeader(boolean hadLease) throws InterruptedException {
    cluster =
        TestApplication.startCluster(directory, 1, Map.of("lease", Map.of("duration", "16s")));
    if (hadLease) {
      cluster.callUntilCached(READER, GET, "key");
      cluster.call(WRITER, INCREMENT, "key");
      Thread.sleep(Duration.ofSeconds(12));
    } else {
      StoreClient.fromNode(cluster.getInstance(READER))
          .createDetachedStore(StoreCluster.TIMEOUT.toNanos())
          .get(TestApplication.COUNTERS.getKey("key"));
    }

    cluster.getNetwork().isolateProcess(cluster.awaitLeaderId(0));

    assertThat(cluster.invoke(WRITER, INCREMENT, "other", Duration.ofSeconds(12)).join().status())
        .isEqualTo(Status.OK);
  }
}
