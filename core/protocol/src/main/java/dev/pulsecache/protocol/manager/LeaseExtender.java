package dev.pulsecache.protocol.manager;

import static java.util.Objects.requireNonNull;

import dev.pulsecache.protocol.ClusterVersion;
import dev.pulsecache.protocol.Frame;
import org.jspecify.annotations.Nullable;

/**
 * R25: asks a shard's new leader to extend the lease of a closed link, so that its entries keep
 * hitting while they are reclaimed. That takes seconds with large caches, and this takes one round
 * trip. See journal/lease-extension.md.
 *
 * <p>The new leader delays all writes until the link is retired or the extension has passed. An
 * earlier leader may have written a key of the link without its acknowledgement, but only after the
 * link's deadline. So the entries still hold if the new leader's log ends before that deadline.
 */
final class LeaseExtender {
  private final CacheManager manager;
  private final HolderLink link;

  /** The link on which the last request was sent. */
  private @Nullable HolderLink successor;

  private long requestedDeadlineNs = Deadlines.EXPIRED;
  private boolean isRefused;

  LeaseExtender(CacheManager manager, HolderLink link) {
    this.manager = manager;
    this.link = link;
  }

  /** Returns whether an extension may still come, so that a lapse must not retire the link. */
  boolean isExtensionPossible() {
    return !isRefused
        && link.isClosed
        && !link.isRetired
        && link.lease.getState() == HolderLease.State.RECOVERING;
  }

  /** Asks for the deadline of each new lease of the successor. */
  void advance() {
    HolderLink target = isExtensionPossible() ? link.group.findSuccessor(link) : null;
    if (target == null) {
      return;
    }
    long deadlineNs = target.lease.deadlines.getNs(0);
    long round = target.lease.deadlines.rounds[0];
    if (!target.lease.isOfLaterTerm(link.lease) || !target.supportsVersion(ClusterVersion.V2)) {
      isRefused = true;
    } else if (!target.equals(successor) || deadlineNs > requestedDeadlineNs) {
      successor = target;
      requestedDeadlineNs = deadlineNs;
      target.sendExtend(
          new Frame.Extend(link.publicId, requireNonNull(link.lease.getPosition())),
          answer -> handleAnswer(answer, deadlineNs, round));
    }
  }

  private void handleAnswer(Frame.Extended answer, long deadlineNs, long round) {
    double rate = 1 - manager.settings.maxClockDrift();
    long lastProposalNs = manager.clock.getMonotonicNs() - (long) (answer.silenceNs() * rate);
    isRefused |= !answer.isGranted() || lastProposalNs >= link.lease.deadlines.getNs(0);
    if (isExtensionPossible()) {
      link.lease.applyExtension(deadlineNs, round);
      manager.requestLeaseRenewal();
    }
  }
}
