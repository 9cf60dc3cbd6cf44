package dev.pulsecache.runtime.call;

import static java.util.Objects.requireNonNull;

import dev.pulsecache.api.CallFuture;
import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.UnsavedReason;
import dev.pulsecache.protocol.manager.CachedResponse;
import dev.pulsecache.runtime.integration.ExternalReads;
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

/**
 * Implements {@link ExternalReads}, and keeps what {@code pulse explain} says of them. Thread-safe.
 */
public final class ExternalReadTracker implements ExternalReads {
  private final Caller caller;
  private final Map<String, String> detailsByTraceContext = new ConcurrentHashMap<>();
  private final AtomicLong captureCount = new AtomicLong();

  ExternalReadTracker(Caller caller) {
    this.caller = caller;
  }

  @Override
  public long getMonotonicNs() {
    return caller.clock.getMonotonicNs();
  }

  @Override
  public long getLeaseDurationNs() {
    return caller.manager.getSettings().leaseDurationNs();
  }

  @Override
  public boolean isClosed() {
    return caller.isClosed;
  }

  @Override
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

  @Override
  public boolean joinMiss(CallFuture<?> future) {
    if (future instanceof Call<?> call) {
      call.join();
      return true;
    }
    return false;
  }

  @Override
  public void revokeReads(Predicate<CallKey> filter) {
    caller.loop.execute(() -> caller.manager.clear(filter, () -> {}));
  }

  @Override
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
  public void markUnsaved(CallScope scope, UnsavedReason reason, String detail) {
    scope.markUnsaved(reason);
    String traceContext = scope.getTraceContext();
    if (traceContext != null) {
      detailsByTraceContext.replace(traceContext, "", detail);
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
