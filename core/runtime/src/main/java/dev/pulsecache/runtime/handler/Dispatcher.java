package dev.pulsecache.runtime.handler;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pulsecache.api.Criticality;
import dev.pulsecache.config.CacheMode;
import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.Clock;
import dev.pulsecache.protocol.Expiry;
import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.RequestKind;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.UnsavedReason;
import dev.pulsecache.protocol.manager.CacheManager;
import dev.pulsecache.protocol.manager.CachedResponse;
import dev.pulsecache.protocol.manager.Coalescer;
import dev.pulsecache.protocol.manager.Outcome;
import dev.pulsecache.protocol.manager.Rerun;
import dev.pulsecache.runtime.admission.AdmissionController;
import dev.pulsecache.runtime.admission.CongestionSource;
import dev.pulsecache.runtime.admission.QueueDelayMonitor;
import dev.pulsecache.runtime.admission.RequestCriticality;
import dev.pulsecache.runtime.call.Auditor;
import dev.pulsecache.runtime.call.CallPolicy;
import dev.pulsecache.runtime.call.Caller;
import dev.pulsecache.runtime.call.DeadlineList;
import dev.pulsecache.runtime.call.ExecutionMode;
import dev.pulsecache.runtime.call.ExecutionMode.CacheUse;
import dev.pulsecache.runtime.call.Failures;
import dev.pulsecache.runtime.call.TraceSpan;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The called side of an instance: it answers requests from saved results, or coalesces and runs
 * those that {@link Admission} accepts. Confined to the event loop unless a method says otherwise.
 */
public final class Dispatcher {
  /** Longer than a probe lasts. */
  private static final long RERUN_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(1);

  /** A write waits for a re-run. */
  private static final int RERUN_RANK = RequestCriticality.getRank(Criticality.HIGH);

  private static final long AUDIT_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(10);

  final Queue<PeerRequest> requestsWithDeferredNotice = new ArrayDeque<>();

  private final HandlerServices services;
  private final Caller caller;
  private final CacheManager manager;
  private final Clock clock;
  private final Map<String, HostedEndpoint> endpoints = new ConcurrentHashMap<>();
  private final DeadlineList deadlines = new DeadlineList();
  private final Coalescer<IncomingRequest> coalescer;
  private final Admission admission;
  private final AdmissionController admissionController;
  private final long requestTimeoutNs;
  private final CacheSwitch cacheSwitch;
  private final Auditor auditor;

  public Dispatcher(
      HandlerServices services, CacheManager manager, Clock clock, ClusterConfig config) {
    this.services = services;
    this.caller = services.caller();
    this.manager = manager;
    this.clock = clock;
    this.cacheSwitch = new CacheSwitch(manager, endpoints.values(), config.cacheModes());
    this.auditor = caller.getAuditor();
    this.coalescer = new Coalescer<>(clock, new CoalescerDriver());
    this.admission = new Admission(endpoints.values(), services.scheduler(), clock);
    this.admissionController = new AdmissionController(clock);
    this.requestTimeoutNs = config.requestTimeout().toNanos();
    manager.setRerunExecutor(this::startRerun);
  }

  /** Starts serving an endpoint. Thread-safe. */
  @CanIgnoreReturnValue
  public HostedEndpoint addEndpoint(EndpointBinding<?, ?> binding) {
    var endpoint =
        new HostedEndpoint(
            binding,
            cacheSwitch.getMode(binding.endpoint().getName()),
            new QueueDelayMonitor(clock.getMonotonicNs(), requestTimeoutNs),
            admissionController,
            caller.createMemoryShare(),
            clock);
    caller.initializeFilter(endpoint.reuseFilter);
    if (endpoints.putIfAbsent(endpoint.getName(), endpoint) != null) {
      throw new IllegalArgumentException("endpoint " + endpoint.getName() + " is already served");
    }
    return endpoint;
  }

  /** Thread-safe. */
  public @Nullable HostedEndpoint findEndpoint(String name) {
    return endpoints.get(name);
  }

  /** Returns a live view. Thread-safe. */
  public Collection<HostedEndpoint> getEndpoints() {
    return Collections.unmodifiableCollection(endpoints.values());
  }

  public CacheSwitch getCacheSwitch() {
    return cacheSwitch;
  }

  public Admission getAdmission() {
    return admission;
  }

  public AdmissionController getAdmissionController() {
    return admissionController;
  }

  /** Returns the cached answer to a local client's read. Lock-free, on any thread. */
  public @Nullable Outcome findHit(HostedEndpoint endpoint, CallKey key) {
    Outcome hit = findResult(endpoint, key);
    if (hit != null) {
      endpoint.counters.recordHit(hit);
    }
    return hit;
  }

  /** Answers a read that only warms this instance, and that its request metrics omit. */
  public void replayRead(HostedEndpoint endpoint, CallKey key, Consumer<Outcome> responder) {
    Outcome hit = findResult(endpoint, key);
    if (hit == null) {
      var frame = new Frame.Request(0, RequestKind.READ, key, requestTimeoutNs, null);
      handleLocalRequest(endpoint, frame, ClientOptions.REPLAY, responder);
    } else {
      endpoint.counters.recordInternalHit();
      responder.accept(hit);
    }
  }

