package dev.pulsecache.store.backup;

import static dev.pulsecache.store.TestApplication.COUNTERS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pulsecache.api.Key;
import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.store.StoreScenario;
import dev.pulsecache.store.backup.BackupManifest.ShardFile;
import dev.pulsecache.store.client.KeyValue;
import dev.pulsecache.store.client.PartitionMap;
import dev.pulsecache.store.client.PartitionRange;
import dev.pulsecache.store.reshard.Reshard;
import dev.pulsecache.store.state.Command;
import dev.pulsecache.store.state.ShardLayout;
import dev.pulsecache.store.state.SnapshotFormat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Backups of format 2, whose row counts include the stale copies that a reshard has left. */
final class BackupReaderTest {
  private static final int MAX_SHARD_COUNT = 5;
  private static final int STALE_KEY_COUNT = 3;
  private static final List<byte[]> KEYS =
      StoreScenario.createKeys(COUNTERS, 50).stream()
          .map(Key::toBytes)
          .sorted(Arrays::compareUnsigned)
          .toList();

  @TempDir Path directory;

  @Test
  void refusesEveryWrongInitialShardCountAfterAReshard() throws IOException {
    for (int initialCount = 1; initialCount <= MAX_SHARD_COUNT; initialCount++) {
      for (int shardCount = 2; shardCount <= MAX_SHARD_COUNT; shardCount++) {
        if (shardCount != initialCount) {
          var map = applyMoves(PartitionMap.createInitial(initialCount), shardCount, 1000);
          List<ShardFile> files = writeShards(map, shardCount);
          assertRefusesOtherCounts(initialCount, files);
          assertThat(readKeys(initialCount, files, null)).containsExactlyElementsOf(KEYS);
        }
      }
    }
  }

  @Test
  void readsEveryRowOnceAfterInterruptedReshards() throws IOException {
    var random = new Random(1);
    for (int round = 0; round < 200; round++) {
      int initialCount = random.nextInt(1, MAX_SHARD_COUNT + 1);
      PartitionMap map = PartitionMap.createInitial(initialCount);
      do {
        map = applyMoves(map, random.nextInt(1, MAX_SHARD_COUNT + 1), 1 << random.nextInt(6));
      } while (random.nextBoolean());
      int listedCount = random.nextInt(map.listOwners().getLast(), MAX_SHARD_COUNT) + 1;

      List<ShardFile> files = writeShards(map, listedCount);
      List<byte[]> keys;
      try {
        keys = readKeys(initialCount, files, null);
      } catch (InvalidInputException e) {
        assertThat(e).hasMessageContaining("Pass --initial-shards");
        keys = readKeys(initialCount, files, initialCount);
      }
      assertThat(keys).as("round %d", round).containsExactlyElementsOf(KEYS);
    }
  }

  private void assertRefusesOtherCounts(int initialCount, List<ShardFile> files) {
    IntStream.rangeClosed(1, MAX_SHARD_COUNT + 1)
        .filter(count -> count != initialCount)
        .forEach(
            count ->
                assertThatThrownBy(
                        () -> readKeys(count, files, null), "%d for %d", count, initialCount)
                    .hasMessageContainingAll("is damaged", "initial_shards"));
  }

  private static PartitionMap applyMoves(PartitionMap map, int shardCount, int maxMoveCount) {
    PartitionRange move = Reshard.planMove(map, shardCount);
    return move == null || maxMoveCount == 0
        ? map
        : applyMoves(map.mergeRanges(List.of(move)), shardCount, maxMoveCount - 1);
  }

  /** Every shard gets a copy of the first {@link #STALE_KEY_COUNT} rows. */
  private List<ShardFile> writeShards(PartitionMap map, int shardCount) throws IOException {
    for (int index = shardCount; index < MAX_SHARD_COUNT; index++) {
      Files.deleteIfExists(BackupManifest.getShardPath(directory, index));
    }
    List<ShardFile> files = new ArrayList<>();
    for (int shardIndex = 0; shardIndex < shardCount; shardIndex++) {
      Path file = BackupManifest.getShardPath(directory, shardIndex);
      try (var output = new CheckedOutputStream(Files.newOutputStream(file), new CRC32C())) {
        var writer = new SnapshotFormat.Writer(output);
        writer.writeCommand(new Command.SetRow(ShardLayout.createMapRow(map)));
        writer.writeCommand(new Command.SetRow(ShardLayout.createTableRow(COUNTERS.getName(), 1)));
        int rowCount = 0;
        for (int index = 0; index < KEYS.size(); index++) {
          if (index < STALE_KEY_COUNT || map.findShardIndex(KEYS.get(index), 1) == shardIndex) {
            writer.writeCommand(new Command.SetRow(new KeyValue(KEYS.get(index), new byte[1])));
            rowCount++;
          }
        }
        writer.writeEnd();
        files.add(new ShardFile(rowCount, output.getChecksum().getValue()));
      }
    }
    return files;
  }

  private List<byte[]> readKeys(int initialShardCount, List<ShardFile> files, Integer declaredCount)
      throws IOException {
    new BackupManifest(2, "test", "2030-01-01T00:00:00Z", initialShardCount, files)
        .writeTo(directory);
    List<byte[]> keys = new ArrayList<>();
    new BackupReader(directory, declaredCount).readRows((row, _) -> keys.add(row.key()));
    return keys;
  }
}
