package dev.pulsecache.store;

import static dev.pulsecache.store.StoreCluster.waitUntil;
import static dev.pulsecache.store.TestApplication.ACCOUNTS;
import static dev.pulsecache.store.TestApplication.BLOBS;
import static dev.pulsecache.store.TestApplication.COUNTERS;
import static dev.pulsecache.store.TestApplication.GET;
import static dev.pulsecache.store.TestApplication.INCREMENT;
import static dev.pulsecache.store.TestApplication.READER;
import static dev.pulsecache.store.TestApplication.WRITER;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pulsecache.api.Key;
import dev.pulsecache.api.Row;
import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.store.backup.Backup;
import dev.pulsecache.store.backup.BackupSource;
import dev.pulsecache.store.backup.Restore;
import dev.pulsecache.store.client.KeyValue;
import dev.pulsecache.store.state.RowTable;
import dev.pulsecache.store.state.ShardLayout;
import dev.pulsecache.store.state.ShardUsage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class BackupTest {
  private static final int SHARD_COUNT = 2;

  private Map<String, Integer> partitionPartCounts = Map.of();
  private boolean mayRepartition;
  private long maxRowBytes = Long.MAX_VALUE;
  @TempDir private Path directory;
  @AutoClose private StoreCluster cluster;

  @BeforeEach
  void startCluster() {
    cluster = TestApplication.startCluster(directory.resolve("data"), SHARD_COUNT, Map.of());
  }

  @Test
  void capturesAllShardsAtOneInstant() throws Exception {
    // One client increments the counters in turn, so at any instant they fall by at most 1.
    var isStopped = new AtomicBoolean();
    var writer =
        CompletableFuture.runAsync(
            () -> {
              for (int count = 0; !isStopped.get(); count++) {
                cluster.call(WRITER, INCREMENT, "key-" + count % 8);
              }
            },
            Thread::startVirtualThread);
    waitUntil(() -> cluster.call(READER, GET, "key-7") > 0);
    Path backup = directory.resolve("backup");
    try {
      Backup.writeBackup(
          backup, cluster.getConfig(), index -> new SlowSource(findLeader(index), index * 200L));
    } finally {
      isStopped.set(true);
      writer.join();
    }
    cluster.close();
    cluster = TestApplication.startCluster(directory.resolve("new"), SHARD_COUNT, Map.of());

    restoreBackup(backup, false);

    List<Long> values =
        cluster.evaluate(READER, context -> context.getStore().scan(COUNTERS.getKey())).stream()
            .map(Row::value)
            .toList();
    assertThat(values).hasSize(8);
    assertThat(values.reversed()).isSorted();
    assertThat(values.getFirst() - values.getLast()).isBetween(0L, 1L);
  }

  @Test
  void replacesRowsAndTheResultsDerivedFromThem() throws Exception {
    cluster.call(WRITER, INCREMENT, "changed");
    for (int index = 0; index < 8; index++) {
      var key = BLOBS.getKey(index);
      cluster.evaluate(
          WRITER, context -> context.getStore().putAsync(key, new byte[600_000]).join());
    }
    Path backup = writeBackup();
    cluster.call(WRITER, INCREMENT, "changed");
    cluster.call(WRITER, INCREMENT, "added");
    cluster.evaluate(WRITER, context -> context.getStore().deleteAsync(BLOBS.getKey(3)).join());
    cluster.callUntilCached(READER, GET, "changed");
    cluster.callUntilCached(READER, GET, "added");
    assertThatThrownBy(() -> restoreBackup(backup, false)).hasMessageContaining("not empty");

    restoreBackup(backup, true);

    assertThat(cluster.call(READER, GET, "changed")).isOne();
    assertThat(cluster.call(READER, GET, "added")).isZero();
    byte[] blob =
        cluster.evaluate(READER, context -> context.getStore().get(BLOBS.getKey(3)).orElseThrow());
    assertThat(blob).hasSize(600_000);
  }

  @Test
  void backupThatLosesTheRaceForItsDirectoryDeletesNothing() throws Exception {
    // Like a directory that another backup is creating, it seems absent but cannot be created.
    Path racingPath = Files.createSymbolicLink(directory.resolve("link"), Path.of("absent"));

    assertThatThrownBy(
            () ->
                Backup.writeBackup(
                    racingPath,
                    cluster.getConfig(),
                    index -> cluster.getReplica(cluster.awaitLeaderId(index)).getBackupSource()))
        .hasMessageContaining("name a new directory");

    assertThat(racingPath).isSymbolicLink();
  }

  @Test
  void onlyItsOwnerMayReadABackup() throws Exception {
    assertThat(Files.getPosixFilePermissions(writeBackup()))
        .isEqualTo(PosixFilePermissions.fromString("rwx------"));
  }

  @Test
  void movesAReleasedStoreToAnotherShardCount() throws Exception {
    cluster.close();
    ReleasedStoreTest.extractStore("1cdd00b", Files.createDirectory(directory.resolve("released")));
    cluster = TestApplication.startCluster(directory.resolve("released"), SHARD_COUNT, Map.of());
    cluster.evaluate(
        WRITER, context -> context.getStore().putAsync(ACCOUNTS.getKey("a", 1), 7L).join());
    Path backup = writeBackup();
    cluster.close();
    cluster = TestApplication.startCluster(directory.resolve("new"), 3, Map.of());
    cluster.call(WRITER, INCREMENT, "replaced");

    // The rows of "items" show its count. The writes have recorded those of "accounts" and
    // "counters".
    partitionPartCounts = Map.of("items", 2, "blobs", 1, "accounts", 2);
    assertThatThrownBy(() -> restoreBackup(backup, true))
        .hasMessageContainingAll(
            "items: declared otherwise", "accounts: declared otherwise; recorded as [1]")
        .hasMessageNotContaining("counters");
    partitionPartCounts = Map.of("blobs", Integer.MAX_VALUE);
    restoreBackup(backup, true);

    cluster.evaluate(READER, context -> ReleasedStoreTest.assertReleasedRows(context.getStore()));
    long value =
        cluster.evaluate(
            READER, context -> context.getStore().get(ACCOUNTS.getKey("a", 1)).orElseThrow());
    assertThat(value).isEqualTo(7);
  }

  @Test
  void refusesADamagedBackupBeforeItWrites() throws Exception {
    Path backup = writeBackup();
    cluster.call(WRITER, INCREMENT, "key");
    Files.write(backup.resolve("shard-1"), new byte[1]);

    assertThatThrownBy(() -> restoreBackup(backup, true))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining("shard-1 is damaged");
    Files.delete(backup.resolve("backup.yaml"));
    assertThatThrownBy(() -> restoreBackup(backup, true))
        .hasMessageContaining("not a complete backup");
    assertThatThrownBy(this::writeBackup).hasMessageContaining("exists");
    assertThat(cluster.call(READER, GET, "key")).isOne();
  }

  @Test
  void refusesAManifestThatLacksShards() throws Exception {
    Path backup = writeBackup();
    cluster.call(WRITER, INCREMENT, "key");
    Path manifest = backup.resolve("backup.yaml");
    List<String> lines = Files.readAllLines(manifest);
    List<String> truncated = lines.subList(0, lines.size() - 1);

    Files.write(
        manifest,
        truncated.stream()
            .filter(line -> !line.matches("(shard_count|initial_shards).*"))
            .map(line -> line.replace("format: 3", "format: 1"))
            .toList());
    assertThatThrownBy(() -> restoreBackup(backup, true))
        .hasMessageContainingAll("does not list", "shard-1");
    Files.write(manifest, truncated);
    Files.delete(backup.resolve("shard-1"));
    assertThatThrownBy(() -> restoreBackup(backup, true))
        .hasMessageContaining("expected 2 shards, found 1");
    assertThat(cluster.call(READER, GET, "key")).isOne();
  }

  @Test
  void refusesABackupThatDoesNotFitBeforeItWrites() throws Exception {
    putBlob(0, 100_000);
    Path backup = writeBackup();
    cluster.call(WRITER, INCREMENT, "key");
    maxRowBytes = 100_000;

    assertThatThrownBy(() -> restoreBackup(backup, true))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining("-Xmx");
    assertThat(cluster.call(READER, GET, "key")).isOne();
  }

  @Test
  void freesMemoryBeforeItAddsRows() throws Exception {
    cluster.close();
    cluster = TestApplication.startCluster(directory.resolve("single"), 1, Map.of());
    List.of(0, 1).forEach(index -> putBlob(index, 600_000));
    putBlob(2, 1);
    Path backup = writeBackup();
    List.of(0, 1).forEach(index -> putBlob(index, 1));
    List.of(2, 3).forEach(index -> putBlob(index, 600_000));
    String leaderId = cluster.awaitLeaderId(0);
    StoreNode leader = cluster.getReplica(leaderId);
    long initialBytes = leader.getUsage().rowBytes();
    var peakBytes = new AtomicLong();
    cluster
        .getLoop(leaderId)
        .runUnlessStopped(
            () ->
                requireNonNull(leader.getLeaderTerm())
                    .setRowListener(
                        _ -> peakBytes.accumulateAndGet(getBytesWithoutMarker(leader), Math::max)));

    restoreBackup(backup, true);

    assertThat(peakBytes.get()).isBetween(1_200_000L, initialBytes);
  }

  /** A restore must log its marker before it may delete a row, so the row limit exempts it. */
  private static long getBytesWithoutMarker(StoreNode leader) {
    KeyValue restoreRow = ShardLayout.createRestoreRow(null);
    var marker = new RowTable();
    for (byte[] key : List.of(restoreRow.key(), ShardLayout.createRestoredRow(restoreRow).key())) {
      marker.setRow(
          new KeyValue(key, requireNonNull(leader.getLeaderTerm()).getRows().getValue(key)));
    }
    return leader.getUsage().rowBytes() - marker.getHeapBytes();
  }

  @Test
  void placesRowsByTheRecordedCountUnlessAskedToRepartition() throws Exception {
    cluster.close();
    cluster = TestApplication.startCluster(directory.resolve("single"), 1, Map.of());
    List<Key<Long>> keys =
        IntStream.range(0, 20).mapToObj(index -> ACCOUNTS.getKey("a", index)).toList();
    keys.forEach(
        key -> cluster.evaluate(WRITER, context -> context.getStore().putAsync(key, 7L).join()));
    Path backup = writeBackup();
    cluster.close();
    cluster = TestApplication.startCluster(directory.resolve("new"), SHARD_COUNT, Map.of());
    List<Key<Long>> spreadKeys =
        keys.stream()
            .map(key -> Key.decode(ACCOUNTS.withPartitionParts(2), key.toBytes()))
            .toList();

    restoreBackup(backup, false);
    assertThat(getAll(keys)).containsOnly(Optional.of(7L));
    assertThatThrownBy(() -> getAll(spreadKeys))
        .hasMessageContaining("accounts is 2, but the store has recorded 1");
    assertThatThrownBy(
            () ->
                cluster.evaluate(
                    WRITER,
                    context -> context.getStore().putAsync(spreadKeys.getFirst(), 8L).join()))
        .hasMessageContaining("has recorded 1");

    partitionPartCounts = Map.of("accounts", 2);
    assertThatThrownBy(() -> restoreBackup(backup, true)).hasMessageContaining("recorded as [1]");
    mayRepartition = true;
    restoreBackup(backup, true);
    assertThat(getAll(spreadKeys)).containsOnly(Optional.of(7L));
  }

  @Test
  void writesResumeWhenABackupIsAbandoned() {
    List<BackupSource> leaders = List.of(findLeader(0), findLeader(1));
    List<Long> viewIds = leaders.stream().map(leader -> leader.openView().join()).toList();

    for (int index = 0; index < 8; index++) {
      assertThat(cluster.call(WRITER, INCREMENT, "key-" + index)).isOne();
    }

    assertThatThrownBy(() -> leaders.getFirst().resumeWrites(viewIds.getFirst()).join())
        .hasMessageContaining("already resumed");
  }

  private List<Optional<Long>> getAll(List<Key<Long>> keys) {
    return cluster.evaluate(READER, context -> context.getStore().getAll(keys));
  }

  private void putBlob(int index, int length) {
    cluster.evaluate(
        WRITER,
        context -> context.getStore().putAsync(BLOBS.getKey(index), new byte[length]).join());
  }

  private Path writeBackup() throws IOException, InterruptedException {
    Path backup = directory.resolve("backup");
    Backup.writeBackup(backup, cluster.getConfig(), this::findLeader);
    return backup;
  }

  private void restoreBackup(Path backup, boolean mayReplace) throws IOException {
    Restore.restoreBackup(
        backup,
        cluster.listShardClients(WRITER),
        Collections.nCopies(
            cluster.getConfig().store().shardCount(), new ShardUsage(0, maxRowBytes)),
        new Restore.Options(mayReplace, partitionPartCounts, mayRepartition));
  }

  private BackupSource findLeader(int shardIndex) {
    return cluster.getReplica(cluster.awaitLeaderId(shardIndex)).getBackupSource();
  }

  /** Delays each step, so that writes would pass between the shards' views and during the copy. */
  private record SlowSource(BackupSource source, long delayMs) implements BackupSource {
    @Override
    public CompletableFuture<Long> openView() {
      return createDelay().thenCompose(_ -> source.openView());
    }

    @Override
    public CompletableFuture<Boolean> resumeWrites(long viewId) {
      return source.resumeWrites(viewId);
    }

    @Override
    public CompletableFuture<List<KeyValue>> readRows(long viewId, byte[] afterKey) {
      return createDelay().thenCompose(_ -> source.readRows(viewId, afterKey));
    }

    private CompletableFuture<Boolean> createDelay() {
      return new CompletableFuture<Boolean>()
          .completeOnTimeout(true, delayMs, TimeUnit.MILLISECONDS);
    }
  }
}
