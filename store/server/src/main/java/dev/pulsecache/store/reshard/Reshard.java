package dev.pulsecache.store.reshard;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pulsecache.api.ServiceException;
import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.protocol.ClusterVersion;
import dev.pulsecache.store.backup.Restore;
import dev.pulsecache.store.bulk.PartCountResolver;
import dev.pulsecache.store.bulk.RowExport;
import dev.pulsecache.store.bulk.RowScan;
import dev.pulsecache.store.client.KeyValue;
import dev.pulsecache.store.client.PartitionMap;
import dev.pulsecache.store.client.PartitionRange;
import dev.pulsecache.store.client.ShardClient;
import dev.pulsecache.store.client.WriteOperation;
import dev.pulsecache.store.state.ShardLayout;
import dev.pulsecache.store.state.ShardUsage;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Spreads the partitions evenly over the first shards of a serving store. It only starts one {@link
 * RangeMove} after another, so it may be killed and repeated at any time.
 *
 * <p>It ends by <i>retiring</i> the other shards, which the operator may then remove. A retired
 * shard accepts no move, so no earlier command that was paused can put rows there.
 */
public final class Reshard {
  /** A move takes at most this part of a shard, so that few results are revoked at once. */
  private static final int MOVES_PER_SHARD = 4;

  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final int POLLS_PER_REPORT = 200;

  private final List<ShardClient> shards;
  private final Path exportFile;
  private final Consumer<String> progressListener;

  /** Takes every shard of the cluster file. {@code exportFile} receives any unrouted rows. */
  public Reshard(List<ShardClient> shards, Path exportFile, Consumer<String> progressListener) {
    this.exportFile = exportFile;
    this.shards = shards;
    this.progressListener = progressListener;
  }

  /**
   * Returns when only the first {@code shardCount} shards own partitions.
   *
   * @param usages by shard index
   * @param declaredCounts partition part counts, for tables that have none recorded
   * @throws InvalidInputException if the rows do not fit, a count is unknown or a shard is retired
   */
  public void spreadPartitions(
      int shardCount, List<ShardUsage> usages, Map<String, Integer> declaredCounts)
      throws IOException, InterruptedException {
    long totalBytes = usages.stream().mapToLong(ShardUsage::rowBytes).sum();
    for (int index = 0; index < shardCount; index++) {
      usages.get(index).checkCapacity(index, totalBytes / shardCount);
    }
    try {
      recordPartCounts(declaredCounts);
      PartitionRange startedMove = null;
      PartitionMap plannedMap = null;
      while (true) {
        List<ShardLayout> layouts = fetchLayouts();
        ShardLayout moving =
            layouts.stream().filter(layout -> layout.getMove() != null).findAny().orElse(null);
        if (moving != null) {
          awaitMove(shards.get(moving.shardIndex));
          continue;
        }
        PartitionMap map = ShardLayout.mergeMaps(layouts);
        checkNotRetired(layouts.subList(0, shardCount));
        if (startedMove != null && map.isOutdatedBy(startedMove)) {
          throw new IOException(
              "The last move was cancelled, because shard %d is full; raise its replicas' -Xmx or use more shards."
                  .formatted(startedMove.shardIndex()));
        }
        PartitionRange move = planMove(map, shardCount);
        if (move == null) {
          if (tryWriteMap(layouts, map, shardCount)) {
            return;
          }
        } else if (plannedMap != null && !isReachedByPlan(plannedMap, map, shardCount)) {
          // After a pause, this command would undo one that has since reported success.
          throw new IOException(
              "Another reshard has moved partitions meanwhile, so first check that --shards %d is still intended."
                  .formatted(shardCount));
        } else if (!layouts.getFirst().mayHaveMovedRows()) {
          exportUnroutedRows(layouts);
          var _ =
              shards.getFirst().commitAsync(layouts.getFirst().createMapUpdate(List.of())).join();
        } else if (tryStartMove(move, layouts.get(map.findRange(move.start()).shardIndex()), map)) {
          startedMove = move;
          plannedMap = map.mergeRanges(List.of(move));
        }
      }
    } catch (IOException | ServiceException e) {
      throw new IOException(
          "Resharding is incomplete; run the command again. " + e.getMessage(), e);
    }
  }

