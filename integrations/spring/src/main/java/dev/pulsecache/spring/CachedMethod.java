package dev.pulsecache.spring;

import static java.util.Objects.requireNonNull;

import dev.pulsecache.config.CacheMode;
import dev.pulsecache.http.Outcomes;
import dev.pulsecache.sidecar.api.HttpMessage;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.lang.reflect.Array;
import java.lang.reflect.Method;
import java.lang.reflect.Parameter;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.aopalliance.intercept.MethodInvocation;
import org.jspecify.annotations.Nullable;
import org.springframework.http.HttpHeaders;
import org.springframework.web.context.request.RequestContextHolder;
import org.springframework.web.context.request.ServletRequestAttributes;
import org.springframework.web.method.HandlerMethod;
import org.springframework.web.servlet.HandlerMapping;
import tools.jackson.databind.json.JsonMapper;

/**
 * The innermost advice of one {@link PulseCacheable} method of one bean. Thread-safe.
 *
 * <p>A miss runs the method on the calling thread with the original arguments. What is saved
 * depends on who receives the return value:
 *
 * <ul>
 *   <li>If only a message converter does, the rendered response. A hit writes it and returns null.
 *   <li>If advice or a Java caller does, the value itself, provided that it can be copied exactly.
 *   <li>If another service may cache it, the response of the enclosing forwarded request.
 * </ul>
 */
final class CachedMethod {
  private static final AtomicLong nextId = new AtomicLong();

  /** Separates the keys of overloads, and of instances of the same class. */
  private final long id = nextId.incrementAndGet();

  private final EmbeddedNode node;
  private final Method method;
  private final List<String> parameterNames;
  private final boolean cacheAtCallers;
  private final BooleanSupplier isOnlyRendered;
  private final ResultCodec resultCodec;
  private final MethodEndpoint endpoint;
  private final RecordedInputs.InputList inputList = new RecordedInputs.InputList();

  /** {@code isOnlyRendered} says whether Spring MVC passes the result straight to a converter. */
  CachedMethod(
      EmbeddedNode node,
      JsonMapper mapper,
      Method method,
      PulseCacheable annotation,
      BooleanSupplier isOnlyRendered) {
    this.node = node;
    this.method = method;
    this.isOnlyRendered = isOnlyRendered;
    parameterNames = Stream.of(method.getParameters()).map(Parameter::getName).toList();
    cacheAtCallers = annotation.cacheAtCallers();
    resultCodec = new ResultCodec(mapper, method);
    endpoint = node.getEndpoint(method.getName());
    endpoint.recentCalls.addParameterNames(parameterNames);
  }

  @SuppressWarnings("NullAway") // It does not infer nullable type arguments.
  @Nullable Object invoke(MethodInvocation invocation) throws Throwable {
    return ThreadState.callWithState(thread -> invokeOnThread(invocation, thread));
  }

  private @Nullable Object invokeOnThread(MethodInvocation invocation, ThreadState thread)
      throws Throwable {
    if (thread.scope.isCacheable && thread.scope.findCallContext() != null) {
      return invocation.proceed(); // The enclosing result must depend on this method's inputs.
    }
    Input.Source source =
        RequestContextHolder.getRequestAttributes() instanceof ServletRequestAttributes attributes
            ? new Input.Source(thread, attributes.getRequest(), attributes.getResponse())
            : new Input.Source(thread, null, null);
    boolean isHandler = isHandlerOf(source.request());
    if (isHandler && isCacheableAtCallers(source)) {
      return runForCaller(invocation, thread.scope, requireNonNull(source.response()));
    }
    thread.scope.markUncacheable(MissCause.NOT_CACHEABLE_AT_CALLERS);
    boolean isRendered =
        isHandler
            && source.response() != null
            && thread.isInFilterChain
            && isOnlyRendered.getAsBoolean()
            && HandlerFrames.isCalledBySpringMvc();
    return thread.callUnobserved(() -> prepareCall(invocation, source, isRendered)).call();
  }

  private boolean isHandlerOf(@Nullable HttpServletRequest request) {
    return request != null
        && request.getAttribute(HandlerMapping.BEST_MATCHING_HANDLER_ATTRIBUTE)
            instanceof HandlerMethod handler
        && handler.getMethod().equals(method);
  }

  private boolean isCacheableAtCallers(Input.Source source) {
    return cacheAtCallers
        && source.thread().scope.findContext() != null
        && source.response() != null
        && endpoint.results.getMode() == CacheMode.ON
        && findNodeCause() == null
        && Credentials.permitCachingAtCaller(
            requireNonNull(source.request()), source.thread().scope);
  }

  private @Nullable Object runForCaller(
      MethodInvocation invocation, TrackingScope scope, HttpServletResponse response)
      throws Throwable {
    scope.endpoint = endpoint;
    scope.isCacheable = true;
    if (!response.containsHeader(HttpHeaders.CACHE_CONTROL)) {
      // Spring Security would add no-store. The bridge replaces this value.
      response.setHeader(HttpHeaders.CACHE_CONTROL, "public");
    }
    try {
      return invocation.proceed();
    } catch (Throwable e) {
      scope.markUncacheable(MissCause.EXCEPTION);
      throw e;
    }
  }

