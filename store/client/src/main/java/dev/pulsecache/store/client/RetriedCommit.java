package dev.pulsecache.store.client;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.pulsecache.api.Batch;
import dev.pulsecache.api.CallFuture;
import dev.pulsecache.api.Codec;
import dev.pulsecache.api.Key;
import dev.pulsecache.api.ServiceException;
import dev.pulsecache.api.Table;
import dev.pulsecache.api.internal.CustomFields;
import dev.pulsecache.api.internal.RowSchema;
import dev.pulsecache.api.internal.TypeConflictException;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A batch that may have to be sent again after a read of its rows, for one of two reasons. One of
 * its {@link ValueExpectations} failed, but the row decodes to the expected value. Or the store
 * refused a put through a custom codec or serializer because it removes a JSON field from a row
 * with another stamp, but the codec reads all fields of the row. {@link WriteSequencer} makes the
 * calls. Not thread-safe.
 */
final class RetriedCommit {
  /** Each further refusal means that another write has added a field meanwhile. */
  private static final int MAX_REFUSAL_COUNT = 16;

  /** A batch's stored rows may exceed a run's memory, so they are read in parts of this size. */
  private static final int READ_BYTES = StoreLimits.MAX_VALUE_BYTES;

  private static final int MAX_REPEAT_COUNT = 32;

  private static final int FIRST_READ_COUNT = 4;

  private final ScopedStore store;
  private final List<Batch.Operation> operations;
  private final ValueExpectations expectations;

  /** The schemas that permit removals, by codec. */
  private Map<Codec<?>, RowSchema> schemas = Map.of();

  /** The batch with the stored bytes as its expectations, once they are known. */
  private @Nullable List<Batch.Operation> rewritten;

  private final Queue<Key<?>> unreadKeys = new ArrayDeque<>();
  private int readCount;
  private int repeatCount;
  private int consecutiveRefusalCount;
  private boolean hasReadUnexpectedValue;

  RetriedCommit(ScopedStore store, List<Batch.Operation> operations) {
    this.store = store;
    this.operations = operations;
    this.expectations = new ValueExpectations(operations);
  }

  /**
   * Returns whether the stored row decides the effect of {@code operation}, so that no later write
   * may overtake it. The users of reserved tables order their own writes.
   */
  static boolean testsRow(Batch.Operation operation) {
    return ValueExpectations.expectsValue(operation)
        || putsCustomFields(operation)
        || (operation instanceof Batch.Expect
            && !ReservedTables.isReserved(operation.key().getTable().getName()));
  }

  private static boolean putsCustomFields(Batch.Operation operation) {
    RowSchema schema = operation instanceof Batch.Put put ? findSchema(put) : null;
    return schema != null && schema.hasCustomMapping();
  }

  private static @Nullable RowSchema findSchema(Batch.Put put) {
    byte[] value = put.value();
    return value == null ? null : put.key().getTable().getRowType().findSchema(value);
  }

  CallFuture<Boolean> sendAttempt() {
    return store.sendCommit(
        requireNonNullElse(rewritten, operations).stream().map(this::addPermits).toList());
  }

  private Batch.Operation addPermits(Batch.Operation operation) {
    RowSchema schema = schemas.get(operation.key().getTable().getCodec());
    return schema != null && operation instanceof Batch.Put put && putsCustomFields(put)
        ? new Batch.Put(put.key(), put.value(), put.writer().withSchema(schema))
        : operation;
  }

  /** Returns the keys that {@link #prepareFirstAttempt} needs. */
  List<Key<?>> listKeys() {
    return Stream.concat(expectations.listKeys().stream(), streamCustomKeys()).toList();
  }

  private Stream<Key<?>> streamCustomKeys() {
    return operations.stream().filter(RetriedCommit::putsCustomFields).map(Batch.Operation::key);
  }

  /** Makes the first attempt the last one, unless {@code rows} change before it applies. */
  void prepareFirstAttempt(Map<Key<?>, byte[]> rows) {
    hasReadUnexpectedValue = !rewriteExpectations(rows);
    permitRemovals(rows);
  }

