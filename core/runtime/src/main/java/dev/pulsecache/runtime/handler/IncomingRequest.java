package dev.pulsecache.runtime.handler;

import static java.util.Objects.requireNonNull;

import dev.pulsecache.config.CacheMode;
import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.HeapBytes;
import dev.pulsecache.protocol.UnsavedReason;
import dev.pulsecache.protocol.manager.Coalescer;
import dev.pulsecache.protocol.manager.Outcome;
import dev.pulsecache.protocol.manager.ReadSet;
import dev.pulsecache.runtime.admission.CongestionSource;
import dev.pulsecache.runtime.admission.RequestCriticality;
import dev.pulsecache.runtime.call.DeadlineList;
import dev.pulsecache.runtime.call.Failures;
import dev.pulsecache.runtime.call.ResponseBudget;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A request that missed the cache, or a write. Subclasses answer its sender; an instance of this
 * class is an audit, which has none. Event loop only.
 */
sealed class IncomingRequest implements DeadlineList.Operation permits ClientRequest, PeerRequest {
  /** Keeps deadline arithmetic from overflowing. */
  private static final long MAX_TIMEOUT_NS = TimeUnit.DAYS.toNanos(1);

  final HostedEndpoint endpoint;
  final Frame.Request frame;
  final long arrivalNs;

  /** Null unless a handler was started to save it, and it is the first request of that run. */
  Coalescer.@Nullable Execution<IncomingRequest> execution;

  private ResponseBudget.@Nullable Account account;
  private int reportedKindMask;
  private boolean isSaveOptional;
  private boolean isDone;
  private @Nullable CongestionRelay congestionRelay;

  /** Calls may outlast the request, and must not keep it and its argument reachable. */
  private static final class CongestionRelay implements IntConsumer {
    @Nullable IncomingRequest request;

    @Override
    public void accept(int sourceId) {
      if (request != null) {
        request.reportCongestion(sourceId);
      }
    }
  }

  IncomingRequest(HostedEndpoint endpoint, Frame.Request frame, long arrivalNs) {
    this.endpoint = endpoint;
    this.frame = frame;
    this.arrivalNs = arrivalNs;
  }

  void sendOutcome(Outcome outcome) {}

  void sendCongestionNotice(int sourceId) {}

  /** See {@link ClientOptions#isReplay}. */
  boolean isReplay() {
    return false;
  }

  /** Returns whether the sender can no longer receive the outcome. */
  public boolean isAbandoned() {
    return false;
  }

  /** Returns whether no request awaits the run that was started for this one. */
  boolean isRunAbandoned() {
    return execution == null
        ? !isAwaited()
        : execution.isAbandoned(request -> !request.isAwaited());
  }

  private boolean isAwaited() {
    return !isDone && !isAbandoned();
  }

  /** Returns the higher of the caller's and the endpoint's criticality. Its calls inherit it. */
  int getCriticalityRank() {
    return Math.max(
        frame.criticalityRank(),
        RequestCriticality.getRank(endpoint.getEndpoint().getCriticality()));
  }

  /** Counts the argument until {@link #finishWork}. Returns its refusal, or null. */
  @Nullable Outcome tryChargeMemory() {
    account = endpoint.memoryShare.openAccount();
    return account.tryCharge(HeapBytes.getArrayBytes(frame.key().getArgument().length));
  }

  /** Completes the request once no run or execution refers to it, which may be after a timeout. */
  void finishWork(Outcome outcome) {
    requireNonNull(account).release();
    complete(outcome);
  }

  /** Ends the reads that share this one's run, once all of their deadlines have passed. */
  void releaseCoalescedReads() {
    if (execution != null) {
      execution.removeOtherReads().forEach(read -> read.finishWork(Failures.TIMEOUT));
    }
  }

  /** Returns the listener for the calls of this request's run. */
  IntConsumer createCongestionListener() {
    congestionRelay = new CongestionRelay();
    congestionRelay.request = isDone ? null : this;
    return congestionRelay;
  }

  /** Returns whether the result is likely to be reused. */
  boolean shouldSave() {
    isSaveOptional = true;
    return endpoint.reuseFilter.admitMiss(frame.key());
  }

  /** A caller that coalesces must learn of a nondeterministic result even if nothing saves it. */
  UnsavedReason getUnsavedReason(ReadSet readSet) {
    UnsavedReason reason = readSet.getUnsavedReason();
    if (reason != null && reason != UnsavedReason.NOT_REQUESTED && !endpoint.isWrite()) {
      return reason;
    }
    return endpoint.mode == CacheMode.OFF ? UnsavedReason.DISABLED : UnsavedReason.NOT_REQUESTED;
  }

  /** Tells the entry service of the first congestion of each kind. */
  void reportCongestion(int sourceId) {
    int kindBit = CongestionSource.getKindBit(sourceId);
    if (!isDone && (reportedKindMask & kindBit) == 0) {
      reportedKindMask |= kindBit;
      sendCongestionNotice(sourceId);
    }
  }

  @Override
  public long getDeadlineNs() {
    return arrivalNs + Math.clamp(frame.timeoutNs(), 0, MAX_TIMEOUT_NS);
  }

  @Override
  public boolean isDone() {
    return isDone;
  }

  @Override
  public void complete(Outcome outcome) {
    if (!isDone) {
      isDone = true;
      if (congestionRelay != null) {
        congestionRelay.request = null;
      }
      if (!isReplay()) {
        endpoint.recordMiss(outcome, arrivalNs);
        if (execution == null) {
          endpoint.counters.recordReuse(outcome);
        }
      }
      if (isSaveOptional) {
        endpoint.reuseFilter.observeOutcome(outcome);
      }
      sendOutcome(outcome);
    }
  }
}
