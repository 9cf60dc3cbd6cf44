package dev.pulsecache.store.state;

import dev.pulsecache.config.InvalidInputException;

/** The heap bytes that a shard's rows take, and the most that they may take. */
public record ShardUsage(long rowBytes, long maxRowBytes) {
  /** Reserves memory for the reserved tables and the layout rows. */
  private static final double USABLE_SHARE = 0.99;

  /**
   * Throws {@link InvalidInputException} unless the shard can hold {@code requiredBytes} of rows.
   */
  public void checkCapacity(int shardIndex, long requiredBytes) {
    long usableBytes = (long) (maxRowBytes * USABLE_SHARE);
    if (requiredBytes > usableBytes) {
      throw new InvalidInputException(
          "shard %d would hold %,d bytes of rows, but its replicas allow %,d; raise their -Xmx or use more shards"
              .formatted(shardIndex, requiredBytes, usableBytes));
    }
  }
}
