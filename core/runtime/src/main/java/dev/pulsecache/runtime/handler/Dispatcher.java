package dev.pulsecache.runtime.handler;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pulsecache.config.CacheMode;
import dev.pulsecache.config.CacheModes;
import dev.pulsecache.protocol.CacheManager;
import dev.pulsecache.protocol.CachedResponse;
import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.Clock;
import dev.pulsecache.protocol.Coalescer;
import dev.pulsecache.protocol.Expiry;
import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.FrameSink;
import dev.pulsecache.protocol.GrantorLink;
import dev.pulsecache.protocol.Outcome;
import dev.pulsecache.protocol.RequestKind;
import dev.pulsecache.protocol.Rerun;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.UnsavedReason;
import dev.pulsecache.runtime.call.Auditor;
import dev.pulsecache.runtime.call.CallPolicy;
import dev.pulsecache.runtime.call.Caller;
import dev.pulsecache.runtime.call.DeadlineList;
import dev.pulsecache.runtime.call.Failures;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The called side of an instance: it answers requests from saved results, or admits, coalesces and
 * runs them. Confined to the event loop unless a method says otherwise.
 */
public final class Dispatcher {
  /** Keeps deadline arithmetic from overflowing. */
  private static final long MAX_TIMEOUT_NS = TimeUnit.DAYS.toNanos(1);

  private static final long AUDIT_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(10);

  private final HandlerServices services;
  private final Caller caller;
  private final CacheManager manager;
  private final Clock clock;
  private final Map<String, HostedEndpoint> endpoints = new ConcurrentHashMap<>();
  private final DeadlineList deadlines = new DeadlineList();
  private final Coalescer<IncomingRequest> coalescer;
  private final QueueDelayMonitor queueDelay;
  private final CacheSwitch cacheSwitch;
  private final Auditor auditor;
  private int runningHandlerCount;
  private long limitIntervalEndNs = Long.MIN_VALUE;

  public Dispatcher(
      HandlerServices services, CacheManager manager, Clock clock, CacheModes cacheModes) {
    this.services = services;
    this.caller = services.caller();
    this.manager = manager;
    this.clock = clock;
    this.cacheSwitch = new CacheSwitch(manager, endpoints.values(), cacheModes);
    this.auditor = caller.getAuditor();
    this.coalescer = new Coalescer<>(clock, new CoalescerDriver());
    this.queueDelay = new QueueDelayMonitor(clock.getMonotonicNs());
    manager.setRerunExecutor(this::startRerun);
  }

