package dev.pulsecache.protocol.manager;

import java.util.Map;

/**
 * A snapshot of one manager. The first group are gauges; the rest, from {@code revokedResultCount}
 * on, are totals since its creation.
 *
 * @param revokingResultCount results that wait for acknowledgements
 * @param lateLinkCount open downstream links whose lease renewal is overdue
 * @param suspendedResultCount results that are kept unservable while a link beneath them is late
 * @param unchangedResultCount results that survived a write by early cutoff
 * @param timedOutGrantCount grants removed because their lease passed without an acknowledgement
 * @param linkTimeoutCount times that a downstream link ceased to be current by lateness
 * @param migratedEntryCount entries whose dependents survived the loss of their link
 * @param awaitedGrantCountsByHolder the invalidations that waited for the end of a lease, for the
 *     latest holders that had any
 */
public record ManagerStats(
    long resultBytes,
    long dependencyBytes,
    int entryCount,
    int resultCount,
    int edgeCount,
    int grantCount,
    int revokingResultCount,
    int grantorLinkCount,
    int holderLinkCount,
    int lateLinkCount,
    int suspendedResultCount,
    long revokedResultCount,
    long unchangedResultCount,
    long invalidatedGrantCount,
    long timedOutGrantCount,
    long evictionCount,
    long linkTimeoutCount,
    long migratedEntryCount,
    long resumedResultCount,
    long leaseFrameCount,
    long clockFrameCount,
    Map<String, Long> awaitedGrantCountsByHolder) {}
