package dev.pulsecache.sidecar;

import dev.pulsecache.api.RejectedException;
import dev.pulsecache.bridge.ApplicationHandler;
import dev.pulsecache.bridge.CacheDirectives;
import dev.pulsecache.bridge.CachePolicy;
import dev.pulsecache.bridge.Messages;
import dev.pulsecache.bridge.RequestContexts.RequestContext;
import dev.pulsecache.config.ServiceConfig;
import dev.pulsecache.config.SidecarConfig;
import dev.pulsecache.protocol.UnsavedReason;
import dev.pulsecache.runtime.ServiceNode;
import dev.pulsecache.runtime.integration.ApplicationDownException;
import dev.pulsecache.runtime.integration.IntegrationContext;
import dev.pulsecache.sidecar.ApplicationVersion.Mismatch;
import dev.pulsecache.sidecar.api.HttpMessage;
import dev.pulsecache.sidecar.api.HttpService;
import io.netty.handler.codec.http.HttpResponse;
import java.time.Duration;
import java.time.Instant;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The handlers of the two endpoints. A response is cached only if the route, the request, the
 * tracked inputs, the response's marker and its own {@link CachePolicy} all permit it. Thread-safe.
 */
final class RouteHandlers {
  private static final Logger logger = LoggerFactory.getLogger(RouteHandlers.class);

  private final ServiceNode node;
  private final String serviceName;
  private final HttpService endpoints;
  private final ApplicationHandler application;
  private final ApplicationMonitor monitor;
  private final ApplicationVersion version;
  private final PathPatterns cacheablePaths;
  private final PathPatterns constantPaths;
  private final ConstantTargets constantTargets;
  private final Set<String> loggedReasons = ConcurrentHashMap.newKeySet();

  RouteHandlers(
      ServiceNode node,
      ConstantTargets constantTargets,
      ApplicationHandler application,
      ApplicationMonitor monitor,
      ApplicationVersion version,
      String serviceName,
      SidecarConfig settings) {
    this.serviceName = serviceName;
    this.endpoints = HttpService.of(serviceName);
    this.node = node;
    this.constantTargets = constantTargets;
    this.monitor = monitor;
    this.version = version;
    this.application = application;
    this.cacheablePaths = new PathPatterns(settings.cacheablePaths());
    this.constantPaths = new PathPatterns(settings.constantPaths());
  }

  boolean isCacheableTarget(String target) {
    return cacheablePaths.matchesTarget(target) || constantPaths.matchesTarget(target);
  }

  HttpMessage handleRead(IntegrationContext context, HttpMessage request) {
    HttpMessage response = forwardRead(context, request);
    recordStatus(endpoints.readEndpoint().getName(), response);
    return response;
  }

  private HttpMessage forwardRead(IntegrationContext handlerContext, HttpMessage request) {
    checkResponsive();
    var context = new RequestContext(handlerContext, false);
    boolean isConstant = constantPaths.matchesTarget(request.getTarget());
    if (!isConstant && !cacheablePaths.matchesTarget(request.getTarget())) {
      // Marked first, so that the calls of this request ask for no save.
      markUncached(handlerContext, request, UnsavedReason.ROUTE);
      return forwardUncached(context, request);
    }
    if (isConstant) {
      constantTargets.recordRead(handlerContext, request.getTarget());
    }
    Instant requestTime = Instant.now();
    // Tracing headers are in no key, so a response that may be saved must not depend on them.
    context.forwardsTracingHeaders = false;
    return application.forwardRequest(
        context,
        request,
        head ->
            applyPolicy(
                handlerContext, request, head, requestTime, isConstant || context.hasInput));
  }

  private HttpMessage forwardUncached(RequestContext context, HttpMessage request) {
    String target = request.getTarget();
    return application.forwardRequest(
        context,
        request,
        head -> {
          if (cacheablePaths.mayMatchTarget(target) || constantPaths.mayMatchTarget(target)) {
            CachePolicy.prohibitDownstreamCaching(head.headers());
          }
        });
  }

  HttpMessage handleWrite(IntegrationContext context, HttpMessage request) {
    checkResponsive();
    HttpMessage response = forwardWrite(new RequestContext(context, true), request);
    recordStatus(endpoints.writeEndpoint().getName(), response);
    return response;
  }

