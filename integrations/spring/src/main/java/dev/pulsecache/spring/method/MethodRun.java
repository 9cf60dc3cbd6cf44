package dev.pulsecache.spring.method;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pulsecache.bridge.ApplicationBridge;
import dev.pulsecache.bridge.CachePolicy;
import dev.pulsecache.config.CacheMode;
import dev.pulsecache.http.Outcomes;
import dev.pulsecache.protocol.UnsavedReason;
import dev.pulsecache.runtime.integration.EmbeddedEndpoint;
import dev.pulsecache.sidecar.api.HttpMessage;
import dev.pulsecache.spring.shared.FieldReads;
import dev.pulsecache.spring.tracking.Input;
import dev.pulsecache.spring.tracking.MissCause;
import dev.pulsecache.spring.tracking.PersistenceState;
import dev.pulsecache.spring.tracking.RecordedInputs;
import dev.pulsecache.spring.tracking.RecordingAttributes;
import dev.pulsecache.spring.tracking.RecordingRequest;
import dev.pulsecache.spring.tracking.SideEffects;
import dev.pulsecache.spring.tracking.ThreadState;
import dev.pulsecache.spring.tracking.TracingIds;
import dev.pulsecache.spring.tracking.TrackingScope;
import dev.pulsecache.spring.web.SpringHeaders;
import io.micrometer.observation.Observation;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.springframework.http.ResponseEntity;
import org.springframework.web.context.request.RequestAttributes;
import org.springframework.web.context.request.RequestContextHolder;
import org.springframework.web.context.request.ServletRequestAttributes;
import org.springframework.web.context.request.ServletWebRequest;

/**
 * One execution of a cacheable method on its caller's thread, from the invocation to the save of
 * its result. Confined to that thread.
 */
public final class MethodRun {
  /** What {@code pulse explain} says about a saved call that is no longer cached. */
  static final String SAVED_STATE =
      "not cached now: its result has been invalidated or evicted, or has expired";

  private static final String MISS_STATUS = "pulse; fwd=miss; detail=";
  private static final long SAVE_TIMEOUT_MS = 1000;
  private static final byte[] NO_BYTES = {};

  final TrackingScope scope;

  private final CachedMethod method;
  private final FieldReads savedReads;
  private final MethodEndpoint endpoint;
  private final ResultCodec resultCodec;
  private final boolean isAudit;
  private final RecordedInputs inputs;
  private final Map<String, String> argumentTexts;
  private final SideEffects.Observation observation;
  private final CountDownLatch completion;
  private final EmbeddedEndpoint.Run run;
  private final Instant startTime = Instant.now();
  private final @Nullable HttpServletRequest request;
  private boolean isFinished;

  /** Renders a return value as Spring MVC would. */
  interface Renderer {
    void renderResult(ServletWebRequest request) throws Exception;
  }

  /** An audit run replaces a hit, with which the node compares its output. */
  MethodRun(
      CachedMethod method,
      RecordedInputs inputs,
      FieldReads savedReads,
      @Nullable Object[] arguments,
      CountDownLatch completion,
      boolean isAudit) {
    this.method = method;
    this.savedReads = savedReads;
    this.endpoint = method.endpoint;
    this.resultCodec = method.resultCodec;
    this.inputs = inputs;
    this.argumentTexts = RecentCalls.formatArguments(method.parameterNames, arguments);
    this.observation = method.sideEffects.new Observation(inputs, arguments);
    this.completion = completion;
    this.isAudit = isAudit;
    run = endpoint.results.startRun(inputs.getInitialKey(), isAudit, method.node.getTimeoutNs());
    scope = new TrackingScope(run.getContext(), method.node.codePolicy, /* isCacheable= */ true);
    scope.inputs = inputs;
    inputs.keyObjectListener = scope.getChecker()::addKeyObjects;
    HttpServletRequest original = inputs.source.request();
    request = original == null ? null : new RecordingRequest(original, inputs, scope);
  }

  /** Declares before the run that it will not be saved, so its callees need not be either. */
  void skipTracking(MissCause cause) {
    scope.markUncacheable(cause);
    run.getContext().markUnsaved(cause.reason());
  }

  /** Runs {@code task} as a part of this run. An exception ends the run. */
  <T extends @Nullable Object, X extends Throwable> T callRecorded(
      ScopedValue.CallableOp<T, X> task) throws X {
    ThreadState thread = inputs.source.thread();
    RequestAttributes attributes = RequestContextHolder.getRequestAttributes();
    // A run that is known not to be saved gets the original request.
    boolean replacesAttributes = request != null && scope.findContext() != null;
    boolean isInheritable = replacesAttributes && thread.isInherited(attributes);
    if (replacesAttributes && attributes instanceof ServletRequestAttributes original) {
      RequestContextHolder.setRequestAttributes(
          new RecordingAttributes(original, requireNonNull(request), scope), isInheritable);
    }
    RecordedInputs outerInputs = thread.inputs;
    thread.inputs = scope.findContext() == null ? null : inputs;
    boolean hasReturned = false;
    try {
      T result = ThreadState.callInScope(scope, task);
      hasReturned = true;
      return result;
    } finally {
      thread.inputs = outerInputs;
      if (replacesAttributes) {
        RequestContextHolder.setRequestAttributes(attributes, isInheritable);
      }
      if (!hasReturned) {
        abort(MissCause.EXCEPTION);
      }
    }
  }

