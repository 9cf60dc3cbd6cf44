package dev.pulsecache.protocol.manager;

import dev.pulsecache.protocol.Frame;
import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * R24: confirms that the invalidations and suspensions of one link have taken effect at every level
 * above it.
 *
 * <p>A fence covers one height, and its holder waits only for fences of greater heights, so
 * services that call each other in a cycle do not deadlock. A closed link, or one of cluster
 * version 1, confirms nothing; its grantors wait for the lease instead.
 */
final class LinkFences {
  /** The listeners of a height wait for its latest fence, which covers the earlier ones. */
  private static final class PendingFence {
    final List<Runnable> listeners = new ArrayList<>();
    long id;
  }

  private final GrantorLink link;
  private final Int2ObjectMap<PendingFence> fencesByHeight = new Int2ObjectArrayMap<>();

  /**
   * Bit h is set if a grant of height h may have been invalidated or suspended after its last
   * fence.
   */
  private int unfencedHeightMask;

  private long lastFenceId;

  LinkFences(GrantorLink link) {
    this.link = link;
  }

  /**
   * Runs {@code onConfirmed} when no holder, at any level, serves a result from {@code minHeight}
   * upwards that has been revoked or suspended so far. It may never run.
   */
  static void awaitHolders(Manager manager, int minHeight, Runnable onConfirmed) {
    long nowNs = manager.clock.getMonotonicNs();
    var pendingCount = new AtomicInteger(1);
    Runnable countDown =
        () -> {
          if (pendingCount.decrementAndGet() == 0) {
            onConfirmed.run();
          }
        };
    for (GrantorLink link : manager.grantor.links.values()) {
      if (link.mayBeServed(nowNs)) {
        for (int height = minHeight; height < Deadlines.HEIGHT_COUNT; height++) {
          if (link.fences.tryAddListener(height, countDown, nowNs)) {
            pendingCount.incrementAndGet();
          }
        }
      }
    }
    countDown.run();
  }

  /** Call it for each invalidation and suspension, also if the link is closed. */
  void recordChange() {
    unfencedHeightMask = link.sentLimits.heightMask;
  }

  /** Returns false if every change at {@code height} is confirmed. */
  private boolean tryAddListener(int height, Runnable listener, long nowNs) {
    if ((unfencedHeightMask & (1 << height)) != 0 || link.hasSecondaryLease(height, nowNs)) {
      unfencedHeightMask &= ~(1 << height);
      fencesByHeight.computeIfAbsent(height, _ -> new PendingFence()).id = ++lastFenceId;
      link.sendFence(new Frame.Fence(lastFenceId, height));
    }
    PendingFence fence = fencesByHeight.get(height);
    return fence != null && fence.listeners.add(listener);
  }

  void handleAck(Frame.FenceAck ack) {
    PendingFence fence = fencesByHeight.get(ack.height());
    if (fence != null && fence.id == ack.fenceId()) {
      fencesByHeight.remove(ack.height());
      fence.listeners.forEach(Runnable::run);
    }
  }
}
