package dev.pulsecache.store.client;

import dev.pulsecache.api.CallFuture;
import dev.pulsecache.api.Key;
import dev.pulsecache.runtime.call.CallScope;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The calls of one write that is sent late or more than once. {@link WriteSequencer} calls every
 * method under its lock, and none of them waits.
 */
final class SequencedWrite<R> {
  /** Whether a later write may be sent as soon as {@link #isLastAttemptSent}. */
  boolean hasPipelinedSuccessor;

  /** The calls whose effects the reads before the first attempt must see. */
  final List<CallFuture<?>> earlierWrites = new ArrayList<>();

  private final ScopedStore store;
  private final CallScope scope;
  private final Supplier<CallFuture<R>> sender;
  private final @Nullable RetriedCommit commit;

  /** The reads that precede the next attempt. */
  private final Map<Key<?>, CallFuture<Optional<byte[]>>> reads = new HashMap<>();

  private @Nullable CallFuture<R> attempt;
  private @Nullable CallFuture<R> outcome;
  private boolean isPrepared;

  /** {@code commit} is null for a write that is sent only once. */
  SequencedWrite(
      ScopedStore store,
      CallScope scope,
      Supplier<CallFuture<R>> sender,
      @Nullable RetriedCommit commit) {
    this.store = store;
    this.scope = scope;
    this.sender = sender;
    this.commit = commit;
  }

  @Nullable CallFuture<R> getOutcome() {
    return outcome;
  }

  boolean hasOutcome() {
    return outcome != null;
  }

  /** Returns whether only a concurrent write of another handler can cause a further attempt. */
  boolean isLastAttemptSent() {
    return hasOutcome() || (attempt != null && (commit == null || isPrepared));
  }

  boolean isQueued() {
    return attempt == null && !hasOutcome();
  }

  void sendAttempt() {
    attempt = sender.get();
  }

  private boolean isReading() {
    return !reads.isEmpty();
  }

  /** Returns the calls that the next step needs. */
  List<CallFuture<?>> listCalls() {
    if (isReading()) {
      return List.copyOf(reads.values());
    }
    return attempt == null ? earlierWrites : List.of(attempt);
  }

  /** Takes the next step if it needs no wait, and returns whether it did. */
  boolean tryAdvance(boolean maySend) {
    if (hasOutcome() || listCalls().stream().anyMatch(scope::isPending)) {
      return false;
    }
    try {
      if (attempt == null) {
        return tryStart(maySend);
      } else if (commit == null) {
        outcome = attempt;
      } else if (!isReading()) {
        isPrepared = false;
        startReads(commit.handleReply(attempt));
        outcome = isReading() ? null : attempt;
        if (isReading() && commit.wasRefused()) {
          scope.discardCall(attempt);
          attempt =
              () -> {
                throw new IllegalStateException("the refused attempt was discarded");
              };
        }
      } else if (commit.prepareRetry(takeRows())) {
        startReads(commit.takeUnreadKeys());
        if (!isReading()) {
          sendAttempt();
        }
      } else {
        outcome = attempt;
      }
    } catch (RuntimeException e) {
      outcome =
          () -> {
            throw e;
          };
    }
    return true;
  }

  private boolean tryStart(boolean maySend) {
    try {
      if (commit != null && hasPipelinedSuccessor && !isReading()) {
        startReads(commit.listKeys());
        if (isReading()) {
          return true;
        }
      }
      if (commit != null && isReading() && maySend) {
        commit.prepareFirstAttempt(takeRows());
        isPrepared = true;
      }
    } catch (RuntimeException e) {
      // The store may accept the write as it is. Otherwise its retry meets this failure again.
      hasPipelinedSuccessor = false;
      reads.clear();
    }
    if (maySend) {
      sendAttempt();
    }
    return maySend;
  }

  private void startReads(List<Key<?>> keys) {
    keys.forEach(key -> reads.computeIfAbsent(key, store::startEncodedGet));
  }

  private Map<Key<?>, byte[]> takeRows() {
    Map<Key<?>, byte[]> rows = new HashMap<>();
    reads.forEach((key, read) -> read.join().ifPresent(value -> rows.put(key, value)));
    reads.values().forEach(scope::discardCall);
    reads.clear();
    return rows;
  }
}