  private @Nullable Outcome findResult(HostedEndpoint endpoint, CallKey key) {
    Outcome hit = savesResults(endpoint) ? manager.findResult(key) : null;
    if (hit != null && auditor.shouldSample(hit)) {
      var audit = new Frame.Request(0, RequestKind.READ_UNCACHED, key, AUDIT_TIMEOUT_NS, null);
      services
          .loop()
          .execute(() -> submit(new IncomingRequest(endpoint, audit, clock.getMonotonicNs())));
    }
    return hit;
  }

  private static boolean savesResults(HostedEndpoint endpoint) {
    return endpoint.mode != CacheMode.OFF;
  }

  /**
   * Handles a local client's write, or a read for which {@link #findHit} returned null.
   * Thread-safe.
   */
  public void handleLocalRequest(
      HostedEndpoint endpoint,
      Frame.Request frame,
      ClientOptions options,
      Consumer<Outcome> responder) {
    new ClientRequest(endpoint, frame, clock.getMonotonicNs(), options, this, responder)
        .requestAdmission(services.loop());
  }

  void handleLinkRequest(InboundLinks.CallerLink link, Frame.Request frame) {
    HostedEndpoint endpoint = endpoints.get(frame.key().getEndpoint());
    if (endpoint == null) {
      link.sendResponse(
          frame, Failures.create(Status.UNKNOWN_ENDPOINT, "the service has no such endpoint"));
      return;
    }
    if (endpoint.isWrite() != (frame.kind() == RequestKind.WRITE)) {
      String message =
          "a %s endpoint cannot take a request of kind %s"
              .formatted(endpoint.isWrite() ? "write" : "read", frame.kind());
      link.sendResponse(frame, Failures.create(Status.INVALID_REQUEST, message));
      return;
    }
    long nowNs = clock.getMonotonicNs();
    TraceSpan span = TraceSpan.startRequest(endpoint.getName(), frame.traceContext());
    Outcome hit = mayUseCache(frame) ? findResult(endpoint, frame.key()) : null;
    if (hit != null) {
      endpoint.counters.recordHit(hit);
      if (span != null) {
        span.endWithHit();
      }
      if (isCongested(endpoint, nowNs)) {
        link.sendCongestionNotice(frame, endpoint.queueDelay.getSourceId());
      }
      link.sendResponse(frame, hit);
    } else if (endpoint.isWrite()) {
      // The timeout is relative, and the caller may have given up during a pause of this process.
      // The link's delay includes that pause, if it has been measured.
      long pauseNs = caller.getMaxReadDelayNs(nowNs);
      long timeoutNs = frame.timeoutNs() - Math.max(0, pauseNs - link.getLastWriteDelayNs());
      var request = new PeerRequest(endpoint, frame.withTimeout(timeoutNs), nowNs, link, span);
      if (timeoutNs > 0) {
        submit(request);
      } else {
        request.complete(Failures.createShed("the write may have expired during a pause"));
      }
    } else {
      submit(new PeerRequest(endpoint, frame, nowNs, link, span));
    }
  }

  /** Returns whether to report the requests of other instances. */
  private boolean isCongested(HostedEndpoint endpoint, long nowNs) {
    return endpoint.queueDelay.isQueueing() || caller.getTransitMonitor().isCongested(nowNs);
  }

  private static boolean mayUseCache(Frame.Request frame) {
    return frame.kind() == RequestKind.READ || frame.kind() == RequestKind.READ_UNSAVED;
  }

  void submit(IncomingRequest request) {
    if (request instanceof PeerRequest && isCongested(request.endpoint, request.arrivalNs)) {
      request.reportCongestion(CongestionSource.QUEUE);
      request.reportCongestion(request.endpoint.queueDelay.getSourceId());
    }
    Outcome refusal = admission.findRefusal(request);
    if (refusal == null) {
      refusal = request.tryChargeMemory();
    }
    if (refusal != null) {
      request.complete(refusal);
      return;
    }
    deadlines.add(request);
    if (request.endpoint.reuseFilter.pollRevocationRequest()) {
      manager.revokeUnusedResults(request.endpoint.reuseFilter);
    }
    if (mayUseCache(request.frame) && savesResults(request.endpoint) && request.shouldSave()) {
      coalescer.submit(request.frame.key(), request);
    } else {
      startHandler(
          request,
          request.getDeadlineNs(),
          false,
          (status, body, readSet) ->
              request.finishWork(
                  new Outcome.Unsaved(
                      status,
                      body,
                      request.getUnsavedReason(readSet).applyExpiry(readSet.getExpiry(), clock))));
    }
  }

