package dev.pulsecache.spring.method;

import static java.util.Objects.requireNonNull;

import dev.pulsecache.bridge.ApplicationBridge;
import dev.pulsecache.bridge.CachePolicy;
import dev.pulsecache.config.CacheMode;
import dev.pulsecache.determinism.CheckedRun;
import dev.pulsecache.http.Outcomes;
import dev.pulsecache.protocol.UnsavedReason;
import dev.pulsecache.sidecar.api.HttpMessage;
import dev.pulsecache.spring.keys.KeyEncoder;
import dev.pulsecache.spring.shared.FieldReads;
import dev.pulsecache.spring.tracking.Input;
import dev.pulsecache.spring.tracking.MissCause;
import dev.pulsecache.spring.tracking.PersistenceState;
import dev.pulsecache.spring.tracking.RecordedInputs;
import dev.pulsecache.spring.tracking.ThreadState;
import dev.pulsecache.spring.tracking.TracingIds;
import dev.pulsecache.spring.tracking.TrackingScope;
import dev.pulsecache.spring.web.HandlerFrames;
import dev.pulsecache.spring.web.SpringHeaders;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.time.Instant;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ThreadLocalRandom;
import org.aopalliance.intercept.MethodInvocation;
import org.jspecify.annotations.Nullable;
import org.springframework.http.HttpHeaders;
import org.springframework.http.ResponseEntity;
import org.springframework.web.context.request.RequestAttributes;
import org.springframework.web.context.request.RequestContextHolder;
import org.springframework.web.context.request.ServletRequestAttributes;
import org.springframework.web.method.HandlerMethod;
import org.springframework.web.servlet.HandlerMapping;

/**
 * One call of a {@link CachedMethod}. A miss runs the method on the calling thread with the
 * original arguments. What is saved depends on who receives the return value:
 *
 * <ul>
 *   <li>If only a message converter does, the rendered response. {@link ResultHandler} writes a
 *       hit.
 *   <li>If advice or Spring for GraphQL does, the value, provided that it can be copied exactly.
 *   <li>If Java code does, nothing but a primitive or an enum constant, since it may compare the
 *       value by identity.
 *   <li>If another service may cache it, the response to the enclosing forwarded request.
 * </ul>
 */
final class MethodCall {
  private final CachedMethod method;
  private final MethodEndpoint endpoint;
  private final MethodInvocation invocation;
  private final ThreadState thread;
  private final @Nullable HttpServletRequest request;
  private final @Nullable HttpServletResponse response;

  /** Whether the thread has request attributes that the run could not record. */
  private final boolean hasForeignAttributes;

  /** Null unless the method is the handler of the current request. */
  private final @Nullable HandlerMethod handler;

  private final CountDownLatch completion = new CountDownLatch(1);

