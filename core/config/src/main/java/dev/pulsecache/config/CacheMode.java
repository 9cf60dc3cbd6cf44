package dev.pulsecache.config;

/** How an endpoint uses the cache. Each mode caches less than the one before it. */
public enum CacheMode {
  ON,
  /** Every call runs its handler. The result is tracked, and only compared with the next one. */
  SHADOW,
  /** No caching and no bookkeeping. */
  OFF
}
