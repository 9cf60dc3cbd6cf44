package dev.pulsecache.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.pulsecache.api.Codec;
import dev.pulsecache.api.Key;
import dev.pulsecache.api.Table;
import dev.pulsecache.store.client.KeyValue;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.ObjIntConsumer;
import tools.jackson.databind.json.JsonMapper;

/**
 * Divides the rows of a backup into those that their table's partition part count routes to the
 * shard that holds them, and the unrouted rest. Earlier releases left unrouted rows after a change
 * of the count or a move. No read returns one, and only the operator knows whether it was deleted.
 */
final class RoutedRows {
  private final BackupReader backup;

  /** The counts by which the backup's store routed. A table is absent if no row depends on it. */
  private final Map<String, Integer> sourceCounts;

  /**
   * A table without a recorded count was routed by its entry in {@code targetCounts}, unless one
   * count routes all of its rows.
   */
  RoutedRows(
      BackupReader backup, Map<String, Integer> recordedCounts, Map<String, Integer> targetCounts)
      throws IOException {
    this.backup = backup;
    this.sourceCounts = new HashMap<>(recordedCounts);
    Map<String, PartCountEvidence> evidenceByTable = new HashMap<>();
    backup.readRows(
        (row, shardIndex) -> {
          String table = Key.decodeTableName(row.key());
          if (!recordedCounts.containsKey(table) && targetCounts.containsKey(table)) {
            evidenceByTable
                .computeIfAbsent(table, _ -> new PartCountEvidence())
                .addRow(row.key(), backup.layouts.get(shardIndex).getMap(), shardIndex);
          }
        });
    evidenceByTable.forEach(
        (table, evidence) -> {
          if (evidence.allowsNoCount()) {
            sourceCounts.put(table, requireNonNull(targetCounts.get(table)));
          }
        });
  }

  /** Passes each routed row, in key order, with the shard from which it came. */
  void readRows(ObjIntConsumer<KeyValue> consumer) throws IOException {
    readRows(/* expectsRouted= */ true, consumer);
  }

  /**
   * Writes one line of JSON for each unrouted row, and returns their number. If there is none, it
   * does not create {@code file}.
   */
  long exportUnroutedRows(Path file) throws IOException {
    var rowCount = new LongAdder();
    readRows(/* expectsRouted= */ false, (_, _) -> rowCount.increment());
    if (rowCount.sum() > 0) {
      try (Writer output = Files.newBufferedWriter(file, UTF_8)) {
        readRows(/* expectsRouted= */ false, (row, index) -> writeLine(output, row, index));
      } catch (IOException | UncheckedIOException e) {
        throw new IOException(
            "Cannot export %d unrouted rows to %s; name a writable file with --export-file: %s"
                .formatted(rowCount.sum(), file, e),
            e);
      }
    }
    return rowCount.sum();
  }

  private void readRows(boolean expectsRouted, ObjIntConsumer<KeyValue> consumer)
      throws IOException {
    backup.readAllRows(
        (row, shardIndex) -> {
          if (isRouted(row.key(), backup.layouts.get(shardIndex)) == expectsRouted) {
            consumer.accept(row, shardIndex);
          }
        });
  }

  private boolean isRouted(byte[] key, ShardLayout layout) {
    Integer partCount = sourceCounts.get(Key.decodeTableName(key));
    return partCount == null
        ? !layout.isHidden(key)
        : layout.getMap().findShardIndex(key, partCount) == layout.shardIndex;
  }

  private static void writeLine(Writer output, KeyValue row, int shardIndex) {
    String table = Key.decodeTableName(row.key());
    Base64.Encoder base64 = Base64.getEncoder();
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("table", table);
    fields.put("key", Key.decode(Table.of(table, Codec.bytes()), row.key()).getParts());
    fields.put("shard", shardIndex);
    fields.put("value_base64", base64.encodeToString(requireNonNull(row.value())));
    try {
      output.append(JsonMapper.shared().writeValueAsString(fields)).append('\n');
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
