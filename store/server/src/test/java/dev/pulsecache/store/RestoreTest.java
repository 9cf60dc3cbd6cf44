package dev.pulsecache.store;

import static dev.pulsecache.store.StoreCluster.waitUntil;
import static dev.pulsecache.store.TestApplication.ACCOUNTS;
import static dev.pulsecache.store.TestApplication.COUNTERS;
import static dev.pulsecache.store.TestApplication.GET;
import static dev.pulsecache.store.TestApplication.INCREMENT;
import static dev.pulsecache.store.TestApplication.READER;
import static dev.pulsecache.store.TestApplication.WRITER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.pulsecache.api.Key;
import dev.pulsecache.api.Table;
import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.RequestKind;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.store.backup.BackupManifest;
import dev.pulsecache.store.backup.Restore;
import dev.pulsecache.store.client.ExternalKeys;
import dev.pulsecache.store.client.KeyValue;
import dev.pulsecache.store.client.Shard;
import dev.pulsecache.store.client.ShardClient;
import dev.pulsecache.store.client.WriteOperation;
import dev.pulsecache.store.state.ShardLayout;
import dev.pulsecache.store.state.ShardUsage;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class RestoreTest extends StoreScenario {
  private static final List<Key<Long>> KEYS = createKeys(COUNTERS, 20);

  @Test
  void repartitionRevokesCachedAbsence() throws Exception {
    startCluster(2);
    putRows(KEYS, 7);
    Path backup = writeBackup("backup");
    List<String> names = KEYS.stream().map(key -> key.getString(0)).toList();
    cluster.evaluate(
        WRITER,
        context -> context.joinAll(KEYS.stream().map(context.getStore()::deleteAsync).toList()));
    names.forEach(name -> cluster.callUntilCached(READER, GET, name));

    restoreBackup(WRITER, backup, Map.of("counters", 0));

    assertThat(names).noneMatch(name -> cluster.isCached(READER, GET, name));
  }

  @Test
  void callWithoutARoutingHeaderIsRefusedAfterARepartition() throws Exception {
    startCluster(2);
    putRows(KEYS, 7);
    restoreBackup(WRITER, writeBackup("backup"), Map.of("counters", 0));
    byte[] key = KEYS.getFirst().toBytes();
    var request =
        new Frame.Request(1, RequestKind.READ, new Shard(1, 2).createGetCall(key), 0, null);
    var isRefused = new CompletableFuture<Boolean>();

    runOnLeader(
        1,
        term ->
            isRefused.complete(
                term.ownership.checkRead(term.ownership.decodeArgument(request), key, false)
                    != null));

    assertThat(isRefused).isCompletedWithValue(true);
  }

  @Test
  void refusesAPutToAReservedTableThatNoBackupWouldHold() {
    startCluster(1);
    for (String name :
        List.of(
            "pulse.orders", "pulse.keys", "pulse.postgres_orders", ExternalKeys.BLOCKS.getName())) {
      List<Key<Long>> keys = List.of(Table.of(name, Long.class).withPartitionParts(1).getKey(1));

      assertThatThrownBy(() -> putRows(keys, 7)).hasMessageContaining(name + " is reserved");

      assertThat(getRows(READER, keys)).containsExactly(Optional.empty());
    }
  }

  @Test
  void restoreThatIsInterruptedAfterShardZeroServesNeedsNoRepetition() throws Exception {
    startCluster(2);
    putRows(KEYS, 7);
    Path backup = writeBackup("backup");
    putRows(KEYS, 8);
    var markerRemoved = new CompletableFuture<Boolean>();
    runOnLeader(
        0,
        term ->
            term.setRowListener(
                row -> {
                  if (ShardLayout.isRestoreKey(row.key()) && row.value() == null) {
                    cluster.getNetwork().isolateProcess(WRITER);
                    markerRemoved.complete(true);
                  }
                }));
    Thread.startVirtualThread(
        () -> {
          var _ = catchThrowable(() -> restoreBackup(WRITER, backup, Map.of()));
        });
    markerRemoved.join();
    cluster.stopProcess(WRITER);

    waitUntil(() -> catchThrowable(() -> getRows(READER, KEYS)) == null);
    assertThat(getRows(READER, KEYS)).containsOnly(Optional.of(7L));
  }

  /** So it is after the loss of shard 0's disks during a restore. */
  @Test
  void keepsAMarkerWhoseCommitShardZeroDoesNotHave() throws Exception {
    startCluster(2);
    putRows(KEYS, 7);
    restoreBackup(WRITER, writeBackup("backup"), Map.of());
    List<ShardClient> shards = cluster.listShardClients(WRITER);
    var marker = new WriteOperation.Put(ShardLayout.createRestoreRow(1L));
    assertThat(shards.getLast().commitAsync(List.of(marker)).join()).isTrue();

    Restore.removeLeftoverMarker(shards, 1);

    assertThatThrownBy(() -> getRows(READER, KEYS)).hasMessageContaining("being restored");
  }

  @Test
  void interruptedRestoreServesNothingUntilItIsRepeated() throws Exception {
    startCluster(2);
    putRows(KEYS, 7);
    Path backup = writeBackup("backup");
    putRows(KEYS, 8);
    var firstRowApplied = new CompletableFuture<Boolean>();
    runOnLeader(
        0,
        term ->
            term.setRowListener(
                row -> {
                  if (!ShardLayout.isLayoutKey(row.key()) && !firstRowApplied.isDone()) {
                    cluster.getNetwork().isolateProcess(WRITER);
                    firstRowApplied.complete(true);
                  }
                }));
    Thread.startVirtualThread(
        () -> {
          var _ = catchThrowable(() -> restoreBackup(WRITER, backup, Map.of()));
        });
    firstRowApplied.join();
    cluster.stopProcess(WRITER);

    for (Key<Long> key : KEYS) {
      assertThatThrownBy(() -> getRows(READER, List.of(key)))
          .hasMessageContaining("being restored");
    }
    assertThatThrownBy(() -> cluster.call(READER, INCREMENT, "key"))
        .hasMessageContaining("being restored");
    assertThatThrownBy(() -> writeBackup("mixed")).hasMessageContaining("being restored");
    assertThatThrownBy(() -> cluster.reshardStore(READER, 1, Map.of()))
        .hasMessageContaining("being restored");
    restoreBackup(READER, backup, Map.of());
    assertThat(getRows(READER, KEYS)).containsOnly(Optional.of(7L));
  }

  @Test
  void writeThatWaitsInItsBarrierDoesNotOutlastARestore() throws Exception {
    startCluster(1);
    cluster.call(WRITER, INCREMENT, "key");
    Path backup = writeBackup("backup");
    cluster.callUntilCached(READER, GET, "key");
    cluster.getNetwork().isolateProcess(READER);
    var write = cluster.invoke(WRITER, INCREMENT, "key", StoreCluster.TIMEOUT);
    StoreNode leader = cluster.getReplica(cluster.awaitLeaderId(0));
    waitUntil(() -> write.isDone() || !leader.listAwaitedHolders().join().isEmpty());

    restoreBackup(WRITER, backup, Map.of());
    write.join();

    assertThat(cluster.call(WRITER, GET, "key")).isOne();
  }

  @Test
  void restoreKeepsTheCountOfATableThatIsEmptyInTheBackup() throws Exception {
    startCluster(1);
    Key<Long> key = ACCOUNTS.getKey("a", 1);
    putRows(List.of(key), 7);
    cluster.evaluate(WRITER, context -> context.getStore().deleteAsync(key).join());
    Path backup = writeBackup("backup");
    restoreBackup(WRITER, backup, Map.of("accounts", 2));

    restoreBackup(WRITER, backup, Map.of());

    assertThat(ShardLayout.fetchLayout(cluster.listShardClients(WRITER).getFirst()).getPartCounts())
        .containsEntry("accounts", 2);
  }

  @Test
  void restoreWithoutReplaceKeepsARowThatIsWrittenAfterItsCheck() throws Exception {
    startCluster(1);
    Path backup = writeBackup("backup");
    cluster.callUntilCached(READER, GET, "key");
    cluster.getNetwork().isolateProcess(READER);
    var write = cluster.invoke(WRITER, INCREMENT, "key", StoreCluster.TIMEOUT);
    StoreNode leader = cluster.getReplica(cluster.awaitLeaderId(0));
    waitUntil(() -> write.isDone() || !leader.listAwaitedHolders().join().isEmpty());

    assertThatThrownBy(
            () ->
                Restore.restoreBackup(
                    backup,
                    cluster.listShardClients(WRITER),
                    cluster.listUsages(),
                    new Restore.Options(false, Map.of(), false)))
        .hasMessageContaining("not empty");

    assertThat(write.join().status()).isEqualTo(Status.OK);
    assertThat(cluster.call(WRITER, GET, "key")).isOne();
  }

  @Test
  void restoreKeepsTheMarkerOfOneThatStartsAfterItsCheck() {
    Throwable failure = catchThrowable(() -> restoreAfterAnotherStarts(/* mayReplace= */ false));

    assertThatThrownBy(() -> getRows(READER, KEYS)).hasMessageContaining("being restored");
    assertThat(failure).hasMessageContaining("another restore");
  }

  @Test
  void replacingRestoreSupersedesOneThatStartsAfterItsCheck() throws Exception {
    restoreAfterAnotherStarts(/* mayReplace= */ true);

    assertThat(getRows(READER, KEYS)).containsOnly(Optional.empty());
  }

  @Test
  void restoreThatPausesBetweenItsMarkersLeavesNoneAfterALaterRestore() throws Exception {
    startCluster(2);
    putRows(KEYS, 7);
    Path backup = writeBackup("backup");
    List<ShardClient> shards = cluster.listShardClients(WRITER);
    var pausingShards =
        new AbstractList<ShardClient>() {
          @Override
          public ShardClient get(int index) {
            if (ShardLayout.fetchLayout(shards.getFirst()).getRestoreRow().value() != null) {
              assertThatCode(() -> restoreBackup(READER, backup, Map.of()))
                  .doesNotThrowAnyException();
              putRows(KEYS, 8);
            }
            return shards.get(index);
          }

          @Override
          public int size() {
            return shards.size();
          }
        };
    var options = new Restore.Options(true, Map.of(), false);

    Throwable failure =
        catchThrowable(
            () -> Restore.restoreBackup(backup, pausingShards, cluster.listUsages(), options));

    assertThat(getRows(READER, KEYS)).containsOnly(Optional.of(8L));
    assertThat(failure).hasMessageContaining("superseded");
  }

  private void restoreAfterAnotherStarts(boolean mayReplace) throws Exception {
    startCluster(1);
    Path backup = writeBackup("backup");
    var shards = cluster.listShardClients(WRITER);
    List<WriteOperation> otherRestore =
        List.of(
            new WriteOperation.Put(ShardLayout.createRestoreRow(1L)),
            new WriteOperation.Put(new KeyValue(KEYS.getFirst().toBytes(), new byte[] {'7'})));
    // A restore reads the usages between its first check for rows and its markers.
    var usages =
        new ArrayList<>(cluster.listUsages()) {
          @Override
          public ShardUsage get(int index) {
            shards.get(index).commitAsync(otherRestore).join();
            return super.get(index);
          }
        };
    Restore.restoreBackup(backup, shards, usages, new Restore.Options(mayReplace, Map.of(), false));
  }

  @Test
  void refusesAManifestWithAnotherInitialShardCount() throws Exception {
    startCluster(1);
    putRows(createKeys(COUNTERS, 100), 7);
    growStore(2);
    Path backup = writeBackup("backup");
    Path manifest = backup.resolve(BackupManifest.FILE_NAME);
    String damaged = Files.readString(manifest).replace("initial_shards: 1", "initial_shards: 2");

    for (String format : List.of("format: 4", "format: 3", "format: 2")) {
      Files.writeString(manifest, damaged.replace("format: 4", format));
      assertThatThrownBy(() -> restoreBackup(WRITER, backup, Map.of()))
          .hasMessageContainingAll("is damaged", "initial_shards");
    }
    assertThat(getRows(READER, KEYS)).containsOnly(Optional.of(7L));
  }

  @Test
  void refusesDamagedManifestOfVersion2WithStaleCopies() throws Exception {
    startCluster(1);
    putRows(createKeys(COUNTERS, 100), 7);
    growStore(2);
    cluster.reshardStore(WRITER, 1, Map.of());
    Path backup = writeBackup("backup");
    Path manifest = backup.resolve(BackupManifest.FILE_NAME);
    // Format 2 counts a stale copy, which the reader hides.
    Files.writeString(
        manifest,
        Files.readString(manifest)
            .replace("format: 4", "format: 2")
            .replace("rows: 0", "rows: 1")
            .replace("initial_shards: 1", "initial_shards: 2"));

    assertThatThrownBy(() -> restoreBackup(WRITER, backup, Map.of()))
        .hasMessageContainingAll("is damaged", "--initial-shards");

    Restore.restoreBackup(
        backup,
        cluster.listShardClients(WRITER),
        cluster.listUsages(),
        new Restore.Options(true, Map.of(), false, /* initialShardCount= */ 1, null));
    assertThat(getRows(READER, createKeys(COUNTERS, 100))).containsOnly(Optional.of(7L));
  }

  @Test
  void restoreOutlastsTheRemovalOfAShardWithoutPartitions() throws Exception {
    startCluster(2);
    putRows(KEYS, 7);
    Path backup = writeBackup("backup");
    cluster.reshardStore(WRITER, 1, Map.of());
    putRows(KEYS, 8);
    Set<String> removedIds = Set.copyOf(listReplicaIds(1));
    runOnLeader(
        0,
        term ->
            term.setRowListener(
                _ ->
                    cluster
                        .getNetwork()
                        .blockTraffic((_, receiver) -> removedIds.contains(receiver))));

    restoreBackup(WRITER, backup, Map.of());

    runOnLeader(0, term -> term.setRowListener(_ -> {}));
    cluster.getNetwork().unblockTraffic();

    assertThat(getRows(READER, KEYS)).containsOnly(Optional.of(7L));
  }

  @Test
  void storeWithoutAnIdGetsNoMarker() throws Exception {
    startCluster(1);
    putRows(KEYS, 7);
    Path backup = writeBackup("backup");
    // As in a store whose shards have not all started since their data was migrated.
    runOnLeader(
        0,
        term -> term.getRows().setRow(new KeyValue(ShardLayout.createIdentityRow(1).key(), null)));

    assertThatThrownBy(() -> restoreBackup(WRITER, backup, Map.of()))
        .hasMessageContaining("the store has no id");

    assertThat(getRows(READER, KEYS)).containsOnly(Optional.of(7L));
  }
}
