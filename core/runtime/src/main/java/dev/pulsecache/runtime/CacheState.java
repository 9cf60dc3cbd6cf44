package dev.pulsecache.runtime;

import dev.pulsecache.config.CacheModes;
import java.util.Set;

/** What restricts an instance's caching besides the cluster file. */
public record CacheState(CacheModes overrides, Set<String> failedEndpoints) {}
