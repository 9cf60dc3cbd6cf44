package dev.pulsecache.runtime.call;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pulsecache.api.CallFuture;
import dev.pulsecache.config.HeapShare;
import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.Clock;
import dev.pulsecache.protocol.ClusterVersion;
import dev.pulsecache.protocol.RequestKind;
import dev.pulsecache.protocol.manager.CacheManager;
import dev.pulsecache.protocol.manager.CachedResponse;
import dev.pulsecache.protocol.manager.Coalescer;
import dev.pulsecache.protocol.manager.Outcome;
import dev.pulsecache.protocol.manager.Resend;
import dev.pulsecache.runtime.admission.CongestionSource;
import dev.pulsecache.runtime.admission.TransitMonitor;
import dev.pulsecache.runtime.call.ExecutionMode.CacheUse;
import dev.pulsecache.transport.IoLoop;
import dev.pulsecache.transport.Transport;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The calling side of an instance: it coalesces misses, sends them and times them out. Confined to
 * the event loop unless a method says otherwise.
 */
public final class Caller {
  private static final long LEADER_SCAN_INTERVAL_NS = 100_000_000;
  private static final long IDLE_SCAN_INTERVAL_NS = 5_000_000_000L;

  /** Names can come from clients, so further ones are retained only once they have answered. */
  private static final int MAX_UNANSWERED_CALLEE_COUNT = 1024;

  final IoLoop loop;
  final Transport transport;
  final CacheManager manager;
  final Clock clock;
  final Auditor auditor;
  final ClockMonitor clockMonitor;
  private final ResponseBudget responseBudget =
      new ResponseBudget(HeapShare.HANDLER_VALUES.getBytes());

  final TransitMonitor transitMonitor = new TransitMonitor();
  final Set<Connection> connections = new LinkedHashSet<>();
  private final ZoneHealth zoneHealth;
  final Set<Connection> storeConnections = new LinkedHashSet<>();

  /** The connections with something outstanding. A tick may append to it. */
  final List<Connection> activeConnections = new ArrayList<>();

  long retryCount;
  long warmUpReadCount;
  volatile boolean isClosed;
  private volatile boolean isReuseRare;

  private final Map<String, Callee> callees = new ConcurrentHashMap<>();
  private final ExternalReadTracker externalReads = new ExternalReadTracker(this);
  final DeadlineList deadlines = new DeadlineList();
  private final CancellationMonitor cancellations = new CancellationMonitor();
  private final Coalescer<Call<?>> coalescer;
  private final RandomGenerator random;
  private final RetryBudget retryBudget;
  private long nextLeaderScanNs = Long.MIN_VALUE;
  private long nextIdleScanNs = Long.MIN_VALUE;

  public Caller(Transport transport, CacheManager manager, Clock clock, RandomGenerator random) {
    this.loop = transport.getLoop();
    this.transport = transport;
    this.manager = manager;
    this.clock = clock;
    this.zoneHealth = new ZoneHealth(connections, manager::isOwnZone);
    this.auditor = new Auditor(manager, clock, random);
    this.random = random;
    this.clockMonitor = new ClockMonitor(clock);
    this.retryBudget = new RetryBudget(clock);

    this.coalescer = new Coalescer<>(clock, new CoalescerDriver());
    manager.setResender(this::resendCall);
  }

  /** Returns the callee with this endpoint name, or null. Thread-safe. */
  public @Nullable Callee findCallee(String name) {
    return callees.get(name);
  }

  /** Returns the callee with this endpoint name; a new one gets {@code router}. Thread-safe. */
  public Callee addCallee(String name, Router router) {
    var callee = new Callee(name, router);
    initializeFilter(callee.reuseFilter);
    return callees.size() < MAX_UNANSWERED_CALLEE_COUNT
        ? registerCallee(callee)
        : callees.getOrDefault(name, callee);
  }

  @CanIgnoreReturnValue
  Callee registerCallee(Callee callee) {
    callee.isRegistered = true;
    return callees.computeIfAbsent(callee.name, _ -> callee);
  }

  /**
   * Makes the filters of endpoints and callees that are added later start selective. Thread-safe.
   */
  public void expectRareReuse() {
    isReuseRare = true;
  }

