package dev.pulsecache.spring;

import dev.pulsecache.spring.tracking.MissCause;
import dev.pulsecache.spring.tracking.ScopedTask;
import dev.pulsecache.spring.tracking.TrackingScope;
import java.time.Instant;
import java.util.concurrent.Executor;

/**
 * Declares the inputs of the {@link PulseCacheable} method that the current thread is running.
 * Every method is also valid outside one, and with the starter disabled, so shared code may call
 * it.
 */
public final class PulseCache {
  private PulseCache() {}

  /** Prevents caching of the current result and of everything derived from it. */
  public static void markUncacheable() {
    TrackingScope.attributeOperation().markUncacheable(MissCause.NONDETERMINISTIC);
  }

  /**
   * Expires the current result, and everything derived from it, at {@code instant}. Until then it
   * is served whatever a clock, a random number generator, a file or a feature flag would return.
   */
  public static void expireAt(Instant instant) {
    TrackingScope.attributeOperation().expireAt(instant);
  }

  /**
   * Returns an executor that attributes each task's queries and calls to its submitter. The JDK's
   * and Spring's executors do so without it.
   */
  public static Executor wrapExecutor(Executor executor) {
    return task -> executor.execute(ScopedTask.wrapTask(task));
  }

  /** Runs background work, such as a message listener, that no cacheable method waits for. */
  public static void runDetached(Runnable task) {
    ScopedTask.wrapTask(TrackingScope.DETACHED, task).run();
  }
}
