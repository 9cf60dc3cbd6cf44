package dev.pulsecache.spring;

import dev.pulsecache.runtime.handler.HandlerContext;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The handler run to which a thread's queries and calls are attributed. Work that outlives the run
 * cannot affect its result, so a closed scope behaves like {@link #DETACHED}. Thread-safe.
 */
final class TrackingScope implements AutoCloseable {
  /** Unbound on a thread whose work may belong to any run. */
  static final ScopedValue<TrackingScope> CURRENT = ScopedValue.newInstance();

  /** The scope of work that is known to belong to no cached result. */
  static final TrackingScope DETACHED = new TrackingScope("", null, false);

  final String endpointName;

  /** Whether the result may be saved. For a forwarded request, its controller method decides. */
  volatile boolean isCacheable;

  private volatile @Nullable HandlerContext context;

  TrackingScope(String endpointName, @Nullable HandlerContext context, boolean isCacheable) {
    this.endpointName = endpointName;
    this.context = context;
    this.isCacheable = isCacheable;
  }

  static TrackingScope getCurrent() {
    return CURRENT.orElse(DETACHED);
  }

  static Runnable wrapTask(Runnable task) {
    if (!CURRENT.isBound()) {
      return task;
    }
    ScopedValue.Carrier binding = ScopedValue.where(CURRENT, CURRENT.get());
    return () -> binding.run(task);
  }

  static void updateCurrentContext(Consumer<HandlerContext> update) {
    InputMonitor.attributeOperation().updateContext(update);
  }

  /** Returns null once the run has ended. */
  @Nullable HandlerContext findContext() {
    return context;
  }

  /** Applies the non-blocking {@code update}, unless the run has ended. */
  synchronized void updateContext(Consumer<HandlerContext> update) {
    if (context != null) {
      update.accept(context);
    }
  }

  @Override
  public synchronized void close() {
    context = null;
  }
}
