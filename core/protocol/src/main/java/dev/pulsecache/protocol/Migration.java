package dev.pulsecache.protocol;

import org.jspecify.annotations.Nullable;

/**
 * Moves the dependents of one link's entries to other links, so that a failure revokes only the
 * results whose inputs changed. Store keys are reclaimed in bulk, and other calls are sent again.
 * What remains when the link's lease runs out is revoked (R9).
 */
final class Migration {
  private final CacheManager manager;
  private final HolderLink link;
  private final int clearCount;
  private final EntryReplacer replacer;
  private final @Nullable KeyReclaimer reclaimer;
  private boolean isStarted;
  private boolean isStopped;

  Migration(CacheManager manager, HolderLink link) {
    this.manager = manager;
    this.link = link;
    this.clearCount = manager.getClearCount();
    this.replacer = new EntryReplacer(manager, link, this);
    this.reclaimer =
        link.group.leaderRead == null ? null : new KeyReclaimer(manager, link, this, replacer);
    manager.migrations.add(this);
    // Earlier invalidations and clears name the entries by their present link.
    manager.work.runAfterEarlierTasks(this::start);
  }

  private void start() {
    isStarted = true;
    if (reclaimer == null) {
      replacer.addEntries(link.entriesByGrantId.keySet().toLongArray());
    }
  }

  void stop() {
    isStopped = true;
  }

  /** Returns whether entries may still move. One that a clear has named must not. */
  boolean isActive() {
    return !isStopped && clearCount == manager.getClearCount();
  }

  boolean isStopped() {
    return isStopped;
  }

  /** Takes the steps that are possible now. Returns whether the next slice can take more. */
  boolean advance() {
    if (!isStarted || isStopped) {
      return false;
    }
    boolean hasMoreWork = false;
    if (isActive()) {
      if (reclaimer != null) {
        reclaimer.advance();
      }
      hasMoreWork = replacer.advance();
    }
    boolean isDone = replacer.isDone() && (reclaimer == null || reclaimer.isDone());
    if (link.isEnding() && (isDone || !isActive())) {
      link.releaseEntries();
    }
    return hasMoreWork;
  }
}
