package dev.pulsecache.store.backup;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pulsecache.api.Key;
import dev.pulsecache.api.ServiceException;
import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.protocol.ClusterVersion;
import dev.pulsecache.store.bulk.BulkWriter;
import dev.pulsecache.store.bulk.PartCountResolver;
import dev.pulsecache.store.bulk.RowScan;
import dev.pulsecache.store.bulk.StoreIdWait;
import dev.pulsecache.store.client.KeyValue;
import dev.pulsecache.store.client.PartitionMap;
import dev.pulsecache.store.client.ReservedTables;
import dev.pulsecache.store.client.ShardClient;
import dev.pulsecache.store.client.WriteOperation;
import dev.pulsecache.store.state.PartCountEvidence;
import dev.pulsecache.store.state.RowTable;
import dev.pulsecache.store.state.ShardLayout;
import dev.pulsecache.store.state.ShardTasks;
import dev.pulsecache.store.state.ShardUsage;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes a running store hold exactly the rows of a backup. Each shard first logs a marker, which
 * revokes its grants and refuses the application. The markers are removed only when every shard has
 * its rows, so no client sees a mixture.
 *
 * <p>Shard 0 is the first to lose its marker, which commits the restore. From cluster version 3, it
 * records that, and the other leaders {@linkplain #removeLeftoverMarker remove their own}, because
 * a repeated restore would erase the writes that shard 0 has accepted since.
 */
public final class Restore {
  /**
   * The operator's choices.
   *
   * @param mayReplace whether the store may have rows, which are then overwritten or deleted
   * @param partCounts partition part counts by table
   * @param mayRepartition whether {@code partCounts} may differ from those that placed the rows
   * @param initialShardCount that of the backup's store, or null to take it from the manifest
   * @param exportFile receives the unrouted rows; null for {@code DIRECTORY.unrouted.jsonl}
   */
  public record Options(
      boolean mayReplace,
      Map<String, Integer> partCounts,
      boolean mayRepartition,
      @Nullable Integer initialShardCount,
      @Nullable Path exportFile) {
    public Options(boolean mayReplace, Map<String, Integer> partCounts, boolean mayRepartition) {
      this(mayReplace, partCounts, mayRepartition, null, null);
    }
  }

  /** A finished restore. {@code exportFile} exists only if {@code exportedRowCount} is positive. */
  public record Result(
      BackupManifest manifest, long restoredRowCount, long exportedRowCount, Path exportFile) {}

  private static final String NOT_EMPTY_MESSAGE =
      "the store is not empty; --replace overwrites or deletes all of its rows";

  private final BackupReader backup;
  private final RoutedRows routedRows;
  private final List<ShardClient> shards;
  private final boolean recordsCommit;
  private final PartitionMap map;
  private final List<ShardLayout> layouts;
  private final KeyValue marker = ShardLayout.createRestoreRow(new SecureRandom().nextLong());
  private final Map<String, Integer> partCounts;
  private final Map<String, PartCountEvidence> evidenceByTable;

  /** The rows that {@link #marker} has replaced, by shard index. */
  private final List<KeyValue> previousMarkers = new ArrayList<>();

  private Restore(Path directory, List<ShardClient> shards, Options options) throws IOException {
    this.backup = new BackupReader(directory, options.initialShardCount);
    List<ShardLayout> allLayouts = ShardLayout.fetchLayouts(shards);
    StoreIdWait.waitForStoreId(shards.getFirst());
    if (backup.manifest.formatVersion() >= BackupManifest.STAMPED_FORMAT_VERSION
        && !shards.getFirst().getClusterVersion().isAtLeast(ClusterVersion.V2)) {
      throw new InvalidInputException(
          ("%s has format %d, whose rows have versions, but the store's upgrade is not finalized;"
                  + " upgrade every process, and run pulse upgrade finalize")
              .formatted(directory, backup.manifest.formatVersion()));
    }
    this.recordsCommit = shards.getFirst().getClusterVersion().isAtLeast(ClusterVersion.V3);
    this.map = ShardLayout.mergeMaps(allLayouts);
    int shardCount = shards.size();
    // A reshard may be about to stop the last shards.
    while (!options.mayRepartition
        && shardCount > map.listOwners().getLast() + 1
        && isIdle(allLayouts.get(shardCount - 1))) {
      shardCount--;
    }
    this.shards = shards.subList(0, shardCount);
    this.layouts = allLayouts.subList(0, shardCount);
    PartitionMap sourceMap = ShardLayout.mergeMaps(backup.layouts);
    var resolver = new PartCountResolver(sourceMap, options.partCounts, options.mayRepartition);
    backup.layouts.forEach(resolver::addRecordedCounts);
    Map<String, Integer> backupCounts = resolver.getUndisputedCounts();
    layouts.forEach(resolver::addRecordedCounts);
    backup.readRows((row, shardIndex) -> resolver.addRow(row.key(), shardIndex));
    this.partCounts = resolver.resolveCounts(!sourceMap.equals(map));
    this.routedRows = new RoutedRows(backup, backupCounts, partCounts);
    this.evidenceByTable = resolver.getUnresolvedEvidence();
    for (String table : options.partCounts.keySet()) {
      if (options.mayRepartition && !partCounts.containsKey(table)) {
        throw new InvalidInputException(
            "--partition-parts names the table %s, which neither the backup nor the store has"
                .formatted(table));
      }
    }
  }

  /**
   * Verifies the whole backup and that it fits, and only then writes it.
   *
   * @param usages by shard index
   * @throws InvalidInputException if the backup or the store is unsuitable; nothing has changed
   */
  @CanIgnoreReturnValue
  public static Result restoreBackup(
      Path directory, List<ShardClient> shards, List<ShardUsage> usages, Options options)
      throws IOException {
    var restore = new Restore(directory, shards, options);
    if (!options.mayReplace) {
      if (restore.hasRows()) {
        throw new InvalidInputException(NOT_EMPTY_MESSAGE);
      }
      checkNoRestore(restore.layouts);
    }
    long restoredRowCount = restore.checkCapacity(usages);
    if (restore.layouts.stream().anyMatch(layout -> layout.getMove() != null)) {
      throw new IOException("The store is being resharded.");
    }
    Path exportFile =
        requireNonNullElse(
            options.exportFile,
            Path.of(directory.toAbsolutePath().normalize() + ".unrouted.jsonl"));
    long exportedRowCount = restore.routedRows.exportUnroutedRows(exportFile);
    try {
      restore.writeMarkers(options);
      boolean hasRows = restore.hasRows(); // The application could write until now.
      if (hasRows && !options.mayReplace) {
        restore.revertMarkers();
        throw new InvalidInputException(NOT_EMPTY_MESSAGE);
      }
      restore.writePartCounts();
      if (hasRows) {
        restore.mergeRows(false); // So that no shard holds more than it does before or afterwards.
      }
      restore.mergeRows(true);
      restore.commitRestore();
      if (!restore.recordsCommit) {
        restore.removeOtherMarkers();
      }
    } catch (IOException | ServiceException | IllegalStateException e) {
      throw new IOException(
          "The restore is incomplete; %srun it again with --replace. %s"
              .formatted(
                  restore.recordsCommit ? "if shard 0 does not serve, " : "", e.getMessage()),
          e);
    }
    try {
      restore.removeOtherMarkers();
    } catch (ServiceException e) {
      throw new IOException(
          "All rows are restored, so do not repeat the command. Each shard serves them once it reaches shard 0. "
              + e.getMessage(),
          e);
    }
    return new Result(restore.backup.manifest, restoredRowCount, exportedRowCount, exportFile);
  }

  /**
   * Removes the marker of the shard {@code shardIndex} if shard 0 has committed its restore.
   * Blocks.
   */
  public static void removeLeftoverMarker(List<ShardClient> shards, int shardIndex) {
    ShardLayout layout = ShardLayout.fetchLayout(shards.get(shardIndex));
    if (layout.fetchPeerLayout(shards.getFirst()).hasCommittedRestore(layout.getRestoreRow())) {
      removeMarkerIfPresent(shards.get(shardIndex), layout.getRestoreRow());
    }
  }

  private static void removeMarkerIfPresent(ShardClient shard, KeyValue marker) {
    var removal = new WriteOperation.Put(ShardLayout.createRestoreRow(null));
    var _ = shard.commitAsync(List.of(new WriteOperation.Expect(marker), removal)).join();
  }

  private static boolean isIdle(ShardLayout layout) {
    return layout.getMove() == null
        && layout.getRestoreRow().value() == null
        && !layout.ownsPartitions();
  }

  private boolean hasRows() throws IOException {
    return ShardTasks.runAll(shards.size(), index -> scanRows(shards.get(index)).hasNext())
        .contains(true);
  }

  private static RowScan scanRows(ShardClient shard) {
    return new RowScan(shard, ReservedTables::isReserved);
  }

  /** A table lacks a count only if the backup has the store's map. */
  private int findShardIndex(KeyValue row, int sourceIndex) {
    Integer partCount = partCounts.get(Key.decodeTableName(row.key()));
    return partCount == null ? sourceIndex : map.findShardIndex(row.key(), partCount);
  }

  /** Returns the number of rows to restore. */
  private long checkCapacity(List<ShardUsage> usages) throws IOException {
    long[] heapBytes = new long[shards.size()];
    var rowCount = new LongAdder();
    routedRows.readRows(
        (row, sourceIndex) -> {
          rowCount.increment();
          heapBytes[findShardIndex(row, sourceIndex)] +=
              RowTable.ROW_OVERHEAD_BYTES + row.key().length + requireNonNull(row.value()).length;
        });
    for (int index = 0; index < heapBytes.length; index++) {
      usages.get(index).checkCapacity(index, heapBytes[index]);
    }
    return rowCount.sum();
  }

  public static void checkNoRestore(List<ShardLayout> layouts) throws IOException {
    if (layouts.stream().anyMatch(layout -> layout.getRestoreRow().value() != null)) {
      throw new IOException(ShardLayout.UNFINISHED_RESTORE_MESSAGE);
    }
  }

  /** No move starts at a shard that has a marker. */
  private void writeMarkers(Options options) throws IOException {
    for (ShardLayout layout : layouts) {
      boolean isMarked = tryWriteMarker(layout, layout.getRestoreRow(), options);
      if (!isMarked && options.mayReplace) {
        // The marker of an interrupted restore may have been waiting for a lease.
        KeyValue current = ShardLayout.fetchLayout(shards.get(layout.shardIndex)).getRestoreRow();
        isMarked = tryWriteMarker(layout, current, options);
      }
      if (!isMarked) {
        revertMarkers();
        throw new IOException("The store is being resharded, or another restore has started.");
      }
    }
    // During a pause between two markers, another restore may have run from start to end.
    if (!shards.getFirst().commitAsync(List.of(new WriteOperation.Expect(marker))).join()) {
      revertMarkers();
      throw new InvalidInputException(
          "a later restore has superseded this one, which wrote no row");
    }
  }

  private boolean tryWriteMarker(ShardLayout layout, KeyValue previous, Options options) {
    List<WriteOperation> mapUpdate = layout.createMapUpdate(List.of());
    List<WriteOperation> operations =
        new ArrayList<>(options.mayRepartition ? mapUpdate : List.of(mapUpdate.getFirst()));
    operations.add(new WriteOperation.Expect(ShardLayout.createMoveRow(null)));
    // Otherwise revertMarkers could remove the marker of a restore that has started meanwhile.
    operations.add(new WriteOperation.Expect(previous));
    operations.add(new WriteOperation.Put(marker));
    boolean isMarked = shards.get(layout.shardIndex).commitAsync(operations).join();
    if (isMarked) {
      previousMarkers.add(previous);
    }
    return isMarked;
  }

  /** Skips the shards at which another restore has replaced {@link #marker}. */
  private void revertMarkers() {
    for (int index = 0; index < previousMarkers.size(); index++) {
      List<WriteOperation> operations =
          List.of(
              new WriteOperation.Expect(marker),
              new WriteOperation.Put(previousMarkers.get(index)));
      var _ = shards.get(index).commitAsync(operations).join();
    }
  }

  private void writePartCounts() {
    for (ShardLayout layout : layouts) {
      var writer = new BulkWriter(shards.get(layout.shardIndex), marker);
      partCounts.forEach(
          (table, count) -> writer.writeRow(ShardLayout.createTableRow(table, count)));
      Stream.concat(
              layout.getEvidenceByTable().keySet().stream(), evidenceByTable.keySet().stream())
          .distinct()
          .forEach(
              table ->
                  writer.writeRow(
                      ShardLayout.createEvidenceRow(table, evidenceByTable.get(table))));
      writer.flushRows();
    }
  }

  private void commitRestore() {
    var writer = new BulkWriter(shards.getFirst(), marker);
    writer.writeRow(ShardLayout.createRestoreRow(null));
    if (recordsCommit) {
      writer.writeRow(ShardLayout.createRestoredRow(marker));
    }
    writer.flushRows();
  }

  private void removeOtherMarkers() {
    shards.stream().skip(1).forEach(shard -> removeMarkerIfPresent(shard, marker));
  }

  private void mergeRows(boolean mayGrow) throws IOException {
    List<ShardMerge> merges =
        shards.stream()
            .map(shard -> new ShardMerge(scanRows(shard), new BulkWriter(shard, marker), mayGrow))
            .toList();
    routedRows.readRows(
        (row, sourceIndex) -> merges.get(findShardIndex(row, sourceIndex)).mergeRow(row));
    merges.forEach(ShardMerge::deleteRemainingRows);
  }

  /** Merges a shard's rows with those of the backup, so that a row in both is never absent. */
  private record ShardMerge(RowScan storedRows, BulkWriter writer, boolean mayGrow) {
    void mergeRow(KeyValue row) {
      var previous = new KeyValue(row.key(), null);
      while (storedRows.hasNext() && Arrays.compareUnsigned(storedRows.peekKey(), row.key()) <= 0) {
        KeyValue stored = storedRows.takeRow();
        if (Arrays.equals(stored.key(), row.key())) {
          previous = stored;
        } else {
          writer.writeRow(new KeyValue(stored.key(), null));
        }
      }
      byte[] value = requireNonNull(row.value());
      byte[] storedValue = previous.value();
      if (mayGrow
          ? !row.hasContentOf(previous)
          : storedValue != null && value.length < storedValue.length) {
        writer.writeRow(row);
      }
    }

    void deleteRemainingRows() {
      while (storedRows.hasNext()) {
        writer.writeRow(new KeyValue(storedRows.takeRow().key(), null));
      }
      writer.flushRows();
    }
  }
}