  /** Starts serving an endpoint. Thread-safe. */
  @CanIgnoreReturnValue
  public HostedEndpoint addEndpoint(Registration<?, ?> registration) {
    var endpoint =
        new HostedEndpoint(registration, cacheSwitch.getMode(registration.endpoint().getName()));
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

  public int getRunningHandlerCount() {
    return runningHandlerCount;
  }

  public long getStandingDelayNs() {
    return queueDelay.getStandingDelayNs();
  }

  /** Returns the cached answer to a local client's read. Lock-free, on any thread. */
  public @Nullable Outcome findHit(HostedEndpoint endpoint, CallKey key) {
    Outcome hit =
        caller.hasUntrackedCache() ? caller.findUntracked(key) : findResult(endpoint, key);
    if (hit != null) {
      endpoint.counters.recordHit();
    }
    return hit;
  }

  private @Nullable Outcome findResult(HostedEndpoint endpoint, CallKey key) {
    Outcome hit = savesResults(endpoint) ? manager.findResult(key) : null;
    if (hit != null && auditor.shouldSample()) {
      var audit = new Frame.Request(0, RequestKind.READ_UNCACHED, key, AUDIT_TIMEOUT_NS, null);
      services.loop().execute(() -> submit(endpoint, audit, null, _ -> {}));
    }
    return hit;
  }

  private boolean savesResults(HostedEndpoint endpoint) {
    return endpoint.mode != CacheMode.OFF && !caller.hasUntrackedCache();
  }

  /** Handles a local client's write, or a read for which {@link #findHit} returned null. */
  public void handleLocalRequest(
      HostedEndpoint endpoint, Frame.Request frame, Consumer<Outcome> responder) {
    if (!endpoint.entryLimit.tryAcquire()) {
      endpoint.counters.recordMiss(Failures.SHED);
      responder.accept(Failures.SHED);
      return;
    }
    submit(
        endpoint,
        frame,
        null,
        outcome -> {
          endpoint.entryLimit.release();
          if (frame.kind() == RequestKind.READ) {
            caller.saveUntracked(frame.key(), outcome);
          }
          responder.accept(outcome);
        });
  }

  void handleLinkRequest(GrantorLink link, FrameSink sink, Frame.Request frame) {
    HostedEndpoint endpoint = endpoints.get(frame.key().getEndpoint());
    if (endpoint == null) {
      link.respond(
          frame, Failures.create(Status.UNKNOWN_ENDPOINT, "the service has no such endpoint"));
      return;
    }
    if (endpoint.isWrite() != (frame.kind() == RequestKind.WRITE)) {
      String message =
          "a %s endpoint cannot take a request of kind %s"
              .formatted(endpoint.isWrite() ? "write" : "read", frame.kind());
      link.respond(frame, Failures.create(Status.INVALID_REQUEST, message));
      return;
    }
    Outcome hit = mayUseCache(frame) ? findResult(endpoint, frame.key()) : null;
    if (hit != null) {
      endpoint.counters.recordHit();
      link.respond(frame, hit);
    } else {
      submit(endpoint, frame, sink, outcome -> link.respond(frame, outcome));
    }
  }

  private static boolean mayUseCache(Frame.Request frame) {
    return frame.kind() == RequestKind.READ || frame.kind() == RequestKind.READ_UNSAVED;
  }

  private void submit(
      HostedEndpoint endpoint,
      Frame.Request frame,
      @Nullable FrameSink sink,
      Consumer<Outcome> responder) {
    long deadlineNs = clock.getMonotonicNs() + Math.clamp(frame.timeoutNs(), 0, MAX_TIMEOUT_NS);
    var request = new IncomingRequest(endpoint, frame, deadlineNs, sink, responder);
    if (queueDelay.isCongested()) {
      request.reportCongestion();
    }
    if (runningHandlerCount >= ConcurrencyLimit.MAX_LIMIT || queueDelay.isOverloaded()) {
      request.complete(Failures.SHED);
      return;
    }
    deadlines.add(request);
    if (mayUseCache(frame) && savesResults(endpoint) && request.shouldSave()) {
      coalescer.submit(frame.key(), request);
    } else {
      startHandler(
          request,
          deadlineNs,
          false,
          (status, body, readSet) -> {
            runningHandlerCount--;
            request.complete(new Outcome.Unsaved(status, body, request.getUnsavedReason(readSet)));
          });
    }
  }

  private void startHandler(
      IncomingRequest request,
      long deadlineNs,
      boolean isSaveRequested,
      HandlerRun.Listener listener) {
    HostedEndpoint endpoint = request.endpoint;
    Frame.Request frame = request.frame;
    CacheMode mode = caller.hasUntrackedCache() ? CacheMode.ON : endpoint.mode;
    boolean isAudit = frame.kind() == RequestKind.READ_UNCACHED;
    boolean isShadow = mode == CacheMode.SHADOW;
    RequestKind readKind = mode == CacheMode.OFF ? RequestKind.READ_UNSAVED : RequestKind.READ;
    var policy =
        new CallPolicy(
            isAudit ? RequestKind.READ_UNCACHED : readKind,
            isShadow,
            endpoint.isWrite(),
            deadlineNs,
            frame.traceContext(),
            null,
            request::reportCongestion);
    CachedResponse expected = isAudit || isShadow ? manager.peekResult(frame.key()) : null;
    startHandler(
        endpoint,
        frame.key(),
        policy,
        isSaveRequested,
        (status, body, readSet) -> {
          if (expected != null) {
            var output = new Outcome.Unsaved(status, body, request.getUnsavedReason(readSet));
            auditor.compareOutcome(endpoint.getName(), expected, output);
          }
          if (auditor.hasFailed(endpoint.getName())) {
            readSet.markUnsaved(UnsavedReason.UNTRACKED_INPUT);
          } else if (endpoint.mode == CacheMode.OFF) {
            readSet.markUnsaved(UnsavedReason.DISABLED);
          }
          listener.onFinished(status, body, readSet);
        });
  }

  private void startHandler(
      HostedEndpoint endpoint,
      CallKey key,
      CallPolicy policy,
      boolean isSaveRequested,
      HandlerRun.Listener listener) {
    runningHandlerCount++;
    endpoint.handlerRunCount++;
    new HandlerRun(services, endpoint, key, policy, listener).start(isSaveRequested);
  }

  /** R14: runs a handler against the value that its only dependency is about to take. */
  private void startRerun(Rerun rerun) {
    HostedEndpoint endpoint = requireNonNull(endpoints.get(rerun.getKey().getEndpoint()));
    if (!endpoint.registration.isRerunnable() || queueDelay.isCongested()) {
      rerun.fail();
      return;
    }
    startHandler(
        endpoint,
        rerun.getKey(),
        new CallPolicy(RequestKind.READ_UNCACHED, false, false, Long.MIN_VALUE, null, rerun),
        true,
        (status, body, readSet) -> {
          runningHandlerCount--;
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
    queueDelay.tick(
        nowNs,
        endpoints.values().stream()
            .mapToLong(endpoint -> endpoint.schedule.checkWorkerDelayNs())
            .max()
            .orElse(0));
    if (nowNs >= limitIntervalEndNs) {
      limitIntervalEndNs = nowNs + ConcurrencyLimit.INTERVAL_NS;
      endpoints.values().forEach(endpoint -> endpoint.entryLimit.finishInterval());
    }
  }

  /** Fails every request in progress. */
  public void close() {
    deadlines.expireOverdue(Long.MAX_VALUE);
  }

  private final class CoalescerDriver implements Coalescer.Driver<IncomingRequest> {
    @Override
    public void start(Coalescer.Execution<IncomingRequest> execution) {
      List<IncomingRequest> requests = execution.getReads();
      startHandler(
          requests.getFirst(),
          DeadlineList.getLatestDeadlineNs(requests),
          true,
          (status, body, readSet) -> {
            runningHandlerCount--;
            if (requests.getFirst().endpoint.mode == CacheMode.SHADOW) {
              readSet.expireAt(Expiry.NEVER_SERVABLE);
            }
            coalescer.complete(execution, manager.save(execution.getKey(), status, body, readSet));
          });
    }

    @Override
    public void deliver(IncomingRequest request, Outcome outcome) {
      request.complete(outcome);
    }
  }
}
