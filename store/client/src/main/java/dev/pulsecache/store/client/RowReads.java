package dev.pulsecache.store.client;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import dev.pulsecache.api.Batch;
import dev.pulsecache.api.Key;
import dev.pulsecache.api.ServiceException;
import dev.pulsecache.api.Table;
import dev.pulsecache.api.internal.EncodedUpdates;
import dev.pulsecache.api.internal.JsonCodec;
import dev.pulsecache.api.internal.PartialRow;
import dev.pulsecache.api.internal.RowWriter;
import dev.pulsecache.api.internal.TypeConflictException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What one run of a write handler has seen of the rows that it read. Thread-safe.
 *
 * <p>A handler moves a row by a get, a put and a delete, and the store sees no relation between
 * them. If the row has fields of another version, the copy lacks them. So a put of the decoded
 * object itself gets those fields, and the delete is refused if the run puts another value that may
 * derive from it. If the delete comes first, a later put of the same key gets the fields too.
 */
final class RowReads {
  private final Set<Key<?>> readKeys = new HashSet<>();
  private final Map<Key<?>, PartialRow> partialRows = new HashMap<>();

  /**
   * The partial rows that come from an update's result, and so may have other bytes in the store.
   */
  private final Set<Key<?>> returnedKeys = new HashSet<>();

  /** The row from which an object was decoded. Its key may since have had another one. */
  private record Source(Key<?> key, PartialRow row) {}

  private final IdentityHashMap<Object, Source> sourcesByDecodedValue = new IdentityHashMap<>();

  /** The tables in which the run may have created a row since it read the first partial row. */
  private final Set<Table<?>> extendedTables = new HashSet<>();

  private final Map<Key<?>, PartialRow> deletedRowsByKey = new HashMap<>();

  /** Records that {@code value} was decoded from {@code stored}, the row of {@code key}. */
  <V> void recordRow(Key<V> key, byte[] stored, V value) {
    recordKey(key);
    PartialRow row = PartialRow.findPartialRow(key.getTable(), stored, value);
    synchronized (this) {
      returnedKeys.remove(key);
      deletedRowsByKey.remove(key); // It has been created again.
      if (row == null) {
        partialRows.remove(key);
      } else {
        partialRows.put(key, row);
        sourcesByDecodedValue.put(value, new Source(key, row));
      }
    }
  }

  /** Records a row that an update function returns, which it may have deleted. */
  <V> void recordResult(Key<V> key, byte[] body, V value) {
    if (PartialRow.findPartialRow(key.getTable(), body, value) != null) {
      recordRow(key, body, value);
      synchronized (this) {
        returnedKeys.add(key);
        if (EncodedUpdates.isDeletedRow(body)) {
          recordDelete(key);
        }
      }
    }
  }

  synchronized void recordKey(Key<?> key) {
    readKeys.add(key);
  }

  synchronized boolean hasRead(Key<?> key) {
    return readKeys.contains(key);
  }

  /**
   * Returns the operations to send in place of the batch {@code operations}.
   *
   * @throws ServiceException if the batch could complete a move that loses a field
   */
  synchronized List<Batch.Operation> protectUnseenFields(List<Batch.Operation> operations) {
    if (sourcesByDecodedValue.isEmpty()) {
      return operations;
    }
    Set<Key<?>> deletedKeys = new HashSet<>();
    Set<Key<?>> recreatedKeys = new HashSet<>();
    Set<Key<?>> movedKeys =
        operations.stream()
            .filter(operation -> operation instanceof Batch.Put put && put.value() == null)
            .map(Batch.Operation::key)
            .collect(toSet());
    List<Batch.Operation> copies = new ArrayList<>();
    Set<Key<?>> copiedKeys = new HashSet<>();
    for (Batch.Operation operation : operations) {
      Key<?> key = operation.key();
      if (operation instanceof Batch.Apply
          || (operation instanceof Batch.Expect expect && expect.value() != null)) {
        deletedRowsByKey.remove(key); // A later put replaces a row that exists again.
      }
      Batch.Operation copy = findCompleteCopy(operation, movedKeys);
      copies.add(copy == null ? operation : copy);
      if (copy != null && operation instanceof Batch.Put put) {
        copiedKeys.add(requireNonNull(sourcesByDecodedValue.get(put.source())).key);
      }
      if (operation instanceof Batch.Put put && put.value() == null) {
        deletedKeys.add(key);
      } else if (copy == null && !(operation instanceof Batch.Expect)) {
        if (!readKeys.contains(key)) {
          extendedTables.add(key.getTable());
        }
        if (deletedKeys.contains(key)) {
          recreatedKeys.add(key);
        }
      }
    }
    expectCopiedFields(copies, copiedKeys);
    deletedKeys.retainAll(partialRows.keySet());
    deletedKeys.forEach(key -> checkDelete(key, recreatedKeys.contains(key)));
    List<Batch.Operation> completed =
        copies.stream().map(this::restoreFields).map(this::forbidDelete).toList();
    deletedKeys.forEach(this::recordDelete);
    return completed;
  }

