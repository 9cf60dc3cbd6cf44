package dev.pulsecache.runtime.call;

import static java.util.Objects.requireNonNull;

import dev.pulsecache.api.CallFuture;
import dev.pulsecache.protocol.CachedResponse;
import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.UnsavedReason;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What an integration needs from its instance to track reads of another database. Thread-safe. */
public final class ExternalReads {
  private final Caller caller;
  private final Map<String, String> detailsByTraceContext = new ConcurrentHashMap<>();
  private final AtomicLong captureCount = new AtomicLong();

  ExternalReads(Caller caller) {
    this.caller = caller;
  }

  public long getMonotonicNs() {
    return caller.clock.getMonotonicNs();
  }

  public long getLeaseDurationNs() {
    return caller.manager.getSettings().leaseDurationNs();
  }

  public static boolean allowsWrites(CallScope scope) {
    return scope.allowsWrites();
  }

  public static long getDeadlineNs(CallScope scope) {
    return scope.policy.deadlineNs();
  }

  /** Returns whether the instance has stopped. */
  public boolean isClosed() {
    return caller.isClosed;
  }

  /** Returns a future that completes when all of {@code futures}, each a single call, are done. */
  public CompletableFuture<@Nullable Void> observeCalls(List<? extends CallFuture<?>> futures) {
    List<Call<?>> calls = new ArrayList<>();
    for (CallFuture<?> future : futures) {
      if (future instanceof Call<?> call) {
        calls.add(call);
      }
    }
    if (calls.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    var completion = new CompletableFuture<@Nullable Void>();
    var pendingCount = new AtomicInteger(calls.size());
    Runnable countDown =
        () -> {
          if (pendingCount.decrementAndGet() == 0) {
            completion.complete(null);
          }
        };
    caller.loop.execute(() -> calls.forEach(call -> call.scope.whenDone(call, countDown)));
    return completion;
  }

  /** Joins a read and returns true, unless it was a hit, whose value would replace its label. */
  public static boolean joinMiss(CallFuture<?> future) {
    if (future instanceof Call<?> call) {
      call.join();
      return true;
    }
    return false;
  }

  /** Revokes every result derived from the reads that match {@code filter}, without waiting. */
  public void revokeReads(Predicate<CallKey> filter) {
    caller.loop.execute(() -> caller.manager.clear(filter, () -> {}));
  }

  /** Names a completed read for {@code pulse explain}, for as long as its grant is held. */
  public void labelRead(CallFuture<?> future, Supplier<String> label) {
    if (future instanceof Call<?> call && call.outcome instanceof CachedResponse entry) {
      entry.setAttachment(label.get());
    }
  }

  /** Returns the label of a read, or an empty string. */
  public String findLabel(CallKey key) {
    CachedResponse entry = caller.manager.findEntry(key);
    return entry != null && entry.getAttachment() instanceof String label ? label : "";
  }

  /** Prevents the save of a run, with a {@code detail} that {@code pulse explain} prints. */
  public static void markUnsaved(CallScope scope, UnsavedReason reason, String detail) {
    scope.markUnsaved(reason);
    String traceContext = scope.getTraceContext();
    if (traceContext != null) {
      scope.caller.getExternalReads().detailsByTraceContext.replace(traceContext, "", detail);
    }
  }

  /**
   * Passes a new trace context to {@code execution}, and returns the first detail of a run that had
   * it meanwhile, or an empty string.
   */
  public String captureDetail(Consumer<String> execution) {
    String traceContext =
        "00-%016x%016x-%2$016x-00".formatted(getMonotonicNs(), captureCount.incrementAndGet());
    detailsByTraceContext.put(traceContext, "");
    try {
      execution.accept(traceContext);
      return requireNonNull(detailsByTraceContext.get(traceContext));
    } finally {
      detailsByTraceContext.remove(traceContext);
    }
  }
}
