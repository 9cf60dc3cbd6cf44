package dev.pulsecache.store.state;

import dev.pulsecache.protocol.manager.OriginManager;
import dev.pulsecache.protocol.manager.WriteBarrier;
import dev.pulsecache.protocol.origin.OriginState;
import dev.pulsecache.store.client.BlockValue;
import dev.pulsecache.store.client.ExternalKeys;
import dev.pulsecache.store.client.KeyValue;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Holds, for one term, a barrier for each row of {@link ExternalKeys#BLOCKS}. */
public final class ExternalBlocks {
  public static final byte[] PREFIX = ExternalKeys.BLOCKS.getKey().toBytes();

  private final OriginManager manager;
  private final Map<RowKey, WriteBarrier> barriers = new HashMap<>();

  /** Restores the blocks of earlier terms. Call it before the term serves a read. */
  public ExternalBlocks(OriginManager manager, RowTable rows) {
    this.manager = manager;
    rows.scanPrefix(PREFIX).forEach(this::handleAppliedRow);
  }

  /** Returns the keys that {@code row} blocks, which is none for an ordinary row. */
  public static List<byte[]> getBlockedKeys(KeyValue row) {
    BlockValue value = findValue(row);
    return value == null ? List.of() : value.blockedKeys();
  }

  public static boolean hasKind(KeyValue row, BlockValue.Kind kind) {
    BlockValue value = findValue(row);
    return value != null && value.kind() == kind;
  }

  private static @Nullable BlockValue findValue(KeyValue row) {
    byte[] value = row.value();
    return value != null && RowTable.hasPrefix(row.key(), PREFIX) ? BlockValue.decode(value) : null;
  }

  /**
   * Returns whether a batch only closes a group. It needs no barrier, because each member passed
   * its own. It must not wait for the predecessor's holders either, whose reclaims wait for it.
   */
  public static boolean isGroupClosing(List<KeyValue> changedRows) {
    return changedRows.size() == 1 && hasKind(changedRows.getFirst(), BlockValue.Kind.CLOSED_GROUP);
  }

  /** Records the external keys that {@code row} changes (R17). Call it before the row is stored. */
  static void recordChanges(KeyValue row, RowTable rows, OriginState origin) {
    BlockValue value = findValue(row);
    if (value != null) {
      value.changedKeys().forEach(origin::recordChange);
    } else if (RowTable.hasPrefix(row.key(), PREFIX)
        && hasKind(new KeyValue(row.key(), rows.getValue(row.key())), BlockValue.Kind.OPEN_GROUP)) {
      origin.recordChangeOfAllKeys(); // Its writer never listed the keys.
    }
  }

  /**
   * Call it before releasing the barrier of the write, so that the keys stay blocked throughout.
   */
  public void handleAppliedRow(KeyValue row) {
    if (RowTable.hasPrefix(row.key(), PREFIX)) {
      var key = new RowKey(row.key());
      WriteBarrier previous =
          row.value() == null
              ? barriers.remove(key)
              : barriers.put(key, manager.beginWrite(getBlockedKeys(row), () -> {}));
      if (previous != null) {
        previous.release();
      }
    }
  }

  public int getBlockCount() {
    return barriers.size();
  }
}
