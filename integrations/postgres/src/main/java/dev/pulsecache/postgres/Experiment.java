package dev.pulsecache.postgres;

import org.jspecify.annotations.Nullable;

/** Variants that EntityBenchmark compares in one process. */
enum Experiment {
  NONE,
  SERVER_KEYS,
  SESSION_QUERY,
  NO_TEXT_CACHE,
  READ_ONLY_COMMIT_QUERY,
  BATCHED_GRANTS,
  CHECK_PER_TRANSACTION,
  CHANGES_QUERY,
  KEYS_WITH_UPDATE,
  BATCHED_DELETIONS,
  SHARED_BARRIER;

  static volatile Experiment current = NONE;
  static final ThreadLocal<@Nullable String> changedKeys = new ThreadLocal<>();

  boolean isOn() {
    return current == this;
  }
}
