package dev.pulsecache.protocol.manager;

import static dev.pulsecache.protocol.table.RecordTable.NONE;

import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.Revocation;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.work.TaskSequence;
import dev.pulsecache.protocol.work.WorkQueue;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The results for which a write waits. A result is resolved when it is freed, or when every one of
 * its grants has answered a probe with {@code KEEP} or is gone (R14).
 */
final class AwaitedResults {
  private static final long PROBE_TIMEOUT_NS = 100_000_000;
  private static final int MAX_PROBE_BYTES = 16 << 10;
  private static final int MAX_PROBED_GRANTS = 256;

  private static final class Waiters {
    final List<Runnable> listeners = new ArrayList<>(1);
    int unansweredCount;
    long probeDeadlineNs;
  }

  long probedGrantCount;

  private final Manager manager;
  private final Grantor grantor;
  private final Int2ObjectMap<Waiters> waitersByResult = new Int2ObjectLinkedOpenHashMap<>();

  AwaitedResults(Manager manager, Grantor grantor) {
    this.manager = manager;
    this.grantor = grantor;
  }

  /** Revokes {@code result}, and runs {@code onResolved} in the slice in which it is freed. */
  void revoke(int result, Runnable onResolved) {
    grantor.revoke(result);
    if (grantor.isRevoking(result)) {
      waitersByResult.computeIfAbsent(result, _ -> new Waiters()).listeners.add(onResolved);
    } else {
      manager.runBeforeFlush(onResolved);
    }
  }

  /** Runs {@code onFreed} once every result that is being revoked now has been freed. */
  void awaitRevocations(Runnable onFreed) {
    var pendingCount = new AtomicInteger(1);
    Runnable countDown =
        () -> {
          if (pendingCount.decrementAndGet() == 0) {
            onFreed.run();
          }
        };
    var tasks = new TaskSequence(manager.work);
    tasks.add(
        WorkQueue.createScan(
            grantor.results.getSlotLimit(),
            result -> {
              if (grantor.isRevoking(result)) {
                pendingCount.incrementAndGet();
                revoke(result, countDown);
              }
            }));
    tasks.runAfterEarlierTasks(() -> manager.runBeforeFlush(countDown));
  }

  /** Asks the holders of {@code result} whether their results also hold for this new content. */
  void probe(int result, Status status, byte[] body, Runnable onResolved) {
    int grantCount = grantor.grantsByResult.count(result, MAX_PROBED_GRANTS + 1);
    // Probes of one grant never overlap, because KEEP does not say which one it answers.
    if (waitersByResult.containsKey(result)
        || !grantor.isLive(result)
        || grantCount == 0
        || grantCount > MAX_PROBED_GRANTS
        || body.length > MAX_PROBE_BYTES
        || !status.isCacheable()) {
      revoke(result, onResolved);
      return;
    }
    var waiters = new Waiters();
    waiters.listeners.add(onResolved);
    waiters.unansweredCount = grantCount;
    probedGrantCount += grantCount;
    waiters.probeDeadlineNs = manager.clock.getMonotonicNs() + PROBE_TIMEOUT_NS;
    waitersByResult.put(result, waiters);
    Revocation revocation = grantor.results.getRecord(result).revocation;
    for (int grant = grantor.grantsByResult.getFirst(result);
        grant != NONE;
        grant = grantor.grantsByResult.getNext(grant)) {
      grantor.grants.transitionTo(grant, GrantState.PROBED);
      GrantorLink link = grantor.getLink(grant);
      long grantId = grantor.grants.getId(grant);
      if (link.isSilentAndLapsed()) {
        link.enqueueInvalidation(grantId, revocation); // Unlike a probe, it times out at once (R7).
      } else {
        link.monitor.watchGrant(grantId);
        link.send(new Frame.Probe(grantId, status, body, revocation));
      }
    }
  }

  void handleKeep(GrantorLink link, long grantId) {
    link.monitor.handleKeep(grantId);
    int grant = grantor.grants.find(grantId, link.id);
    // The grants of a revoking result are no longer PROBED, so it ignores KEEP.
    if (grant != NONE && grantor.grants.getState(grant) == GrantState.PROBED) {
      grantor.grants.transitionTo(grant, GrantState.VALID);
      countAnswer(grantor.grants.get(grant, GrantTable.RESULT));
    }
  }

  void countAnswer(int result) {
    if (--waitersByResult.get(result).unansweredCount == 0) {
      resolve(result);
    }
  }

  void resolve(int result) {
    Waiters waiters = waitersByResult.remove(result);
    if (waiters != null) {
      waiters.listeners.forEach(manager::runBeforeFlush);
    }
  }

  /** No lease times out a probe, so an overdue one becomes a revocation. */
  void tick(long nowNs) {
    for (Int2ObjectMap.Entry<Waiters> pending : waitersByResult.int2ObjectEntrySet()) {
      if (nowNs >= pending.getValue().probeDeadlineNs) {
        grantor.revoke(pending.getIntKey());
      }
    }
  }
}
