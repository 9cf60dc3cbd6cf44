package dev.pulsecache.runtime.call;

import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.RequestKind;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.manager.Outcome;
import dev.pulsecache.runtime.admission.CongestionShare;
import dev.pulsecache.runtime.admission.CongestionSource;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** The attempts to get one response, for one call or several coalesced ones. Event loop only. */
final class Exchange implements Route.DeferredCall {
  final RequestKind kind;
  final @Nullable String traceContext;
  final int criticalityRank;

  /** The id of the newest attempt on its link. */
  long requestId;

  private final Caller caller;
  private final long routingHash;
  private final Route route;
  private final long deadlineNs;

  // Cleared at completion, because a link retains the exchange until its peer responds.
  private CallKey key;
  private Consumer<Outcome> onDone;
  private IntConsumer congestionListener;

  /** Null for a call that no handler awaits. */
  private @Nullable CongestionShare congestionShare;

  private boolean hasMetQueue;

  /** The connection of the newest attempt while it is outstanding. Older ones can only succeed. */
  private @Nullable Connection connection;

  /** Whether an attempt has ended that may have been executed. */
  private boolean isInDoubt;

  private int outstandingAttemptCount;
  private long attemptStartNs;

  /** The failure of a write's last attempt. An earlier attempt may still succeed. */
  private @Nullable Outcome finalFailure;

  private boolean isDone;

  Exchange(Call<?> call, RequestKind kind, long deadlineNs, Consumer<Outcome> onDone) {
    this(
        call.scope.caller,
        call.callee.router.createRoute(call.routingHash, kind),
        call.key,
        call.routingHash,
        kind,
        call.scope.policy,
        call.traceContext == null ? call.scope.policy.traceContext() : call.traceContext,
        deadlineNs,
        onDone);
    congestionShare = call.callee.congestionShare;
    congestionShare.recordCall(caller.clock.getMonotonicNs());
  }

  Exchange(
      Caller caller,
      Route route,
      CallKey key,
      long routingHash,
      RequestKind kind,
      CallPolicy policy,
      @Nullable String traceContext,
      long deadlineNs,
      Consumer<Outcome> onDone) {
    this.key = key;
    this.kind = kind;
    this.congestionListener = policy.congestionListener();
    this.traceContext = traceContext;
    this.criticalityRank = policy.criticalityRank();
    this.caller = caller;
    this.routingHash = routingHash;
    this.route = route;
    this.deadlineNs = deadlineNs;
    this.onDone = onDone;
    caller.getRetryBudget().recordCall();
  }

  @Override
  public void startAttempt() {
    if (isDone) {
      return;
    }
    long nowNs = caller.clock.getMonotonicNs();
    if (nowNs >= deadlineNs || caller.isClosed) {
      complete(Failures.TIMEOUT);
      return;
    }
    if (route.tryDeferAttempt(this)) {
      return;
    }
    Peer peer = route.selectPeer();
    if (peer == null) {
      complete(Failures.create(Status.UNAVAILABLE, "the cluster has no instance of this service"));
      return;
    }
    Connection selected = peer.getConnection();
    connection = selected;
    attemptStartNs = nowNs;
    boolean isSent = selected.trySend(this, nowNs);
    outstandingAttemptCount++;
    if (!isSent) {
      handleLinkFailure(selected, false, "the link is closed or its send queue is full");
    }
  }

  CallKey prepareAttempt() {
    return route.prepareAttempt(key, mayHaveExecuted());
  }

  void handleResponse(Connection source, Frame.Response response) {
    if (isDone) {
      source.protocolLink.discard(response);
      return;
    }
    Outcome outcome = source.protocolLink.install(key, routingHash, response);
    if (Failures.isAnswer(response.status())) {
      route.handleAnswer(source.peer);
      Peer skippedOwner = route.getSkippedOwner();
      if (skippedOwner != null && kind != RequestKind.WRITE) {
        skippedOwner.copyRead(key, routingHash, caller.clock.getMonotonicNs() - attemptStartNs);
      }
      complete(outcome);
    } else if (endAttempt(source, Failures.mayHaveEffect(response.status()))) {
      retryOrFail(computeRetryDelayNs(source.peer, response), outcome);
    }
  }