  private void startHandler(
      IncomingRequest request,
      long deadlineNs,
      boolean isSaveRequested,
      HandlerRun.Listener listener) {
    HostedEndpoint endpoint = request.endpoint;
    Frame.Request frame = request.frame;
    CacheUse cacheUse =
        frame.kind() == RequestKind.READ_UNCACHED ? CacheUse.BYPASS : CacheUse.of(endpoint.mode);
    CachedResponse expected =
        cacheUse == CacheUse.BYPASS || cacheUse == CacheUse.SHADOW
            ? manager.peekResult(frame.key())
            : null;
    ExecutionMode mode =
        endpoint.isWrite()
            ? new ExecutionMode.ReadWrite(cacheUse)
            : ExecutionMode.createRead(cacheUse, expected);
    String traceContext =
        request instanceof PeerRequest peer && peer.span != null
            ? peer.span.getTraceContext()
            : frame.traceContext();
    var policy =
        new CallPolicy(
            mode,
            deadlineNs,
            traceContext,
            request.getCriticalityRank(),
            request.createCongestionListener());
    long startNs = expected == null ? 0 : clock.getMonotonicNs();
    startHandler(
        endpoint,
        frame.key(),
        request,
        policy,
        isSaveRequested,
        (status, body, readSet) -> {
          if (expected != null) {
            var output = new Outcome.Unsaved(status, body, request.getUnsavedReason(readSet));
            auditor.compareResult(endpoint.getName(), expected, startNs, output, readSet);
          }
          if (auditor.hasFailed(endpoint.getName())) {
            readSet.markUnsaved(UnsavedReason.UNTRACKED_INPUT);
          } else if (endpoint.mode == CacheMode.OFF) {
            readSet.markUnsaved(UnsavedReason.DISABLED);
          } else if (endpoint.mode == CacheMode.SHADOW && !endpoint.isWrite()) {
            readSet.expireAt(Expiry.NEVER_SERVABLE);
          }
          listener.onFinished(status, body, readSet);
        });
  }

  private void startHandler(
      HostedEndpoint endpoint,
      CallKey key,
      @Nullable IncomingRequest request,
      CallPolicy policy,
      boolean isSaveRequested,
      HandlerRun.Listener listener) {
    new HandlerRun(services, admission.runningHandlers, endpoint, key, request, policy, listener)
        .start(isSaveRequested);
  }

  /** R14: runs a handler against the value that its only dependency is about to take. */
  private void startRerun(Rerun rerun) {
    HostedEndpoint endpoint = requireNonNull(endpoints.get(rerun.getKey().getEndpoint()));
    if (!endpoint.binding.isRerunnable()
        || endpoint.queueDelay.isCongested()
        || admission.runningHandlers.isAtLimit(endpoint)) {
      rerun.fail();
      return;
    }
    startHandler(
        endpoint,
        rerun.getKey(),
        /* request= */ null,
        new CallPolicy(
            new ExecutionMode.EarlyCutoff(rerun),
            clock.getMonotonicNs() + RERUN_TIMEOUT_NS,
            null,
            RERUN_RANK,
            _ -> {}),
        true,
        (status, body, readSet) -> {
          if (status.isCacheable() && readSet.getUnsavedReason() == null) {
            rerun.complete(status, body);
          } else {
            rerun.fail();
          }
        });
  }

  public void tick(long nowNs) {
    deadlines.expireOverdue(nowNs);
    coalescer.tick();
    requestsWithDeferredNotice.removeIf(request -> request.checkNoticeSent(nowNs));
    admission.tick(nowNs, services.scheduler().getLoopDelayNs());
    admissionController.recordResultCount(manager.countCachedRecords());
    if (manager.hasShardOutage()) {
      admissionController.recordShardOutage(nowNs);
    }
    admissionController.tick(nowNs);
  }

  /** Fails every request in progress. */
  public void close() {
    admissionController.close();
    deadlines.expireOverdue(Long.MAX_VALUE);
  }

  private final class CoalescerDriver implements Coalescer.Driver<IncomingRequest> {
    @Override
    public void start(Coalescer.Execution<IncomingRequest> execution) {
      if (manager.awaitRenewal(
          execution.getKey(), renewed -> continueExecution(execution, renewed))) {
        execution.getReads().forEach(read -> read.reportCongestion(CongestionSource.STALL));
      } else {
        runHandler(execution);
      }
    }

    private void continueExecution(
        Coalescer.Execution<IncomingRequest> execution, @Nullable CachedResponse renewed) {
      if (renewed == null) {
        runHandler(execution);
      } else {
        coalescer.complete(execution, renewed);
      }
    }

    private void runHandler(Coalescer.Execution<IncomingRequest> execution) {
      List<IncomingRequest> requests = execution.getReads();
      requests.getFirst().execution = execution;
      startHandler(
          requests.getFirst(),
          DeadlineList.getLatestDeadlineNs(requests),
          true,
          (status, body, readSet) ->
              coalescer.complete(
                  execution, manager.save(execution.getKey(), status, body, readSet)));
    }

    @Override
    public void deliver(IncomingRequest request, Outcome outcome) {
      request.finishWork(outcome);
    }

    @Override
    public int getRank(IncomingRequest request) {
      return request.getCriticalityRank();
    }
  }
}