  /**
   * A write drops the responses for its own path (RFC 9111, section 4.4), also if it fails midway.
   * Only those of a constant path need that, since tracking invalidates the others.
   */
  private HttpMessage forwardWrite(RequestContext context, HttpMessage request) {
    if (request.getMethod().equals("OPTIONS")
        || !constantPaths.mayMatchTarget(request.getTarget())) {
      return forwardUncached(context, request);
    }
    if (!constantTargets.hasStore() && hasOtherInstances()) {
      throw new RejectedException(
          "a write to a constant path of a service with several instances needs store.shards of at least 1");
    }
    return constantTargets.runWrite(
        context.handlerContext, request.getTarget(), () -> forwardUncached(context, request));
  }

  private void recordStatus(String endpointName, HttpMessage response) {
    node.recordApplicationStatus(endpointName, response.getStatusCode());
  }

  /** Refuses a request that would only wait, if another instance can take it. */
  private void checkResponsive() {
    if (!monitor.isResponsive() && hasOtherInstances()) {
      throw new ApplicationDownException();
    }
  }

  private boolean hasOtherInstances() {
    ServiceConfig service = node.getConfig().services().get(serviceName);
    return service != null && (service.dns() != null || service.instances().size() > 1);
  }

  private void applyPolicy(
      IntegrationContext context,
      HttpMessage request,
      HttpResponse response,
      Instant requestTime,
      boolean hasKnownInputs) {
    var policy = new CachePolicy(response.status().code(), response.headers(), requestTime);
    var directives = new CacheDirectives(request.getHeaderValues("Cache-Control"));
    UnsavedReason reason = findUnsavedReason(request, directives, policy, hasKnownInputs);
    Mismatch mismatch = version.findMismatch(response.headers().getAll(Messages.MARKER_HEADER));
    if (reason != null) {
      markUncached(context, request, reason);
    } else if (mismatch != null) {
      context.markUnsaved(UnsavedReason.UNMARKED_RESPONSE, mismatch.detail);
      logFirstMiss(request, "unmarked_response (" + mismatch.detail + ")");
    } else {
      // The key includes the request's directives, so they can limit the stored response.
      Duration maxAge = directives.findDuration("max-age");
      if (maxAge != null) {
        context.expireAt(requestTime.plus(maxAge));
      }
      Duration minFresh = directives.findDuration("min-fresh");
      Instant expiryTime = policy.getExpiryTime();
      if (expiryTime != null) {
        context.expireAt(minFresh == null ? expiryTime : expiryTime.minus(minFresh));
      }
    }
    Messages.removeTracingHeaders(response.headers());
    CachePolicy.prohibitDownstreamCaching(response.headers());
  }

  private @Nullable UnsavedReason findUnsavedReason(
      HttpMessage request, CacheDirectives directives, CachePolicy policy, boolean hasKnownInputs) {
    if (policy.getUnsavedReason() != null) {
      return policy.getUnsavedReason();
    } else if (!hasKnownInputs) {
      return UnsavedReason.NO_TRACKED_INPUT;
    } else if (directives.containsAny("no-store", "no-cache")) {
      return UnsavedReason.REQUEST_DIRECTIVE;
    }
    // Credentials expire with no write, so only the application knows how long they are valid.
    boolean isPermitted =
        request.getHeaderValues("Authorization").isEmpty()
            ? policy.isExplicitlyCacheable() || !CredentialHeaders.mayHaveCredential(request)
            : policy.permitsAuthorization();
    return isPermitted ? null : UnsavedReason.CREDENTIALS;
  }

  private void markUncached(IntegrationContext context, HttpMessage request, UnsavedReason reason) {
    context.markUnsaved(reason);
    logFirstMiss(request, reason.name().toLowerCase(Locale.ROOT));
  }

  private void logFirstMiss(HttpMessage request, String reason) {
    if (loggedReasons.add(reason)) {
      // The query may hold private data.
      logger.info(
          "First response that is not cached for reason {}: {}",
          reason,
          request.getTarget().split("\\?", 2)[0]);
    }
  }
}
