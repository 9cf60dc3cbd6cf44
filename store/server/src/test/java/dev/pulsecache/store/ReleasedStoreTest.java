package dev.pulsecache.store;

import static dev.pulsecache.store.TestApplication.BLOBS;
import static dev.pulsecache.store.TestApplication.COUNTERS;
import static dev.pulsecache.store.TestApplication.READER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.api.Row;
import dev.pulsecache.api.StoreReader;
import dev.pulsecache.api.Table;
import dev.pulsecache.store.backup.Restore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Opens the six data directories of a two-shard store, and its backup, as the release with each
 * commit wrote them. The first release had no backups or orders, and the last has resharded to
 * three and back. Each snapshot holds counters 0 to 99, the items and the blobs. Each log then
 * deletes temporary blobs and every tenth counter, adds 1000 to that counter's successor, and
 * inserts counters 100 to 119.
 */
final class ReleasedStoreTest {
  static final Table<Long> ORDERS = Table.of("orders", Long.class).withPartitionParts(1);
  private static final Table<Item> ITEMS = Table.of("items", Item.class).withPartitionParts(1);

  @TempDir private Path directory;

  record Item(String name, int cents, List<String> tags) {}

  @ParameterizedTest
  @ValueSource(strings = {"1cdd00b", "e747cd8", "b98583b"})
  void findsEveryRowBeforeAndAfterARestart(String commit) throws IOException {
    extractStore(commit, directory);

    for (long run = 1; run <= 2; run++) {
      try (StoreCluster cluster = TestApplication.startCluster(directory, 2, Map.of())) {
        cluster.evaluate(READER, context -> assertReleasedRows(context.getStore()));
        long sum =
            cluster.evaluate(
                READER,
                context ->
                    context
                        .getStore()
                        .update(TestApplication.ACCOUNTS.getKey("new"), TestApplication.ADD, 1L));
        assertThat(sum).isEqualTo(run);
      }
      assertThat(directory.resolve("store-0-0/identity")).content().startsWith("format=4\n");
    }
  }

  @ParameterizedTest
  @CsvSource({"e747cd8, 2", "e747cd8, 3", "b98583b, 1", "b98583b, 2"})
  void restoresEveryRowOfABackup(String commit, int shardCount) throws IOException {
    extractStore(commit, directory);
    Map<String, Integer> partCounts =
        shardCount == 3
            ? Map.of("blobs", Integer.MAX_VALUE, "counters", Integer.MAX_VALUE, "orders", 1)
            : Map.of();

    try (StoreCluster cluster =
        TestApplication.startCluster(directory.resolve("new"), shardCount, Map.of())) {
      Restore.restoreBackup(
          directory.resolve("backup"),
          cluster.listShardClients(READER),
          cluster.listUsages(),
          new Restore.Options(false, partCounts, false));

      cluster.evaluate(READER, context -> assertReleasedRows(context.getStore()));
      List<Row<Long>> orders =
          cluster.evaluate(READER, context -> context.getStore().scan(ORDERS.getKey("shop")));
      assertThat(orders).hasSize(10);
    }
  }

  static void extractStore(String commit, Path directory) throws IOException {
    try (var archive =
        new ZipInputStream(
            ReleasedStoreTest.class.getResourceAsStream("/store-" + commit + ".zip"))) {
      for (ZipEntry entry; (entry = archive.getNextEntry()) != null; ) {
        if (entry.isDirectory()) {
          Files.createDirectories(directory.resolve(entry.getName()));
        } else {
          Files.copy(archive, directory.resolve(entry.getName()));
        }
      }
    }
  }

  static boolean assertReleasedRows(StoreReader store) {
    List<Row<Long>> counters = new ArrayList<>();
    for (long index = 0; index < 120; index++) {
      if (index >= 100 || index % 10 != 0) {
        long value = index < 100 && index % 10 == 1 ? index + 1000 : index;
        counters.add(new Row<>(COUNTERS.getKey(index), value));
      }
    }
    List<Row<Item>> items = new ArrayList<>();
    for (int shop = 0; shop < 10; shop++) {
      for (int index = 0; index < 5; index++) {
        var item = new Item("é" + shop + "/" + index, 100 * index, List.of("a", "b"));
        items.add(new Row<>(ITEMS.getKey("shop-" + shop, index), item));
      }
    }
    assertRows(store, COUNTERS, counters);
    assertRows(store, ITEMS, items);
    assertThat(store.scan(BLOBS.getKey())).hasSize(1);
    assertThat(store.get(BLOBS.getKey("large"))).contains(new byte[100_000]);
    return true;
  }

  /** A scan asks every shard, and a get only the one that its key maps to. */
  private static <V> void assertRows(StoreReader store, Table<V> table, List<Row<V>> expectedRows) {
    assertThat(store.scan(table.getKey())).isEqualTo(expectedRows);
    expectedRows.forEach(row -> assertThat(store.get(row.key())).contains(row.value()));
  }
}
