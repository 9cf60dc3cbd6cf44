package dev.pulsecache.protocol.manager;

import static dev.pulsecache.protocol.table.RecordTable.NONE;

import dev.pulsecache.protocol.CallKey;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;

/**
 * The keys of one {@code RECLAIM} and their grants, in a few arrays. The index is the batch's own,
 * so that it stays in a CPU cache while it is built.
 */
final class ReclaimedBatch {
  /** A grant id, an end offset, a chain link and at most two buckets. */
  private static final int INDEX_BYTES_PER_KEY = 24;

  final int linkId;
  final long[] grantIds;
  final long byteCount;

  private final byte[] keys;
  private final int[] keyEnds;
  private final int[] lastIndexesByBucket;
  private final int[] previousIndexes;

  /** Takes ownership of {@code grantIds}, which has an id or a negative constant for each call. */
  ReclaimedBatch(int linkId, List<CallKey> calls, long[] grantIds, long byteCount) {
    this.linkId = linkId;
    this.grantIds = grantIds;
    this.byteCount = byteCount;
    keys = new byte[(int) byteCount - INDEX_BYTES_PER_KEY * calls.size()];
    keyEnds = new int[calls.size()];
    previousIndexes = new int[calls.size()];
    lastIndexesByBucket = new int[2 * Integer.highestOneBit(calls.size())];
    Arrays.fill(lastIndexesByBucket, NONE);
    for (int index = 0; index < keyEnds.length; index++) {
      byte[] key = calls.get(index).getArgument();
      System.arraycopy(key, 0, keys, getKeyStart(index), key.length);
      keyEnds[index] = getKeyStart(index) + key.length;
      int bucket = getBucket(CallKey.HASHER.hashBytesToInt(key));
      previousIndexes[index] = lastIndexesByBucket[bucket];
      lastIndexesByBucket[bucket] = index;
    }
  }

  static long computeBytes(List<CallKey> calls) {
    long byteCount = 0;
    for (CallKey call : calls) {
      byteCount += INDEX_BYTES_PER_KEY + call.getArgument().length;
    }
    return byteCount;
  }

  /** Passes each index of {@code key} to {@code visitor}. A holder may have several entries. */
  void visitIndexes(byte[] key, int hash, IntConsumer visitor) {
    for (int index = lastIndexesByBucket[getBucket(hash)];
        index != NONE;
        index = previousIndexes[index]) {
      if (Arrays.equals(keys, getKeyStart(index), keyEnds[index], key, 0, key.length)) {
        visitor.accept(index);
      }
    }
  }

  byte[] copyKey(int index) {
    return Arrays.copyOfRange(keys, getKeyStart(index), keyEnds[index]);
  }

  private int getKeyStart(int index) {
    return index == 0 ? 0 : keyEnds[index - 1];
  }

  private int getBucket(int hash) {
    return hash & (lastIndexesByBucket.length - 1);
  }
}
