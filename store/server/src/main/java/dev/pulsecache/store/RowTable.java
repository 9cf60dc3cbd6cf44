package dev.pulsecache.store;

import dev.pulsecache.runtime.store.KeyValue;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one shard, in unsigned key order.
 *
 * <p>The event loop is the only writer. A snapshot copies nothing up front: another thread iterates
 * the live map, while the loop keeps the previous state of each row that it changes meanwhile.
 * Replaying those undo records after the iterated rows gives exactly the state at the capture.
 */
final class RowTable {
  private static final long ROW_OVERHEAD_BYTES = 72;

  private final ConcurrentNavigableMap<byte[], byte[]> values =
      new ConcurrentSkipListMap<>(Arrays::compareUnsigned);

  /** Non-null while a snapshot is open. */
  private @Nullable Map<byte[], KeyValue> undoRecords;

  private long dataBytes;

  /**
   * The rows at one instant: {@code liveRows}, overridden by {@code undoRecords} read afterwards.
   */
  record Snapshot(Iterable<Map.Entry<byte[], byte[]>> liveRows, Iterable<KeyValue> undoRecords) {}

  byte @Nullable [] getValue(byte[] key) {
    return values.get(key);
  }

  Stream<KeyValue> scanPrefix(byte[] prefix) {
    return values.tailMap(prefix).entrySet().stream()
        .takeWhile(row -> hasPrefix(row.getKey(), prefix))
        .map(row -> new KeyValue(row.getKey(), row.getValue()));
  }

  List<KeyValue> listRows(byte[] afterKey, int maxCount) {
    return values.tailMap(afterKey, false).entrySet().stream()
        .limit(maxCount)
        .map(row -> new KeyValue(row.getKey(), row.getValue()))
        .toList();
  }

  void setRow(KeyValue row) {
    byte[] key = row.key();
    byte[] value = row.value();
    if (undoRecords != null) {
      // Before the change, so that a thread that sees the change also sees its undo record.
      undoRecords.computeIfAbsent(key, _ -> new KeyValue(key, values.get(key)));
    }
    byte[] previous = value == null ? values.remove(key) : values.put(key, value);
    dataBytes += getSizeBytes(key, value) - getSizeBytes(key, previous);
  }

  Snapshot openSnapshot() {
    undoRecords = new ConcurrentSkipListMap<>(Arrays::compareUnsigned);
    return new Snapshot(values.entrySet(), undoRecords.values());
  }

  void closeSnapshot() {
    undoRecords = null;
  }

  int getRowCount() {
    return values.size();
  }

  /** Returns the total length of the keys and values. */
  long getDataBytes() {
    return dataBytes;
  }

  /** Returns an estimate that includes the skip list and the array headers. */
  long getHeapBytes() {
    return dataBytes + ROW_OVERHEAD_BYTES * values.size();
  }

  static boolean hasPrefix(byte[] key, byte[] prefix) {
    return key.length >= prefix.length
        && Arrays.equals(key, 0, prefix.length, prefix, 0, prefix.length);
  }

  private static int getSizeBytes(byte[] key, byte @Nullable [] value) {
    return value == null ? 0 : key.length + value.length;
  }
}
