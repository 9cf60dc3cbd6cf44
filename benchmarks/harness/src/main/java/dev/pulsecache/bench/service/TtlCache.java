package dev.pulsecache.bench.service;

import dev.pulsecache.api.CallFuture;
import dev.pulsecache.api.ReadContext;
import dev.pulsecache.http.OutcomeFetcher;
import dev.pulsecache.protocol.UnsavedReason;
import dev.pulsecache.protocol.manager.Outcome;
import dev.pulsecache.store.client.StoreClient;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An application's own cache, which keeps each response for one second. Hits are lock-free and
 * decode nothing. With one lifetime for all entries, insertion order is nearly expiry order, so a
 * queue is the whole eviction policy. Concurrent misses of one key share a read, and errors are not
 * kept. Thread-safe.
 */
@SuppressWarnings("FutureReturnValueIgnored") // No future here completes exceptionally.
public final class TtlCache {
  private static final long LIFETIME_NS = 1_000_000_000;

  private final Map<Object, TimedEntry> entries = new ConcurrentHashMap<>();
  private final Queue<TimedEntry> expiryQueue = new ArrayDeque<>();
  private final long budgetBytes;
  private long usedBytes;

  private static final class TimedEntry {
    final Object key;

    /** Completes with null if the read's result must not be shared. */
    final CompletableFuture<@Nullable Object> value = new CompletableFuture<>();

    /** The first read that waits for {@link #value} runs this. */
    final AtomicReference<@Nullable Runnable> waitListener = new AtomicReference<>();

    volatile long expiryNs = System.nanoTime() + LIFETIME_NS;
    int sizeBytes;

    TimedEntry(Object key) {
      this.key = key;
    }
  }

  public TtlCache(long budgetBytes) {
    this.budgetBytes = budgetBytes;
  }

  /** Starts a handler's read. On a miss, {@code sender} starts a call in {@code context}. */
  @SuppressWarnings("unchecked") // A key determines the type of its value.
  <R> CallFuture<R> startRead(
      ReadContext context, Object key, int sizeBytes, Supplier<CallFuture<R>> sender) {
    TimedEntry found = findEntry(key);
    if (found != null) {
      Runnable listener = found.value.isDone() ? null : found.waitListener.getAndSet(null);
      if (listener != null) {
        listener.run();
      }
      return () -> {
        Object value = found.value.join();
        return value != null ? (R) value : sender.get().join();
      };
    }
    CallFuture<R> call = sender.get();
    var added = new TimedEntry(key);
    // Other reads must not wait for this handler's join, because it may be waiting for theirs.
    added.waitListener.set(() -> publishWhenDone(context, added, call, sizeBytes));
    addEntry(added);
    return () -> {
      if (!added.value.isDone()) {
        publishResult(added, call, sizeBytes);
      }
      Object value = added.value.join();
      return value != null ? (R) value : call.join();
    };
  }

  private void publishWhenDone(
      ReadContext context, TimedEntry entry, CallFuture<?> call, int sizeBytes) {
    try {
      StoreClient.fromContext(context)
          .getExternalReads()
          .observeCalls(List.of(call))
          .thenRun(() -> publishResult(entry, call, sizeBytes));
    } catch (IllegalStateException _) {
      completeEntry(entry, null, 0); // The handler has returned.
    }
  }

  private void publishResult(TimedEntry entry, CallFuture<?> call, int sizeBytes) {
    try {
      completeEntry(entry, call.join(), sizeBytes);
    } catch (RuntimeException _) {
      completeEntry(entry, null, 0);
    }
  }

  /** Returns a fetcher that answers a gateway's reads from this cache. */
  public OutcomeFetcher decorateFetcher(OutcomeFetcher delegate) {
    return (endpoint, key, traceContext, options, responder) -> {
      if (endpoint.isWrite()) {
        delegate.fetchOutcome(endpoint, key, traceContext, options, responder);
        return;
      }
      TimedEntry found = findEntry(key);
      if (found != null) {
        found.value.thenAccept(
            value -> {
              if (value instanceof Outcome outcome) {
                responder.accept(outcome, "pulse; hit");
              } else {
                delegate.fetchOutcome(endpoint, key, traceContext, options, responder);
              }
            });
      } else {
        var added = new TimedEntry(key);
        addEntry(added);
        delegate.fetchOutcome(
            endpoint,
            key,
            traceContext,
            options,
            (outcome, cacheStatus) -> {
              completeEntry(added, isCacheable(outcome) ? outcome : null, outcome.body().length);
              responder.accept(outcome, cacheStatus);
            });
      }
    };
  }

  private static boolean isCacheable(Outcome outcome) {
    return outcome instanceof Outcome.Unsaved unsaved
        && unsaved.status().isCacheable()
        && unsaved.reason().isShareable()
        && unsaved.reason() != UnsavedReason.ERROR;
  }

  private @Nullable TimedEntry findEntry(Object key) {
    TimedEntry entry = entries.get(key);
    return entry != null && entry.expiryNs - System.nanoTime() > 0 ? entry : null;
  }

  private synchronized void addEntry(TimedEntry added) {
    long nowNs = System.nanoTime();
    while (!expiryQueue.isEmpty()
        && (usedBytes > budgetBytes || expiryQueue.element().expiryNs - nowNs <= 0)) {
      TimedEntry oldest = expiryQueue.remove();
      entries.remove(oldest.key, oldest);
      usedBytes -= oldest.sizeBytes;
    }
    entries.put(added.key, added);
    expiryQueue.add(added);
  }

  private void completeEntry(TimedEntry entry, @Nullable Object value, int sizeBytes) {
    if (value == null && !entry.value.isDone()) {
      entries.remove(entry.key, entry);
    }
    if (entry.value.complete(value)) {
      entry.waitListener.set(null); // Releases the handler's context.
      synchronized (this) {
        if (entry.equals(entries.get(entry.key))) {
          entry.expiryNs = System.nanoTime() + LIFETIME_NS;
          entry.sizeBytes = sizeBytes;
          usedBytes += sizeBytes;
        }
      }
    }
  }

  public synchronized long getUsedBytes() {
    return usedBytes;
  }

  public synchronized void clear() {
    entries.clear();
    expiryQueue.clear();
    usedBytes = 0;
  }
}
