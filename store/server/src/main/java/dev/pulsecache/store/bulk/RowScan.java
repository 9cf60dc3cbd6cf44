package dev.pulsecache.store.bulk;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.pulsecache.api.Key;
import dev.pulsecache.protocol.origin.KeyRange;
import dev.pulsecache.store.client.KeyValue;
import dev.pulsecache.store.client.ScanAnswer;
import dev.pulsecache.store.client.ShardClient;
import dev.pulsecache.store.state.ShardLayout;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The rows of a remote shard's tables, in key order, read a page at a time. */
public final class RowScan {
  private static final int PAGE_ROW_COUNT = 2000;

  private final ShardClient shard;
  private final Predicate<String> isSkippedTable;
  private final Queue<KeyValue> rows = new ArrayDeque<>();
  private @Nullable KeyRange remainingRange = ShardLayout.DATA_KEYS;

  public RowScan(ShardClient shard) {
    this(shard, _ -> false);
  }

  public RowScan(ShardClient shard, Predicate<String> isSkippedTable) {
    this.shard = shard;
    this.isSkippedTable = isSkippedTable;
  }

  public boolean hasNext() {
    while (rows.isEmpty() && remainingRange != null) {
      ScanAnswer page = shard.scanRange(remainingRange, PAGE_ROW_COUNT);
      page.rows().stream()
          .filter(row -> !isSkippedTable.test(Key.decodeTableName(row.key())))
          .forEach(rows::add);
      remainingRange = page.isTruncated() ? getRangeAfter(page.rows().getLast().key()) : null;
    }
    return !rows.isEmpty();
  }

  public byte[] peekKey() {
    return rows.element().key();
  }

  public KeyValue takeRow() {
    return rows.remove();
  }

  private KeyRange getRangeAfter(byte[] key) {
    String table = Key.decodeTableName(key);
    return KeyRange.ALL.startAfter(
        isSkippedTable.test(table) ? (table + "\1").getBytes(US_ASCII) : key);
  }
}
