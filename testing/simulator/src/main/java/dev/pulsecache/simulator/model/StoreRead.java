package dev.pulsecache.simulator.model;

import dev.pulsecache.protocol.CallKey;
import java.util.List;

/**
 * A read of one row, or a prefix scan. The first byte of a store key is the index of its shard.
 *
 * @param scannedRows the rows under the prefix; empty for the read of one row
 */
public record StoreRead(int index, CallKey key, List<StoreRead> scannedRows) implements Call {
  /** The value of a row that does not exist. */
  public static final long ABSENT = 0;

  @Override
  public int height() {
    return 0;
  }

  public int getShardIndex() {
    return key.getArgument()[0];
  }

  public boolean isScan() {
    return !scannedRows.isEmpty();
  }
}
