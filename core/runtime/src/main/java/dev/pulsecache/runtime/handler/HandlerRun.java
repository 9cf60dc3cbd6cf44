package dev.pulsecache.runtime.handler;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.pulsecache.api.Codec;
import dev.pulsecache.api.Endpoint;
import dev.pulsecache.api.ServiceException;
import dev.pulsecache.api.internal.JsonCodec;
import dev.pulsecache.api.internal.RoundTripException;
import dev.pulsecache.api.internal.TypeConflictException;
import dev.pulsecache.determinism.CheckedCode;
import dev.pulsecache.determinism.CheckedRun;
import dev.pulsecache.determinism.Violation;
import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.Clock;
import dev.pulsecache.protocol.HeapBytes;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.UnsavedReason;
import dev.pulsecache.protocol.manager.Outcome;
import dev.pulsecache.protocol.manager.ReadSet;
import dev.pulsecache.runtime.call.CallPolicy;
import dev.pulsecache.runtime.call.CallScope;
import dev.pulsecache.runtime.call.CancellationMonitor;
import dev.pulsecache.runtime.call.DeadlineList;
import dev.pulsecache.runtime.call.ExecutionMode.CacheUse;
import dev.pulsecache.runtime.call.Failures;
import dev.pulsecache.runtime.call.LimitExceededException;
import dev.pulsecache.runtime.call.TraceSpan;
import dev.pulsecache.runtime.integration.ProxiedRequest;
import dev.pulsecache.runtime.scheduler.HandlerThread;
import dev.pulsecache.transport.IoLoop;
import dev.pulsecache.transport.WireLimits;
import java.util.List;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One run of a handler on its virtual thread, from decoding the request to the encoded response.
 */
final class HandlerRun implements Runnable, DeadlineList.Operation {
  private static final Logger logger = LoggerFactory.getLogger(HandlerRun.class);

  /** A handler whose calls have timed out needs a moment to return. */
  private static final long OVERDUE_DELAY_NS = 1_000_000_000;

  /** Receives the output on the event loop. */
  interface Listener {
    void onFinished(Status status, byte[] body, ReadSet readSet);
  }

  final HostedEndpoint endpoint;
  final CallKey key;

  /** Set by {@link StallCounter}. */
  long startPeriod;

  private final IoLoop loop;
  private final Clock clock;
  private final RunningHandlers runningHandlers;
  private final long deadlineNs;
  private final CancellationMonitor cancellations;

  /** The request for which the run was started. Null for a re-run. */
  private final @Nullable IncomingRequest firstRequest;

  private final Listener listener;
  private final HandlerThread thread;
  private final CallScope scope;
  private final HandlerContext context;

  /** Null unless the run is checked. */
  private final @Nullable CheckedCode code;

  private Status status = Status.OK;
  private byte @Nullable [] body;
  private List<RuntimeException> deferredFailures = List.of();
  private volatile boolean hasStarted;

  // Confined to the event loop.
  private boolean isOverdue;
  private boolean isCancelled;
  private boolean isDone;

  HandlerRun(
      HandlerServices services,
      RunningHandlers runningHandlers,
      HostedEndpoint endpoint,
      CallKey key,
      @Nullable IncomingRequest firstRequest,
      CallPolicy policy,
      Listener listener) {
    this.loop = services.loop();
    this.clock = services.caller().getClock();
    this.runningHandlers = runningHandlers;
    this.deadlineNs = policy.deadlineNs();
    this.endpoint = endpoint;
    this.key = key;
    this.firstRequest = firstRequest;
    this.cancellations = services.caller().getCancellations();
    this.listener = listener;
    this.thread =
        new HandlerThread(
            services.scheduler(),
            endpoint.schedule,
            policy.criticalityRank(),
            endpoint.getName(),
            this);
    this.scope =
        new CallScope(services.caller(), thread, policy, endpoint.memoryShare.openAccount());
    this.context = new HandlerContext(services, scope, this);
    this.code =
        policy.mode().cacheUse() != CacheUse.OFF
                && endpoint.binding.handler() instanceof CheckedHandler<?, ?, ?> checked
            ? checked.code()
            : null;
  }