  /**
   * Returns whether the moves towards {@code shardCount} lead from {@code start} to {@code map}.
   */
  private static boolean isReachedByPlan(PartitionMap start, PartitionMap map, int shardCount) {
    PartitionMap planned = start;
    while (!planned.equals(map)) {
      PartitionRange move = planMove(planned, shardCount);
      if (move == null) {
        return false;
      }
      planned = planned.mergeRanges(List.of(move));
    }
    return true;
  }

  /**
   * Tells every shard of the moves between others, so that the map survives the loss of shard 0 and
   * the removal of a source, and retires those from {@code shardCount}. Returns false if a shard's
   * map, move or imports have changed since {@code layouts}.
   */
  private boolean tryWriteMap(List<ShardLayout> layouts, PartitionMap map, int shardCount) {
    for (ShardLayout layout : layouts) {
      List<WriteOperation> mapUpdate = layout.createMapUpdate(map.listMovedRanges());
      List<WriteOperation> operations =
          new ArrayList<>(layout.getMap().equals(map) ? List.of(mapUpdate.getFirst()) : mapUpdate);
      // Unlike a read, it queues behind the start of a move that an interrupted command has sent.
      operations.add(new WriteOperation.Expect(ShardLayout.createMoveRow(null)));
      ShardClient shard = shards.get(layout.shardIndex);
      if (layout.shardIndex >= shardCount
          && shard.getClusterVersion().isAtLeast(ClusterVersion.V3)) {
        for (int sourceIndex = 0; sourceIndex < shards.size(); sourceIndex++) {
          operations.add(new WriteOperation.Expect(layout.getImportRow(sourceIndex)));
        }
        operations.add(new WriteOperation.Put(ShardLayout.createRetiredRow(true)));
      }
      if (!shard.commitAsync(operations).join()) {
        return false;
      }
    }
    return true;
  }

  private static void checkNotRetired(List<ShardLayout> destinations) {
    for (ShardLayout layout : destinations) {
      if (layout.isRetired()) {
        throw new InvalidInputException(
            "Another reshard has retired shard %d, which may therefore be removed at any time. To use it again, run pulse store init, and repeat this command."
                .formatted(layout.shardIndex));
      }
    }
  }

  /** Lets {@code shard} accept moves again. Returns false if it is not retired. */
  @CanIgnoreReturnValue
  public static boolean reactivateShard(ShardClient shard) {
    return ShardLayout.fetchLayout(shard).isRetired()
        && shard
            .commitAsync(List.of(new WriteOperation.Put(ShardLayout.createRetiredRow(false))))
            .join();
  }

  private List<ShardLayout> fetchLayouts() throws IOException {
    List<ShardLayout> layouts = ShardLayout.fetchLayouts(shards);
    Restore.checkNoRestore(layouts);
    return layouts;
  }

  /** From the first move on, they cannot be told from a move's own copies, and are deleted. */
  private void exportUnroutedRows(List<ShardLayout> layouts) throws IOException {
    if (layouts.getFirst().getMap().isOwnedByFirstShard()) {
      return;
    }
    long rowCount =
        RowExport.exportRows(
            consumer -> layouts.forEach(layout -> readHiddenRows(layout, consumer)), exportFile);
    if (rowCount > 0) {
      progressListener.accept(RowExport.describeExport(rowCount, exportFile));
    }
  }

  private void readHiddenRows(ShardLayout layout, ObjIntConsumer<KeyValue> consumer) {
    for (var scan = new RowScan(shards.get(layout.shardIndex)); scan.hasNext(); ) {
      KeyValue row = scan.takeRow();
      if (layout.isHidden(row.key())) {
        consumer.accept(row, layout.shardIndex);
      }
    }
  }

