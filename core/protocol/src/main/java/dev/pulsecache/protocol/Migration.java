package dev.pulsecache.protocol;

import org.jspecify.annotations.Nullable;

/**
 * Moves the dependents of a closed or closing link to other links, so that a failure revokes only
 * the results whose inputs changed. Store keys are reclaimed in bulk, and other calls are sent
 * again. What has not moved is suspended near the end of the link's lease (R20), and revoked after
 * the retention time.
 */
final class Migration {
  private final Clock clock;
  private final HolderLink link;
  private final long endNs;
  private final CallResender resender;
  private final @Nullable KeyReclaimer reclaimer;
  private boolean isStarted;
  private boolean isStopped;

  Migration(CacheManager manager, HolderLink link) {
    this.clock = manager.clock;
    this.link = link;
    this.endNs = clock.getMonotonicNs() + manager.retentionNs;
    this.resender = new CallResender(manager, link, this);
    this.reclaimer =
        link.group.leaderRead == null ? null : new KeyReclaimer(manager, link, this, resender);
    manager.migrations.add(this);
    // Earlier invalidations name the entries by their present link.
    link.tasks.runAfterEarlierTasks(this::start);
  }

  private void start() {
    isStarted = true;
    if (reclaimer == null) {
      resender.addEntries(link.entriesByGrantId.keySet().toLongArray());
    }
  }

  void stop() {
    isStopped = true;
  }

  boolean isStopped() {
    return isStopped;
  }

  /** Returns whether no other instance is left, so that nothing will move before the deadline. */
  boolean isServiceUnavailable() {
    return reclaimer == null && resender.isCalleeUnavailable();
  }

  /** Takes the steps that are possible now. Returns whether the next slice can take more. */
  boolean advance() {
    if (!isStarted || isStopped) {
      return false;
    }
    if (reclaimer != null) {
      reclaimer.advance();
    }
    boolean hasMoreWork = resender.advance();
    if ((resender.isDone() && (reclaimer == null || reclaimer.isDone()))
        || clock.getMonotonicNs() >= endNs) {
      link.releaseEntries();
    }
    return hasMoreWork;
  }
}
