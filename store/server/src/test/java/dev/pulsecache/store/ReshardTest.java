package dev.pulsecache.store;

import static dev.pulsecache.store.StoreCluster.waitUntil;
import static dev.pulsecache.store.TestApplication.COUNTERS;
import static dev.pulsecache.store.TestApplication.GET;
import static dev.pulsecache.store.TestApplication.INCREMENT;
import static dev.pulsecache.store.TestApplication.READER;
import static dev.pulsecache.store.TestApplication.WRITER;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pulsecache.api.ReadEndpoint;
import dev.pulsecache.config.ReplicaConfig;
import dev.pulsecache.protocol.ClusterVersion;
import dev.pulsecache.store.backup.Backup;
import dev.pulsecache.store.client.BlockValue;
import dev.pulsecache.store.client.ExternalKeys;
import dev.pulsecache.store.client.KeyValue;
import dev.pulsecache.store.client.PartitionRange;
import dev.pulsecache.store.client.Shard;
import dev.pulsecache.store.reshard.RangeCopier;
import dev.pulsecache.store.reshard.RangeMove.Step;
import dev.pulsecache.store.state.RowTable;
import dev.pulsecache.store.state.ShardLayout;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ReshardTest {
  @TempDir private Path directory;
  @AutoClose private StoreCluster cluster;

  private record Crash(Step step, boolean isSource) {}

  @Test
  void growsAndShrinksAReleasedStoreUnderLoad() throws Exception {
    ReleasedStoreTest.extractStore("1cdd00b", directory);
    startCluster(2);

    try (var load = new ReshardLoad(cluster)) {
      cluster.resizeStore(3);
      // The rows prove the count of "items". Those of "counters" allow every count from 1.
      Map<String, Integer> declaredCounts = Map.of("blobs", Integer.MAX_VALUE);
      assertThatThrownBy(() -> cluster.reshardStore(WRITER, 3, declaredCounts))
          .hasMessageContaining("counters: not declared")
          .hasMessageNotContaining("items");
      assertThat(countRows(2)).isZero();
      cluster.call(READER, GET, "absent");
      cluster.reshardStore(WRITER, 3, declaredCounts);
      assertThat(ShardLayout.fetchLayouts(cluster.listShardClients(WRITER)))
          .allSatisfy(
              layout ->
                  assertThat(layout.getPartCounts())
                      .containsEntry("items", 1)
                      .containsEntry("counters", Integer.MAX_VALUE));
      load.awaitProgress();
      assertThat(countRows(2)).isGreaterThan(40);
      cluster.evaluate(READER, context -> ReleasedStoreTest.assertReleasedRows(context.getStore()));

      cluster.reshardStore(WRITER, 1, Map.of());
      assertThat(countRows(1) + countRows(2)).isZero();
      load.awaitProgress();
      cluster.getReplica(cluster.awaitLeaderId(1)).drain().join();
      load.awaitProgress();
      assertThat(
              requireNonNull(cluster.getReplica(cluster.awaitLeaderId(1)).getStats().join())
                  .grantCount())
          .isZero();
      cluster.resizeStore(1);
      load.awaitProgress();
    }

    // A new client starts from the initial map, which names a removed shard.
    restartProcess(READER);
    cluster.evaluate(READER, context -> ReleasedStoreTest.assertReleasedRows(context.getStore()));

    for (String id : List.of("store-1-0", "store-1-1", "store-1-2")) {
      Files.move(directory.resolve(id), directory.resolve("removed-" + id));
    }
    cluster.resizeStore(2);
    restartProcess(READER);
    cluster.evaluate(READER, context -> ReleasedStoreTest.assertReleasedRows(context.getStore()));
  }

  @Test
  void survivesTheCrashOfEitherLeaderAtEachStep() throws Exception {
    startCluster(1);
    cluster.resizeStore(2);
    Set<Crash> crashes = ConcurrentHashMap.newKeySet();
    for (Step step : Step.values()) {
      crashes.addAll(List.of(new Crash(step, true), new Crash(step, false)));
    }
    cluster
        .getConfig()
        .store()
        .shards()
        .forEach(
            shard ->
                shard
                    .replicas()
                    .forEach(replica -> injectCrashes(replica.id(), shard.index(), crashes)));

    try (var load = new ReshardLoad(cluster)) {
      cluster.reshardStore(WRITER, 2, Map.of());
      cluster.reshardStore(WRITER, 1, Map.of());
      load.awaitProgress();
    }

    assertThat(crashes).isEmpty();
    assertThat(countRows(1)).isZero();
  }

  @Test
  void losesNoWriteWhenTheLastCopyIsSlow() throws Exception {
    startCluster(1);
    cluster.resizeStore(2);

    try (var load = new ReshardLoad(cluster)) {
      var isFirstFreeze = new AtomicBoolean(true);
      observeSteps(
          step -> {
            if (step == Step.FROZEN && isFirstFreeze.getAndSet(false)) {
              load.awaitProgress(); // Possible only after the freeze has timed out.
            } else if (step == Step.FROZEN) {
              LockSupport.parkNanos(50_000_000);
            }
          });
      cluster.reshardStore(WRITER, 2, Map.of());
      load.awaitProgress();
    }
  }

  @Test
  void holderThatIsCutOffKeepsNoMovedKey() throws Exception {
    startCluster(1);
    cluster.resizeStore(2);
    List<String> names = IntStream.range(0, 20).mapToObj(index -> "absent-" + index).toList();
    names.forEach(name -> cluster.callUntilCached(READER, GET, name));
    cluster.getNetwork().isolateProcess(READER);

    cluster.reshardStore(WRITER, 2, Map.of());
    names.forEach(name -> cluster.call(WRITER, INCREMENT, name));
    // The reader never gets the invalidations, and reclaims its keys from the next leader.
    String leaderId = cluster.awaitLeaderId(0);
    cluster.stopProcess(leaderId);
    cluster.getNetwork().isolateProcess(leaderId);
    names.forEach(name -> cluster.callUntilCached(READER, GET, "other-" + name));

    assertThat(names).allSatisfy(name -> assertThat(cluster.call(READER, GET, name)).isOne());
  }

  @Test
  void blockOfAnExternalKeyMovesWithIt() throws Exception {
    var read = ReadEndpoint.of("app.read_external", Integer.class, Boolean.class);
    cluster =
        new StoreCluster(
            directory,
            1,
            Map.of("app", 2),
            Map.of(),
            registry ->
                registry.addRead(
                    read,
                    (context, source) ->
                        context
                            .getStore()
                            .get(ExternalKeys.KEYS.getKey(source, "row"))
                            .isPresent()));
    List<Integer> sources = IntStream.range(0, 10).boxed().toList();
    for (int source : sources) {
      byte[] block =
          BlockValue.createBlock(List.of(ExternalKeys.KEYS.getKey(source, "row").toBytes()))
              .encode();
      cluster.evaluate(
          WRITER,
          context ->
              context
                  .getStore()
                  .putAsync(ExternalKeys.BLOCKS.getKey(source, "transaction"), block)
                  .join());
    }

    cluster.resizeStore(2);
    cluster.reshardStore(WRITER, 2, Map.of());

    assertThat(countRows(1)).isPositive();
    IntStream.range(10, 20).forEach(source -> cluster.callUntilCached(READER, read, source));
    for (int source : sources) {
      cluster.call(READER, read, source);
      assertThat(cluster.isCached(READER, read, source)).isFalse();
      cluster.evaluate(
          WRITER,
          context ->
              context
                  .getStore()
                  .deleteAsync(ExternalKeys.BLOCKS.getKey(source, "transaction"))
                  .join());
      cluster.callUntilCached(READER, read, source);
    }
  }

  @Test
  void backupDuringAMoveHoldsEachRowOnce() throws Exception {
    startCluster(1);
    IntStream.range(0, 50).forEach(index -> cluster.call(WRITER, INCREMENT, "key-" + index));
    cluster.resizeStore(2);
    Map<Step, Long> rowCounts = new ConcurrentHashMap<>();
    Consumer<Step> listener =
        step -> {
          if (step == Step.COPIED || step == Step.ACCEPTED) {
            rowCounts.computeIfAbsent(step, this::countBackupRows);
          }
        };
    observeSteps(listener);

    cluster.reshardStore(WRITER, 2, Map.of());

    assertThat(rowCounts.values()).containsExactly(50L, 50L);
  }

  @Test
  void backupIsRepeatedIfARangeHasNoOwner() throws Exception {
    startCluster(1);
    IntStream.range(0, 50).forEach(index -> cluster.call(WRITER, INCREMENT, "key-" + index));
    cluster.resizeStore(2);
    var attemptCount = new AtomicInteger();
    Backup.LeaderFinder finder =
        index -> {
          attemptCount.addAndGet(index == 0 ? 1 : 0);
          return cluster.getReplica(cluster.awaitLeaderId(index)).getBackupSource();
        };
    var backup =
        new FutureTask<>(
            () -> Backup.writeBackup(directory.resolve("backup"), cluster.getConfig(), finder));
    observeSteps(
        step -> {
          if (step == Step.RELEASED && attemptCount.get() == 0) {
            Thread.startVirtualThread(backup);
            waitUntil(() -> backup.isDone() || attemptCount.get() > 1);
          }
        });

    cluster.reshardStore(WRITER, 2, Map.of());

    assertThat(backup.get().getRowCount()).isEqualTo(50);
  }

  @Test
  void laterAttemptRemovesTheRowsOfAnEarlierOneAndFencesItOff() {
    startCluster(1);
    cluster.resizeStore(2);
    var currentTermId = new AtomicLong(1);
    var source = new ShardLayout(new Shard(0, 1));
    source.applyRow(ShardLayout.createTableRow(COUNTERS.getName(), 1));
    var rows = new RowTable();
    rows.setRow(new KeyValue(COUNTERS.getKey("key").toBytes(), new byte[1]));
    var range = new PartitionRange(0, source.getMap().getRanges().getLast().end(), 1, 1);
    LongFunction<RangeCopier> openCopier =
        termId ->
            new RangeCopier(
                cluster.listShardClients(WRITER),
                source,
                rows,
                new ShardLayout.Import(range, termId, 1),
                () -> termId == currentTermId.get());
    RangeCopier deposed = openCopier.apply(1);
    deposed.copyRows(rows.streamKeys(), () -> ClusterVersion.LATEST);
    assertThat(countRows(1)).isOne();

    var _ = openCopier.apply(currentTermId.incrementAndGet());

    assertThatThrownBy(() -> deposed.copyRows(rows.streamKeys(), () -> ClusterVersion.LATEST))
        .hasMessageContaining("has changed");
    assertThatThrownBy(() -> openCopier.apply(1)).hasMessageContaining("a later leader");
    assertThat(countRows(1)).isZero();
  }

  private void observeSteps(Consumer<Step> listener) {
    for (ReplicaConfig replica : cluster.getConfig().store().shards().getFirst().replicas()) {
      cluster.getReplica(replica.id()).moveDriver.stepListener = listener;
    }
  }

  private void injectCrashes(String replicaId, int shardIndex, Set<Crash> crashes) {
    cluster.getReplica(replicaId).moveDriver.stepListener =
        step -> {
          if (crashes.remove(new Crash(step, false))) {
            crashLeader(1 - shardIndex, crashes);
          } else if (crashes.remove(new Crash(step, true))) {
            crashLeader(shardIndex, crashes);
            throw new IllegalStateException("the move's thread ends with its process");
          }
        };
  }

  private synchronized void crashLeader(int shardIndex, Set<Crash> crashes) {
    String leaderId = cluster.awaitLeaderId(shardIndex);
    restartProcess(leaderId);
    injectCrashes(leaderId, shardIndex, crashes);
    waitUntil(cluster.getReplica(leaderId)::isReady);
  }

  private long countBackupRows(Step step) {
    try {
      return Backup.writeBackup(
              directory.resolve(step.name()),
              cluster.getConfig(),
              index -> cluster.getReplica(cluster.awaitLeaderId(index)).getBackupSource())
          .getRowCount();
    } catch (IOException | InterruptedException e) {
      return -1;
    }
  }

  private void startCluster(int shardCount) {
    cluster =
        new StoreCluster(directory, shardCount, Map.of("app", 2), Map.of(), ReshardLoad::register);
  }

  private void restartProcess(String id) {
    cluster.stopProcess(id);
    cluster.startProcess(id);
  }

  private int countRows(int shardIndex) {
    return cluster
        .listShardClients(WRITER)
        .get(shardIndex)
        .scanRange(ShardLayout.DATA_KEYS, 10_000)
        .rows()
        .size();
  }
}
