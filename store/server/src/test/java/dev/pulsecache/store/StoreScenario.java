package dev.pulsecache.store;

import static dev.pulsecache.store.TestApplication.WRITER;
import static java.util.Objects.requireNonNull;

import dev.pulsecache.api.Key;
import dev.pulsecache.api.Table;
import dev.pulsecache.store.backup.Backup;
import dev.pulsecache.store.backup.Restore;
import dev.pulsecache.store.bulk.BulkWriter;
import dev.pulsecache.store.client.KeyValue;
import dev.pulsecache.store.reshard.RangeMove;
import dev.pulsecache.store.reshard.Reshard;
import dev.pulsecache.store.state.ShardLayout;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.io.TempDir;

/** A cluster of {@link TestApplication}, and the steps of its clients and its operator. */
public abstract class StoreScenario {
  @TempDir Path directory;
  @AutoClose StoreCluster cluster;

  void startCluster(int shardCount) {
    cluster = TestApplication.startCluster(directory, shardCount, Map.of());
  }

  void putRows(List<Key<Long>> keys, long value) {
    cluster.evaluate(
        WRITER,
        context ->
            context.joinAll(
                keys.stream().map(key -> context.getStore().putAsync(key, value)).toList()));
  }

  /** Writes each row {@code shardOffset} shards after its owner, and records no part count. */
  void putRowsOnShards(List<Key<Long>> keys, long value, int shardOffset) {
    var shards = cluster.listShardClients(WRITER);
    var map = ShardLayout.fetchLayout(shards.getFirst()).getMap();
    for (Key<Long> key : keys) {
      int ownerIndex = map.findShardIndex(key.toBytes(), key.getTable().getPartitionPartCount());
      var writer = new BulkWriter(shards.get((ownerIndex + shardOffset) % shards.size()), null);
      writer.writeRow(new KeyValue(key.toBytes(), key.getTable().getCodec().encode(value)));
      writer.flushRows();
    }
  }

  List<Optional<Long>> getRows(String instanceId, List<Key<Long>> keys) {
    return cluster
        .evaluateAsync(
            instanceId, Duration.ofSeconds(20), context -> context.getStore().getAll(keys))
        .join();
  }

  public static List<Key<Long>> createKeys(Table<Long> table, int count) {
    return IntStream.range(0, count).mapToObj(index -> table.getKey("key-" + index)).toList();
  }

  static List<String> listReplicaIds(int shardIndex) {
    return IntStream.range(0, 3).mapToObj(index -> "store-" + shardIndex + "-" + index).toList();
  }

  void observeMoveSteps(Consumer<RangeMove.Step> listener) {
    listReplicaIds(0).forEach(id -> cluster.getReplica(id).moveDriver.stepListener = listener);
  }

  void growStore(int shardCount) throws IOException, InterruptedException {
    cluster.resizeStore(shardCount);
    cluster.listShardClients(WRITER).forEach(Reshard::reactivateShard); // As pulse store init does.
    cluster.reshardStore(WRITER, shardCount, Map.of());
  }

  Path writeBackup(String name) throws IOException, InterruptedException {
    Path backup = directory.resolve(name);
    Backup.writeBackup(
        backup,
        cluster.getConfig(),
        index -> cluster.getReplica(cluster.awaitLeaderId(index)).getBackupSource());
    return backup;
  }

  void restoreBackup(String instanceId, Path backup, Map<String, Integer> newPartCounts)
      throws IOException {
    Restore.restoreBackup(
        backup,
        cluster.listShardClients(instanceId),
        cluster.listUsages(),
        new Restore.Options(true, newPartCounts, !newPartCounts.isEmpty()));
  }

  /** Stops a shard, and returns the directory to which its data directories have moved. */
  Path removeShardData(int shardIndex) throws IOException {
    Path target = Files.createTempDirectory(directory, "removed");
    for (String id : listReplicaIds(shardIndex)) {
      cluster.stopProcess(id);
      Files.move(directory.resolve(id), target.resolve(id));
    }
    return target;
  }

  static void copyShardData(int shardIndex, Path source, Path target) throws IOException {
    for (String id : listReplicaIds(shardIndex)) {
      try (Stream<Path> paths = Files.walk(source.resolve(id))) {
        for (Path path : paths.toList()) {
          Files.copy(path, target.resolve(source.relativize(path)));
        }
      }
    }
  }

  void startShard(int shardIndex) {
    listReplicaIds(shardIndex).forEach(cluster::startProcess);
  }

  void restartProcess(String id) {
    cluster.stopProcess(id);
    cluster.startProcess(id);
  }

  void runOnLeader(int shardIndex, Consumer<LeaderTerm> task) {
    String leaderId = cluster.awaitLeaderId(shardIndex);
    cluster
        .getLoop(leaderId)
        .runUnlessStopped(
            () -> task.accept(requireNonNull(cluster.getReplica(leaderId).getLeaderTerm())));
  }
}
