package dev.pulsecache.store;

import static dev.pulsecache.store.StoredValues.unpackValue;

import dev.pulsecache.runtime.store.KeyValue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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

  /** Holds {@link StoredValues}. */
  private final ConcurrentNavigableMap<byte[], Object> values =
      new ConcurrentSkipListMap<>(Arrays::compareUnsigned);

  private final List<Snapshot> openSnapshots = new ArrayList<>();

  private long dataBytes;

  /** The rows at one instant. */
  final class Snapshot {
    private final Map<byte[], Optional<Object>> undoRecords =
        new ConcurrentSkipListMap<>(Arrays::compareUnsigned);

    /** Returns the changes that, in this order, rebuild the rows. Any thread may iterate them. */
    List<Iterable<KeyValue>> getChanges() {
      // Each stream is created only when its iteration starts, so undo records are read last.
      return List.of(
          () -> values.entrySet().stream().map(RowTable::unpackRow).iterator(),
          () ->
              undoRecords.entrySet().stream()
                  .map(row -> new KeyValue(row.getKey(), unpackValue(row.getValue().orElse(null))))
                  .iterator());
    }

    void close() {
      openSnapshots.remove(this);
    }
  }

  byte @Nullable [] getValue(byte[] key) {
    return unpackValue(values.get(key));
  }

  Stream<KeyValue> scanPrefix(byte[] prefix) {
    return values.tailMap(prefix).entrySet().stream()
        .takeWhile(row -> hasPrefix(row.getKey(), prefix))
        .map(RowTable::unpackRow);
  }

  List<KeyValue> listRows(byte[] afterKey, int maxCount) {
    return values.tailMap(afterKey, false).entrySet().stream()
        .limit(maxCount)
        .map(RowTable::unpackRow)
        .toList();
  }

  void setRow(KeyValue row) {
    byte[] key = row.key();
    byte[] value = row.value();
    for (Snapshot snapshot : openSnapshots) {
      // Before the change, so that a thread that sees the change also sees its undo record.
      snapshot.undoRecords.computeIfAbsent(key, _ -> Optional.ofNullable(values.get(key)));
    }
    Object stored = value == null ? null : StoredValues.packValue(value);
    Object previous = stored == null ? values.remove(key) : values.put(key, stored);
    dataBytes += getSizeBytes(key, stored) - getSizeBytes(key, previous);
  }

  Snapshot openSnapshot() {
    openSnapshots.add(new Snapshot());
    return openSnapshots.getLast();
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

  private static KeyValue unpackRow(Map.Entry<byte[], Object> row) {
    return new KeyValue(row.getKey(), unpackValue(row.getValue()));
  }

  private static int getSizeBytes(byte[] key, @Nullable Object stored) {
    return stored == null ? 0 : key.length + StoredValues.getLength(stored);
  }
}