  /** Renders the result inside the run, since a getter may load a lazy association. */
  void renderResult(Renderer renderer) throws Exception {
    HttpServletResponse response = requireNonNull(inputs.source.response());
    var rendered = new RenderedResponse(response, inputs, scope);
    callRecorded(
        () -> {
          renderer.renderResult(new ServletWebRequest(requireNonNull(request), rendered));
          return null;
        });
    if (saveMessage(rendered.createMessage(), MissCause.NOT_RENDERED)) {
      SpringHeaders.prohibitDownstreamCaching(response);
    }
    rendered.writeBody();
  }

  /** Ends the run, and saves a copy of its return value. */
  @SuppressWarnings("NullAway") // It does not infer nullable type arguments.
  void saveValue(@Nullable Object result) {
    if (scope.findContext() != null
        && callRecorded(() -> PersistenceState.containsManagedObject(result))) {
      abort(MissCause.MANAGED_ENTITY);
    } else {
      HttpMessage message = callRecorded(() -> resultCodec.encodeResult(result));
      // This comes second, since an encodable result has no lazy association.
      Object body = result instanceof ResponseEntity<?> entity ? entity.getBody() : result;
      boolean hasSharedPart =
          message != null
              && body != null
              && scope.findContext() != null
              && scope.getChecker().hasSharedPart(body);
      saveMessage(hasSharedPart ? null : message, MissCause.LOSSY_ENCODING);
    }
  }

  /** Ends the run. Returns whether the status and headers of {@code message} permit caching. */
  @CanIgnoreReturnValue
  private boolean saveMessage(@Nullable HttpMessage message, MissCause causeIfNull) {
    if (message == null) {
      abort(causeIfNull);
      return false;
    }
    CachePolicy policy =
        ApplicationBridge.createPolicy(message.getStatusCode(), message.getHeaders(), startTime);
    UnsavedReason reason = policy.getUnsavedReason();
    if (reason != null) {
      abort(MissCause.createProhibition(reason));
      return false;
    }
    if (policy.getExpiryTime() != null) {
      scope.limitLifetime(policy.getExpiryTime());
    }
    finish(HttpMessage.CODEC.encode(message));
    return true;
  }

  /** Ends the run without a save, unless it has ended. */
  public void abort(MissCause cause) {
    scope.markUncacheable(cause);
    finish(NO_BYTES);
  }

  private void finish(byte[] output) {
    if (isFinished) {
      return;
    }
    isFinished = true;
    inputs
        .source
        .thread()
        .callUnobserved(
            () -> {
              saveAndReport(output);
              return null;
            });
  }

  private void saveAndReport(byte[] output) {
    if (scope.findContext() != null) {
      observation.checkRun(scope);
      if (inputs.hasRead(new Input.MdcMap())
          && TracingIds.containsAny(output, TracingIds.listMdcIds())) {
        scope.markUncacheable(MissCause.TRACING_ID);
      }
    }
    byte[] key = inputs.computeFinalKey(scope);
    method.checkLocalRun(scope, savedReads);
    MissCause cause = scope.close();
    UnsavedReason reason = saveOutput(key, output, cause);
    endpoint.completeRun(inputs.getInitialKey(), completion, reason == null || isAudit);
    if (!isAudit
        && (reason == null
            || reason == UnsavedReason.INVALIDATED
            || reason == UnsavedReason.WRITE_IN_PROGRESS
            || reason == UnsavedReason.OUT_OF_BUDGET)
        && endpoint.results.getMode() == CacheMode.ON) {
      endpoint.budget.recordTrackedRun(key);
    }
    String status = "pulse; fwd=miss; stored";
    String state = SAVED_STATE;
    if (cause != null) {
      endpoint.reportCause(cause);
      status = MISS_STATUS + cause.tag();
      state = "not cached: " + cause.description();
    } else if (isAudit) {
      status = MISS_STATUS + "audit";
    } else if (reason != null) {
      status = MISS_STATUS + MissCause.toTag(reason);
      state = "not cached: " + endpoint.results.describeReason(reason);
    }
    endpoint.recentCalls.addCall(key, argumentTexts, inputs.inputList.getInputs(), state);
    if (inputs.source.response() != null) {
      inputs.source.response().setHeader(Outcomes.CACHE_STATUS, status);
    }
  }

  /** Returns why the node did not save {@code output}, or null. The response needs no node. */
  private @Nullable UnsavedReason saveOutput(byte[] key, byte[] output, @Nullable MissCause cause) {
    try {
      // The saved run had no untracked input, so one in an audit run does not excuse a difference.
      boolean isCompared =
          cause == null || (isAudit && output.length > 0 && cause.reason() != UnsavedReason.ERROR);
      UnsavedReason reason = isCompared ? null : requireNonNull(cause).reason();
      if (isAudit && savedReads.findChangedField() != null) {
        reason = UnsavedReason.ERROR; // The saved output is no longer the expected one.
      }
      var saving = run.finish(key, output, reason);
      return cause == null ? saving.get(SAVE_TIMEOUT_MS, TimeUnit.MILLISECONDS) : cause.reason();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return UnsavedReason.ERROR;
    } catch (ExecutionException | TimeoutException | RejectedExecutionException _) {
      return UnsavedReason.ERROR;
    }
  }
}
