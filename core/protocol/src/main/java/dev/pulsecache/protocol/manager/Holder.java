package dev.pulsecache.protocol.manager;

import static dev.pulsecache.protocol.manager.EntryState.DEAD;
import static dev.pulsecache.protocol.manager.EntryState.INVALIDATED;
import static dev.pulsecache.protocol.manager.EntryState.KEPT;
import static dev.pulsecache.protocol.manager.EntryState.PROBED;
import static dev.pulsecache.protocol.manager.EntryState.VALID;
import static dev.pulsecache.protocol.table.RecordTable.NONE;

import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.Revocation;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.work.WorkQueue;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** The entries of a manager and the edges of the results that depend on them. */
final class Holder implements ResponseTable.Owner {
  private static final int DIGEST_BYTES = 32;

  // Fields of an entry.
  static final int FIRST_EDGE = 1;
  static final int WAITING_EDGE_COUNT = 2;
  private static final int LINK = 3;
  private static final int GRANT_ID = 4;
  private static final int ROUTING_HASH = 6;
  static final int EDGE_COUNT = 8;

  // These two belong to the slot, and outlast its records (see EdgeTable).
  static final int LIST = 9;
  static final int LIST_OWNER = 10;

  /** For statistics: the results that have become unservable with this entry. */
  private static final int FAN_OUT = 11;

  private static final int WIDTH = 12;

  /** A scan clears an array with an element per entry, at this many elements per step. */
  private static final int INDEXED_ENTRIES_PER_STEP = 64;

  final ResponseTable<EntryState> entries;
  final EdgeTable edges;
  final AggregateGrants guards;
  final EntryReplacer replacer;
  final Suspensions suspensions;
  final Grantor grantor;
  final WorkQueue work;

  /** Open links, and closed links that still have entries. */
  final Int2ObjectMap<HolderLink> links = new Int2ObjectLinkedOpenHashMap<>();

  long migratedEntryCount;

  /** The cost of scanning a result, in followed edges (R25). */
  int scanCostFactor = 2;

  private final IntArrayList deadEntries = new IntArrayList();

  Holder(CacheManager manager) {
    this.guards = new AggregateGrants(manager);
    this.grantor = manager.grantor;
    this.entries =
        new ResponseTable<>(
            WIDTH, ResponseTable.ENTRY_OVERHEAD_BYTES, this, manager, EntryState.values());
    this.edges = new EdgeTable(entries, grantor.results, manager.budget);
    this.work = manager.work;
    this.suspensions = new Suspensions(manager, entries, edges);
    this.replacer = new EntryReplacer(manager, this);
  }

  CachedResponse addEntry(
      HolderLink link,
      CallKey key,
      long routingHash,
      Frame.SavedResponse response,
      CachedResponse[] entryGuards) {
    int slot = entries.allocate();
    entries.set(slot, FIRST_EDGE, NONE);
    entries.set(slot, EDGE_COUNT, 0);
    entries.set(slot, FAN_OUT, 0);
    entries.set(slot, WAITING_EDGE_COUNT, 0);
    entries.setLong(slot, ROUTING_HASH, routingHash);
    setGrant(slot, link, response.grantId());
    entries.transitionTo(slot, VALID);
    if (response.isSuspended()) {
      suspensions.setFlag(link, slot, StampedTable.SUSPENDED_BY_INPUT, true);
    }
    if (link.suspendsNewEntries()) {
      suspensions.setFlag(link, slot, StampedTable.SUSPENDED_BY_LINK, true);
    }
    var entry =
        new CachedResponse(
            entries,
            slot,
            key,
            response.status(),
            response.body(),
            response.height(),
            response.expiry(),
            entryGuards,
            response.runCount(),
            link.lease.deadlines.timesNs);
    entries.publish(entry);
    return entry;
  }

  private void setGrant(int entry, HolderLink link, long grantId) {
    entries.set(entry, LINK, link.id);
    entries.setLong(entry, GRANT_ID, grantId);
    link.entriesByGrantId.put(grantId, entry);
  }

