package dev.pulsecache.store;

import static dev.pulsecache.store.StoreCluster.waitUntil;
import static dev.pulsecache.store.TestApplication.COUNTERS;
import static dev.pulsecache.store.TestApplication.READER;
import static dev.pulsecache.store.TestApplication.WRITER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pulsecache.api.Key;
import dev.pulsecache.store.bulk.BulkWriter;
import dev.pulsecache.store.client.KeyValue;
import dev.pulsecache.store.reshard.RangeMove;
import dev.pulsecache.store.state.ShardLayout;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class StoreIdentityTest extends StoreScenario {
  private static final List<Key<Long>> KEYS = createKeys(COUNTERS, 40);

  @Test
  void clientDiscardsTheMapOfAnEarlierStore() throws Exception {
    startCluster(1);
    putRows(KEYS, 7);
    growStore(2);
    assertThat(getRows(READER, KEYS)).containsOnly(Optional.of(7L));
    Path backup = writeBackup("backup");
    var _ = removeShardData(0);
    var _ = removeShardData(1);
    List.of(0, 1).forEach(this::startShard);

    restoreBackup(WRITER, backup, Map.of());

    assertThat(getRows(READER, KEYS)).containsOnly(Optional.of(7L));
  }

  @Test
  void firstShardThatIsCreatedAgainAdoptsTheMap() throws Exception {
    startCluster(1);
    growStore(2);
    putRows(KEYS, 7);
    var _ = removeShardData(0);
    startShard(0);
    restartProcess(READER);

    putRows(KEYS, 8);

    assertThat(getRows(READER, KEYS)).containsOnly(Optional.of(8L));
  }

  @Test
  void shardOfAnEarlierStoreDoesNotServe() throws Exception {
    startCluster(2);
    putRows(KEYS, 7);
    var _ = removeShardData(0);
    Path earlierData = removeShardData(1);
    List.of(0, 1).forEach(this::startShard);
    restartProcess(WRITER);
    putRows(KEYS, 8);

    assertRefusesData(1, earlierData);
  }

  @Test
  void shardWhoseDataIsFromBeforeAReshardDoesNotServe() throws Exception {
    startCluster(1);
    putRows(KEYS, 7);
    Path earlierData = removeShardData(0);
    copyShardData(0, earlierData, directory);
    startShard(0);
    growStore(2);

    assertRefusesData(0, earlierData);
  }

  @Test
  void shardWhoseDataIsFromBeforeAReshardServesNothingWhileAnotherIsSilent() throws Exception {
    assertEarlierDataServesNothing(0);
  }

  private void assertEarlierDataServesNothing(int restartedPeerCount) throws Exception {
    startCluster(1);
    putRows(KEYS, 7);
    Path earlierData = removeShardData(0);
    copyShardData(0, earlierData, directory);
    startShard(0);
    growStore(2);
    putRows(KEYS, 8);
    listReplicaIds(1).forEach(cluster::stopProcess);
    listReplicaIds(1).subList(0, restartedPeerCount).forEach(cluster::startProcess);

    replaceShardData(0, earlierData);
    restartProcess(READER);

    assertThatThrownBy(() -> getRows(READER, KEYS)).hasMessageContaining("no leader of shard 0");
  }

  @Test
  void restartedShardOfAReshardedStoreServesOnceTheOthersAnswer() throws Exception {
    startCluster(1);
    growStore(2);
    putRows(KEYS, 7);
    List.of(0, 1).forEach(index -> listReplicaIds(index).forEach(cluster::stopProcess));

    List.of(0, 1).forEach(this::startShard);

    assertThat(getRows(READER, KEYS)).containsOnly(Optional.of(7L));
  }

  /** Makes the replicas of shard 1 replace the log that has their layout by a snapshot. */
  private void compactSecondShard() {
    var writer = new BulkWriter(cluster.listShardClients(WRITER).getLast(), null);
    for (int index = 0; index < 12; index++) {
      writer.writeRow(
          new KeyValue(TestApplication.BLOBS.getKey(index).toBytes(), new byte[1 << 20]));
    }
    writer.flushRows();
    for (String id : listReplicaIds(1)) {
      waitUntil(
          () ->
              Stream.of(directory.resolve(id).toFile().list())
                  .anyMatch(name -> name.matches("snapshot-\\d+")));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restartedShardServesOnceTwoReplicasOfALeaderlessShardAnswer(boolean hasSnapshot)
      throws Exception {
    startCluster(1);
    growStore(2);
    if (hasSnapshot) {
      compactSecondShard();
    }
    putRows(KEYS, 7);
    var map = ShardLayout.fetchLayout(cluster.listShardClients(WRITER).getFirst()).getMap();
    List<Key<Long>> ownKeys =
        KEYS.stream().filter(key -> map.findShardIndex(key.toBytes(), 1) == 0).toList();
    List.of(0, 1).forEach(index -> listReplicaIds(index).forEach(cluster::stopProcess));

    startShard(0);
    listReplicaIds(1).subList(0, 2).forEach(cluster::startProcess);

    assertThat(getRows(READER, ownKeys)).containsOnly(Optional.of(7L));
  }

  @Test
  void leaderlessShardDoesNotConfirmDataFromBeforeAReshard() throws Exception {
    assertEarlierDataServesNothing(2);
  }

  @Test
  void shardWhoseDataIsFromTheMiddleOfAMoveDoesNotServe() throws Exception {
    startCluster(1);
    putRows(KEYS, 7);
    var partialData = new AtomicReference<Path>();
    observeMoveSteps(
        step -> {
          if (step == RangeMove.Step.IMPORT_OPENED) {
            try {
              partialData.set(Files.createTempDirectory(directory, "partial"));
              copyShardData(1, directory, partialData.get());
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
          }
        });
    growStore(2);

    assertRefusesData(1, partialData.get());
  }

  @Test
  void firstShardThatIsCreatedAgainKnowsTheMovesFromARemovedShard() throws Exception {
    startCluster(2);
    putRows(KEYS, 7);
    growStore(3);
    cluster.reshardStore(WRITER, 2, Map.of());
    cluster.resizeStore(2);
    Path backup = writeBackup("backup");
    var _ = removeShardData(0);
    startShard(0);

    restoreBackup(WRITER, backup, Map.of());

    assertThat(getRows(READER, KEYS)).containsOnly(Optional.of(7L));
  }

  private void replaceShardData(int shardIndex, Path data) throws IOException {
    var _ = removeShardData(shardIndex);
    for (String id : listReplicaIds(shardIndex)) {
      Files.move(data.resolve(id), directory.resolve(id));
    }
    startShard(shardIndex);
  }

  private void assertRefusesData(int shardIndex, Path data) throws IOException {
    replaceShardData(shardIndex, data);
    List<StoreNode> replicas =
        listReplicaIds(shardIndex).stream().map(cluster::getReplica).toList();

    waitUntil(
        () ->
            replicas.stream()
                    .anyMatch(replica -> replica.layoutSync.hasConflict() && !replica.isReady())
                && replicas.stream().noneMatch(StoreNode::isLeader));
  }
}
