package dev.pulsecache.spring;

import dev.pulsecache.runtime.integration.IntegrationContext;
import java.time.Instant;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The result to which the queries, calls and I/O of one or more threads are attributed. Work that
 * outlives the result cannot affect it, so a closed scope behaves like {@link #DETACHED}.
 * Thread-safe.
 *
 * <p>A thread without a scope may be working for any result. Each of its operations increments a
 * counter. A result is not saved if it involved another thread and that counter changed.
 */
final class TrackingScope {
  private static final AtomicLong unattributedOperationCount = new AtomicLong();

  /** The scope of work that is known to belong to no cached result. */
  static final TrackingScope DETACHED = new TrackingScope(null, false);

  final long startNs = System.nanoTime();

  /** Whether the result may be saved. For a forwarded request, its controller method decides. */
  volatile boolean isCacheable;

  /** Null unless the scope is that of a method with its own key. */
  volatile @Nullable RecordedInputs inputs;

  /**
   * Set by the method that makes a forwarded request cacheable. It gets {@link #close}'s result.
   */
  volatile Consumer<@Nullable MissCause> causeListener = _ -> {};

  private final long initialOperationCount = unattributedOperationCount.get();
  private final AtomicReference<@Nullable MissCause> cause = new AtomicReference<>();
  private final AtomicInteger unfinishedTaskCount = new AtomicInteger();
  private volatile @Nullable IntegrationContext context;
  private volatile boolean usesOtherThread;

  TrackingScope(@Nullable IntegrationContext context, boolean isCacheable) {
    this.context = context;
    this.isCacheable = isCacheable;
  }

  static void countUnattributedOperation() {
    unattributedOperationCount.incrementAndGet();
  }

  /** Returns the scope of an operation that the current thread is about to start. */
  static TrackingScope attributeOperation() {
    ThreadState state = ThreadState.find();
    if (state == null) {
      countUnattributedOperation();
      return DETACHED;
    }
    return state.scope;
  }

  /** Returns a task that runs {@code task} in the current thread's scope, if that is known. */
  static Runnable wrapTask(Runnable task) {
    ThreadState state = ThreadState.find();
    return state == null ? task : state.scope.adoptTask(task);
  }

  Runnable adoptTask(Runnable task) {
    unfinishedTaskCount.incrementAndGet();
    return () -> {
      try {
        ThreadState.callInScope(
            this,
            () -> {
              task.run();
              return null;
            });
      } finally {
        unfinishedTaskCount.decrementAndGet();
      }
    };
  }

  /** Returns null once the result is complete, or known not to be saved. */
  @Nullable IntegrationContext findContext() {
    return cause.get() == null ? context : null;
  }

  /** Returns the context for calls, which also applies the cache mode, until the scope closes. */
  @Nullable IntegrationContext findCallContext() {
    return context;
  }

  /** Prevents the save. The first cause is the one reported. */
  void markUncacheable(MissCause newCause) {
    if (context != null) {
      cause.compareAndSet(null, newCause);
    }
  }

  void recordThreadExchange() {
    usesOtherThread = true;
  }

  synchronized void expireAt(Instant instant) {
    if (context != null) {
      context.expireAt(instant);
    }
  }

  /** Returns why the result must not be saved, or null. */
  synchronized @Nullable MissCause close() {
    if (unfinishedTaskCount.get() > 0) {
      markUncacheable(MissCause.UNFINISHED_TASK);
    } else if (usesOtherThread && unattributedOperationCount.get() != initialOperationCount) {
      markUncacheable(MissCause.OTHER_THREAD);
    }
    context = null;
    return cause.get();
  }
}
