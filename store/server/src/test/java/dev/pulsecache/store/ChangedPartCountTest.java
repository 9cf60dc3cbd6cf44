package dev.pulsecache.store;

import static dev.pulsecache.store.TestApplication.ACCOUNTS;
import static dev.pulsecache.store.TestApplication.COUNTERS;
import static dev.pulsecache.store.TestApplication.READER;
import static dev.pulsecache.store.TestApplication.WRITER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pulsecache.api.Key;
import dev.pulsecache.store.backup.Restore;
import dev.pulsecache.store.state.ShardLayout;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A table that an earlier release wrote with two partition part counts. */
final class ChangedPartCountTest extends StoreScenario {
  private static final List<Key<Long>> KEYS = createAccountKeys(1);
  private static final String EXPORT_FILE_NAME = "backup.unrouted.jsonl";

  @Test
  void keepsTheCopyThatTheRecordedCountReads() throws Exception {
    startCluster(2);
    putRows(KEYS, 8);
    putRowsOnShards(KEYS, 7, /* shardOffset= */ 1);
    Path backup = writeBackup("backup");

    restoreBackup(WRITER, backup, Map.of());
    assertThat(getRows(READER, KEYS)).containsOnly(Optional.of(8L));

    restoreBackup(WRITER, backup, Map.of("accounts", 2));
    assertThat(getRows(READER, createAccountKeys(2))).containsOnly(Optional.of(8L));
  }

  @Test
  void keepsTheCopyThatTheDeclaredCountReadsIfNoneIsRecorded() throws Exception {
    startCluster(2);
    putRowsOnShards(KEYS, 8, /* shardOffset= */ 0);
    putRowsOnShards(KEYS, 7, /* shardOffset= */ 1);

    restoreBackup(WRITER, writeBackup("backup"), Map.of("accounts", 1));

    assertThat(getRows(READER, KEYS)).containsOnly(Optional.of(8L));
  }

  @Test
  void recordsNoCountIfTheRowsAllowNone() throws Exception {
    startCluster(2);
    putRowsOnShards(KEYS, 8, /* shardOffset= */ 0);
    putRowsOnShards(KEYS, 7, /* shardOffset= */ 1);

    // Like an upgrade, it logs the evidence of all rows.
    restoreBackup(WRITER, writeBackup("backup"), Map.of());

    assertThatThrownBy(() -> getRows(READER, createAccountKeys(2)))
        .hasMessageContaining("placed by another");
    assertThatThrownBy(
            () -> cluster.evaluate(READER, context -> context.getStore().scan(ACCOUNTS.getKey())))
        .hasMessageContaining("placed by several");
    assertThatThrownBy(() -> cluster.reshardStore(WRITER, 1, Map.of()))
        .hasMessageContaining("accounts: not declared");
  }

  @Test
  void restoreToTheSameShardsLeavesOldCopiesUnreachable() throws Exception {
    startCluster(2);
    putRows(List.of(ACCOUNTS.getKey("other")), 8);
    putRowsOnShards(KEYS, 7, /* shardOffset= */ 1);

    restoreBackup(WRITER, writeBackup("backup"), Map.of());

    assertThat(getRows(READER, KEYS)).containsOnly(Optional.empty());
  }

  @Test
  void deletedRowWithACopyFromAnEarlierPartCountStaysDeleted() throws Exception {
    startCluster(2);
    var keys = createKeys(COUNTERS, 1);
    putRows(keys, 8);
    putRowsOnShards(keys, 7, /* shardOffset= */ 1);
    cluster.evaluate(WRITER, context -> context.getStore().deleteAsync(keys.getFirst()).join());
    var rows = cluster.evaluate(READER, context -> context.getStore().scan(COUNTERS.getKey()));

    Path backup = writeBackup("backup");
    growStore(3);
    restoreBackup(WRITER, backup, Map.of());

    assertThat(getRows(READER, keys)).containsOnly(Optional.empty());
    assertThat(rows).isEmpty();
    assertThat(Files.readAllLines(directory.resolve(EXPORT_FILE_NAME)))
        .singleElement()
        .asString()
        .startsWith("{\"table\":\"counters\",\"key\":[\"key-0\"]")
        .contains(Base64.getEncoder().encodeToString(COUNTERS.getCodec().encode(7L)));
    assertThat(directory.resolve("unrouted.jsonl"))
        .hasSameTextualContentAs(directory.resolve(EXPORT_FILE_NAME));
  }

  @Test
  void exportsEveryCopyThatTheCountDoesNotRouteBeforeItWrites() throws Exception {
    startCluster(3);
    putRowsOnShards(KEYS, 7, /* shardOffset= */ 1);
    putRowsOnShards(KEYS, 8, /* shardOffset= */ 2);
    Path backup = writeBackup("backup");
    Path exportFile = Files.createDirectory(directory.resolve(EXPORT_FILE_NAME));

    assertThatThrownBy(() -> restoreBackup(WRITER, backup, Map.of("accounts", 1)))
        .hasMessageContaining("--export-file");
    Restore.checkNoRestore(ShardLayout.fetchLayouts(cluster.listShardClients(WRITER)));

    Files.delete(exportFile);
    restoreBackup(WRITER, backup, Map.of("accounts", 1));
    assertThat(getRows(READER, KEYS)).containsOnly(Optional.empty());
    assertThat(Files.readAllLines(exportFile)).hasSize(2 * KEYS.size());
  }

  private static List<Key<Long>> createAccountKeys(int partCount) {
    return IntStream.range(0, 40)
        .mapToObj(index -> ACCOUNTS.withPartitionParts(partCount).getKey(index, index))
        .toList();
  }
}