  /** Prepares the filter of a new endpoint or callee. Thread-safe. */
  public void initializeFilter(ReuseFilter filter) {
    if (isReuseRare) {
      filter.startSelective();
    }
  }

  /** Returns a live view. Thread-safe. */
  public Collection<Callee> getCallees() {
    return callees.values();
  }

  public Clock getClock() {
    return clock;
  }

  public IoLoop getLoop() {
    return loop;
  }

  public RandomGenerator getRandom() {
    return random;
  }

  /** See {@link CacheManager#setShardCount}. */
  public void setShardCount(int shardCount) {
    manager.setShardCount(shardCount);
  }

  public long getLeaseDurationNs() {
    return manager.getSettings().leaseDurationNs();
  }

  /** Returns the share of a new endpoint. Thread-safe. */
  public ResponseBudget.Share createMemoryShare() {
    return responseBudget.new Share();
  }

  public RetryBudget getRetryBudget() {
    return retryBudget;
  }

  public TransitMonitor getTransitMonitor() {
    return transitMonitor;
  }

  public ZoneHealth getZoneHealth() {
    return zoneHealth;
  }

  /** Returns the number of copies of reads that were sent to warm other instances. */
  public long getWarmUpReadCount() {
    return warmUpReadCount;
  }

  public Auditor getAuditor() {
    return auditor;
  }

  public CancellationMonitor getCancellations() {
    return cancellations;
  }

  public ExternalReadTracker getExternalReads() {
    return externalReads;
  }

  /** Returns how long a frame that is read at {@code nowNs} may have waited in a socket. */
  public long getMaxReadDelayNs(long nowNs) {
    return clockMonitor.getMaxReadDelayNs(nowNs);
  }

  public long getRetryCount() {
    return retryCount;
  }

  public void tick(long nowNs) {
    clockMonitor.recordTick(nowNs);
    if (clockMonitor.pollBackwardStep()) {
      manager.clear(_ -> true, () -> {}); // An expiry is only an upper bound on the time.
    }
    deadlines.expireOverdue(nowNs);
    coalescer.tick();
    cancellations.tick();
    zoneHealth.tick(nowNs);
    for (int index = 0; index < activeConnections.size(); index++) {
      activeConnections.get(index).tick(nowNs);
    }
    activeConnections.removeIf(Connection::tryDeactivate);
    if (nowNs >= nextLeaderScanNs) {
      nextLeaderScanNs = nowNs + LEADER_SCAN_INTERVAL_NS;
      List.copyOf(storeConnections).forEach(connection -> connection.checkLeaderIfDue(nowNs));
    }
    if (nowNs >= nextIdleScanNs) {
      nextIdleScanNs = nowNs + IDLE_SCAN_INTERVAL_NS;
      connections.forEach(connection -> connection.closeIfIdle(nowNs));
    }
  }

  /** Fails every outstanding and future call. */
  public void close() {
    isClosed = true;
    deadlines.expireOverdue(Long.MAX_VALUE);
  }

  void dispatch(Call<?> call) {
    if (call.kind == RequestKind.READ && call.scope.isOverdue()) {
      call.complete(Failures.TIMEOUT); // The coalescer could answer it from the cache.
      return;
    }
    switch (call.kind) {
      case READ -> {
        call.isSaveOptional |= call.scope.hasUnsavedResponse();
        if (!call.isSaveOptional || call.callee.reuseFilter.admitMiss(call.key)) {
          deadlines.add(call);
          coalescer.submit(call.key, call);
        } else {
          sendUncoalesced(call, RequestKind.READ_UNSAVED, call::complete);
        }
      }
      case READ_UNSAVED, READ_UNCACHED, WRITE -> sendUncoalesced(call, call.kind, call::complete);
    }
  }

  private void sendUncoalesced(Call<?> call, RequestKind kind, Consumer<Outcome> responder) {
    call.exchange = new Exchange(call, kind, call.getDeadlineNs(), responder);
    startExchange(call.exchange);
  }

