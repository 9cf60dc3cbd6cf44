package dev.pulsecache.store;

import static dev.pulsecache.store.StoreCluster.waitUntil;
import static dev.pulsecache.store.TestApplication.GET;
import static dev.pulsecache.store.TestApplication.INCREMENT;
import static dev.pulsecache.store.TestApplication.READER;
import static dev.pulsecache.store.TestApplication.WRITER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.api.ReadEndpoint;
import dev.pulsecache.api.Table;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** A cut-off holder must have lost its lease before a new leader contradicts its values. */
final class LeaseWaitTest extends StoreScenario {
  private static final Table<Long> DEPOSITS = Table.of("deposits", Long.class);
  private static final ReadEndpoint<String, Long> GET_DEPOSIT =
      ReadEndpoint.of("app.get_deposit", String.class, Long.class);

  @Test
  void leaderOnOldDisksWaitsForLinksThatItsLogLacks() throws IOException {
    startCluster(1);
    cluster.call(WRITER, INCREMENT, "key");
    Path copies = Files.createDirectory(directory.resolve("copies"));
    copyShardData(0, directory, copies);
    cluster.call(WRITER, INCREMENT, "key");
    cluster.callUntilCached(READER, GET, "key");
    cluster.getNetwork().isolateProcess(READER);

    var _ = removeShardData(0);
    copyShardData(0, copies, directory);
    startShard(0);

    assertThat(cluster.call(WRITER, GET, "key")).isOne();
    assertThat(cluster.isCached(READER, GET, "key")).isFalse();
  }

  @Test
  void leaderWithOtherInitialValuesWaitsForItsPredecessor() {
    var initialValue = new AtomicLong(100);
    cluster =
        new StoreCluster(
            directory,
            1,
            Map.of("app", 2),
            Map.of(),
            registry -> {
              registry.addInitialValues(DEPOSITS, _ -> initialValue.get());
              registry.addRead(
                  GET_DEPOSIT,
                  (context, name) -> context.getStore().get(DEPOSITS.getKey(name)).orElseThrow());
            });
    String leaderId = cluster.awaitLeaderId(0);

    for (String id : listReplicaIds(0)) {
      if (!id.equals(leaderId)) {
        cluster.stopProcess(id);
        cluster.startProcess(
            id,
            cluster.createConfigWith(
                "application", Map.of("class", "Shop", "settings", Map.of("release", id))));
        waitUntil(cluster.getReplica(id)::isReady);
      }
    }
    cluster.callUntilCached(READER, GET_DEPOSIT, "key");
    cluster.getNetwork().isolateProcess(READER);

    cluster.stopProcess(cluster.awaitLeaderId(0));
    initialValue.set(200);

    assertThat(cluster.call(WRITER, GET_DEPOSIT, "key")).isEqualTo(200);
    assertThat(cluster.isCached(READER, GET_DEPOSIT, "key")).isFalse();
  }
}
