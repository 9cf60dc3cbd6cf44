package dev.pulsecache.spring;

import dev.pulsecache.postgres.Dependency;
import dev.pulsecache.runtime.handler.HandlerContext;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Declares the inputs of the {@link PulseCacheable} method that the current thread is running.
 * Every method is also valid outside one, and with the starter disabled, so shared code may call
 * it.
 */
public final class PulseCache {
  static final ScopedValue<List<Dependency>> DECLARED_DEPENDENCIES = ScopedValue.newInstance();

  private PulseCache() {}

  /** Runs {@code query}, whose JDBC statements must read only the rows of {@code dependency}. */
  public static <T extends @Nullable Object> T runQuery(Dependency dependency, Supplier<T> query) {
    return runQuery(List.of(dependency), query);
  }

  /** Runs {@code query}, whose JDBC statements must read only the rows of {@code dependencies}. */
  public static <T extends @Nullable Object> T runQuery(
      List<Dependency> dependencies, Supplier<T> query) {
    return ScopedValue.where(DECLARED_DEPENDENCIES, List.copyOf(dependencies)).call(query::get);
  }

  /** Prevents caching of the current result and of everything derived from it. */
  public static void markUncacheable() {
    TrackingScope.updateCurrentContext(HandlerContext::markUncacheable);
  }

  /** Expires the current result, and everything derived from it, at {@code instant}. */
  public static void expireAt(Instant instant) {
    TrackingScope.updateCurrentContext(context -> context.expireAt(instant));
  }

  /** Returns an executor that attributes each task's queries and calls to its submitter. */
  public static Executor wrapExecutor(Executor executor) {
    return task -> executor.execute(TrackingScope.wrapTask(task));
  }

  /** Runs background work, such as a message listener, that no cacheable method waits for. */
  public static void runDetached(Runnable task) {
    ScopedValue.where(TrackingScope.CURRENT, TrackingScope.DETACHED).run(task);
  }
}
