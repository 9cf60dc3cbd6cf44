package dev.pulsecache.store.client;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.pulsecache.api.Key;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The shard of each partition, as one process knows it. Immutable.
 *
 * <p>No copy is central. A shard's copy is exact for what that shard owns, and any other knowledge
 * is a hint. Copies merge in any order, because the higher version of a partition is the later one.
 */
public final class PartitionMap {
  /** Each initial shard has 16,384 partitions. Part of the data format. */
  private static final int PARTITION_BITS = 14;

  private static final Hasher64 HASHER = Hashing.komihash5_0();

  private final int initialShardCount;

  /** In order, without gaps. */
  private final List<PartitionRange> ranges;

  private final int[] starts;
  private final SortedMap<Integer, Long> ownershipHashes = new TreeMap<>();

  private PartitionMap(int initialShardCount, List<PartitionRange> ranges) {
    this.initialShardCount = initialShardCount;
    this.ranges = ranges;
    this.starts = ranges.stream().mapToInt(PartitionRange::start).toArray();
    for (PartitionRange range : ranges) {
      // The bound between two ranges of one shard cancels out.
      ownershipHashes.merge(
          range.shardIndex(),
          HASHER.hashIntToLong(range.end()) ^ HASHER.hashIntToLong(range.start()),
          (left, right) -> left ^ right);
    }
  }

  /**
   * Returns the map of a store that was never resharded, in which a key is on shard hash mod count.
   */
  public static PartitionMap createInitial(int shardCount) {
    return new PartitionMap(
        shardCount,
        IntStream.range(0, shardCount)
            .mapToObj(
                index ->
                    new PartitionRange(
                        index << PARTITION_BITS, (index + 1) << PARTITION_BITS, index, 0))
            .toList());
  }

  /** Returns the shard that owned {@code partition} before any reshard. */
  public static int getInitialShardIndex(int partition) {
    return partition >> PARTITION_BITS;
  }

  /** Returns the partition of an encoded key, given its table's partition part count. */
  public int computePartition(byte[] key, int partCount) {
    long hash = Key.computePartitionHash(key, partCount);
    return (Math.floorMod(hash, initialShardCount) << PARTITION_BITS)
        | (int) (hash >>> (Long.SIZE - PARTITION_BITS));
  }

  public int findShardIndex(byte[] key, int partCount) {
    return findRange(computePartition(key, partCount)).shardIndex();
  }

  public PartitionRange findRange(int partition) {
    int index = Arrays.binarySearch(starts, partition);
    return ranges.get(index >= 0 ? index : -index - 2);
  }

  public List<PartitionRange> getRanges() {
    return ranges;
  }

  /** Returns the shards that own a partition, in order. */
  public List<Integer> listOwners() {
    return List.copyOf(ownershipHashes.keySet());
  }

  /** Returns whether shard 0 owns every partition. */
  public boolean isOwnedByFirstShard() {
    return ownershipHashes.lastKey() == 0;
  }

  /** Returns a non-negative hash of the set of partitions that a shard owns. */
  public long getOwnershipHash(int shardIndex) {
    return ownershipHashes.getOrDefault(shardIndex, 0L) >>> 1;
  }

  /** Returns the map with the later version of each partition, or this one if nothing is new. */
  public PartitionMap mergeRanges(List<PartitionRange> updates) {
    List<PartitionRange> merged = ranges;
    for (PartitionRange update : updates) {
      if (isOutdatedBy(update)) {
        merged = merged.stream().flatMap(range -> mergeRange(range, update)).toList();
      }
    }
    return merged.equals(ranges) ? this : new PartitionMap(initialShardCount, merged);
  }

  /** Returns the ranges that differ from the initial map. */
  public List<PartitionRange> listMovedRanges() {
    return ranges.stream().filter(range -> range.version() > 0).toList();
  }

  /** Returns the moved ranges, for {@link PartitionRange#decodeList}. */
  public byte[] encode() {
    return PartitionRange.encodeList(listMovedRanges());
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof PartitionMap map && ranges.equals(map.ranges);
  }

  @Override
  public int hashCode() {
    return ranges.hashCode();
  }

  /** Returns whether some partition of {@code update} has a lower version in this map. */
  public boolean isOutdatedBy(PartitionRange update) {
    for (int partition = update.start();
        partition < Math.min(update.end(), ranges.getLast().end()); ) {
      PartitionRange range = findRange(partition);
      if (range.version() < update.version()) {
        return true;
      }
      partition = range.end();
    }
    return false;
  }

  private static Stream<PartitionRange> mergeRange(PartitionRange range, PartitionRange update) {
    if (!range.overlaps(update) || range.version() >= update.version()) {
      return Stream.of(range);
    }
    int start = Math.max(range.start(), update.start());
    int end = Math.min(range.end(), update.end());
    return Stream.of(
            range.withBounds(range.start(), start),
            update.withBounds(start, end),
            range.withBounds(end, range.end()))
        .filter(part -> part.getPartitionCount() > 0);
  }
}
