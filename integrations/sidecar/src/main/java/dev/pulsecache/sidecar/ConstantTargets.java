package dev.pulsecache.sidecar;

import dev.pulsecache.api.Batch;
import dev.pulsecache.api.Key;
import dev.pulsecache.api.Row;
import dev.pulsecache.api.Scan;
import dev.pulsecache.api.ServiceException;
import dev.pulsecache.api.Table;
import dev.pulsecache.protocol.Clock;
import dev.pulsecache.protocol.UnsavedReason;
import dev.pulsecache.runtime.ServiceNode;
import dev.pulsecache.runtime.integration.ApplicationDownException;
import dev.pulsecache.runtime.integration.IntegrationContext;
import dev.pulsecache.sidecar.api.HttpMessage;
import dev.pulsecache.store.client.ReservedTables;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/**
 * Keeps the responses of a constant path out of every cache while a write to it may be running.
 * They depend on the store's rows for the path's hash bucket: a version, and one row per unfinished
 * write. Thread-safe.
 */
final class ConstantTargets {
  private static final int BUCKET_COUNT = 4096;

  /** For how long a write that got no response may still take effect. */
  private static final long MAX_WRITE_DURATION_MS = TimeUnit.MINUTES.toMillis(10);

  /** By service, bucket, the epoch millisecond until which a write may be running, and its id. */
  private static final Table<Long> WRITES =
      ReservedTables.declareTable(
          Table.of("pulse.constant_writes", Long.class).withPartitionParts(2));

  /** A bucket's last row has a random value, so that its rows never return to earlier bytes. */
  private static final long VERSION_PART = Long.MAX_VALUE;

  private static final int MAX_DELETED_ROW_COUNT = 100;

  private final ServiceNode node;
  private final Clock clock;
  private final String serviceName;

  // These take the place of the rows in a cluster without a store.
  private final AtomicInteger localWriteCount = new AtomicInteger();
  private volatile long localWriteEndMs;

  ConstantTargets(ServiceNode node, Clock clock, String serviceName) {
    this.clock = clock;
    this.node = node;
    this.serviceName = serviceName;
  }

  /** Must precede the request to the application. */
  void recordRead(IntegrationContext context, String target) {
    long nowMs = System.currentTimeMillis();
    try {
      if (hasStore()
          ? context
              .getStore()
              .scanPage(Scan.of(getPrefix(target), 2).withDescendingOrder())
              .rows()
              .stream()
              .anyMatch(row -> getEndMs(row) != VERSION_PART && getEndMs(row) > nowMs)
          : localWriteCount.get() > 0 || localWriteEndMs > nowMs) {
        context.markUnsaved(UnsavedReason.WRITE_IN_PROGRESS);
      }
    } catch (ServiceException _) {
      context.markUnsaved(UnsavedReason.STORE_UNAVAILABLE);
    }
  }

  /** Without a store, a write reaches only this instance's responses. */
  boolean hasStore() {
    return node.getConfig().store().shardCount() > 0;
  }

  /** Returns the result of {@code write} once no earlier response for {@code target} is served. */
  HttpMessage runWrite(IntegrationContext context, String target, Supplier<HttpMessage> write) {
    long endMs = System.currentTimeMillis() + MAX_WRITE_DURATION_MS;
    Key<Long> writeKey =
        WRITES.getKey(serviceName, getBucket(target), endMs, "" + UUID.randomUUID());
    if (hasStore()) {
      addWrite(writeKey, target);
    } else {
      localWriteCount.incrementAndGet();
      node.clearCache(_ -> true).thenCompose(_ -> node.awaitRevocations()).join();
    }
    boolean hasEnded = true;
    try {
      if (clock.getMonotonicNs() >= context.getDeadlineNs()) {
        throw new ServiceException(
            ServiceException.Kind.UNAVAILABLE, "the deadline passed before the write started");
      }
      hasEnded = false;
      HttpMessage response = write.get();
      hasEnded = true;
      return response;
    } catch (ApplicationDownException e) {
      hasEnded = true;
      throw e;
    } finally {
      finishWrite(writeKey, hasEnded);
    }
  }

  /** Uses a detached context, so that a refusal of the write itself still means "no effect". */
  private void addWrite(Key<Long> writeKey, String target) {
    long nowMs = System.currentTimeMillis();
    var store = node.createDetachedContext().getStore();
    try {
      var batch = new Batch();
      store.scanPage(Scan.of(getPrefix(target), MAX_DELETED_ROW_COUNT)).rows().stream()
          .filter(row -> getEndMs(row) <= nowMs)
          .map(Row::key)
          .forEach(batch::delete);
      store.commit(
          batch
              .put(writeKey, 0L)
              .put(
                  WRITES.getKey(serviceName, getBucket(target), VERSION_PART, ""),
                  ThreadLocalRandom.current().nextLong()));
    } catch (ServiceException e) {
      throw new ServiceException(
          ServiceException.Kind.UNAVAILABLE,
          "the responses of the constant path could not be dropped: " + e.getMessage());
    }
  }

  private void finishWrite(Key<Long> writeKey, boolean hasEnded) {
    if (!hasStore()) {
      if (!hasEnded) {
        localWriteEndMs = System.currentTimeMillis() + MAX_WRITE_DURATION_MS;
      }
      localWriteCount.decrementAndGet();
    } else if (hasEnded) {
      try {
        node.createDetachedContext().getStore().delete(writeKey);
      } catch (ServiceException _) {
        // The row only prevents hits, until it expires.
      }
    }
  }

  private static long getEndMs(Row<Long> row) {
    return (Long) row.key().getParts().get(2);
  }

  private Key<Long> getPrefix(String target) {
    return WRITES.getKey(serviceName, getBucket(target));
  }

  private static int getBucket(String target) {
    return Math.floorMod(PathPatterns.normalizePath(target).hashCode(), BUCKET_COUNT);
  }
}
