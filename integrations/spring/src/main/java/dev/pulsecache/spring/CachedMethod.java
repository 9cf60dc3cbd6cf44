package dev.pulsecache.spring;

import dev.pulsecache.config.CacheMode;
import java.lang.reflect.Method;
import java.lang.reflect.Parameter;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.aopalliance.intercept.MethodInvocation;
import org.jspecify.annotations.Nullable;
import org.springframework.cache.annotation.Cacheable;
import org.springframework.core.annotation.AnnotatedElementUtils;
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

  private final BooleanSupplier isOnlyRendered;
  private final boolean hasSpringCache;

  CachedMethod(
      EmbeddedNode node,
      JsonMapper mapper,
      Method method,
      PulseCacheable annotation,
      BooleanSupplier isOnlyRendered) {
    this.node = node;
    this.isOnlyRendered = isOnlyRendered;
    parameterNames = Stream.of(method.getParameters()).map(Parameter::getName).toList();
    cacheAtCallers = annotation.cacheAtCallers();
    hasSpringCache = AnnotatedElementUtils.hasAnnotation(method, Cacheable.class);
    resultCodec = new ResultCodec(mapper, method);
    endpoint = node.getEndpoint(method.getName());
    endpoint.recentCalls.addParameterNames(parameterNames);
  }

  @SuppressWarnings("NullAway") // It does not infer nullable type arguments.
  @Nullable Object invoke(MethodInvocation invocation) throws Throwable {
    return ThreadState.callWithState(
        thread ->
            // An enclosing result must depend on this method's inputs.
            thread.scope.isCacheable && thread.scope.findCallContext() != null
                ? invocation.proceed()
                : new MethodCall(this, invocation, thread).answerCall());
  }

  /** Returns whether Spring MVC passes the result straight to a message converter. */
  boolean isOnlyRendered() {
    return isOnlyRendered.getAsBoolean();
  }

  /** Returns why no call of this method may use the cache now, or null. */
  @Nullable MissCause findBypassCause() {
    if (Agent.getFailure() != null) {
      return MissCause.create("no_agent", "the JVM is not instrumented: " + Agent.getFailure());
    } else if (node.findFailure() != null) {
      return MissCause.createError("node_failed", "the node has failed: " + node.findFailure());
    } else if (endpoint.results.getMode() == CacheMode.OFF) {
      return MissCause.DISABLED;
    } else if (hasSpringCache) {
      return MissCause.create("other_cache", "it is also @Cacheable; remove that annotation");
    }
    return endpoint.results.hasFailedAudit() ? MissCause.AUDIT_FAILED : sideEffects.findCause();
  }
}