  private long computeRetryDelayNs(Peer peer, Frame.Response failure) {
    long delayNs = route.handleFailedResponse(peer, failure.status(), failure.body());
    if (delayNs != Route.NO_RETRY
        || !Failures.isDependencyUnreachable(failure.status(), failure.body())) {
      return delayNs;
    }
    long nowNs = caller.clock.getMonotonicNs();
    boolean hasTimeLeft = nowNs - attemptStartNs < deadlineNs - nowNs;
    return route.handleUnreachableDependency(peer, key, hasTimeLeft) ? 0 : Route.NO_RETRY;
  }

  void handleLinkFailure(Connection source, boolean wasSent, String reason) {
    if (!isDone && endAttempt(source, wasSent)) {
      retryOrFail(
          route.handleLinkFailure(source.peer, wasSent), source.peer.createLinkFailure(reason));
    }
  }

  /** Ends a read that nothing awaits. Returns false if that must be tried again later. */
  boolean tryCancel() {
    if (connection != null && !connection.trySendCancel(requestId)) {
      return false;
    }
    complete(Failures.CANCELLED);
    return true;
  }

  boolean hasAlternative(Peer peer) {
    return route.hasAlternative(peer);
  }

  void reportCongestion(Peer peer, int sourceId) {
    if (congestionShare == null || CongestionSource.isStall(sourceId)) {
      congestionListener.accept(sourceId);
      return;
    }
    long nowNs = caller.clock.getMonotonicNs();
    if (!hasMetQueue) {
      hasMetQueue = true;
      congestionShare.recordReportedCall(peer, nowNs);
    }
    congestionListener.accept(
        congestionShare.classifyNotice(sourceId, () -> route.hasAlternative(peer), nowNs));
  }

  void handleStall(Connection source) {
    if (!isDone && source.equals(connection) && route.shouldRetryStalled(source.peer)) {
      connection = null;
      caller.retryCount++;
      startAttempt();
    }
  }

  /** Returns whether the failed attempt was the newest. */
  private boolean endAttempt(Connection source, boolean mayHaveExecuted) {
    outstandingAttemptCount--;
    isInDoubt |= mayHaveExecuted;
    if (!source.equals(connection)) {
      failIfResolved();
      return false;
    }
    connection = null;
    return true;
  }

  private boolean mayHaveExecuted() {
    return isInDoubt || outstandingAttemptCount > 0;
  }

  private void failIfResolved() {
    if (finalFailure != null && (kind != RequestKind.WRITE || outstandingAttemptCount == 0)) {
      complete(finalFailure);
    }
  }

  private void retryOrFail(long delayNs, Outcome failure) {
    if (delayNs == Route.NO_RETRY || caller.clock.getMonotonicNs() + delayNs >= deadlineNs) {
      finalFailure = failure;
      failIfResolved();
      return;
    }
    caller.retryCount++;
    if (delayNs == 0) {
      caller.loop.execute(this::startAttempt);
    } else {
      caller.loop.schedule(this::startAttempt, delayNs);
    }
  }

  @Override
  public long getDeadlineNs() {
    return deadlineNs;
  }

  @Override
  public boolean isDone() {
    return isDone;
  }

  @Override
  public void complete(Outcome outcome) {
    if (!isDone) {
      isDone = true;
      route.handleCompletion();
      boolean isFailedWrite = kind == RequestKind.WRITE && !Failures.isAnswer(outcome.status());
      onDone.accept(isFailedWrite ? classifyFailedWrite(outcome) : outcome);
      onDone = _ -> {};
      congestionListener = _ -> {};
      if (outstandingAttemptCount > 0) {
        key = new CallKey(key.getEndpoint(), new byte[0]);
      }
    }
  }

  private Outcome classifyFailedWrite(Outcome failure) {
    Status status = Failures.getFailedWriteStatus(failure.status(), mayHaveExecuted());
    String message = Failures.formatMessage(failure.status(), failure.body());
    boolean isRefusalInDoubt = status == Status.OUTCOME_UNKNOWN && status != failure.status();
    return Failures.create(
        status, isRefusalInDoubt ? "an attempt got no answer; then " + message : message);
  }
}
