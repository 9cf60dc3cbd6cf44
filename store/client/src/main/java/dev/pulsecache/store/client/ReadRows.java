package dev.pulsecache.store.client;

import dev.pulsecache.api.Batch;
import dev.pulsecache.api.Key;
import dev.pulsecache.api.Table;
import dev.pulsecache.api.internal.UnnamedFields;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** The rows that one write handler has read through custom codecs. Thread-safe. */
final class ReadRows {
  /** Whether the codec dropped a field at the last read, by encoded key. */
  private final Map<ByteBuffer, Boolean> droppedFieldsByKey = new ConcurrentHashMap<>();

  void recordRead(Table<?> table, byte[] key, byte[] value) {
    if (UnnamedFields.hasCustomFormat(table.getCodec())) {
      droppedFieldsByKey.put(
          ByteBuffer.wrap(key), UnnamedFields.dropsField(table.getCodec(), value));
    }
  }

  boolean containsKey(Key<?> key) {
    return droppedFieldsByKey.containsKey(ByteBuffer.wrap(key.toBytes()));
  }

  /** Returns the keys that {@code operations} overwrite although their read dropped a field. */
  List<Key<?>> listIncompleteKeys(List<Batch.Operation> operations) {
    if (droppedFieldsByKey.isEmpty()) {
      return List.of();
    }
    List<Key<?>> keys = new ArrayList<>();
    Set<ByteBuffer> replacedKeys = new HashSet<>();
    for (Batch.Operation operation : operations) {
      var key = ByteBuffer.wrap(operation.key().toBytes());
      if (operation instanceof Batch.Put put
          && replacedKeys.add(key)
          && put.value() != null
          && droppedFieldsByKey.getOrDefault(key, false)) {
        keys.add(put.key());
      }
    }
    return keys;
  }
}
