package dev.pulsecache.store.client;

import java.util.List;
import java.util.stream.Stream;

/**
 * The body of a {@code WRONG_SHARD} answer: ranges of one store's partition map. The id is encoded
 * as an empty range, which a client that knows no ids ignores.
 *
 * @param storeId 0 if the shard has not adopted one
 */
public record MapUpdate(long storeId, List<PartitionRange> ranges) {
  static MapUpdate decode(byte[] body) {
    List<PartitionRange> ranges = PartitionRange.decodeList(body);
    if (ranges.isEmpty() || ranges.getFirst().getPartitionCount() > 0) {
      return new MapUpdate(0, ranges);
    }
    PartitionRange id = ranges.getFirst();
    return new MapUpdate(
        ((long) id.shardIndex() << Integer.SIZE) | Integer.toUnsignedLong(id.version()),
        ranges.subList(1, ranges.size()));
  }

  public byte[] encode() {
    var id = new PartitionRange(0, 0, (int) (storeId >>> Integer.SIZE), (int) storeId);
    return PartitionRange.encodeList(Stream.concat(Stream.of(id), ranges.stream()).toList());
  }
}