  /** {@code cause} says why the call bypasses the cache; {@code output} is that of a hit. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Lookup(
      RecordedInputs inputs, @Nullable MissCause cause, byte @Nullable [] output) {}

  MethodCall(CachedMethod method, MethodInvocation invocation, ThreadState thread) {
    this.method = method;
    this.endpoint = method.endpoint;
    this.invocation = invocation;
    this.thread = thread;
    RequestAttributes attributes = RequestContextHolder.getRequestAttributes();
    // On any other thread, the request may already have ended.
    ServletRequestAttributes servlet =
        thread.isInFilterChain && attributes instanceof ServletRequestAttributes own ? own : null;
    request = servlet == null ? null : servlet.getRequest();
    response = servlet == null ? null : servlet.getResponse();
    hasForeignAttributes = attributes != null && servlet == null;
    handler =
        request != null
                && response != null
                && request.getAttribute(HandlerMapping.BEST_MATCHING_HANDLER_ATTRIBUTE)
                    instanceof HandlerMethod match
                && match.getMethod().equals(invocation.getMethod())
            ? match
            : null;
  }

  @Nullable Object answerCall() throws Throwable {
    if (handler != null) {
      thread.discardPendingResult();
    }
    if (isCacheableAtCallers()) {
      return runForCaller();
    }
    MissCause filterCause =
        handler != null && method.cacheAtCallers ? thread.scope.findFilterCause() : null;
    if (filterCause != null) {
      endpoint.reportFilterCause(filterCause);
    }
    thread.scope.markUncacheable(MissCause.NOT_CACHEABLE_AT_CALLERS);
    // Only the run of another integration, such as a gRPC method, can still be checked here.
    CheckedRun.reportUntrackedClient("a @PulseCacheable method");
    boolean isRendered =
        handler != null
            && method.traits.isOnlyRendered().test(handler)
            && HandlerFrames.isCalledBySpringMvc();
    FieldReads savedReads = thread.callUnobserved(method::refreshFieldReads);
    Lookup lookup = thread.callUnobserved(() -> lookUpResult(isRendered, savedReads));
    if (lookup.output != null && endpoint.results.admitHit(lookup.inputs.getInitialKey())) {
      byte[] key = lookup.inputs.getInitialKey();
      endpoint.budget.recordHit(key);
      if (!endpoint.recentCalls.containsKey(key)) {
        endpoint.recentCalls.addCall(
            key, formatArguments(), method.inputList.getInputs(), MethodRun.SAVED_STATE);
      }
      HttpMessage message = HttpMessage.CODEC.decode(lookup.output);
      return new HitInvocation(
              invocation, method.traits.validators(), () -> answerFromCache(message, isRendered))
          .proceed();
    }
    var run =
        new MethodRun(
            method,
            lookup.inputs,
            savedReads,
            invocation.getArguments(),
            completion,
            /* isAudit= */ lookup.output != null);
    if (lookup.cause != null) {
      run.skipTracking(lookup.cause);
    } else {
      run.scope.getChecker().addKeyObjects(invocation.getArguments());
      if (!isRendered) {
        run.scope.getChecker().recordAllAllocations();
      }
      if (handler != null) {
        applyPresetExpiry(run.scope);
      }
    }
    Object result = run.callRecorded(() -> method.invokeTarget(invocation, run.scope));
    if (lookup.cause != null) {
      run.abort(lookup.cause);
    } else if (!MethodValidator.isRenderedAtOnce(result)) {
      run.abort(MissCause.NOT_RENDERED);
      return result;
    } else if (isRendered) {
      thread.unrenderedRun = run;
      return result;
    } else {
      run.saveValue(result);
    }
    return prohibitDownstreamCaching(result);
  }

  /** Applies the lifetime that a filter or an interceptor has set on the response. */
  private void applyPresetExpiry(TrackingScope scope) {
    Instant now = Instant.now();
    CachePolicy policy =
        SpringHeaders.createPolicy(SpringHeaders.copyCachingHeaders(requireNonNull(response)), now);
    if (policy.getUnsavedReason() == UnsavedReason.STALE_ON_ARRIVAL) {
      scope.markUncacheable(MissCause.createProhibition(UnsavedReason.STALE_ON_ARRIVAL));
    } else if (policy.getExpiryTime() != null && policy.getExpiryTime().isAfter(now)) {
      scope.limitLifetime(policy.getExpiryTime());
    }
  }

  private boolean isCacheableAtCallers() {
    return handler != null
        && method.cacheAtCallers
        && thread.scope.findContext() != null
        && method.findBypassCause() == null
        && endpoint.results.getMode() == CacheMode.ON
        && thread.forwardedRequest != null
        && !thread.callUnobserved(this::hasLocalInput)
        && thread.forwardedRequest.permitCachingAtCaller(
            method.boundHeaderNames, requireNonNull(request));
  }

  /** Returns whether an input that a caller's hit would skip is known before the run. */
  private boolean hasLocalInput() {
    TrackingScope scope = thread.scope;
    return method.readsLocalField()
        || scope.fieldReads.findLocalField() != null
        || scope.fieldReads.findChangedField() != null
        || scope.findFilterCause() != null
        || TracingIds.hasHeaderWithAny(requireNonNull(response), scope.filterIds);
  }

  private @Nullable Object runForCaller() throws Throwable {
    TrackingScope scope = thread.scope;
    Map<String, String> arguments = formatArguments();
    scope.causeListener = cause -> endpoint.reportForwardedCall(arguments, cause);
    scope.encodedArguments = KeyEncoder.encodeValue(invocation.getArguments());
    scope.finalCheck = () -> method.checkRunForCaller(scope);
    scope.isCacheable = true;
    scope.isInMethod = true;
    // Spring MVC runs this callback after the rendering, and before it returns to the filters.
    RequestContextHolder.currentRequestAttributes()
        .registerDestructionCallback(
            MethodCall.class.getName(),
            () -> scope.isInMethod = false,
            RequestAttributes.SCOPE_REQUEST);
    applyPresetExpiry(scope);
    if (!requireNonNull(response).containsHeader(HttpHeaders.CACHE_CONTROL)) {
      // Spring Security would add no-store. The bridge replaces this value.
      response.setHeader(HttpHeaders.CACHE_CONTROL, "public");
    }
    try {
      Object result = method.runRestricting(invocation, scope);
      if (!MethodValidator.isRenderedAtOnce(result)) {
        scope.markUncacheable(MissCause.NOT_RENDERED); // Another thread would produce the body.
      }
      return result;
    } catch (Throwable e) {
      scope.markUncacheable(MissCause.EXCEPTION);
      throw e;
    }
  }

  private Lookup lookUpResult(boolean isRendered, FieldReads savedReads) {
    var source = new Input.Source(thread, request, response);
    MissCause cause = hasForeignAttributes ? MissCause.FOREIGN_REQUEST : method.findBypassCause();
    if (cause == null
        && handler == null
        && !method.returnsPrimitive
        && !HandlerFrames.isCalledByGraphQl()) {
      cause = MissCause.JAVA_CALLER;
    }
    String arguments = null;
    if (cause == null) {
      PersistenceState persistence = PersistenceState.readState(thread);
      Integer statusCode = response == null ? null : response.getStatus();
      arguments =
          KeyEncoder.encodeValue(
              Arrays.asList(
                  method.id,
                  savedReads.id,
                  isRendered,
                  statusCode,
                  handler == null
                      ? null
                      : requireNonNull(response).getHeader(HttpHeaders.CACHE_CONTROL),
                  persistence.settings(),
                  invocation.getArguments()));
      cause = arguments == null ? MissCause.ARGUMENT : persistence.cause();
    }
    if (cause != null) {
      // This key keeps the calls apart in pulse explain.
      String texts = formatArguments().toString();
      return new Lookup(
          new RecordedInputs(new RecordedInputs.InputList(), source, texts), cause, null);
    }
    var inputs = new RecordedInputs(method.inputList, source, requireNonNull(arguments));
    byte[] output = endpoint.results.findResult(inputs.getInitialKey());
    if (output == null
        && endpoint.results.getMode() == CacheMode.ON
        && !endpoint.budget.shouldTrack(inputs.getInitialKey(), ThreadLocalRandom.current())) {
      return new Lookup(inputs, MissCause.RARELY_REUSED, null);
    }
    if (output == null && endpoint.awaitOtherRun(inputs.getInitialKey(), completion)) {
      // The other run may have added inputs to the key.
      inputs = new RecordedInputs(method.inputList, source, arguments);
      output = endpoint.results.findResult(inputs.getInitialKey());
    }
    // Reading an input can run the application's code, such as a locale resolver with a query.
    return new Lookup(
        inputs, output == null ? PersistenceState.readState(thread).cause() : null, output);
  }

  private Map<String, String> formatArguments() {
    return RecentCalls.formatArguments(method.parameterNames, invocation.getArguments());
  }

  private @Nullable Object answerFromCache(HttpMessage message, boolean isRendered) {
    if (response != null) {
      response.setHeader(Outcomes.CACHE_STATUS, "pulse; hit");
    }
    if (!isRendered) {
      return prohibitDownstreamCaching(method.resultCodec.decodeResult(message));
    }
    thread.unwrittenHit = message;
    return method.traits.placeholder();
  }

  /** Applies even while caching is off, since a browser's copy would outlast that. */
  private @Nullable Object prohibitDownstreamCaching(@Nullable Object result) {
    if (handler == null) {
      return result;
    }
    if (result instanceof ResponseEntity<?> entity
        && ApplicationBridge.createPolicy(
                    entity.getStatusCode().value(),
                    SpringHeaders.listEntries(entity.getHeaders()),
                    Instant.now())
                .getUnsavedReason()
            != null) {
      return result;
    }
    SpringHeaders.prohibitDownstreamCaching(requireNonNull(response));
    return result instanceof ResponseEntity<?> entity
        ? SpringHeaders.removeCachingHeaders(entity)
        : result;
  }
}
