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
import dev.pulsecache.runtime.call.CallScope;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A batch that puts a value with a custom codec or serializer. The store refuses it if it removes a
 * JSON field, which may be another version's. This class then reads the rows, and sends the batch
 * again if the codec reads all of their fields. Thread-safe.
 */
final class CustomCodecCommit implements CallFuture<Boolean> {
  /** Each further attempt means that another write has added a field meanwhile. */
  private static final int MAX_RETRY_COUNT = 16;

  private final ScopedStore store;
  private final CallScope scope;
  private final List<Batch.Operation> operations;

  /** The schemas that permit removals, by codec. */
  @GuardedBy("this")
  private final Map<Codec<?>, RowSchema> schemas = new HashMap<>();

  @GuardedBy("this")
  private CallFuture<Boolean> attempt;

  /** The reads that follow a refusal of {@link #attempt}. */
  @GuardedBy("this")
  private final Map<Key<?>, CallFuture<Optional<byte[]>>> reads = new HashMap<>();

  @GuardedBy("this")
  private int retryCount;

  private volatile @Nullable CallFuture<Boolean> outcome;
  private volatile boolean isJoined;

  CustomCodecCommit(
      ScopedStore store,
      CallScope scope,
      List<Batch.Operation> operations,
      CallFuture<Boolean> attempt) {
    this.store = store;
    this.scope = scope;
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
  public Boolean join() {
    CallFuture<Boolean> result = awaitOutcome();
    isJoined = true;
    return result.join();
  }

  /** Completes the commit, and leaves its failure to {@link #join} or {@link #finish}. */
  CallFuture<Boolean> awaitOutcome() {
    while (outcome == null) {
      scope.awaitAll(listCalls());
      if (!tryAdvance()) {
        store.advanceCommits(); // Otherwise parallel commits would be retried one at a time.
      }
    }
    return outcome;
  }

  private synchronized List<CallFuture<?>> listCalls() {
    return reads.isEmpty() ? List.of(attempt) : List.copyOf(reads.values());
  }

  /** Takes the next step if it needs no wait. Returns whether the commit has an outcome. */
  synchronized boolean tryAdvance() {
    if (outcome == null && listCalls().stream().noneMatch(scope::isPending)) {
      try {
        if (reads.isEmpty()) {
          handleReply();
        } else {
          permitRemovals();
          attempt = store.sendCommit(operations, schemas);
        }
      } catch (RuntimeException e) {
        outcome =
            () -> {
              throw e;
            };
      }
    }
    return outcome != null;
  }

  @GuardedBy("this")
  private void handleReply() {
    try {
      attempt.join();
      outcome = attempt;
    } catch (ServiceException e) {
      // The store records this refusal, so it also decides an earlier attempt that got no answer.
      if (!UnknownFieldException.isRemovalMessage(String.valueOf(e.getMessage()))
          || retryCount++ == MAX_RETRY_COUNT) {
        throw e;
      }
      for (Batch.Operation operation : operations) {
        if (putsCustomFields(operation)) {
          reads.computeIfAbsent(operation.key(), store::startEncodedGet);
        }
      }
    }
  }

  @GuardedBy("this")
  private void permitRemovals() {
    Map<Key<?>, byte[]> values = new HashMap<>();
    reads.forEach((key, read) -> read.join().ifPresent(value -> values.put(key, value)));
    reads.clear();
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
      if (!store.hasRead(put.key())) {
        CustomFields.checkNoForeignEntryRemoved(table.getCodec(), previous, value, description);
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
