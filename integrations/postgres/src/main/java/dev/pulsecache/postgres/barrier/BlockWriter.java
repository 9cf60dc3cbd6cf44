package dev.pulsecache.postgres.barrier;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.pulsecache.api.Batch;
import dev.pulsecache.api.ServiceException;
import dev.pulsecache.postgres.CommitBarrier;
import dev.pulsecache.postgres.store.SourceRecord;
import dev.pulsecache.postgres.store.SourceRegistry;
import dev.pulsecache.postgres.store.StoreAccess;
import dev.pulsecache.postgres.store.WriteIntent;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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
 *
 * <p>Any other transaction joins the open {@link BlockGroup}, or else logs a block of its own.
 */
public final class BlockWriter {
  /** Must be far below {@link BlockResolver#MIN_BLOCK_AGE_NS}. */
  static final long JOIN_WINDOW_NS = TimeUnit.MILLISECONDS.toNanos(200);

  private static final long MAX_PAUSE_NS = TimeUnit.MILLISECONDS.toNanos(2);

  /** Shorter runs occur by chance on a row that is worth caching between its writes. */
  private static final int MIN_CONSECUTIVE_WRITE_COUNT = 16;

  private static final int MAX_SHARED_KEY_COUNT = 64;
  private static final int MAX_HISTORY_COUNT = 4096;

  /**
   * Where the blocks of a database go.
   *
   * @param attachmentId identifies the cluster and the server, or is empty if that is unknown
   */
  public record Target(String attachmentId, long clusterId, long sourceId, long systemId) {
    WriteIntent createBlock(long transactionId) {
      return WriteIntent.create(sourceId, systemId, transactionId);
    }
  }

  /** The recent writes of one list of keys. */
  private static final class History {
    volatile long lastWriteNs;
    volatile @Nullable HeldBlock sharedBlock;

    @GuardedBy("this")
    private int consecutiveWriteCount;

    /**
     * Counts a transaction that began at {@code startNs}, and returns whether to share its block.
     */
    synchronized boolean countWrite(long startNs) {
      boolean isConsecutive = startNs - lastWriteNs < MAX_PAUSE_NS;
      consecutiveWriteCount =
          isConsecutive ? Math.min(consecutiveWriteCount + 1, MIN_CONSECUTIVE_WRITE_COUNT) : 1;
      return consecutiveWriteCount == MIN_CONSECUTIVE_WRITE_COUNT;
    }
  }

  /** A block in the store, with a count of the reasons to keep it. */
  private final class HeldBlock {
    final WriteIntent block;
    final long clusterId;
    final long requestedAtNs;
    final AtomicInteger referenceCount = new AtomicInteger(1);

    HeldBlock(WriteIntent block, long clusterId, long requestedAtNs) {
      this.block = block;
      this.clusterId = clusterId;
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
  private final GroupOpener groups;
  private final Map<List<Long>, History> histories =
      Collections.synchronizedMap(
          new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true) {
            @Override
            protected boolean removeEldestEntry(Map.Entry<List<Long>, History> eldest) {
              return size() > MAX_HISTORY_COUNT;
            }
          });

  private volatile @Nullable Target lastTarget;

  public BlockWriter(
      StoreAccess store,
      SourceRegistry registry,
      BlockResolver resolver,
      ScheduledExecutorService executor) {
    this.store = store;
    this.registry = registry;
    this.resolver = resolver;
    this.executor = executor;
    this.groups = new GroupOpener(store, registry, resolver, executor);
  }

  /** Returns the last registered target if it has this identity, or null. */
  public @Nullable Target findTarget(String attachmentId) {
    Target target = lastTarget;
    return target != null
            && !attachmentId.isEmpty()
            && target.attachmentId.equals(attachmentId)
            && registry.isRegistered(target.sourceId, target.clusterId)
        ? target
        : null;
  }

  /** Throws {@link ServiceException} if the database is attached to another cluster. */
  public Target registerTarget(String attachmentId, Changes changes, long deadlineNs) {
    long clusterId =
        registry.registerServer(
            changes.sourceId(),
            changes.serverId(),
            changes.systemId(),
            changes.clusterId(),
            deadlineNs);
    if (changes.clusterId() != 0 && changes.clusterId() != clusterId) {
      throw new ServiceException(
          ServiceException.Kind.UNAVAILABLE, SourceRecord.describeOtherCluster());
    }
    var target = new Target(attachmentId, clusterId, changes.sourceId(), changes.systemId());
    lastTarget = target;
    return target;
  }

  /** Blocks the changed keys, and waits until no result derived from them is servable. */
  public CommitBarrier passBarrier(
      Target target, Changes.Transaction transaction, long deadlineNs) {
    History history =
        transaction.keys().size() > MAX_SHARED_KEY_COUNT
            ? new History()
            : histories.computeIfAbsent(transaction.keys(), _ -> new History());
    long nowNs = store.getMonotonicNs();
    HeldBlock sharedBlock = history.sharedBlock;
    // The transaction had its id before this instant, on which BlockResolver relies.
    if (sharedBlock != null
        && sharedBlock.clusterId == target.clusterId
        && sharedBlock.tryJoin(nowNs)) {
      return createBarrier(target, transaction, history, sharedBlock::release);
    }
    boolean isShared = history.countWrite(nowNs - transaction.ageNs());
    BlockGroup group = isShared ? null : groups.findGroup(target, nowNs);
    Runnable memberRelease =
        group == null ? null : group.tryPassBarrier(transaction.keys(), deadlineNs);
    if (memberRelease != null) {
      return createBarrier(target, transaction, history, memberRelease);
    }
    WriteIntent block = target.createBlock(isShared ? WriteIntent.SHARED : transaction.id());
    insertBlock(block, transaction.keys(), deadlineNs);
    try {
      registry.checkCluster(target.sourceId, target.clusterId, deadlineNs);
    } catch (ServiceException e) {
      resolver.deleteBlock(block);
      throw e;
    }
    var heldBlock = new HeldBlock(block, target.clusterId, nowNs);
    if (isShared) {
      heldBlock.referenceCount.incrementAndGet();
      var _ = executor.schedule(heldBlock::release, JOIN_WINDOW_NS, TimeUnit.NANOSECONDS);
      history.sharedBlock = heldBlock;
    }
    return createBarrier(target, transaction, history, heldBlock::release);
  }

  /** Waits until no result that was derived from the database before this call is servable. */
  public void invalidateDatabase(long sourceId, long deadlineNs) {
    WriteIntent block = WriteIntent.create(sourceId, WriteIntent.NO_SERVER, WriteIntent.SHARED);
    insertBlock(block, List.of(WriteIntent.SCHEMA_KEY), deadlineNs);
    resolver.deleteBlock(block);
  }

  private void insertBlock(WriteIntent block, List<Long> keys, long deadlineNs) {
    store.runBarrier(
        keys,
        () -> store.createStore(deadlineNs).commitAsync(block.addInsertion(new Batch(), keys)),
        () -> resolver.deleteBlock(block));
  }

  private CommitBarrier createBarrier(
      Target target, Changes.Transaction transaction, History history, Runnable releaseAction) {
    history.lastWriteNs = store.getMonotonicNs();
    return new CommitBarrier(
        transaction.formatReceipt(target.clusterId),
        () -> resolver.hasEnded(target.systemId, transaction),
        () -> {
          history.lastWriteNs = store.getMonotonicNs();
          releaseAction.run();
        });
  }
}