  /**
   * Starts the handler. Event loop only.
   *
   * @param isSaveRequested whether the listener will try to save the output
   */
  void start(boolean isSaveRequested) {
    if (!isSaveRequested) {
      scope.markUnsaved(UnsavedReason.NOT_REQUESTED);
    }
    runningHandlers.addRun(this);
    thread.start();
  }

  /** Returns whether the handler has started, and is neither blocked nor finished. */
  boolean isComputing() {
    return hasStarted && thread.isRunnable();
  }

  StackTraceElement[] getStackTrace() {
    return thread.getStackTrace();
  }

  @Override
  public long getDeadlineNs() {
    return deadlineNs + OVERDUE_DELAY_NS;
  }

  @Override
  public boolean isDone() {
    return isDone;
  }

  @Override
  public void complete(Outcome timeout) {
    if (!isDone) {
      isOverdue = true;
      runningHandlers.markOverdue(this);
      if (firstRequest != null) {
        firstRequest.releaseCoalescedReads();
      }
    }
  }

  /** Implements {@link HandlerContext#whenCancelled}. Thread-safe. */
  void whenCancelled(Runnable task) {
    if (firstRequest == null || endpoint.isWrite()) {
      return;
    }
    cancellations.addCandidate(
        () -> {
          if (!isDone && (isCancelled || firstRequest.isRunAbandoned())) {
            isCancelled = true;
            task.run();
          }
          return isDone || isCancelled;
        });
  }

  private void finishRun(ReadSet readSet) {
    isDone = true;
    if (isCancelled) { // The output may be partial.
      status = Failures.CANCELLED.status();
      body = Failures.CANCELLED.body();
      readSet.markUnsaved(UnsavedReason.ERROR);
    }
    scope.release();
    runningHandlers.removeRun(this, isOverdue);
    listener.onFinished(status, requireNonNull(body), readSet);
  }

  @Override
  public void run() {
    // It includes the codecs, which call the application's constructors and getters.
    CheckedRun checkedRun = code == null ? null : code.createRun();
    try (var _ = TraceSpan.makeCurrent(scope.getTraceContext());
        var _ = checkedRun == null ? null : checkedRun.enter()) {
      invokeHandler(endpoint.binding);
    } catch (Throwable e) {
      recordException(e);
    }
    if (code != null && checkedRun != null) {
      recordViolation(code, checkedRun.getViolation());
    }
    ReadSet readSet = scope.close();
    if (requireNonNull(body).length > WireLimits.MAX_PAYLOAD_BYTES) {
      recordFailure(
          Status.LIMIT_EXCEEDED,
          "the response has %d bytes; the limit is %d"
              .formatted(body.length, WireLimits.MAX_PAYLOAD_BYTES));
    }
    if (endpoint.isWrite()) {
      finishWrites();
    } else {
      Outcome refusal = scope.getMemory().tryCharge(HeapBytes.getArrayBytes(body.length));
      if (refusal != null) {
        status = refusal.status();
        body = refusal.body();
      }
    }
    try {
      loop.execute(() -> finishRun(readSet));
    } catch (RejectedExecutionException e) {
      logger.debug("Handler {} finished after the instance had stopped", endpoint.getName(), e);
    }
  }

  /** A handler that calls {@code markUncacheable} may use anything. */
  private void recordViolation(CheckedCode code, @Nullable Violation violation) {
    if (violation != null && !scope.getEffects().hasExternalEffects()) {
      context.markUnsaved(UnsavedReason.UNTRACKED_INPUT, violation.message());
      if (code.recordViolation(violation)) {
        logger.warn(
            "A result of {} is not cached. {} If it can change the result, call"
                + " context.markUncacheable().",
            endpoint.getName(),
            violation.message());
      }
    }
  }

