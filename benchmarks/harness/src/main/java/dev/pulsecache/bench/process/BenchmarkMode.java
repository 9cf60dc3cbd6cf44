package dev.pulsecache.bench.process;

import java.util.Locale;

/** How a benchmark cluster caches. */
public enum BenchmarkMode {
  /** The product. */
  STRICT,
  /** No caching and no bookkeeping. */
  OFF,
  /** Commit, acknowledge, then invalidate. Serves stale results. */
  ASYNC,
  /** A one-second time to live at every caller and no invalidation. Serves stale results. */
  TTL;

  public boolean isUnsafe() {
    return this == ASYNC || this == TTL;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