  /**
   * R17: makes {@code entry}, whose link is closed, that of a grant on another link.
   *
   * @param canResume whether that link passes R6 with its primary deadline
   */
  void moveEntry(int entry, HolderLink link, long grantId, boolean canResume) {
    removeGrant(entry);
    setGrant(entry, link, grantId);
    link.suspendedEntryCount += entries.isSuspended(entry) ? 1 : 0;
    entries.getHandle(entry).deadlinesNs = link.lease.deadlines.timesNs;
    if (canResume) {
      suspensions.setFlag(link, entry, StampedTable.SUSPENDED_BY_LINK, false);
    }
    migratedEntryCount++;
  }

  private void removeGrant(int entry) {
    HolderLink link = getLink(entry);
    link.entriesByGrantId.remove(getGrantId(entry));
    link.suspendedEntryCount -= entries.isSuspended(entry) ? 1 : 0;
  }

  /**
   * R6, R26: returns whether a result with these lease limits may depend on {@code entry}. One that
   * its holder has suspended resumes only when its link covers every primary limit.
   */
  boolean coversLimits(CachedResponse entry, long leaseLimitNs, long secondaryLimitNs) {
    HolderLease lease = getLink(entry.slot).lease;
    int flags = entries.getSuspensionFlags(entry.slot);
    return (lease.coversLimit(entry.height, leaseLimitNs)
            || (flags & StampedTable.SUSPENDED_BY_LINK) != 0)
        && (flags == 0 || lease.deadlines.getSecondaryNs(entry.height) >= secondaryLimitNs);
  }

  /** R25: returns whether scanning all results probably costs less than following these edges. */
  boolean prefersScan(long edgeCount) {
    long scanStepCount =
        (long) grantor.results.getSlotLimit() + entries.getSlotLimit() / INDEXED_ENTRIES_PER_STEP;
    return edgeCount > scanCostFactor * scanStepCount;
  }

  /** Removes the dependency of a live result that no longer needs it (R16). */
  void detachDependent(int edge) {
    var _ = suspensions.tryUnblock(edge);
    edges.detach(edge);
  }

  /** Passes each edge from a result that is not revoked to {@code visitor}, which may detach it. */
  void visitLiveDependents(int entry, IntConsumer visitor) {
    for (int edge = edges.edgesByEntry.getFirst(entry), next; edge != NONE; edge = next) {
      next = edges.edgesByEntry.getNext(edge);
      if (grantor.isLive(edges.get(edge, EdgeTable.RESULT))) {
        visitor.accept(edge);
      }
    }
  }

  long getRoutingHash(int entry) {
    return entries.getLong(entry, ROUTING_HASH);
  }

  HolderLink getLink(int entry) {
    return links.get(entries.get(entry, LINK));
  }

  long getGrantId(int entry) {
    return entries.getLong(entry, GRANT_ID);
  }

  /** Revokes the result of {@code edge}, and detaches the edge from its invalid entry. */
  void revokeDependent(int edge, Revocation revocation) {
    int entry = edges.getEntry(edge);
    int result = edges.get(edge, EdgeTable.RESULT);
    edges.detach(edge);
    grantor.setRevocation(result, revocation);
    grantor.revoke(result);
    // R3: the entry also waits for a result that was already being revoked for another reason.
    if (grantor.isRevoking(result)) {
      edges.addWaiting(edge);
      entries.add(entry, WAITING_EDGE_COUNT, 1);
    } else {
      entries.add(entry, FAN_OUT, grantor.takeFanOut(result));
    }
  }

  void onResultFreed(int result) {
    for (int edge = grantor.results.get(result, Grantor.FIRST_WAITING_EDGE);
        edge != NONE;
        edge = edges.get(edge, EdgeTable.NEXT)) {
      int entry = edges.getEntry(edge);
      entries.add(entry, FAN_OUT, grantor.takeFanOut(result));
      entries.add(entry, WAITING_EDGE_COUNT, -1);
      removeIfUnused(entry);
    }
  }

  /** Frees up to {@code stepLimit} edges of a dead result, and returns their number. */
  int removeEdges(int result, int stepLimit) {
    int edgeCount = 0;
    while (edgeCount < stepLimit && grantor.results.get(result, Grantor.FIRST_EDGE) != NONE) {
      int entry = edges.removeFirst(result);
      if (entry != NONE) {
        if (isAnswerAwaited(entry)) {
          entries.add(entry, FAN_OUT, grantor.takeFanOut(result)); // A probe keeps its edges.
        }
        removeIfUnused(entry);
      }
      edgeCount++;
    }
    return edgeCount;
  }

