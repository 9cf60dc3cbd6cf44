package dev.pulsecache.store.client;

import static java.util.Objects.requireNonNull;

import dev.pulsecache.api.Batch;
import dev.pulsecache.api.Codec;
import dev.pulsecache.api.Key;
import dev.pulsecache.api.internal.JsonCodec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The expectations of a batch that compare values, although the store compares bytes. A row that
 * another version of the application wrote can decode to the expected value and yet have other
 * bytes.
 */
final class ValueExpectations {
  private final List<Batch.Operation> operations;

  /** The indexes of the expectations that test a stored value, and not an earlier operation's. */
  private final List<Integer> expectationIndexes = new ArrayList<>();

  /** Whether an expectation tests the result of an earlier operation, which no read shows. */
  private boolean testsWrittenRow;

  ValueExpectations(List<Batch.Operation> operations) {
    this.operations = operations;
    Set<Key<?>> writtenKeys = new HashSet<>();
    for (int index = 0; index < operations.size(); index++) {
      Batch.Operation operation = operations.get(index);
      if (!(operation instanceof Batch.Expect)) {
        writtenKeys.add(operation.key());
      } else if (writtenKeys.contains(operation.key())) {
        testsWrittenRow = true;
      } else {
        expectationIndexes.add(index);
      }
    }
    if (expectationIndexes.stream()
        .map(operations::get)
        .noneMatch(ValueExpectations::expectsValue)) {
      expectationIndexes.clear(); // The store's comparison is final.
    }
  }

  /**
   * Returns the batch without each expectation of the value that it has just put. The store would
   * compare it with a row that also has the fields of other versions.
   */
  static List<Batch.Operation> removeSatisfied(List<Batch.Operation> operations) {
    if (operations.stream().skip(1).noneMatch(ValueExpectations::expectsValue)) {
      return operations;
    }
    Map<Key<?>, byte @Nullable []> putValues = new HashMap<>();
    List<Batch.Operation> remaining = new ArrayList<>();
    for (Batch.Operation operation : operations) {
      if (!(operation instanceof Batch.Expect expect)) {
        putValues.put(operation.key(), operation instanceof Batch.Put put ? put.value() : null);
      } else if (expectsValue(expect)
          && Arrays.equals(expect.value(), putValues.get(expect.key()))) {
        continue;
      }
      remaining.add(operation);
    }
    return remaining;
  }

  boolean testsWrittenRow() {
    return testsWrittenRow;
  }

  /** Returns whether {@code operation} expects a value that may have several encodings. */
  static boolean expectsValue(Batch.Operation operation) {
    return operation instanceof Batch.Expect expect
        && expect.value() != null
        && !expect.key().getTable().getCodec().equals(Codec.bytes());
  }

  List<Key<?>> listKeys() {
    return expectationIndexes.stream().<Key<?>>map(index -> operations.get(index).key()).toList();
  }

  /** Returns the batch with the rows' bytes as its expectations, or null if a value differs. */
  @Nullable List<Batch.Operation> expectStoredBytes(Map<Key<?>, byte[]> rows) {
    List<Batch.Operation> rewritten = new ArrayList<>(operations);
    for (int index : expectationIndexes) {
      var expect = (Batch.Expect) operations.get(index);
      byte[] stored = rows.get(expect.key());
      if (!Arrays.equals(stored, expect.value())
          && (stored == null
              || !expectsValue(expect)
              || !decodesToExpected(
                  expect.key().getTable().getCodec(), stored, requireNonNull(expect.value())))) {
        return null;
      }
      rewritten.set(index, new Batch.Expect(expect.key(), stored));
    }
    return rewritten;
  }

  boolean hasEqualExpectations(List<Batch.Operation> left, List<Batch.Operation> right) {
    return expectationIndexes.stream()
        .allMatch(
            index ->
                Arrays.equals(
                    ((Batch.Expect) left.get(index)).value(),
                    ((Batch.Expect) right.get(index)).value()));
  }

  private static <V> boolean decodesToExpected(Codec<V> codec, byte[] stored, byte[] expected) {
    try {
      return Arrays.equals(JsonCodec.encodeExpectation(codec, codec.decode(stored)), expected);
    } catch (IllegalArgumentException e) {
      return false; // A row that does not decode holds no value of this type.
    }
  }
}