  private @Nullable MissCause findNodeCause() {
    if (Agent.getFailure() != null) {
      return MissCause.create("no_agent", "the JVM is not instrumented: " + Agent.getFailure());
    } else if (node.findFailure() != null) {
      return MissCause.createError("node_failed", "the node has failed: " + node.findFailure());
    }
    return endpoint.results.hasFailedAudit() ? MissCause.AUDIT_FAILED : null;
  }

  /** Looks the call up, and returns what answers it. */
  private ScopedValue.CallableOp<@Nullable Object, Throwable> prepareCall(
      MethodInvocation invocation, Input.Source source, boolean isRendered) {
    PersistenceState persistence = PersistenceState.readState(source.thread());
    @Nullable Object[] arguments = invocation.getArguments();
    String encodedArguments =
        KeyEncoder.encodeValue(
            Arrays.asList(
                id, isRendered, source.request() != null, persistence.settings(), arguments));
    MissCause cause = findBypassCause(persistence, encodedArguments);
    var inputs =
        new RecordedInputs(
            cause == null ? inputList : new RecordedInputs.InputList(),
            source,
            String.valueOf(encodedArguments));
    var completion = new CountDownLatch(1);
    byte[] result = cause == null ? endpoint.results.findResult(inputs.getInitialKey()) : null;
    if (result == null
        && cause == null
        && endpoint.awaitOtherRun(inputs.getInitialKey(), completion)) {
      // The other run may have added inputs to the key.
      inputs = new RecordedInputs(inputList, source, String.valueOf(encodedArguments));
      result = endpoint.results.findResult(inputs.getInitialKey());
    }
    byte[] key = inputs.getInitialKey();
    byte[] hit = result;
    if (hit != null && endpoint.results.admitHit()) {
      if (!endpoint.recentCalls.containsKey(key)) {
        endpoint.recentCalls.addCall(
            key, formatArguments(arguments), inputList.getInputs(), MethodRun.SAVED_STATE);
      }
      return () -> answerFromCache(HttpMessage.CODEC.decode(hit), source, isRendered);
    }
    String traceparent =
        source.request() == null ? null : source.request().getHeader("traceparent");
    var run =
        new MethodRun(
            endpoint,
            inputs,
            formatArguments(arguments),
            completion,
            endpoint.results.startRun(
                key, hit != null, node.getTimeoutNs(), SpringHeaders.toTraceContext(traceparent)));
    if (cause != null) {
      run.scope.markUncacheable(cause);
      return () -> runUncached(invocation, run, cause);
    }
    return () ->
        isRendered
            ? runForRendering(invocation, run, source)
            : runForValue(invocation, run, source);
  }

  private @Nullable MissCause findBypassCause(
      PersistenceState persistence, @Nullable String encodedArguments) {
    MissCause nodeCause = findNodeCause();
    if (nodeCause != null) {
      return nodeCause;
    } else if (endpoint.results.getMode() == CacheMode.OFF) {
      return MissCause.DISABLED;
    }
    return encodedArguments == null ? MissCause.ARGUMENT : persistence.cause();
  }

  private Map<String, String> formatArguments(@Nullable Object[] arguments) {
    return RecentCalls.formatArguments(parameterNames, arguments);
  }

  private @Nullable Object answerFromCache(
      HttpMessage message, Input.Source source, boolean isRendered) throws IOException {
    HttpServletResponse response = source.response();
    if (response == null) {
      return resultCodec.decodeResult(message);
    }
    response.setHeader(Outcomes.CACHE_STATUS, "pulse; hit");
    if (!isRendered) {
      SpringHeaders.prohibitDownstreamCaching(response);
      return ResultCodec.removeCachingHeaders(resultCodec.decodeResult(message));
    }
    RenderedResponse.writeMessage(message, response);
    source.thread().hasWrittenHit = true;
    Class<?> type = method.getReturnType();
    return type.isPrimitive() ? Array.get(Array.newInstance(type, 1), 0) : null;
  }

  private static @Nullable Object runUncached(
      MethodInvocation invocation, MethodRun run, MissCause cause) throws Throwable {
    Object result = run.callRecorded(invocation::proceed);
    run.abort(cause);
    return result;
  }

  private static @Nullable Object runForRendering(
      MethodInvocation invocation, MethodRun run, Input.Source source) throws Throwable {
    Object result = run.callRecorded(invocation::proceed);
    source.thread().unrenderedRun = run;
    return result;
  }

  private @Nullable Object runForValue(
      MethodInvocation invocation, MethodRun run, Input.Source source) throws Throwable {
    Object result = run.callRecorded(invocation::proceed);
    HttpMessage message = run.callRecorded(() -> resultCodec.encodeResult(result));
    if (message == null) {
      run.abort(MissCause.LOSSY_ENCODING);
      return result;
    }
    return run.saveMessage(message) && source.response() != null
        ? ResultCodec.removeCachingHeaders(result)
        : result;
  }
}
