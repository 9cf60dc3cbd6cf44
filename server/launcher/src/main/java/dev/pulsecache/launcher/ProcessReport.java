package dev.pulsecache.launcher;

import org.jspecify.annotations.Nullable;

/**
 * What a process reports about itself at {@link #PATH} on its admin server.
 *
 * @param waitingForCacheState whether an instance caches nothing because it has not read the cache
 *     overrides from the store; null from an earlier release
 */
public record ProcessReport(
    String id, long pid, boolean ready, boolean leader, @Nullable Boolean waitingForCacheState) {
  public static final String PATH = "/status";
}
