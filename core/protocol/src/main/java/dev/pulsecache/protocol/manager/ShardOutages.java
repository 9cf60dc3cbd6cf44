package dev.pulsecache.protocol.manager;

import dev.pulsecache.protocol.LeaseSettings;
import java.util.Collection;

/**
 * R9: decides whether a holder lets its leases lapse while shards change their leaders, in place of
 * suspending their entries.
 *
 * <p>A suspension visits every result that depends on the link, at every level, and its resumption
 * does so again. With large caches, that work saturates the hosts just when the new leaders need
 * them, and it preserves few hits, because most results depend on many keys. A lapse and its end
 * cost one frame per link. See journal/failover-without-suspension.md.
 */
final class ShardOutages {
  static final int DEFAULT_MIN_ENTRY_COUNT = 4096;

  /** The lapse ends earlier than the wait of reads (R23), so unrelated reads need not miss. */
  static final long MAX_LAPSE_NS = LeaseSettings.SHARD_OUTAGE_TIMEOUT_NS / 4 * 3;

  private ShardOutages() {}

  /**
   * Returns whether the overdue store links among {@code links} have at least {@code minEntryCount}
   * entries. If no other shard answers either, the fault is probably this holder's own, and must
   * not stop all hits of its callers.
   */
  static boolean prefersLapse(Collection<HolderLink> links, int minEntryCount) {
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
    return overdueEntryCount >= minEntryCount && (hasCurrentShard || !hasSeveralShards);
  }
}