  private <Q, R> void invokeHandler(EndpointBinding<Q, R> binding) throws Exception {
    if (clock.getMonotonicNs() >= deadlineNs) {
      recordFailure(Status.OUTCOME_UNKNOWN, "the deadline passed before the handler started");
      return;
    }
    hasStarted = true;
    CheckedWriteHandler<Q, R>.Run write = CheckedWriteHandler.createRun(binding.handler(), context);
    Supplier<Q> decoder = () -> decodeRequest(binding.endpoint());
    Q request;
    try {
      request =
          scope
              .getMemory()
              .decodeCharged(
                  endpoint.getName(),
                  key.getArgument(),
                  write == null ? decoder : () -> write.decodeRequest(decoder));
    } catch (IllegalArgumentException e) {
      recordFailure(Status.INVALID_REQUEST, ProxiedRequest.REFUSAL_PREFIX + e.getMessage());
      return;
    }
    R response;
    try {
      response =
          write == null ? binding.handler().handle(context, request) : write.handleRequest(request);
    } finally {
      deferredFailures = scope.getEffects().runDeferredCalls();
    }
    body = encodeResponse(binding.endpoint().getResponseCodec(), response);
  }

  private <R> byte[] encodeResponse(Codec<R> codec, R response) {
    try {
      return scope.encodeOutput(codec, response);
    } catch (RoundTripException e) {
      if (!(codec instanceof JsonCodec<R>)) {
        throw e; // The JSON may be only a part of this codec's output.
      }
      if (!endpoint.hasLoggedLossyResponse) {
        endpoint.hasLoggedLossyResponse = true;
        logger.info(
            "Only HTTP clients can read a response of {}: {}", endpoint.getName(), e.getMessage());
      }
      return LossyResponses.appendMark(e.getJson());
    }
  }

  private <Q> Q decodeRequest(Endpoint<Q, ?> declaration) {
    byte[] argument = key.getArgument();
    if (ProxiedRequest.matchesArgument(argument)) {
      return ProxiedRequest.CODEC.decode(argument).decodeRequest(declaration);
    }
    if (declaration.requiresIdentity()) {
      IdentifiedRequest identified = IdentifiedRequest.decode(argument);
      context.setIdentity(IdentifiedRequest.IDENTITY_CODEC.decode(identified.identity()));
      argument = identified.request();
      if (ProxiedRequest.matchesArgument(argument)) {
        return ProxiedRequest.CODEC.decode(argument).decodeContent(declaration.getRequestCodec());
      }
    }
    return JsonCodec.decodeArgument(declaration.getRequestCodec(), argument);
  }

  /** A failure means "no effect" only if none of the handler's writes can have been applied. */
  private void finishWrites() {
    boolean mayHaveEffect =
        scope.getEffects().awaitWrites() || scope.getEffects().hasExternalEffects();
    if (scope.getEffects().hasUnfinishedExternalWrite()) {
      recordFailure(
          Status.OUTCOME_UNKNOWN, "the handler returned during a write to an outside system");
      return;
    }
    deferredFailures.forEach(this::recordUnjoinedFailure);
    if (Failures.isAnswer(status)) {
      scope.getEffects().listUnjoinedFailures().forEach(this::recordUnjoinedFailure);
    }
    if (!Failures.isAnswer(status)) {
      status = Failures.getFailedWriteStatus(status, mayHaveEffect);
    }
  }

  /** A refusal, such as 409, implies that earlier writes stay, so a fault replaces it too. */
  private void recordUnjoinedFailure(RuntimeException failure) {
    if (status == Status.OK || (Failures.isAnswer(status) && !Failures.isAnswer(failure))) {
      recordException(failure);
    }
  }

  private void recordException(Throwable exception) {
    if (exception instanceof ServiceException failure) {
      recordFailure(Failures.toStatus(failure), String.valueOf(failure.getMessage()));
      return;
    }
    if (exception instanceof TypeConflictException) {
      recordFailure(Status.UNAVAILABLE, String.valueOf(exception.getMessage()));
      return;
    }
    if (exception instanceof LimitExceededException) {
      recordFailure(Status.LIMIT_EXCEEDED, String.valueOf(exception.getMessage()));
      return;
    }
    // The exception's message may hold private data, so only the log gets it.
    recordFailure(Status.FAILED, "the handler threw " + exception.getClass().getName());
    long second = TimeUnit.MILLISECONDS.toSeconds(System.currentTimeMillis());
    if (second != endpoint.lastLoggedSecond) {
      endpoint.lastLoggedSecond = second;
      logger.error("Handler {} failed", endpoint.getName(), exception);
    }
  }

  private void recordFailure(Status failure, String message) {
    status = failure;
    body = message.getBytes(UTF_8);
  }
}
