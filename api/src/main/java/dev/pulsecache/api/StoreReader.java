package dev.pulsecache.api;

import java.util.Collection;
import java.util.List;
import java.util.Optional;

/** Linearizable, cached reads of the store. A failure is a {@link ServiceException}. */
public interface StoreReader {
  /** Returns the value of {@code key}. Its absence is cached and invalidated too. */
  default <V> Optional<V> get(Key<V> key) {
    return getAsync(key).join();
  }

  <V> CallFuture<Optional<V>> getAsync(Key<V> key);

  /** Reads {@code keys} in parallel, each cached by itself. The values are not a snapshot. */
  <V> List<Optional<V>> getAll(Collection<Key<V>> keys);

  /**
   * Returns the rows whose keys start with the parts of {@code prefix}, in key order. A later
   * insert, change or deletion under the prefix invalidates the result. The rows are a snapshot if
   * the prefix {@linkplain Key#isWithinOnePartition is within one partition}; otherwise every shard
   * is scanned by itself.
   */
  default <V> List<Row<V>> scan(Key<V> prefix) {
    return scanAsync(prefix).join();
  }

  <V> CallFuture<List<Row<V>>> scanAsync(Key<V> prefix);

  /**
   * Returns one page of rows, at a cost that does not depend on the size of the table. Only a
   * change in the range that was read invalidates the result. If the prefix is not within one
   * partition, that range is one page on each shard. Successive pages are not a snapshot.
   *
   * @throws InvalidRequestException if the limit or the cursor is invalid
   */
  default <V> Page<V> scanPage(Scan<V> scan) {
    return scanPageAsync(scan).join();
  }

  <V> CallFuture<Page<V>> scanPageAsync(Scan<V> scan);
}
