package dev.pulsecache.sidecar;

import dev.pulsecache.api.Key;
import dev.pulsecache.api.ServiceException;
import dev.pulsecache.api.Table;
import dev.pulsecache.protocol.UnsavedReason;
import dev.pulsecache.runtime.ServiceNode;
import dev.pulsecache.runtime.integration.IntegrationContext;
import java.util.UUID;

/**
 * Makes a write to a constant path invalidate that path's responses at every instance: they depend
 * on a store row, one per hash bucket of paths, that the write changes. Thread-safe.
 */
record ConstantTargets(ServiceNode node, String serviceName) {
  private static final int BUCKET_COUNT = 4096;
  private static final Table<String> VERSIONS = Table.of("pulse.constant_paths", String.class);

  /** Must precede the request to the application. */
  void recordRead(IntegrationContext context, String target) {
    if (hasStore()) {
      try {
        var _ = context.getStore().get(getVersionKey(target));
      } catch (ServiceException _) {
        context.markUnsaved(UnsavedReason.STORE_UNAVAILABLE);
      }
    }
  }

  /** Without a store, a write reaches only this instance's responses. */
  boolean hasStore() {
    return node.getConfig().store().shardCount() > 0;
  }

  /** Blocks until no earlier response for the path of {@code target} is served. */
  void dropResponses(String target) {
    if (hasStore()) {
      // A new context, because the write may have used up its deadline.
      node.createDetachedContext()
          .getStore()
          .put(getVersionKey(target), UUID.randomUUID().toString());
    } else {
      node.clearCache(_ -> true).join();
    }
  }

  private Key<String> getVersionKey(String target) {
    return VERSIONS.getKey(
        serviceName, Math.floorMod(PathPatterns.normalizePath(target).hashCode(), BUCKET_COUNT));
  }
}
