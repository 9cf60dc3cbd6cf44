package dev.pulsecache.store.client;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.pulsecache.api.Batch;
import dev.pulsecache.api.CallFuture;
import dev.pulsecache.api.Codec;
import dev.pulsecache.api.Key;
import dev.pulsecache.api.ServiceException;
import dev.pulsecache.api.Table;
import dev.pulsecache.api.internal.CustomFields;
import dev.pulsecache.api.internal.RowSchema;
import dev.pulsecache.api.internal.UnknownFieldException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A batch that puts a value with a custom codec or serializer. The store refuses it if it removes a
 * JSON field, which may be another version's. This class then reads the rows, and sends the batch
 * again if the codec reads all of their fields. Thread-safe.
 */
final class CustomCodecCommit implements CallFuture<Boolean> {
  /** Each further attempt means that another write has added a field meanwhile. */
  private static final int MAX_RETRY_COUNT = 16;

  private final ScopedStore store;
  private final List<Batch.Operation> operations;

  /** The schemas that permit removals, by codec. */
  @GuardedBy("this")
  private final Map<Codec<?>, RowSchema> schemas = new HashMap<>();

  @GuardedBy("this")
  private CallFuture<Boolean> attempt;

  @GuardedBy("this")
  private int retryCount;

  private volatile boolean isJoined;

  CustomCodecCommit(
      ScopedStore store, List<Batch.Operation> operations, CallFuture<Boolean> attempt) {
    this.store = store;
    this.operations = operations;
    this.attempt = attempt;
  }

  static boolean putsCustomFields(Batch.Operation operation) {
    RowSchema schema = operation instanceof Batch.Put put ? ScopedStore.findSchema(put) : null;
    return schema != null && schema.hasCustomMapping();
  }

  /** Completes the commit if the handler did not, and throws its failure. */
  void finish() {
    if (!isJoined) {
      join();
    }
  }

  @Override
  public synchronized Boolean join() {
    isJoined = true;
    while (true) {
      try {
        return attempt.join();
      } catch (ServiceException e) {
        if (e.getKind() != ServiceException.Kind.UNAVAILABLE
            || !UnknownFieldException.isRemovalMessage(String.valueOf(e.getMessage()))
            || retryCount == MAX_RETRY_COUNT) {
          throw e;
        }
      }
      retryCount++;
      permitRemovals();
      attempt = store.sendCommit(operations, schemas);
    }
  }

  @GuardedBy("this")
  private void permitRemovals() {
    List<Key<?>> keys =
        operations.stream()
            .filter(CustomCodecCommit::putsCustomFields)
            .<Key<?>>map(Batch.Operation::key)
            .toList();
    var storedValues = store.getAllEncoded(keys).iterator();
    Map<Key<?>, byte[]> values = new HashMap<>();
    keys.forEach(key -> storedValues.next().ifPresent(value -> values.put(key, value)));
    for (Batch.Operation operation : operations) {
      if (operation instanceof Batch.Put put) {
        byte[] previous =
            put.value() == null ? values.remove(put.key()) : values.put(put.key(), put.value());
        if (previous != null && putsCustomFields(put)) {
          permitRemovals(put, previous);
        }
      }
    }
  }

  @GuardedBy("this")
  private void permitRemovals(Batch.Put put, byte[] previous) {
    Table<?> table = put.key().getTable();
    RowSchema schema = requireNonNull(ScopedStore.findSchema(put));
    byte[] value = requireNonNull(put.value());
    String description = "the row of table " + table;
    try {
      if (!store.readRows.containsKey(put.key())) {
        CustomFields.checkNoForeignEntryRemoved(
            schema, table.getCodec(), previous, value, description);
      }
      schemas.put(
          table.getCodec(),
          CustomFields.permitRemovals(
              schemas.getOrDefault(table.getCodec(), schema),
              table.getCodec(),
              previous,
              value,
              description));
    } catch (UnknownFieldException e) {
      throw new ServiceException(ServiceException.Kind.UNAVAILABLE, String.valueOf(e.getMessage()));
    }
  }
}