  boolean isAnswerAwaited(int entry) {
    var state = entries.getState(entry);
    return state == INVALIDATED || state == PROBED;
  }

  /** Returns whether {@code entry} is neither probed nor given up, so that its dependents hold. */
  boolean isIntact(int entry) {
    var state = entries.getState(entry);
    return state == VALID || state == KEPT;
  }

  boolean hasDependents(int entry) {
    return !edges.edgesByEntry.isEmpty(entry) || entries.get(entry, WAITING_EDGE_COUNT) > 0;
  }

  /** Removes {@code entry} if it can serve no hit and nothing depends on it. */
  void removeIfUnused(int entry) {
    if (!hasDependents(entry)
        && (entries.getState(entry) != VALID || !entries.getHandle(entry).isStored)) {
      remove(entry);
    }
  }

  private void remove(int entry) {
    if (entries.getState(entry) == DEAD) {
      return;
    }
    boolean isAnswerAwaited = isAnswerAwaited(entry);
    entries.transitionTo(entry, DEAD); // R12: invalid before the grantor can learn of it.
    deadEntries.add(entry);
    if (isAnswerAwaited) {
      getLink(entry).enqueueAck(getGrantId(entry), entries.get(entry, FAN_OUT));
    } else {
      getLink(entry).enqueueRelease(getGrantId(entry));
    }
  }

  @Override
  public void onBodyDropped(int entry, byte[] body) {
    removeIfUnused(entry);
    CachedResponse handle = entries.getHandle(entry);
    if (handle.isValid()) {
      handle.contentDigest = computeDigest(handle.status(), body);
    }
  }

  /**
   * R14: records that the live dependents of {@code entry} hold for the content of {@code probe}.
   */
  void keepEntry(int entry, Frame.Probe probe) {
    entries.transitionTo(entry, KEPT);
    CachedResponse handle = entries.getHandle(entry);
    // A store key is reclaimed (R17), which needs no digest.
    if (handle.height > 0) {
      // The probe's write may still be aborted, so the content before it stays possible.
      byte[] previous =
          handle.contentDigest == null && handle.isStored
              ? computeDigest(handle.status(), handle.body())
              : handle.contentDigest;
      byte[] digests = computeDigest(probe.status(), probe.body());
      if (previous != null) {
        digests = Arrays.copyOf(digests, 2 * DIGEST_BYTES);
        System.arraycopy(previous, 0, digests, DIGEST_BYTES, DIGEST_BYTES);
      }
      handle.contentDigest = digests;
    }
  }

  /** Returns whether the dependents of {@code entry} hold for the content of {@code response}. */
  boolean hasContent(int entry, Outcome response) {
    CachedResponse handle = entries.getHandle(entry);
    return (handle.isStored && entries.getState(entry) == VALID)
        ? (handle.status() == response.status() && Arrays.equals(handle.body(), response.body()))
        : containsDigest(handle.contentDigest, computeDigest(response.status(), response.body()));
  }

  private static boolean containsDigest(byte @Nullable [] digests, byte[] digest) {
    for (int offset = 0; digests != null && offset < digests.length; offset += DIGEST_BYTES) {
      if (Arrays.equals(digests, offset, offset + DIGEST_BYTES, digest, 0, DIGEST_BYTES)) {
        return true;
      }
    }
    return false;
  }

  private static byte[] computeDigest(Status status, byte[] body) {
    try {
      MessageDigest digest = MessageDigest.getInstance("SHA-256");
      digest.update((byte) (status == Status.OK ? 0 : 1)); // Only two statuses are cacheable.
      return digest.digest(body);
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JDK has SHA-256", e);
    }
  }

  @Override
  public boolean tryEvict(int entry) {
    if (hasDependents(entry)) {
      return false;
    }
    remove(entry);
    return true;
  }

  /** Reclaims the memory of dead entries. Returns whether any remain. */
  boolean reclaim(int stepLimit) {
    for (int step = 0; step < stepLimit && !deadEntries.isEmpty(); step++) {
      int entry = deadEntries.popInt();
      removeGrant(entry);
      guards.removeEntry(entry);
      entries.free(entry);
    }
    return !deadEntries.isEmpty();
  }
}