  /** Returns the keys that {@link #prepareRetry} needs, or none if {@code attempt} was the last. */
  List<Key<?>> handleReply(CallFuture<?> attempt) {
    try {
      boolean isApplied = attempt.join().equals(true);
      consecutiveRefusalCount = 0;
      return isApplied || hasReadUnexpectedValue ? List.of() : expectations.listKeys();
    } catch (ServiceException e) {
      // The store records this refusal, so it also decides an earlier attempt that got no answer.
      if (!TypeConflictException.isRemovalMessage(String.valueOf(e.getMessage()))
          || consecutiveRefusalCount++ == MAX_REFUSAL_COUNT) {
        throw e;
      }
      unreadKeys.addAll(streamCustomKeys().distinct().toList());
      readCount = FIRST_READ_COUNT;
      return takeUnreadKeys();
    }
  }

  /** Returns further keys that {@link #prepareRetry} needs before the next attempt. */
  List<Key<?>> takeUnreadKeys() {
    return Stream.generate(unreadKeys::remove)
        .limit(Math.min(readCount, unreadKeys.size()))
        .toList();
  }

  /** Returns whether the store refused the last attempt, so that {@link #prepareRetry} is true. */
  boolean wasRefused() {
    return consecutiveRefusalCount > 0;
  }

  /** Returns whether to send another attempt. The request's deadline bounds their number. */
  boolean prepareRetry(Map<Key<?>, byte[]> rows) {
    if (!wasRefused()) {
      schemas = Map.of();
      return rewriteExpectations(rows);
    }
    permitRemovals(rows);
    int maxLength = rows.values().stream().mapToInt(row -> row.length).max().orElse(0);
    readCount = Math.clamp(READ_BYTES / Math.max(1, maxLength), 1, 8 * readCount);
    return true;
  }

  private boolean rewriteExpectations(Map<Key<?>, byte[]> rows) {
    List<Batch.Operation> next = expectations.expectStoredBytes(rows);
    if (next == null) {
      return false;
    }
    // The same bytes fail twice if the row has changed and changed back.
    boolean isRepeated = rewritten != null && expectations.hasEqualExpectations(rewritten, next);
    repeatCount = isRepeated ? repeatCount + 1 : 0;
    if (isRepeated && expectations.testsWrittenRow()) {
      return false;
    } else if (repeatCount > MAX_REPEAT_COUNT) {
      throw new ServiceException(
          ServiceException.Kind.UNAVAILABLE,
          "a row that the batch expects changed before each of %d attempts".formatted(repeatCount));
    }
    expectations.listKeys().stream().filter(rows::containsKey).forEach(store.reads::recordKey);
    rewritten = next;
    return true;
  }

  /** A permit covers all rows of its codec, so none is kept if one row fails the test. */
  private void permitRemovals(Map<Key<?>, byte[]> rows) {
    Map<Key<?>, byte[]> values = new HashMap<>(rows);
    Map<Codec<?>, RowSchema> permitted = new HashMap<>(schemas);
    for (Batch.Operation operation : operations) {
      if (operation instanceof Batch.Put put) {
        byte[] previous =
            put.value() == null ? values.remove(put.key()) : values.put(put.key(), put.value());
        if (previous != null && putsCustomFields(put)) {
          permitRemovals(put, previous, permitted);
        }
      }
    }
    schemas = permitted;
  }

  private void permitRemovals(Batch.Put put, byte[] previous, Map<Codec<?>, RowSchema> permitted) {
    Table<?> table = put.key().getTable();
    RowSchema schema = requireNonNull(findSchema(put));
    byte[] value = requireNonNull(put.value());
    String description = "the row of table " + table;
    try {
      if (!store.reads.hasRead(put.key())) {
        CustomFields.checkNoForeignEntryRemoved(table.getCodec(), previous, value, description);
      }
      permitted.put(
          table.getCodec(),
          CustomFields.permitRemovals(
              permitted.getOrDefault(table.getCodec(), schema),
              table.getCodec(),
              previous,
              value,
              description));
    } catch (TypeConflictException e) {
      throw new ServiceException(ServiceException.Kind.UNAVAILABLE, String.valueOf(e.getMessage()));
    }
  }
}
