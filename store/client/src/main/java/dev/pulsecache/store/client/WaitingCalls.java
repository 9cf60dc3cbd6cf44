package dev.pulsecache.store.client;

import dev.pulsecache.protocol.LeaseSettings;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.manager.Outcome;
import dev.pulsecache.runtime.call.Failures;
import dev.pulsecache.runtime.call.Route.DeferredCall;
import dev.pulsecache.transport.LinkSettings;
import java.util.ArrayList;
import java.util.List;

/**
 * The calls that wait while a shard's leader is unknown. They send nothing. Once the outage is
 * longer than a failover, they fail at once, and so free their handlers. Event loop only.
 */
final class WaitingCalls {
  private static final int MAX_CALL_COUNT = 32_768;

  /** A call with a long timeout, such as a tool's, waits through an outage of this share of it. */
  private static final double TIMEOUT_SHARE = 0.4;

  /** The rest of a call's timeout is left for its handler, which may have a fallback. */
  private static final double MAX_TIMEOUT_SHARE = 0.9;

  private static final long IDLE_TIMEOUT_NS = 10_000_000_000L;

  private record Entry(DeferredCall call, long failAtNs) {}

  private final String message;
  private List<Entry> entries = new ArrayList<>();
  private Outcome failure;
  private long outageStartNs;
  private long lastUseNs;

  WaitingCalls(Shard shard) {
    this.message = "no leader of " + shard + " is reachable";
    this.failure = Failures.create(Status.UNAVAILABLE, message);
  }

  /** A process that has never reached the shard gets more time, to load classes and connect. */
  void beginOutage(long nowNs, boolean isFirstContact) {
    outageStartNs = nowNs + (isFirstContact ? LinkSettings.DEFAULT.connectTimeoutNs() : 0);
    lastUseNs = nowNs;
    failure = Failures.create(Status.UNAVAILABLE, message);
  }

  void recordLinkFailure(String reason) {
    failure = Failures.create(Status.UNAVAILABLE, message + "; " + reason);
  }

  /** Enqueues {@code call}, or fails it. */
  void addCall(DeferredCall call, long nowNs) {
    lastUseNs = nowNs;
    long timeoutNs = call.getDeadlineNs() - nowNs;
    long failAtNs =
        Math.min(
            outageStartNs
                + Math.max(
                    LeaseSettings.SHARD_OUTAGE_TIMEOUT_NS, (long) (TIMEOUT_SHARE * timeoutNs)),
            nowNs + (long) (MAX_TIMEOUT_SHARE * timeoutNs));
    if (nowNs >= failAtNs || entries.size() >= MAX_CALL_COUNT) {
      call.complete(failure);
    } else {
      entries.add(new Entry(call, failAtNs));
    }
  }

  void removeExpiredCalls(long nowNs) {
    for (Entry entry : takeEntries()) {
      lastUseNs = nowNs;
      if (nowNs >= entry.failAtNs) {
        entry.call.complete(failure);
      } else if (!entry.call.isDone()) {
        entries.add(entry);
      }
    }
  }

  void releaseCalls() {
    takeEntries().forEach(entry -> entry.call.startAttempt());
  }

  /** Returns whether no call has needed the shard for a while. */
  boolean isIdle(long nowNs) {
    return nowNs - lastUseNs >= IDLE_TIMEOUT_NS;
  }

  /** Starting or completing a call may add another. */
  private List<Entry> takeEntries() {
    List<Entry> taken = entries;
    entries = new ArrayList<>();
    return taken;
  }
}