  private void recordPartCounts(Map<String, Integer> declaredCounts) throws IOException {
    List<ShardLayout> layouts = fetchLayouts();
    var resolver = new PartCountResolver(ShardLayout.mergeMaps(layouts), declaredCounts, false);
    layouts.forEach(resolver::addRecordedCounts);
    for (ShardLayout layout : layouts) {
      var scan = new RowScan(shards.get(layout.shardIndex), resolver::isKnown);
      while (scan.hasNext()) {
        byte[] key = scan.takeRow().key();
        if (!layout.isMovedCopy(key)) {
          resolver.addRow(key, layout.shardIndex);
        }
      }
    }
    layouts = fetchLayouts(); // Tables may have got their first rows during the scans.
    layouts.forEach(resolver::addRecordedCounts);
    Map<String, Integer> counts = resolver.resolveCounts(true);
    for (ShardLayout layout : layouts) {
      for (var entry : counts.entrySet()) {
        writePartCount(layout, entry.getKey(), entry.getValue());
      }
    }
  }

  /** Never overwrites a count that a call or a restore has recorded since {@code layout}. */
  private void writePartCount(ShardLayout layout, String table, Integer count) throws IOException {
    Integer previous = layout.getPartCounts().get(table);
    ShardClient shard = shards.get(layout.shardIndex);
    List<WriteOperation> operations =
        List.of(
            new WriteOperation.Expect(ShardLayout.createRestoreRow(null)),
            new WriteOperation.Expect(ShardLayout.createTableRow(table, previous)),
            new WriteOperation.Put(ShardLayout.createTableRow(table, count)));
    if (!count.equals(previous)
        && !shard.commitAsync(operations).join()
        && !count.equals(ShardLayout.fetchLayout(shard).getPartCounts().get(table))) {
      throw new IOException(
          "A restore has begun, or table %s has got another partition part count."
              .formatted(table));
    }
  }

  /** Returns a move from the shard with the largest surplus, or null if the map is balanced. */
  public static @Nullable PartitionRange planMove(PartitionMap map, int shardCount) {
    int partitionCount = map.getRanges().getLast().end();
    int[] surpluses = new int[Math.max(shardCount, map.listOwners().getLast() + 1)];
    for (int index = 0; index < shardCount; index++) {
      surpluses[index] = -((partitionCount + index) / shardCount);
    }
    map.getRanges().forEach(range -> surpluses[range.shardIndex()] += range.getPartitionCount());
    List<Integer> order =
        IntStream.range(0, surpluses.length)
            .boxed()
            .sorted(Comparator.comparingInt(index -> surpluses[index]))
            .toList();
    int source = order.getLast();
    int destination = order.getFirst();
    if (surpluses[source] == 0) {
      return null;
    }
    PartitionRange range =
        map.getRanges().stream()
            .filter(owned -> owned.shardIndex() == source)
            .max(Comparator.comparingInt(PartitionRange::getPartitionCount))
            .orElseThrow();
    int movedCount =
        IntStream.of(
                range.getPartitionCount(),
                surpluses[source],
                -surpluses[destination],
                Math.ceilDiv(partitionCount, MOVES_PER_SHARD * shardCount))
            .min()
            .orElseThrow();
    return new PartitionRange(
        range.end() - movedCount, range.end(), destination, range.version() + 1);
  }

  /** Returns false if the source's layout is not the one that the plan assumed. */
  private boolean tryStartMove(PartitionRange move, ShardLayout source, PartitionMap map) {
    List<WriteOperation> operations = new ArrayList<>(source.createMapUpdate(List.of()));
    operations.add(new WriteOperation.Expect(ShardLayout.createMoveRow(null)));
    operations.add(new WriteOperation.Expect(ShardLayout.createRestoreRow(null)));
    operations.add(new WriteOperation.Put(ShardLayout.createMoveRow(move)));
    if (!source.getMap().isOutdatedBy(map.findRange(move.start()))
        && shards.get(source.shardIndex).commitAsync(operations).join()) {
      progressListener.accept(
          "Moving %,d partitions from shard %d to shard %d"
              .formatted(move.getPartitionCount(), source.shardIndex, move.shardIndex()));
      return true;
    }
    return false;
  }

  private void awaitMove(ShardClient source) throws InterruptedException {
    for (int pollCount = 1; ShardLayout.fetchLayout(source).getMove() != null; pollCount++) {
      if (pollCount % POLLS_PER_REPORT == 0) {
        progressListener.accept(
            "Still moving; the leader of shard %d logs each step"
                .formatted(source.getShard().getIndex()));
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }
}
