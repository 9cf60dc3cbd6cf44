package dev.pulsecache.protocol.manager;

import org.jspecify.annotations.Nullable;

/**
 * Moves the dependents of a closed or closing link to other links, so that a failure revokes only
 * the results whose inputs changed. Store keys are reclaimed in bulk, and other calls are sent
 * again. What has not moved is suspended near the end of the link's lease (R20), and revoked after
 * the retention time.
 *
 * <p>An open link migrates in two rounds, like the memory of a running virtual machine. During the
 * first, its grantor still serves new calls, so only the paced resends reach the cold successors.
 * The second moves the entries that were added meanwhile.
 */
final class Migration {
  /** The time in which the first round should finish, and that of the second. */
  private static final long FIRST_ROUND_TARGET_NS = 5_000_000_000L;

  private static final long SECOND_ROUND_TARGET_NS = 2_000_000_000L;

  /** Leaves time for the second round before a draining grantor revokes its results. */
  private static final long FIRST_ROUND_TIMEOUT_NS = 9_000_000_000L;

  private final CacheManager manager;
  private final HolderLink link;
  private final long startNs;
  private final CallResender resender;
  private final @Nullable KeyReclaimer reclaimer;

  /** If not null, when an open link gives up its remaining entries. */
  private @Nullable Long releaseNs;

  private boolean isSecondRoundPending;
  private boolean isStarted;
  private boolean isStopped;

  Migration(CacheManager manager, HolderLink link) {
    this.manager = manager;
    this.link = link;
    this.startNs = manager.clock.getMonotonicNs();
    this.resender = new CallResender(manager, link, this);
    this.reclaimer =
        link.group.leaderRead == null ? null : new KeyReclaimer(manager, link, this, resender);
    this.isSecondRoundPending = reclaimer == null && link.acceptsEntries();
    manager.migrations.add(this);
    // Earlier invalidations name the entries by their present link.
    link.tasks.runAfterEarlierTasks(this::start);
  }

  private void start() {
    isStarted = true;
    if (reclaimer == null) {
      resendEntries(FIRST_ROUND_TARGET_NS);
    }
  }

  private void resendEntries(long targetDurationNs) {
    resender.setEntries(link.entriesByGrantId.keySet().toLongArray(), targetDurationNs);
  }

  void limitDuration(long durationNs) {
    releaseNs = manager.clock.getMonotonicNs() + durationNs;
  }

  boolean hasDurationLimit() {
    return releaseNs != null;
  }

  /** A closed link suspends its entries instead. */
  private boolean isReleaseDue() {
    return releaseNs != null
        && !link.isClosed
        && (manager.clock.getMonotonicNs() >= releaseNs || isServiceUnavailable());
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
    long elapsedNs = manager.clock.getMonotonicNs() - startNs;
    if (isSecondRoundPending
        && (resender.isDone() || !link.acceptsEntries() || elapsedNs >= FIRST_ROUND_TIMEOUT_NS)) {
      isSecondRoundPending = false;
      link.stopAcceptingEntries();
      resendEntries(SECOND_ROUND_TARGET_NS);
      return true;
    }
    if ((resender.isDone() && (reclaimer == null || reclaimer.isDone()))
        || isReleaseDue()
        || elapsedNs >= manager.retentionNs) {
      link.releaseEntries();
    }
    return hasMoreWork;
  }
}
