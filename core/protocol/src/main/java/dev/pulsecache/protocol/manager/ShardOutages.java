package dev.pulsecache.protocol.manager;

import dev.pulsecache.protocol.LeaseSettings;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * R9, R23: decides how far a holder lets the outage of shards affect results that do not depend on
 * them. Confined to the manager's thread.
 *
 * <p>Among many shards, some leader is late most of the time, and most results do not depend on it.
 * Such an outage is <em>narrow</em>: its entries are suspended, and only the calls for its keys
 * wait. A <em>wide</em> outage, such as that of a zone, is announced, so that reads wait at every
 * level. See journal/narrow-shard-outages.md.
 *
 * <p>A suspension visits every result that depends on the link, at every level, and its resumption
 * does so again. In a wide outage with large caches, that work saturates the hosts just when the
 * new leaders need them, and it preserves few hits. The holder then lets its leases lapse, which
 * costs one frame per link. See journal/failover-without-suspension.md.
 */
final class ShardOutages {
  private static final int DEFAULT_MIN_ENTRY_COUNT = 4096;

  /** The lapse ends earlier than the wait of reads (R23), so unrelated reads need not miss. */
  static final long MAX_LAPSE_NS = LeaseSettings.SHARD_OUTAGE_TIMEOUT_NS / 4 * 3;

  /** An outage of one in this many shards affects about half of the results with ten keys. */
  private static final int WIDE_SHARE_DIVISOR = 16;

  int minLapseEntryCount = DEFAULT_MIN_ENTRY_COUNT;
  int shardCount = 1;

  private final Collection<HolderLink> links;

  /** The links of a wide outage. Each stays one until it has recovered, also after the others. */
  private final Set<HolderLink> wideLinks = new HashSet<>();

  private long lastWideOutageNs = Long.MIN_VALUE;

  ShardOutages(Collection<HolderLink> links) {
    this.links = links;
  }

  /** Call it at each scan of the links. */
  void classifyLinks(long nowNs) {
    wideLinks.removeIf(link -> !link.isShardAwaited(nowNs));
    List<HolderLink> awaitedLinks =
        links.stream().filter(link -> link.isShardAwaited(nowNs)).toList();
    if (isWideShare(awaitedLinks.size())) {
      wideLinks.addAll(awaitedLinks);
      lastWideOutageNs = nowNs;
    }
  }

  /** Returns whether an outage of the store link {@code link} may delay unrelated results. */
  boolean isWide(HolderLink link) {
    return isWideShare(1) || wideLinks.contains(link);
  }

  /**
   * Returns whether every outage would be wide, or one has occurred within {@code retentionNs}.
   * Links of the failed zone may then still hold back the secondary limits at any level (R26).
   */
  boolean hasRecentWideOutage(long nowNs, long retentionNs) {
    return isWideShare(1) || lastWideOutageNs > nowNs - retentionNs;
  }

  private boolean isWideShare(int linkCount) {
    return linkCount * WIDE_SHARE_DIVISOR >= shardCount;
  }

  /**
   * Returns whether the overdue store links have at least {@link #minLapseEntryCount} entries. If
   * no other shard answers either, the fault is probably this holder's own, and must not stop all
   * hits of its callers.
   */
  boolean prefersLapse() {
    long overdueEntryCount = 0;
    LinkGroup firstShard = null;
    boolean hasSeveralShards = false;
    boolean hasCurrentShard = false;
    for (HolderLink link : links) {
      if (link.group.leaderRead != null) {
        firstShard = firstShard == null ? link.group : firstShard;
        hasSeveralShards |= !link.group.equals(firstShard);
        hasCurrentShard |= link.lease.getState() == HolderLease.State.CURRENT;
        overdueEntryCount += link.lease.isOverdue() ? link.entriesByGrantId.size() : 0;
      }
    }
    return overdueEntryCount >= minLapseEntryCount && (hasCurrentShard || !hasSeveralShards);
  }
}
