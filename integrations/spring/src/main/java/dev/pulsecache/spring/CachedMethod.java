package dev.pulsecache.spring;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.pulsecache.api.ReadEndpoint;
import dev.pulsecache.api.ServiceException;
import dev.pulsecache.bridge.ApplicationBridge;
import dev.pulsecache.http.Outcomes;
import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.Outcome;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.UnsavedReason;
import dev.pulsecache.runtime.call.Failures;
import dev.pulsecache.runtime.handler.HandlerContext;
import dev.pulsecache.runtime.handler.HostedEndpoint;
import dev.pulsecache.runtime.handler.Registration;
import dev.pulsecache.sidecar.api.HttpMessage;
import jakarta.servlet.http.HttpServletRequest;
import java.lang.reflect.Method;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.aopalliance.intercept.MethodInvocation;
import org.jspecify.annotations.Nullable;
import org.springframework.aop.support.AopUtils;
import org.springframework.http.HttpHeaders;
import org.springframework.http.HttpStatusCode;
import org.springframework.transaction.support.TransactionSynchronizationManager;
import org.springframework.web.context.request.RequestContextHolder;
import org.springframework.web.context.request.ServletRequestAttributes;
import org.springframework.web.method.HandlerMethod;
import org.springframework.web.server.ResponseStatusException;
import org.springframework.web.servlet.HandlerMapping;
import tools.jackson.databind.json.JsonMapper;

/**
 * One {@link PulseCacheable} method: {@link #invoke} replaces its calls, and {@link #runMethod} is
 * the handler of its endpoint. Thread-safe.
 *
 * <p>An exception, or a value that cannot be encoded, has to reach Spring MVC as the same object.
 * The handler keeps it in {@link #localResults} and returns an unsaved, unshared message with its
 * id. If the handler ran on another instance, the caller executes the method again.
 */
final class CachedMethod {
  private static final int LOCAL_RESULT_STATUS = 999;

  private final EmbeddedNode node;
  private final Object target;
  private final Method method;
  private final boolean cacheAtCallers;
  private final ArgumentCodec argumentCodec;
  private final ResultCodec resultCodec;
  private final ReadEndpoint<Map<String, @Nullable Object>, HttpMessage> endpoint;
  private final HostedEndpoint hostedEndpoint;

  /** Entries expire because an audit, or a caller that timed out, does not remove its own. */
  private final Cache<String, LocalResult> localResults;

  private record LocalResult(@Nullable Object value, @Nullable Throwable exception) {}

  CachedMethod(
      EmbeddedNode node,
      JsonMapper mapper,
      Object target,
      Method method,
      PulseCacheable annotation) {
    this.node = node;
    this.target = target;
    this.method = method;
    cacheAtCallers = annotation.cacheAtCallers();
    argumentCodec = new ArgumentCodec(method);
    resultCodec = new ResultCodec(mapper, method);
    localResults =
        Caffeine.newBuilder()
            .expireAfterWrite(node.serviceNode.getConfig().requestTimeout())
            .build();
    endpoint =
        ReadEndpoint.of(
            node.instance.service() + "." + method.getName(), argumentCodec, HttpMessage.CODEC);
    hostedEndpoint = node.serviceNode.addEndpoint(new Registration<>(endpoint, this::runMethod));
  }

  @Nullable Object invoke(MethodInvocation invocation) throws Throwable {
    if (TransactionSynchronizationManager.isActualTransactionActive()) {
      return invocation.proceed(); // The caller must see its own uncommitted changes.
    }
    TrackingScope scope = InputMonitor.attributeOperation();
    HandlerContext context = scope.findContext();
    var attributes =
        RequestContextHolder.getRequestAttributes() instanceof ServletRequestAttributes servlet
            ? servlet
            : null;
    if (context != null && attributes != null && isCacheableAtCallers(attributes.getRequest())) {
      scope.isCacheable = true;
    }
    Map<String, @Nullable Object> arguments =
        argumentCodec.nameArguments(invocation.getArguments());
    HttpMessage message;
    // A dependency needs a link, and a draining instance accepts none, even from itself.
    if (context != null && scope.isCacheable && node.serviceNode.isReady()) {
      message = fetchDependency(context, arguments);
    } else {
      scope.updateContext(open -> open.getScope().markUnsaved(UnsavedReason.UNTRACKED_INPUT));
      message = fetchLocally(arguments, attributes);
    }
    if (message.getStatusCode() != LOCAL_RESULT_STATUS) {
      return resultCodec.decodeResult(message);
    }
    LocalResult result = localResults.asMap().remove(new String(message.getBody(), UTF_8));
    if (result == null) {
      return invocation.proceed();
    }
    if (result.exception != null) {
      throw result.exception;
    }
    return result.value;
  }