  /**
   * Returns null unless {@code operation} puts the object of a partial row under another key. A
   * field in an array would block later changes of that array, so it goes only with a known move.
   */
  private Batch.@Nullable Operation findCompleteCopy(
      Batch.Operation operation, Set<Key<?>> movedKeys) {
    if (!(operation instanceof Batch.Put put) || put.value() == null) {
      return null;
    }
    Source source = sourcesByDecodedValue.get(put.source());
    if (source == null || put.key().equals(source.key)) {
      return null;
    }
    PartialRow row = source.row;
    byte[] merged =
        row.canCopyFields()
                && (movedKeys.contains(source.key)
                    || deletedRowsByKey.containsKey(source.key)
                    || !row.hasFieldInArray())
                && put.key().getTable().getCodec() instanceof JsonCodec<?>
            ? row.mergeInto(put.value())
            : null;
    return merged == null ? null : new Batch.Put(put.key(), merged, put.writer());
  }

  /** Extends each expectation of a row that the batch copies to the fields of other versions. */
  private void expectCopiedFields(List<Batch.Operation> operations, Set<Key<?>> copiedKeys) {
    copiedKeys.removeAll(returnedKeys);
    copiedKeys.retainAll(partialRows.keySet());
    for (int index = 0; index < operations.size(); index++) {
      Key<?> key = operations.get(index).key();
      if (!(operations.get(index) instanceof Batch.Expect expect)) {
        copiedKeys.remove(key); // A later expectation tests the result of this operation.
      } else if (copiedKeys.contains(key)) {
        PartialRow row = requireNonNull(partialRows.get(key));
        operations.set(index, new Batch.Expect(key, row.extendExpectation(expect.value())));
      }
    }
  }

  /** Records that a batch has had no effect, so that no later put gets outdated fields. */
  synchronized void cancelDeletes(List<Batch.Operation> operations) {
    if (!deletedRowsByKey.isEmpty()) {
      operations.forEach(operation -> deletedRowsByKey.remove(operation.key()));
    }
  }

  /**
   * Only the store sees whether an update function deletes the row that the run may have copied.
   */
  private Batch.Operation forbidDelete(Batch.Operation operation) {
    if (operation instanceof Batch.Apply apply && partialRows.containsKey(apply.key())) {
      try {
        checkDelete(apply.key(), /* isRecreated= */ false);
      } catch (ServiceException _) {
        return apply.withKeptRow();
      }
    }
    return operation;
  }

  private void checkDelete(Key<?> key, boolean isRecreated) {
    PartialRow row = requireNonNull(partialRows.get(key));
    boolean mayBeCopied = extendedTables.stream().anyMatch(row::fitsInto);
    if (isRecreated || mayBeCopied || !row.canCopyFields()) {
      try {
        row.checkCopyIsComplete();
      } catch (TypeConflictException e) {
        throw new ServiceException(
            ServiceException.Kind.UNAVAILABLE, String.valueOf(e.getMessage()));
      }
    }
  }

  private void recordDelete(Key<?> key) {
    PartialRow row = requireNonNull(partialRows.get(key));
    if (row.canCopyFields()) {
      deletedRowsByKey.put(key, row);
    }
  }

  private Batch.Operation restoreFields(Batch.Operation operation) {
    if (deletedRowsByKey.isEmpty()
        || !(operation instanceof Batch.Put(Key<?> key, byte[] value, RowWriter writer, _))
        || value == null) {
      return operation;
    }
    PartialRow row = deletedRowsByKey.remove(key);
    byte[] merged = row == null || !row.fitsInto(key.getTable()) ? null : row.mergeInto(value);
    // The row is already deleted, so a refusal would lose all of it.
    return merged == null ? operation : new Batch.Put(key, merged, writer);
  }
}
