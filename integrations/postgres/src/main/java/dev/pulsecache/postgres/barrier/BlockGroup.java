package dev.pulsecache.postgres.barrier;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.pulsecache.api.Batch;
import dev.pulsecache.postgres.store.StoreAccess;
import dev.pulsecache.postgres.store.WriteIntent;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The writer's side of a group (R22): a logged row under which transactions pass the barrier
 * without a log entry each. Thread-safe.
 *
 * <p>A transaction's keys are recorded here before the store hears of them, and none is added after
 * {@link #close}. So the closed row lists every key that any leader has blocked for the group.
 */
final class BlockGroup {
  private static final int MAX_KEY_COUNT = 8192;
  private static final long RETRY_DELAY_MS = 50;

  private final StoreAccess store;
  private final BlockResolver resolver;
  private final ScheduledExecutorService executor;
  private final WriteIntent block;
  private final long requestedAtNs;
  private final CompletableFuture<Boolean> closingLogged = new CompletableFuture<>();

  @GuardedBy("this")
  private final Set<Long> changedKeys = new HashSet<>();

  /** The transactions that may still commit. */
  @GuardedBy("this")
  private final Map<Integer, List<Long>> keysByMemberId = new HashMap<>();

  @GuardedBy("this")
  private int nextMemberId;

  @GuardedBy("this")
  private boolean isClosed;

  /** {@code requestedAtNs} precedes the request that opens {@code block}. */
  BlockGroup(
      StoreAccess store,
      BlockResolver resolver,
      ScheduledExecutorService executor,
      WriteIntent block,
      long requestedAtNs) {
    this.store = store;
    this.resolver = resolver;
    this.executor = executor;
    this.block = block;
    this.requestedAtNs = requestedAtNs;
  }

  /** Returns the action that releases the barrier, or null if the transaction needs a block. */
  @Nullable Runnable tryPassBarrier(List<Long> keys, long deadlineNs) {
    int memberId = addMember(keys);
    if (memberId < 0) {
      return null;
    }
    boolean hasPassed = false;
    try {
      hasPassed =
          store.runBarrier(
              keys,
              () ->
                  store
                      .createStore(deadlineNs)
                      .commitAsync(block.createMemberInsertion(memberId, keys)),
              () -> {});
    } finally {
      if (!hasPassed) {
        removeMember(memberId);
      }
    }
    return hasPassed ? () -> removeMember(memberId) : null;
  }

  /** Returns -1 if the group accepts no further member. */
  private synchronized int addMember(List<Long> keys) {
    // The transaction had its id before this instant, on which BlockResolver relies.
    if (isClosed
        || store.getMonotonicNs() - requestedAtNs >= BlockWriter.JOIN_WINDOW_NS
        || changedKeys.size() + keys.size() > MAX_KEY_COUNT) {
      return -1;
    }
    changedKeys.addAll(keys);
    keysByMemberId.put(nextMemberId, keys);
    return nextMemberId++;
  }

  private void removeMember(int memberId) {
    synchronized (this) {
      keysByMemberId.remove(memberId);
      if (isClosed) {
        deleteIfUnused();
        return;
      }
    }
    var _ = store.createBackgroundStore().commitAsync(block.createMemberDeletion(memberId));
  }

  /** Logs the keys in the background. The row is deleted when the last member has ended. */
  @CanIgnoreReturnValue
  synchronized CompletableFuture<?> close() {
    isClosed = true;
    logClosing(
        block.createGroupClosing(
            keysByMemberId.values().stream().flatMap(List::stream).distinct().toList(),
            changedKeys));
    return closingLogged;
  }

  /** Retries through an outage, after which an open group would cost every cached result. */
  private void logClosing(Batch closing) {
    store.commitInBackground(
        closing,
        this::finishClosing,
        () -> {
          var _ =
              executor.schedule(() -> logClosing(closing), RETRY_DELAY_MS, TimeUnit.MILLISECONDS);
        });
  }

  private synchronized void finishClosing() {
    closingLogged.complete(true);
    deleteIfUnused();
  }

  private synchronized void deleteIfUnused() {
    if (closingLogged.isDone() && keysByMemberId.isEmpty()) {
      resolver.deleteBlock(block);
    }
  }
}