  /** Cancels the exchange of a read of a service, once no other call awaits it. Thread-safe. */
  public void cancelRead(CallFuture<?> future) {
    if (future instanceof Call<?> call && call.kind != RequestKind.WRITE) {
      call.isCancelled = true;
      cancellations.addCandidate(() -> tryCancelExchange(call));
    }
  }

  private static boolean tryCancelExchange(Call<?> call) {
    Exchange exchange = call.exchange;
    if (exchange == null || exchange.isDone()) {
      return call.isDone();
    }
    Coalescer.Execution<Call<?>> execution = call.execution;
    return (execution == null || execution.isAbandoned(read -> read.isCancelled || read.isDone()))
        && exchange.tryCancel();
  }

  /**
   * Sends {@code uncachedCall}, which no handler awaits, and compares its outcome with {@code hit}.
   */
  void auditHit(Call<?> uncachedCall, CachedResponse hit) {
    long startNs = clock.getMonotonicNs();
    sendUncoalesced(
        uncachedCall,
        uncachedCall.kind,
        fresh -> auditor.compareEntry(uncachedCall.callee.name, hit, startNs, fresh));
  }

  private void resendCall(Resend resend) {
    CallKey key = resend.key();
    long deadlineNs = clock.getMonotonicNs() + resend.timeoutNs();
    var policy =
        new CallPolicy(
            new ExecutionMode.ReadOnly(CacheUse.ON),
            deadlineNs,
            null,
            /* criticalityRank= */ 0,
            _ -> resend.congestionListener().run());
    Callee callee = callees.get(key.getEndpoint());
    if (callee == null) {
      loop.execute(() -> resend.listener().accept(Failures.TIMEOUT));
      return;
    }
    startExchange(
        new Exchange(
            this,
            resend.kind() == RequestKind.READ
                ? callee.router.createResendRoute(resend.routingHash())
                : callee.router.createRoute(resend.routingHash(), resend.kind()),
            key,
            resend.routingHash(),
            resend.kind(),
            policy,
            null,
            deadlineNs,
            resend.listener()));
  }

  private void startExchange(Exchange exchange) {
    deadlines.add(exchange);
    exchange.startAttempt();
  }

  private final class CoalescerDriver implements Coalescer.Driver<Call<?>> {
    @Override
    public void start(Coalescer.Execution<Call<?>> execution) {
      if (execution.getReads().getFirst().scope.policy.mode().cacheUse() == CacheUse.SHADOW) {
        sendRequest(execution);
        return;
      }
      // A response may have been installed since the call missed on its handler's thread.
      CachedResponse cached = manager.findEntry(execution.getKey());
      if (cached == null
          && manager.awaitEntry(execution.getKey(), entry -> continueExecution(execution, entry))) {
        if (manager.hasShardOutage()) {
          for (Call<?> call : execution.getReads()) {
            call.scope.policy.congestionListener().accept(CongestionSource.STALL);
          }
        }
      } else {
        continueExecution(execution, cached);
      }
    }

    private void continueExecution(
        Coalescer.Execution<Call<?>> execution, @Nullable CachedResponse entry) {
      if (entry == null) {
        sendRequest(execution);
      } else {
        coalescer.complete(execution, entry);
      }
    }

    private void sendRequest(Coalescer.Execution<Call<?>> execution) {
      List<Call<?>> calls = execution.getReads();
      Call<?> first = calls.getFirst();
      first.execution = execution;
      first.exchange =
          new Exchange(
              first,
              RequestKind.READ,
              DeadlineList.getLatestDeadlineNs(calls),
              outcome -> coalescer.complete(execution, outcome));
      startExchange(first.exchange);
    }

    @Override
    public void deliver(Call<?> call, Outcome outcome) {
      call.complete(outcome);
    }

    @Override
    public int getRank(Call<?> call) {
      return call.scope.policy.criticalityRank();
    }
  }

  /** Returns the version whose formats this process may write. Thread-safe. */
  public ClusterVersion getClusterVersion() {
    return transport.getClusterVersion();
  }

  /** See {@link Transport#raiseClusterVersion}. Thread-safe. */
  public CompletableFuture<Void> raiseClusterVersion(ClusterVersion version) {
    return CompletableFuture.runAsync(() -> transport.raiseClusterVersion(version), loop);
  }
}
