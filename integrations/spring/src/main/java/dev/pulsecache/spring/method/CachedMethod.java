package dev.pulsecache.spring.method;

import static java.util.Objects.requireNonNull;

import dev.pulsecache.bridge.CachePolicy;
import dev.pulsecache.config.CacheMode;
import dev.pulsecache.spring.PulseCacheable;
import dev.pulsecache.spring.node.EmbeddedNode;
import dev.pulsecache.spring.shared.FieldReads;
import dev.pulsecache.spring.shared.SharedField;
import dev.pulsecache.spring.tracking.Agent;
import dev.pulsecache.spring.tracking.MissCause;
import dev.pulsecache.spring.tracking.RecordedInputs;
import dev.pulsecache.spring.tracking.SideEffects;
import dev.pulsecache.spring.tracking.ThreadState;
import dev.pulsecache.spring.tracking.TrackingScope;
import dev.pulsecache.spring.tracking.VolatileReads;
import dev.pulsecache.spring.web.SpringHeaders;
import java.lang.reflect.Method;
import java.lang.reflect.Parameter;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.aopalliance.intercept.MethodInterceptor;
import org.aopalliance.intercept.MethodInvocation;
import org.jspecify.annotations.Nullable;
import org.springframework.cache.annotation.Cacheable;
import org.springframework.core.MethodParameter;
import org.springframework.core.annotation.AnnotatedElementUtils;
import org.springframework.core.annotation.AnnotatedMethod;
import org.springframework.http.HttpHeaders;
import org.springframework.http.ResponseEntity;
import org.springframework.web.bind.annotation.RequestHeader;
import org.springframework.web.method.HandlerMethod;
import tools.jackson.databind.json.JsonMapper;

/** The innermost advice of one {@link PulseCacheable} method of one bean. Thread-safe. */
final class CachedMethod {
  private static final AtomicLong nextId = new AtomicLong();

  /** Separates the keys of overloads, and of instances of the same class. */
  final long id = nextId.incrementAndGet();

  final EmbeddedNode node;
  final MethodEndpoint endpoint;
  final List<String> parameterNames;
  final boolean cacheAtCallers;
  final ResultCodec resultCodec;
  final RecordedInputs.InputList inputList = new RecordedInputs.InputList();
  final SideEffects sideEffects = new SideEffects();

  final BeanTraits traits;
  private final AtomicReference<FieldReads> savedFieldReads =
      new AtomicReference<>(new FieldReads());

  /** The last field that kept a result from its caller. */
  private volatile @Nullable SharedField localField;

  /** The lower-case header name of each {@code @RequestHeader} parameter, or * for all headers. */
  final List<String> boundHeaderNames;

  /** Whether no caller can tell a result from its copy. */
  final boolean returnsPrimitive;

  private final boolean hasSpringCache;

  /**
   * What follows from the method's bean and its proxy.
   *
   * @param bypassCause why the bean's results are never cached, or null
   * @param validators the advice inside the method's transaction, which a hit must run too
   * @param placeholder what the method returns to Spring MVC in place of a rendered hit
   * @param isOnlyRendered whether Spring MVC passes the result straight to a message converter
   */
  record BeanTraits(
      @Nullable MissCause bypassCause,
      List<MethodInterceptor> validators,
      @Nullable Object placeholder,
      Predicate<HandlerMethod> isOnlyRendered) {}

  CachedMethod(
      EmbeddedNode node,
      JsonMapper mapper,
      Method method,
      PulseCacheable annotation,
      BeanTraits traits) {
    this.node = node;
    this.traits = traits;
    boundHeaderNames = listBoundHeaders(method);
    parameterNames = Stream.of(method.getParameters()).map(Parameter::getName).toList();
    cacheAtCallers = annotation.cacheAtCallers();
    hasSpringCache = AnnotatedElementUtils.hasAnnotation(method, Cacheable.class);
    returnsPrimitive = method.getReturnType().isPrimitive() || method.getReturnType().isEnum();
    resultCodec = new ResultCodec(mapper, method);
    endpoint = node.getEndpoint(getSourceName(method));
    endpoint.recentCalls.addParameterNames(parameterNames);
  }

  @SuppressWarnings("NullAway") // It does not infer nullable type arguments.
  @Nullable Object invoke(MethodInvocation invocation) throws Throwable {
    return ThreadState.callWithState(
        thread ->
            // An enclosing result must depend on this method's inputs.
            thread.scope.isCacheable && thread.scope.findCallContext() != null
                ? runNested(invocation, thread)
                : new MethodCall(this, invocation, thread).answerCall());
  }

