package dev.pulsecache.simulator.model;

import dev.pulsecache.protocol.CallKey;
import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;

/**
 * A read of one row, or a prefix scan. The first byte of a store key is the index of its shard.
 *
 * @param scannedRows the rows under the prefix; empty for the read of one row
 * @param pageOrder 0 for all of them; 1 or -1 for a page of the first or the last one that exists
 */
public record StoreRead(int index, CallKey key, List<StoreRead> scannedRows, int pageOrder)
    implements CallNode {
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

  /** Returns the row at which a page ends, or empty if the scan reads its whole range. */
  public Optional<StoreRead> findPageEnd(ToLongFunction<StoreRead> values) {
    return scannedRows.stream()
        .filter(row -> pageOrder != 0 && values.applyAsLong(row) != ABSENT)
        .min((first, second) -> pageOrder * Integer.signum(first.key().compareTo(second.key())));
  }
}
