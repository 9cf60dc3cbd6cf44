package dev.pulsecache.store;

import static dev.pulsecache.store.StoreCluster.waitUntil;
import static dev.pulsecache.store.TestApplication.ACCOUNTS;
import static dev.pulsecache.store.TestApplication.COUNTERS;
import static dev.pulsecache.store.TestApplication.INCREMENT;
import static dev.pulsecache.store.TestApplication.READER;
import static dev.pulsecache.store.TestApplication.WRITER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import dev.pulsecache.api.Key;
import dev.pulsecache.api.Row;
import dev.pulsecache.api.Table;
import dev.pulsecache.store.client.KeyValue;
import dev.pulsecache.store.client.PartitionMap;
import dev.pulsecache.store.client.PartitionRange;
import dev.pulsecache.store.client.WriteOperation;
import dev.pulsecache.store.reshard.RangeMove;
import dev.pulsecache.store.state.ShardLayout;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class PartCountTest extends StoreScenario {
  @Test
  void deposedLeaderDeletesNoRowOfANewTable() throws Exception {
    startCluster(1);
    List<Key<Long>> keys = createKeys(COUNTERS, 40);
    var deposedThread = new CompletableFuture<Thread>();
    var written = new CompletableFuture<Boolean>();
    observeMoveSteps(
        step -> {
          if (step != RangeMove.Step.ACCEPTED) {
            return;
          }
          if (deposedThread.complete(Thread.currentThread())) {
            var closed = new CompletableFuture<CompletableFuture<Boolean>>();
            runOnLeader(
                0,
                term -> {
                  closed.complete(term.closed);
                  term.beginHandover("");
                });
            closed.join().join();
            putRows(keys, 7);
            written.complete(true);
          } else {
            waitUntil(() -> !deposedThread.join().isAlive());
          }
        });

    growStore(2);

    assertThat(written).isDone();
    assertThat(getRows(READER, keys)).containsOnly(Optional.of(7L));
  }

  @Test
  void firstRowOfATableIsNotCopiedOutOfItsRange() throws Exception {
    startCluster(1);
    List<Key<Long>> keys =
        IntStream.range(0, 40)
            .mapToObj(index -> Table.of("table" + index, Long.class).getKey(index))
            .toList();
    observeMoveSteps(
        step -> {
          if (step == RangeMove.Step.COPIED) {
            putRows(keys, 7);
          }
        });

    growStore(2);

    for (Key<Long> key : keys) {
      List<Row<Long>> rows =
          cluster.evaluate(READER, context -> context.getStore().scan(key.getTable().getKey()));
      assertThat(rows).containsExactly(new Row<>(key, 7L));
    }
  }

  @Test
  void shardWithoutRowsOfATableRefusesAnotherCount() {
    startCluster(3);
    PartitionMap map = PartitionMap.createInitial(3);
    for (int shop = 0; shop < 6; shop++) {
      Table<Long> table = Table.of("stock" + shop, Long.class).withPartitionParts(1);
      putRows(List.of(table.getKey(shop, 0)), 7);
      for (int product = 0; product < 10; product++) {
        List<Key<Long>> keys = List.of(table.withPartitionParts(2).getKey(shop, product));
        byte[] key = keys.getFirst().toBytes();
        if (map.findShardIndex(key, 1) != map.findShardIndex(key, 2)) {
          assertThatThrownBy(() -> getRows(READER, keys)).hasMessageContaining("has recorded 1");
          assertThatThrownBy(() -> putRows(keys, 8)).hasMessageContaining("has recorded 1");
        }
      }
    }
  }

  @Test
  void reshardDoesNotGuessACountFromTheLongestKey() throws Exception {
    ReleasedStoreTest.extractStore("1cdd00b", directory);
    startCluster(2);

    assertThatThrownBy(() -> cluster.reshardStore(WRITER, 1, Map.of("blobs", Integer.MAX_VALUE)))
        .hasMessageContaining("counters: not declared");
  }

  @Test
  void shardThatMissedARepartitionCanBeAddedAgain() throws Exception {
    startCluster(2);
    List<Key<Long>> keys =
        IntStream.range(0, 20).mapToObj(index -> ACCOUNTS.getKey(index, index)).toList();
    putRows(keys, 7);
    cluster.reshardStore(WRITER, 1, Map.of());
    cluster.resizeStore(1);
    restoreBackup(WRITER, writeBackup("backup"), Map.of("accounts", 2));

    growStore(2);

    assertThat(
            getRows(
                READER,
                keys.stream()
                    .map(key -> Key.decode(ACCOUNTS.withPartitionParts(2), key.toBytes()))
                    .toList()))
        .containsOnly(Optional.of(7L));
  }

  @Test
  void deletionOfACountIsRefused() {
    startCluster(1);
    cluster.call(WRITER, INCREMENT, "key");
    var deletion =
        new WriteOperation.Put(new KeyValue(ShardLayout.createTableRow("counters", 1).key(), null));

    assertThatThrownBy(
            () -> cluster.listShardClients(WRITER).getFirst().commitAsync(List.of(deletion)).join())
        .hasMessageContaining("cannot be deleted");
    assertThat(cluster.call(WRITER, INCREMENT, "key")).isEqualTo(2);
  }

  @Test
  void reshardAcceptsTablesThatGetTheirFirstRowsMeanwhile() throws Exception {
    startCluster(1);
    cluster.getNetwork().delayTraffic(cluster.awaitLeaderId(0), WRITER, Duration.ofMillis(100));
    var reshard =
        new FutureTask<>(
            () -> {
              cluster.reshardStore(WRITER, 1, Map.of());
              return true;
            });
    Thread.startVirtualThread(reshard);

    for (int index = 0; !reshard.isDone(); index++) {
      Key<Long> key = Table.of("table" + index, Long.class).getKey(0);
      cluster.evaluate(READER, context -> context.getStore().putAsync(key, 7L).join());
    }

    assertThat(reshard.get()).isTrue();
  }

  @Test
  void firstReadAfterAnUpgradeIsCheckedAgainstTheRowsOfAllShards() throws Exception {
    ReleasedStoreTest.extractStore("e747cd8", directory);
    startCluster(2);

    assertOrdersRefuseAnotherCount();
  }

  @Test
  void firstReadAfterARestoreWithoutCountsIsCheckedAgainstTheRowsOfAllShards() throws Exception {
    ReleasedStoreTest.extractStore("e747cd8", directory.resolve("released"));
    startCluster(2);
    restoreBackup(WRITER, directory.resolve("released/backup"), Map.of());

    assertOrdersRefuseAnotherCount();
  }

  @Test
  void rowsOfAnImportThatItsSourceHasLostDoNotReappear() throws Exception {
    startCluster(2);
    List<Key<Long>> keys = createKeys(COUNTERS, 200);
    putRows(keys, 7);
    cluster.resizeStore(3);
    // What a forced recovery of shard 1 leaves of a move of all its partitions, in a later term.
    PartitionRange owned = PartitionMap.createInitial(2).getRanges().getLast();
    var lost =
        new ShardLayout.Import(
            new PartitionRange(owned.start(), owned.end(), 2, 1), Long.MAX_VALUE, 1);
    List<WriteOperation> operations = new ArrayList<>();
    operations.add(new WriteOperation.Put(lost.toRow(1)));
    operations.add(
        new WriteOperation.Put(ShardLayout.createTableRow("counters", Integer.MAX_VALUE)));
    cluster
        .listShardClients(WRITER)
        .get(1)
        .scanRange(ShardLayout.DATA_KEYS, 200)
        .rows()
        .forEach(row -> operations.add(new WriteOperation.Put(row)));
    assertThat(cluster.listShardClients(WRITER).getLast().commitAsync(operations).join()).isTrue();
    cluster.evaluate(
        WRITER,
        context -> context.joinAll(keys.stream().map(context.getStore()::deleteAsync).toList()));

    assertTimeoutPreemptively(
        StoreCluster.TIMEOUT, () -> cluster.reshardStore(WRITER, 3, Map.of()));

    List<Row<Long>> rows =
        cluster.evaluate(READER, context -> context.getStore().scan(COUNTERS.getKey()));
    assertThat(rows).isEmpty();
  }

  /** All orders are on one shard, and the first read goes to the other. */
  private void assertOrdersRefuseAnotherCount() {
    PartitionMap map = PartitionMap.createInitial(2);
    Key<Long> misplaced =
        IntStream.range(0, 10)
            .mapToObj(index -> ReleasedStoreTest.ORDERS.withPartitionParts(2).getKey("shop", index))
            .filter(
                key -> map.findShardIndex(key.toBytes(), 1) != map.findShardIndex(key.toBytes(), 2))
            .findFirst()
            .orElseThrow();

    assertThatThrownBy(() -> getRows(READER, List.of(misplaced)))
        .hasMessageContaining("placed by another");
    assertThat(getRows(READER, List.of(ReleasedStoreTest.ORDERS.getKey("shop", 3))))
        .containsExactly(Optional.of(3L));
  }

  @Test
  void reshardKeepsARecordedCountThatNoRowDependsOn() throws Exception {
    startCluster(2);
    putRows(List.of(ACCOUNTS.getKey("shop")), 7);

    cluster.reshardStore(WRITER, 2, Map.of("accounts", 2));

    assertThat(ShardLayout.fetchLayouts(cluster.listShardClients(WRITER)))
        .allSatisfy(layout -> assertThat(layout.getPartCounts()).containsEntry("accounts", 1));
  }
}