  /** The expiry of a nested method accounts only for its own untracked inputs. */
  private @Nullable Object runNested(MethodInvocation invocation, ThreadState thread)
      throws Throwable {
    TrackingScope scope = thread.scope;
    VolatileReads outerReads = thread.nestedReads;
    var reads = new VolatileReads(scope);
    thread.nestedReads = reads;
    try {
      return runRestricting(invocation, scope);
    } finally {
      thread.nestedReads = outerReads;
      scope.recordNestedReads(reads);
    }
  }

  @Nullable Object invokeTarget(MethodInvocation invocation, TrackingScope scope) throws Throwable {
    if (scope.findContext() != null) {
      // It bounds the effect of a change inside a framework that no hook reports.
      scope.limitLifetime(node.serviceNode.getConfig().trustedResultLifetime());
      scope.getChecker().checkEntryPoint(requireNonNull(invocation.getThis()));
    }
    return invocation.proceed();
  }

  /** Restricts the enclosing result as the caching headers of this method's result require. */
  @Nullable Object runRestricting(MethodInvocation invocation, TrackingScope scope)
      throws Throwable {
    Instant startTime = Instant.now();
    Object result = invokeTarget(invocation, scope);
    if (result instanceof ResponseEntity<?> entity) {
      CachePolicy policy = SpringHeaders.createPolicy(entity.getHeaders(), startTime);
      if (policy.getUnsavedReason() != null) {
        scope.markUncacheable(MissCause.createProhibition(policy.getUnsavedReason()));
      } else if (policy.getExpiryTime() != null) {
        scope.limitLifetime(policy.getExpiryTime());
      }
    }
    return result;
  }

  /** Returns a valid endpoint name. Kotlin appends {@code $module} to an internal function's. */
  private static String getSourceName(Method method) {
    return method.getName().replaceFirst("(?<=.)\\$.*", "").replaceAll("[^\\w-]", "_");
  }

  private static List<String> listBoundHeaders(Method method) {
    List<String> names = new ArrayList<>();
    for (MethodParameter parameter : new AnnotatedMethod(method).getMethodParameters()) {
      RequestHeader header = parameter.getParameterAnnotation(RequestHeader.class);
      if (header != null) {
        Class<?> type = parameter.getParameterType();
        String name = header.name().isEmpty() ? parameter.getParameter().getName() : header.name();
        // A placeholder or an expression may resolve to any name.
        boolean mayBindAny =
            Map.class.isAssignableFrom(type) || type == HttpHeaders.class || name.contains("{");
        names.add(mayBindAny ? "*" : name.toLowerCase(Locale.ROOT));
      }
    }
    return names;
  }

  /** Returns the field reads of the saved results, after dropping those if a field has changed. */
  FieldReads refreshFieldReads() {
    while (true) {
      FieldReads reads = requireNonNull(savedFieldReads.get());
      if (reads.findChangedField() == null) {
        return reads;
      }
      savedFieldReads.compareAndSet(reads, new FieldReads());
    }
  }

  /** Checks a run that has ended, and whose key contains the id of {@code savedReads}. */
  void checkLocalRun(TrackingScope scope, FieldReads savedReads) {
    scope.checkFields();
    if (savedReads.exceedsSettingLimit(scope.fieldReads)) {
      scope.markUncacheable(MissCause.TOO_MANY_SETTINGS);
    }
    if (scope.findContext() != null) {
      savedReads.addAll(scope.fieldReads);
      scope.checkFields(); // A lookup may have missed a change of a field that was not yet listed.
    }
  }

  /** Checks the run of a forwarded request, whose hits compare no field. */
  void checkRunForCaller(TrackingScope scope) {
    scope.checkFields();
    SharedField field = scope.findContext() == null ? null : scope.fieldReads.findLocalField();
    if (field != null) {
      localField = field;
      scope.markUncacheable(
          MissCause.create(
              "shared_state",
              "it read " + field.getName() + ", so callers do not cache its results"));
    } else if (scope.findContext() != null) {
      scope.fieldReads.addGrantingNode(node);
      scope.checkFields(); // An earlier assignment has revoked nothing.
    }
  }

  /** Returns whether only this instance can cache the results, since its hits compare fields. */
  boolean readsLocalField() {
    SharedField field = localField;
    return field != null && !field.permitsCallers();
  }

  /** Returns why no call of this method may use the cache now, or null. */
  @Nullable MissCause findBypassCause() {
    if (Agent.getFailure() != null) {
      return MissCause.createAgentFailure();
    } else if (node.findFailure() != null) {
      return MissCause.createError("node_failed", "the node has failed: " + node.findFailure());
    } else if (endpoint.results.getMode() == CacheMode.OFF) {
      return MissCause.DISABLED;
    } else if (traits.bypassCause != null) {
      return traits.bypassCause;
    } else if (hasSpringCache) {
      return MissCause.create("other_cache", "it is also @Cacheable; remove that annotation");
    }
    return endpoint.results.hasFailedAudit() ? MissCause.AUDIT_FAILED : sideEffects.findCause();
  }
}
