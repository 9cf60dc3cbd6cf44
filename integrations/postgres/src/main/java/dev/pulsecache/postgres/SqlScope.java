package dev.pulsecache.postgres;

import dev.pulsecache.api.ReadContext;
import dev.pulsecache.protocol.UnsavedReason;
import org.jspecify.annotations.Nullable;

/** Tells a tracked connection for which handler run a thread works. */
@FunctionalInterface
public interface SqlScope {
  /**
   * Returns the run whose result may depend on the current JDBC call, or null. It is called on the
   * executing thread, before each statement and after each failure.
   */
  @Nullable ReadContext findContext();

  /** Observes that the run was marked as uncacheable. */
  default void reportUncacheable(UnsavedReason reason, String detail) {}
}
