package dev.pulsecache.protocol.manager;

import static java.util.Objects.requireNonNull;

import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.RequestKind;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A holder's links to one service instance, or to the replicas of one shard, over time. */
final class LinkGroup {
  /** A read that only the shard's leader answers, or null for a service instance. */
  final @Nullable CallKey leaderRead;

  final List<HolderLink> links = new ArrayList<>(1);

  private final CacheManager manager;

  /** The links that were retired recently, each with the time when its leases no longer matter. */
  private final Long2LongLinkedOpenHashMap expiriesByRetiredId = new Long2LongLinkedOpenHashMap(0);

  private boolean isSearching;
  private boolean isLeaving;
  private long nextSearchNs;
  private long searchEndNs = Long.MIN_VALUE;

  LinkGroup(CacheManager manager, @Nullable CallKey leaderRead) {
    this.manager = manager;
    this.leaderRead = leaderRead;
  }

  /** R18: tells the grantor, or the next one, that nothing from {@code link} is servable. */
  void retireLink(HolderLink link, long nowNs) {
    expiriesByRetiredId.put(
        link.publicId, nowNs + manager.retentionNs + 2 * link.lease.getDurationNs());
    for (HolderLink other : links) {
      other.reportRetiredLinks(new long[] {link.publicId});
    }
  }

  long[] getRetiredIds() {
    return expiriesByRetiredId.keySet().toLongArray();
  }

  /** Returns whether the group still has a link, or a retirement to report. */
  boolean tick(long nowNs) {
    expiriesByRetiredId.values().removeIf((long expiryNs) -> nowNs > expiryNs);
    if (nowNs < searchEndNs && nowNs >= nextSearchNs) {
      if (links.stream().anyMatch(link -> link.lease.getState() == HolderLease.State.CURRENT)) {
        searchEndNs = Long.MIN_VALUE;
      } else {
        sendLeaderRead();
      }
    }
    return !links.isEmpty() || !expiriesByRetiredId.isEmpty();
  }

  /**
   * Makes sure that an idle holder also obtains a lease from the shard's present leader. The read
   * is repeated until a link is current, or for the retention time.
   */
  void searchLeader() {
    if (leaderRead != null && !isLeaving) {
      nextSearchNs = manager.clock.getMonotonicNs();
      searchEndNs = nextSearchNs + manager.settings.getRetentionNs();
      sendLeaderRead();
    }
  }

  private void sendLeaderRead() {
    if (!isSearching) {
      isSearching = true;
      nextSearchNs = manager.clock.getMonotonicNs() + manager.settings.leaseIntervalNs() / 2;
      manager.resend(requireNonNull(leaderRead), 0, _ -> isSearching = false, () -> {});
    }
  }

  /** Closes every link without a search, whose read would register another one (R10). */
  void closeLinks() {
    isLeaving = true;
    searchEndNs = Long.MIN_VALUE;
    links.stream()
        .filter(link -> !link.isClosed)
        .toList()
        .forEach(link -> link.close("the instance has drained"));
  }

  /**
   * Probes the leader, which refuses during a handover. Its answer makes the link report the
   * retired ones, and a second answer shows that the report has arrived.
   */
  CompletableFuture<Boolean> confirmRetirement() {
    return probeLeader()
        .thenCompose(
            isAnswered -> isAnswered ? probeLeader() : CompletableFuture.completedFuture(false));
  }

  private CompletableFuture<Boolean> probeLeader() {
    var isAnswered = new CompletableFuture<Boolean>();
    manager.resend(
        requireNonNull(leaderRead),
        0,
        RequestKind.READ_UNCACHED,
        outcome -> isAnswered.complete(outcome.status().isCacheable()),
        () -> {});
    return isAnswered;
  }

  /** Returns a link on which the entries of {@code link} can be reclaimed, or null (R17). */
  @Nullable HolderLink findSuccessor(HolderLink link) {
    for (HolderLink other : links) {
      if (!other.equals(link) && !other.isClosed && other.canSucceed(link)) {
        return other;
      }
    }
    return null;
  }

  /** Closes the links to deposed leaders, once {@code link} has a lease from a later one. */
  void closeSupersededLinks(HolderLink link) {
    for (HolderLink other : links) {
      if (!other.isClosed && link.lease.isOfLaterTerm(other.lease)) {
        other.close("a later term has begun");
      }
    }
  }
}
