package dev.pulsecache.sidecar;

import dev.pulsecache.api.RejectedException;
import dev.pulsecache.bridge.ApplicationHandler;
import dev.pulsecache.bridge.CachePolicy;
import dev.pulsecache.bridge.Messages;
import dev.pulsecache.bridge.RequestContexts.RequestContext;
import dev.pulsecache.config.SidecarConfig;
import dev.pulsecache.protocol.UnsavedReason;
import dev.pulsecache.runtime.ServiceNode;
import dev.pulsecache.runtime.integration.IntegrationContext;
import dev.pulsecache.sidecar.api.HttpMessage;
import dev.pulsecache.sidecar.api.HttpService;
import java.time.Instant;

/** The handlers of the two endpoints of an HTTP application. Thread-safe. */
final class RouteHandlers {
  private final ServiceNode node;
  private final String serviceName;
  private final HttpService endpoints;
  private final ApplicationHandler application;
  private final ApplicationMonitor monitor;
  private final ResponsePolicy policy;
  private final RequestRules rules;
  private final PathPatterns cacheablePaths;
  private final PathPatterns constantPaths;
  private final ConstantTargets constantTargets;

  RouteHandlers(
      ServiceNode node,
      ConstantTargets constantTargets,
      ApplicationHandler application,
      ApplicationMonitor monitor,
      ResponsePolicy policy,
      String serviceName,
      SidecarConfig settings) {
    this.serviceName = serviceName;
    this.endpoints = HttpService.of(serviceName);
    this.node = node;
    this.constantTargets = constantTargets;
    this.monitor = monitor;
    this.policy = policy;
    this.application = application;
    this.rules = new RequestRules(settings);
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
    monitor.checkResponsive(serviceName);
    var context = new RequestContext(handlerContext, false);
    // The caller's cluster file may declare a POST as a read before this sidecar has restarted.
    context.allowsPost = true;
    boolean isPost = request.getMethod().equals("POST");
    boolean isConstant = !isPost && constantPaths.matchesTarget(request.getTarget());
    boolean isListed =
        isPost
            ? rules.isCacheablePost("POST", request.getTarget())
            : isCacheableTarget(request.getTarget());
    if (!isListed) {
      // Marked first, so that the calls of this request ask for no save.
      policy.markUncached(handlerContext, request, UnsavedReason.ROUTE);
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
        head -> {
          policy.restrictCaching(
              handlerContext,
              request,
              head.status().code(),
              head.headers(),
              requestTime,
              isConstant || context.hasInput);
          Messages.removeTracingHeaders(head.headers());
          CachePolicy.prohibitDownstreamCaching(head.headers());
        });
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
    monitor.checkResponsive(serviceName);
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
    if (!constantTargets.hasStore() && monitor.hasOtherInstances(serviceName)) {
      throw new RejectedException(
          "a write to a constant path of a service with several instances needs store.shards of at least 1");
    }
    return constantTargets.runWrite(
        context.handlerContext, request.getTarget(), () -> forwardUncached(context, request));
  }

  private void recordStatus(String endpointName, HttpMessage response) {
    node.recordApplicationStatus(endpointName, response.getStatusCode());
  }
}
