package dev.pulsecache.postgres;

import dev.pulsecache.api.ServiceException;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Passes the write barrier for transactions. Thread-safe.
 *
 * <p>A transaction holds its row locks while it waits for the store, so the writers of one row
 * would wait for it one after another. Once the same keys have been written several times without a
 * pause, their block is shared: for {@link #JOIN_WINDOW_NS}, further transactions with those keys
 * join it without a store write. It is deleted when that window and all of them have ended.
 */
final class BlockWriter {
  /** Must be far below {@link BlockResolver#MIN_BLOCK_AGE_NS}. */
  static final long JOIN_WINDOW_NS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final long MAX_PAUSE_NS = TimeUnit.MILLISECONDS.toNanos(2);
  private static final int MIN_CONSECUTIVE_WRITE_COUNT = 4;
  private static final int MAX_SHARED_KEY_COUNT = 64;
  private static final int MAX_HISTORY_COUNT = 4096;

  private record KeySet(long sourceId, long serverId, List<Long> keys) {}

  /** The recent writes of one key set. Guarded by its own lock. */
  private static final class History {
    long lastWriteNs;
    int consecutiveWriteCount;
    @Nullable HeldBlock sharedBlock;
  }

  /** A block in the store, with a count of the reasons to keep it. */
  private final class HeldBlock {
    final Block block;
    final long requestedAtNs;
    final AtomicInteger referenceCount = new AtomicInteger(1);

    HeldBlock(Block block, long requestedAtNs) {
      this.block = block;
      this.requestedAtNs = requestedAtNs;
    }

    boolean tryJoin(long nowNs) {
      return nowNs - requestedAtNs < JOIN_WINDOW_NS
          && referenceCount.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
    }

    void release() {
      if (referenceCount.decrementAndGet() == 0) {
        resolver.deleteBlock(block);
      }
    }
  }

  private final StoreAccess store;
  private final SourceRegistry registry;
  private final BlockResolver resolver;
  private final ScheduledExecutorService executor;
  private final Map<KeySet, History> histories =
      Collections.synchronizedMap(
          new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true) {
            @Override
            protected boolean removeEldestEntry(Map.Entry<KeySet, History> eldest) {
              return size() > MAX_HISTORY_COUNT;
            }
          });

  BlockWriter(
      StoreAccess store,
      SourceRegistry registry,
      BlockResolver resolver,
      ScheduledExecutorService executor) {
    this.store = store;
    this.registry = registry;
    this.resolver = resolver;
    this.executor = executor;
  }

  /** Blocks the changed keys, and waits until no result derived from them is servable. */
  CommitBarrier passBarrier(Changes changes, long deadlineNs) {
    long clusterId =
        registry.registerServer(
            changes.sourceId(), changes.serverId(), changes.clusterId(), deadlineNs);
    if (changes.clusterId() != 0 && changes.clusterId() != clusterId) {
      throw new ServiceException(
          ServiceException.Kind.UNAVAILABLE, SourceRecord.describeOtherCluster());
    }
    History history =
        changes.keys().size() > MAX_SHARED_KEY_COUNT
            ? new History()
            : histories.computeIfAbsent(
                new KeySet(changes.sourceId(), changes.serverId(), changes.keys()),
                _ -> new History());
    HeldBlock block = acquireBlock(changes, history, deadlineNs);
    recordWrite(history);
    return new CommitBarrier(
        clusterId + ":" + changes.digest(),
        () ->
            resolver.hasEnded(
                changes.systemId(), changes.transactionId(), /* includesEarlier= */ false),
        () -> {
          recordWrite(history);
          block.release();
        });
  }

  private void recordWrite(History history) {
    synchronized (history) {
      history.lastWriteNs = store.getMonotonicNs();
    }
  }

  private HeldBlock acquireBlock(Changes changes, History history, long deadlineNs) {
    // The transaction had its id before this instant, on which BlockResolver relies.
    long nowNs = store.getMonotonicNs();
    boolean isShared;
    synchronized (history) {
      boolean isConsecutive = nowNs - changes.ageNs() - history.lastWriteNs < MAX_PAUSE_NS;
      history.consecutiveWriteCount =
          isConsecutive
              ? Math.min(history.consecutiveWriteCount + 1, MIN_CONSECUTIVE_WRITE_COUNT)
              : 1;
      if (history.sharedBlock != null && history.sharedBlock.tryJoin(nowNs)) {
        return history.sharedBlock;
      }
      isShared = history.consecutiveWriteCount == MIN_CONSECUTIVE_WRITE_COUNT;
    }
    var block =
        new Block(
            changes.sourceId(),
            UUID.randomUUID().toString(),
            changes.systemId(),
            isShared ? Block.SHARED : changes.transactionId());
    store.runCall(
        () -> store.createStore(deadlineNs).commitAsync(block.createInsertion(changes.keys())));
    var heldBlock = new HeldBlock(block, nowNs);
    if (isShared) {
      heldBlock.referenceCount.incrementAndGet();
      var _ = executor.schedule(heldBlock::release, JOIN_WINDOW_NS, TimeUnit.NANOSECONDS);
      synchronized (history) {
        history.sharedBlock = heldBlock;
      }
    }
    return heldBlock;
  }
}