  private boolean isCacheableAtCallers(HttpServletRequest request) {
    return cacheAtCallers
        && request.getAttribute(HandlerMapping.BEST_MATCHING_HANDLER_ATTRIBUTE)
            instanceof HandlerMethod handler
        && handler.getMethod().equals(method)
        && request.getUserPrincipal() == null
        && request.getHeader(HttpHeaders.AUTHORIZATION) == null
        && request.getHeader(HttpHeaders.COOKIE) == null;
  }

  private HttpMessage fetchDependency(
      HandlerContext context, Map<String, @Nullable Object> arguments) {
    try {
      return context.call(endpoint, arguments);
    } catch (ServiceException e) {
      throw createException(Failures.toStatus(e), e.getMessage());
    }
  }

  private HttpMessage fetchLocally(
      Map<String, @Nullable Object> arguments, @Nullable ServletRequestAttributes attributes) {
    record Reply(Outcome outcome, String cacheStatus) {}
    var future = new CompletableFuture<Reply>();
    Outcomes.fetchOutcome(
        node.serviceNode,
        hostedEndpoint,
        new CallKey(endpoint.getName(), argumentCodec.encode(arguments)),
        attributes == null
            ? null
            : SpringHeaders.toTraceContext(attributes.getRequest().getHeader("traceparent")),
        (outcome, cacheStatus) -> future.complete(new Reply(outcome, cacheStatus)));
    Reply reply = future.join();
    if (attributes != null && attributes.getResponse() != null) {
      attributes.getResponse().setHeader(Outcomes.CACHE_STATUS, reply.cacheStatus);
    }
    if (reply.outcome.status() != Status.OK) {
      throw createException(reply.outcome.status(), new String(reply.outcome.body(), UTF_8));
    }
    return HttpMessage.CODEC.decode(reply.outcome.body());
  }

  private static ResponseStatusException createException(Status status, @Nullable String reason) {
    return new ResponseStatusException(
        HttpStatusCode.valueOf(Outcomes.getStatusCode(status)), reason);
  }

  private HttpMessage runMethod(HandlerContext context, Map<String, @Nullable Object> arguments) {
    long initialOperationCount = InputMonitor.getUnattributedOperationCount();
    try (var scope = new TrackingScope(endpoint.getName(), context, true)) {
      HttpMessage message =
          ScopedValue.where(TrackingScope.CURRENT, scope)
              .call(() -> computeResult(scope, arguments));
      if (InputMonitor.getUnattributedOperationCount() != initialOperationCount) {
        node.monitor.markUncacheable(scope, InputMonitor.Reason.OTHER_THREAD);
      }
      ApplicationBridge.applyCachePolicy(context, message);
      return message;
    } catch (Throwable e) {
      context.markUncacheable();
      return retainResult(new LocalResult(null, e));
    }
  }

  /** Encodes inside {@code scope}, because a getter may run a query. */
  private HttpMessage computeResult(TrackingScope scope, Map<String, @Nullable Object> arguments)
      throws Throwable {
    Object value =
        AopUtils.invokeJoinpointUsingReflection(target, method, arguments.values().toArray());
    HttpMessage message = resultCodec.encodeResult(value);
    if (message != null) {
      return message;
    }
    node.monitor.markUncacheable(scope, InputMonitor.Reason.LOSSY_ENCODING);
    return retainResult(new LocalResult(value, null));
  }

  private HttpMessage retainResult(LocalResult result) {
    String id = UUID.randomUUID().toString();
    localResults.put(id, result);
    return HttpMessage.createResponse(
        LOCAL_RESULT_STATUS, List.of(), ByteBuffer.wrap(id.getBytes(UTF_8)));
  }
}
