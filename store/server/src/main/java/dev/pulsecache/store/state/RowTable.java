package dev.pulsecache.store.state;

import static dev.pulsecache.store.state.StoredValues.unpackValue;
import static java.util.Objects.requireNonNull;

import dev.pulsecache.api.internal.RowStamp;
import dev.pulsecache.config.HeapShare;
import dev.pulsecache.protocol.origin.KeyRange;
import dev.pulsecache.store.client.KeyValue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one shard, in unsigned key order.
 *
 * <p>The event loop is the only writer. A snapshot copies nothing up front: another thread iterates
 * the live map, while the loop keeps the previous state of each row that it changes meanwhile.
 * Replaying those undo records after the iterated rows gives exactly the state at the capture.
 */
public final class RowTable {
  /** Reserves memory for the log since the last snapshot, the grants and the collector. */
  public static final long MAX_HEAP_BYTES = HeapShare.STORE_ROWS.getBytes();

  public static final long ROW_OVERHEAD_BYTES = 72;

  /** Holds {@link StoredValues}. */
  private final ConcurrentNavigableMap<byte[], Object> values =
      new ConcurrentSkipListMap<>(Arrays::compareUnsigned);

  private final Map<RowStamp, RowStamp> internedStamps = new HashMap<>();
  private final List<Snapshot> openSnapshots = new ArrayList<>();

  private long dataBytes;

  /** The rows at one instant. */
  public final class Snapshot {
    private final NavigableMap<byte[], Optional<Object>> undoRecords =
        new ConcurrentSkipListMap<>(Arrays::compareUnsigned);

    /** {@link #readRows} has passed this key, so no undo record is kept up to it. */
    private byte[] passedKey = new byte[0];

    private long retainedBytes;

    /** Returns the changes that, in this order, rebuild the rows. Any thread may iterate them. */
    List<Iterable<KeyValue>> getChanges() {
      // Each stream is created only when its iteration starts, so undo records are read last.
      return List.of(
          () -> values.entrySet().stream().map(RowTable::unpackRow).iterator(),
          () -> undoRecords.entrySet().stream().map(RowTable::unpackUndoRecord).iterator());
    }

    /** Returns the rows after {@code afterKey}, up to the one that reaches {@code targetBytes}. */
    public List<KeyValue> readRows(byte[] afterKey, int targetBytes) {
      if (Arrays.compareUnsigned(afterKey, passedKey) < 0) {
        throw new IllegalStateException("afterKey precedes that of an earlier read");
      }
      passedKey = afterKey;
      var passedRecords = undoRecords.headMap(afterKey, true);
      passedRecords.forEach((key, stored) -> retainedBytes -= getUndoBytes(key, stored));
      passedRecords.clear();

      List<KeyValue> rows = new ArrayList<>();
      var liveRows = values.tailMap(afterKey, false).entrySet().iterator();
      var oldRows = undoRecords.entrySet().iterator();
      var live = liveRows.hasNext() ? liveRows.next() : null;
      var old = oldRows.hasNext() ? oldRows.next() : null;
      for (long byteCount = 0; byteCount < targetBytes && (live != null || old != null); ) {
        int order =
            live == null
                ? 1
                : old == null ? -1 : Arrays.compareUnsigned(live.getKey(), old.getKey());
        KeyValue row =
            order < 0 ? unpackRow(requireNonNull(live)) : unpackUndoRecord(requireNonNull(old));
        if (row.value() != null) {
          rows.add(row);
          byteCount += row.getEncodedBytes();
        }
        if (order <= 0) {
          live = liveRows.hasNext() ? liveRows.next() : null;
        }
        if (order >= 0) {
          old = oldRows.hasNext() ? oldRows.next() : null;
        }
      }
      return rows;
    }

    public long getRetainedBytes() {
      return retainedBytes;
    }

    private void saveUndoRecord(byte[] key) {
      if (Arrays.compareUnsigned(key, passedKey) >= 0 && !undoRecords.containsKey(key)) {
        Optional<Object> stored = Optional.ofNullable(values.get(key));
        undoRecords.put(key, stored);
        retainedBytes += getUndoBytes(key, stored);
      }
    }

    public void close() {
      openSnapshots.remove(this);
    }
  }

  public byte @Nullable [] getValue(byte[] key) {
    return unpackValue(values.get(key));
  }

  public KeyValue getRow(byte[] key) {
    return unpackRow(key, values.get(key));
  }

