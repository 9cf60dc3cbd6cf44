package dev.pulsecache.postgres.barrier;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.pulsecache.api.ServiceException;
import dev.pulsecache.postgres.barrier.BlockWriter.Target;
import dev.pulsecache.postgres.store.SourceRegistry;
import dev.pulsecache.postgres.store.StoreAccess;
import dev.pulsecache.postgres.store.WriteIntent;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a {@link BlockGroup} open while commits are frequent enough to repay its three log entries.
 * Each group opens before the previous one closes. Thread-safe.
 */
final class GroupOpener {
  private static final long INTERVAL_NS = BlockWriter.JOIN_WINDOW_NS * 3 / 4;

  /** Per interval, which makes 100 commits a second. */
  private static final int MIN_COMMIT_COUNT = 15;

  private record Current(Target target, BlockGroup group) {}

  private final StoreAccess store;
  private final SourceRegistry registry;
  private final BlockResolver resolver;
  private final ScheduledExecutorService executor;

  @GuardedBy("this")
  private long intervalStartNs;

  @GuardedBy("this")
  private int commitCount;

  private volatile boolean isOpening;
  private volatile @Nullable Current current;

  GroupOpener(
      StoreAccess store,
      SourceRegistry registry,
      BlockResolver resolver,
      ScheduledExecutorService executor) {
    this.store = store;
    this.registry = registry;
    this.resolver = resolver;
    this.executor = executor;
    this.intervalStartNs = store.getMonotonicNs();
  }

  /**
   * Counts a commit, and returns the last group of {@code target}, which may have closed, or null.
   */
  @Nullable BlockGroup findGroup(Target target, long nowNs) {
    if (countCommit(nowNs)) {
      openGroup(target, nowNs);
    }
    Current last = current;
    return last != null && last.target.equals(target) ? last.group : null;
  }

  /** Returns whether to open a group. */
  private synchronized boolean countCommit(long nowNs) {
    commitCount++;
    long elapsedNs = nowNs - intervalStartNs;
    if (elapsedNs < INTERVAL_NS || isOpening) {
      return false;
    }
    isOpening = commitCount * INTERVAL_NS >= MIN_COMMIT_COUNT * elapsedNs;
    intervalStartNs = nowNs;
    commitCount = 0;
    return isOpening;
  }

  private void openGroup(Target target, long nowNs) {
    WriteIntent block = target.createBlock(WriteIntent.SHARED);
    var group = new BlockGroup(store, resolver, executor, block, nowNs);
    store.commitInBackground(
        block.createGroupOpening(),
        () -> {
          Thread.startVirtualThread(() -> publishGroup(target, group));
          long remainingNs = nowNs + BlockWriter.JOIN_WINDOW_NS - store.getMonotonicNs();
          var _ = executor.schedule((Runnable) group::close, remainingNs, TimeUnit.NANOSECONDS);
        },
        () -> {
          // The opening may have applied.
          var _ = group.close().thenRun(() -> isOpening = false);
        });
  }

  private void publishGroup(Target target, BlockGroup group) {
    try {
      registry.checkCluster(
          target.sourceId(),
          target.clusterId(),
          store.getMonotonicNs() + BlockWriter.JOIN_WINDOW_NS);
      current = new Current(target, group);
    } catch (ServiceException _) {
      // Commits log their own blocks, and report the failure.
    } finally {
      isOpening = false;
    }
  }
}
