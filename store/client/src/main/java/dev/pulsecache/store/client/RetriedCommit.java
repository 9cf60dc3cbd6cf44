package dev.pulsecache.store.client;

import static java.util.Objects.requireNonNullElse;

import dev.pulsecache.api.Batch;
import dev.pulsecache.api.CallFuture;
import dev.pulsecache.api.Key;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A batch that may have to be sent again after a read of its rows: one of its {@link
 * ValueExpectations} failed, but the row decodes to the expected value. {@link WriteSequencer}
 * makes the calls. Not thread-safe.
 */
final class RetriedCommit {
  private final ScopedStore store;
  private final List<Batch.Operation> operations;
  private final ValueExpectations expectations;

  /** The batch with the stored bytes as its expectations, once they are known. */
  private @Nullable List<Batch.Operation> rewritten;

  private boolean hasReadUnexpectedValue;

  RetriedCommit(ScopedStore store, List<Batch.Operation> operations) {
    this.store = store;
    this.operations = operations;
    this.expectations = new ValueExpectations(operations);
  }

  CallFuture<Boolean> sendAttempt() {
    return store.sendCommit(requireNonNullElse(rewritten, operations));
  }

  /** Returns the keys that {@link #prepareFirstAttempt} needs. */
  List<Key<?>> listKeys() {
    return expectations.listKeys();
  }

  /** Makes the first attempt the last one, unless {@code rows} change before it applies. */
  void prepareFirstAttempt(Map<Key<?>, byte[]> rows) {
    hasReadUnexpectedValue = !prepareRetry(rows);
  }

  /** Returns the keys that {@link #prepareRetry} needs, or none if {@code attempt} was the last. */
  List<Key<?>> handleReply(CallFuture<?> attempt) {
    return attempt.join().equals(true) || hasReadUnexpectedValue ? List.of() : listKeys();
  }

  /** Returns whether to send another attempt. The request's deadline bounds their number. */
  boolean prepareRetry(Map<Key<?>, byte[]> rows) {
    List<Batch.Operation> next = expectations.expectStoredBytes(rows);
    // If the same bytes fail twice, the cause is another expectation of the batch.
    if (next == null || (rewritten != null && expectations.hasEqualExpectations(rewritten, next))) {
      return false;
    }
    rewritten = next;
    return true;
  }
}