  public RowStamp getStamp(byte[] key) {
    return StoredValues.getStamp(values.get(key));
  }

  /** Returns 0 for an absent row. */
  public int getValueLength(byte[] key) {
    Object stored = values.get(key);
    return stored == null ? 0 : StoredValues.getLength(stored);
  }

  /** Returns the heap bytes that storing {@code row} would add, or 0. Thread-safe. */
  public long computeGrowthBytes(KeyValue row) {
    byte[] value = row.value();
    if (value == null) {
      return 0;
    }
    Object previous = values.get(row.key());
    return previous == null
        ? ROW_OVERHEAD_BYTES + row.key().length + value.length
        : Math.max(0, value.length - StoredValues.getLength(previous));
  }

  public boolean containsPrefix(byte[] prefix) {
    byte[] key = values.ceilingKey(prefix);
    return key != null && hasPrefix(key, prefix);
  }

  /** Any thread may consume the stream. It has every key that is not written meanwhile. */
  public Stream<byte[]> streamKeys() {
    return values.keySet().stream();
  }

  public Stream<byte[]> streamKeys(KeyRange range, int maxCount) {
    return Stream.iterate(
            values.ceilingKey(range.getStart()),
            key -> key != null && range.contains(key),
            values::higherKey)
        .limit(maxCount);
  }

  public Stream<KeyValue> scanPrefix(byte[] prefix) {
    return scanRange(KeyRange.ofPrefix(prefix), false);
  }

  public Stream<KeyValue> scanRange(KeyRange range, boolean isDescending) {
    NavigableMap<byte[], Object> rows = range.selectEntries(values);
    // The view's own stream would first count its rows.
    var entries = (isDescending ? rows.descendingMap() : rows).entrySet().iterator();
    return StreamSupport.stream(
            Spliterators.spliteratorUnknownSize(entries, Spliterator.ORDERED), false)
        .map(RowTable::unpackRow);
  }

  public List<KeyValue> listRows(byte[] afterKey, int maxCount) {
    return scanRange(ShardLayout.DATA_KEYS.startAfter(afterKey), false).limit(maxCount).toList();
  }

  public void setRow(KeyValue row) {
    byte[] key = row.key();
    byte[] value = row.value();
    for (Snapshot snapshot : openSnapshots) {
      // Before the change, so that a thread that sees the change also sees its undo record.
      snapshot.saveUndoRecord(key);
    }
    Object stored =
        value == null
            ? null
            : StoredValues.packValue(
                value, internedStamps.computeIfAbsent(row.stamp(), stamp -> stamp));
    Object previous = stored == null ? values.remove(key) : values.put(key, stored);
    dataBytes += getSizeBytes(key, stored) - getSizeBytes(key, previous);
  }

  public Snapshot openSnapshot() {
    openSnapshots.add(new Snapshot());
    return openSnapshots.getLast();
  }

  public boolean isEmpty() {
    return values.isEmpty();
  }

  /** Leaves out the layout rows. */
  public int getRowCount() {
    return values.size() - ShardLayout.KEYS.selectEntries(values).size();
  }

  /** Returns the total length of the keys and values. */
  public long getDataBytes() {
    return dataBytes;
  }

  /** Returns an estimate that includes the skip list and the array headers. */
  public long getHeapBytes() {
    return dataBytes + ROW_OVERHEAD_BYTES * values.size();
  }

  public static boolean hasPrefix(byte[] key, byte[] prefix) {
    return key.length >= prefix.length
        && Arrays.equals(key, 0, prefix.length, prefix, 0, prefix.length);
  }

  private static KeyValue unpackRow(Map.Entry<byte[], Object> row) {
    return unpackRow(row.getKey(), row.getValue());
  }

  private static KeyValue unpackRow(byte[] key, @Nullable Object stored) {
    return new KeyValue(key, unpackValue(stored), StoredValues.getStamp(stored));
  }

  private static KeyValue unpackUndoRecord(Map.Entry<byte[], Optional<Object>> row) {
    return unpackRow(row.getKey(), row.getValue().orElse(null));
  }

  private static long getUndoBytes(byte[] key, Optional<Object> stored) {
    return ROW_OVERHEAD_BYTES + key.length + stored.map(StoredValues::getLength).orElse(0);
  }

  private static int getSizeBytes(byte[] key, @Nullable Object stored) {
    return stored == null ? 0 : key.length + StoredValues.getLength(stored);
  }
}
