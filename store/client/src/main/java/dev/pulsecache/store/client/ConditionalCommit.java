package dev.pulsecache.store.client;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.pulsecache.api.Batch;
import dev.pulsecache.api.CallFuture;
import dev.pulsecache.api.Codec;
import dev.pulsecache.api.Key;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A batch whose expectations compare values, although the store compares bytes. A row that another
 * version of the application wrote can decode to the expected value and yet have other bytes. After
 * a failed attempt, this class reads the rows; if each decodes to its expected value, it sends the
 * batch again with the stored bytes. The read is the one that a retry loop would make next, and
 * then finds in the cache. Thread-safe.
 */
final class ConditionalCommit implements CallFuture<Boolean> {
  private final ScopedStore store;
  private final List<Batch.Operation> operations;

  /** The indexes of the expectations that test a stored value, and not an earlier operation's. */
  private final List<Integer> expectationIndexes = new ArrayList<>();

  @GuardedBy("this")
  private CallFuture<Boolean> attempt;

  @GuardedBy("this")
  private @Nullable Boolean result;

  private volatile boolean isJoined;

  ConditionalCommit(
      ScopedStore store, List<Batch.Operation> operations, CallFuture<Boolean> attempt) {
    this.store = store;
    this.operations = operations;
    this.attempt = attempt;
    Set<Key<?>> writtenKeys = new HashSet<>();
    for (int index = 0; index < operations.size(); index++) {
      Batch.Operation operation = operations.get(index);
      if (!(operation instanceof Batch.Expect)) {
        writtenKeys.add(operation.key());
      } else if (expectsValue(operation) && !writtenKeys.contains(operation.key())) {
        expectationIndexes.add(index);
      }
    }
  }

  /** Returns whether {@code operation} expects a value that may have several encodings. */
  static boolean expectsValue(Batch.Operation operation) {
    return operation instanceof Batch.Expect expect
        && expect.value() != null
        && !expect.key().getTable().getCodec().equals(Codec.bytes());
  }

  /** Completes the commit if the handler did not, and throws its failure. */
  void finish() {
    if (!isJoined) {
      join();
    }
  }

  @Override
  public synchronized Boolean join() {
    try {
      if (result == null) {
        result = retryUntilDecided();
      }
      return result;
    } finally {
      isJoined = true; // Until then, the handler must wait for a join on another thread.
    }
  }

  /** Every call fails at the request's deadline, which bounds the loop. */
  @GuardedBy("this")
  private boolean retryUntilDecided() {
    List<Batch.Operation> previous = null;
    while (!attempt.join()) {
      List<Batch.Operation> next = expectStoredBytes();
      // If the same bytes fail twice, the cause is another expectation of the batch.
      if (next == null || (previous != null && hasEqualExpectations(previous, next))) {
        return false;
      }
      previous = next;
      attempt = store.startCommit(next);
    }
    return true;
  }

  /** Returns the batch with the rows' bytes as its expectations, or null if a value differs. */
  private @Nullable List<Batch.Operation> expectStoredBytes() {
    List<Optional<byte[]>> rows =
        store.getAllEncoded(
            expectationIndexes.stream().map(index -> operations.get(index).key()).toList());
    List<Batch.Operation> rewritten = new ArrayList<>(operations);
    for (int rowIndex = 0; rowIndex < rows.size(); rowIndex++) {
      int index = expectationIndexes.get(rowIndex);
      var expect = (Batch.Expect) operations.get(index);
      byte[] stored = rows.get(rowIndex).orElse(null);
      if (stored == null
          || !decodesToExpected(
              expect.key().getTable().getCodec(), stored, requireNonNull(expect.value()))) {
        return null;
      }
      store.recordRead(expect.key());
      rewritten.set(index, new Batch.Expect(expect.key(), stored));
    }
    return rewritten;
  }

  private boolean hasEqualExpectations(List<Batch.Operation> left, List<Batch.Operation> right) {
    return expectationIndexes.stream()
        .allMatch(
            index ->
                Arrays.equals(
                    ((Batch.Expect) left.get(index)).value(),
                    ((Batch.Expect) right.get(index)).value()));
  }

  private static <V> boolean decodesToExpected(Codec<V> codec, byte[] stored, byte[] expected) {
    try {
      return Arrays.equals(codec.encode(codec.decode(stored)), expected);
    } catch (IllegalArgumentException e) {
      return false; // A row that does not decode holds no value of this type.
    }
  }
}
