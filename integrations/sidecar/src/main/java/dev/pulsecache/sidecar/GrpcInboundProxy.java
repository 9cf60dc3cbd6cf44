package dev.pulsecache.sidecar;

import static java.util.Objects.requireNonNull;

import dev.pulsecache.api.ReadEndpoint;
import dev.pulsecache.api.ServiceException;
import dev.pulsecache.bridge.GrpcEntry;
import dev.pulsecache.bridge.GrpcMessages;
import dev.pulsecache.bridge.RequestContexts;
import dev.pulsecache.bridge.RequestContexts.RequestContext;
import dev.pulsecache.config.AddressRange;
import dev.pulsecache.config.GrpcConfig;
import dev.pulsecache.protocol.Clock;
import dev.pulsecache.protocol.UnsavedReason;
import dev.pulsecache.runtime.ServiceNode;
import dev.pulsecache.runtime.integration.IntegrationContext;
import dev.pulsecache.sidecar.api.HttpMessage;
import dev.pulsecache.sidecar.http2.IncomingCall;
import dev.pulsecache.sidecar.http2.ResponseReader.Response;
import dev.pulsecache.transport.IoLoop;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaders;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;

/**
 * Serves a gRPC application's listed methods as endpoints, and the calls of an entry service's
 * clients. {@link #handleCall} runs on the event loop, and the handlers on their own threads.
 */
final class GrpcInboundProxy {
  private final IoLoop loop;
  private final Clock clock;
  private final ServiceNode node;
  private final GrpcConfig settings;
  private final ForwardingHeaders forwardingHeaders;
  private final GrpcApplicationClient application;
  private final RequestContexts contexts;
  private final ResponsePolicy policy;
  private final Map<String, String> endpointNamesByMethod = new HashMap<>();

  GrpcInboundProxy(
      IoLoop loop,
      Clock clock,
      ServiceNode node,
      GrpcConfig settings,
      List<AddressRange> trustedProxies,
      GrpcApplicationClient application,
      RequestContexts contexts,
      ResponsePolicy policy) {
    this.loop = loop;
    this.clock = clock;
    this.node = node;
    this.settings =
        settings.withIgnoredMetadata(
            ForwardingHeaders.excludeAddressNames(settings.ignoredMetadata()));
    this.forwardingHeaders = new ForwardingHeaders(trustedProxies, settings.ignoredMetadata());
    this.application = application;
    this.contexts = contexts;
    this.policy = policy;
  }

  /** {@code availabilityCheck} throws if another instance should take a call. */
  void addEndpoints(String serviceName, PathPatterns constantPaths, Runnable availabilityCheck) {
    for (String method : settings.cacheableMethods()) {
      ReadEndpoint<HttpMessage, HttpMessage> endpoint =
          GrpcMessages.createEndpoint(serviceName, method)
              .withCriticality(settings.getCriticality(method));
      boolean isConstant = constantPaths.matchesTarget("/" + method);
      endpointNamesByMethod.put(method, endpoint.getName());
      node.addEndpoint(
          endpoint,
          (context, request) -> {
            availabilityCheck.run();
            if (!request.getTarget().equals("/" + method)) {
              throw new ServiceException(
                  ServiceException.Kind.FAILED, "the endpoint serves only " + method);
            }
            return handleRead(context, request, isConstant);
          });
    }
  }

  private HttpMessage handleRead(
      IntegrationContext handlerContext, HttpMessage request, boolean isConstant) {
    var context = new RequestContext(handlerContext, /* allowsWrites= */ false);
    Instant requestTime = Instant.now();
    long timeoutNs = handlerContext.getDeadlineNs() - clock.getMonotonicNs();
    try {
      Response response =
          contexts
              .awaitResponse(
                  loop,
                  context,
                  token ->
                      application.sendCall(
                          request, token, timeoutNs, handlerContext::whenCancelled))
              .join();
      UnsavedReason reason = GrpcMessages.findUnsavedReason(response.fields());
      if (reason == null) {
        policy.restrictCaching(
            handlerContext,
            request,
            200,
            mergeFields(response.fields()),
            requestTime,
            isConstant || context.hasInput);
      } else {
        policy.markUncached(handlerContext, request, reason);
      }
      return GrpcMessages.createResponse(
          GrpcMessages.removeRunMetadata(response.fields()), response.body());
    } catch (CompletionException e) {
      throw e.getCause() instanceof ServiceException failure ? failure : e;
    } catch (IllegalArgumentException e) {
      throw new ServiceException(ServiceException.Kind.FAILED, String.valueOf(e.getMessage()));
    }
  }

  /** The marker and the caching directives may be headers or trailers. */
  private static HttpHeaders mergeFields(GrpcMessages.Fields fields) {
    var merged = new DefaultHttpHeaders();
    Stream.concat(fields.headers().stream(), fields.trailers().stream())
        .forEach(field -> merged.add(field.getKey(), field.getValue()));
    return merged;
  }

  void handleCall(IncomingCall call) {
    forwardingHeaders.rewriteHeaders(
        call.listMetadata(),
        call.getClientAddress().getAddress(),
        settings.cacheableMethods().contains(call.getFullMethodName()),
        call.getHeaders()::remove,
        call.getHeaders()::set);
    var responder = new CallResponder(call);
    GrpcCalls.readRequest(
        call,
        settings,
        call.getAuthority(),
        (request, timeoutNs) ->
            GrpcEntry.fetchResponse(
                node,
                requireNonNull(endpointNamesByMethod.get(call.getFullMethodName())),
                request,
                timeoutNs,
                call::isClosed,
                responder),
        responder::bypassCache);
  }

  private final class CallResponder implements GrpcEntry.Responder {
    private final IncomingCall call;

    CallResponder(IncomingCall call) {
      this.call = call;
    }

    @Override
    public void handleResponse(HttpMessage response, String cacheStatus) {
      if (!call.trySendResponse(
          response, List.of(Map.entry(GrpcMessages.CACHE_STATUS_TRAILER, cacheStatus)))) {
        bypassCache();
      }
    }

    @Override
    public void handleFailure(int statusCode, String message) {
      call.sendStatus(statusCode, message);
    }

    @Override
    public void bypassCache() {
      if (!call.isClosed() && !GrpcMessages.isHealthCheck(call.getFullMethodName())) {
        node.getPlainRequests().startRequest();
        call.setCloseListener(node.getPlainRequests()::finishRequest);
      }
      GrpcCalls.forwardCall(call, application.connection);
    }
  }
}
