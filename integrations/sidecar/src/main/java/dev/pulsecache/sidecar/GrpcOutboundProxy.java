package dev.pulsecache.sidecar;

import static java.util.Objects.requireNonNullElse;

import dev.pulsecache.api.CallFuture;
import dev.pulsecache.api.ReadEndpoint;
import dev.pulsecache.api.ServiceException;
import dev.pulsecache.bridge.GrpcEntry;
import dev.pulsecache.bridge.GrpcMessages;
import dev.pulsecache.bridge.GrpcMessages.TracedRequest;
import dev.pulsecache.bridge.RequestContexts.RequestContext;
import dev.pulsecache.config.Address;
import dev.pulsecache.config.GrpcConfig;
import dev.pulsecache.config.ServiceConfig;
import dev.pulsecache.http.server.ProblemException;
import dev.pulsecache.runtime.ServiceNode;
import dev.pulsecache.sidecar.api.HttpMessage;
import dev.pulsecache.sidecar.http2.Http2Client;
import dev.pulsecache.sidecar.http2.IncomingCall;
import dev.pulsecache.sidecar.http2.StreamBudget;
import dev.pulsecache.transport.ChannelFactory;
import dev.pulsecache.transport.IoLoop;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Serves the application's gRPC calls, whose authority names a service. A listed method goes
 * through the cache, and any other call to that service's address. Confined to the event loop.
 */
final class GrpcOutboundProxy {
  private final IoLoop loop;
  private final ChannelFactory factory;
  private final StreamBudget budget;
  private final ServiceNode node;
  private final ContextResolver resolver;
  private final Map<Address, Http2Client> clientsByAddress = new HashMap<>();
  private final Map<List<String>, ReadEndpoint<HttpMessage, HttpMessage>> endpoints =
      new HashMap<>();

  GrpcOutboundProxy(
      IoLoop loop,
      ChannelFactory factory,
      StreamBudget budget,
      ServiceNode node,
      ContextResolver resolver) {
    this.budget = budget;
    this.loop = loop;
    this.factory = factory;
    this.node = node;
    this.resolver = resolver;
  }

  void handleCall(IncomingCall call) {
    String token = Objects.toString(call.getHeaders().get(GrpcCalls.CONTEXT_HEADER), null);
    RequestContext context;
    try {
      context = resolver.resolveContext(token, call.getClientAddress());
    } catch (ProblemException refusal) {
      resolver.contexts().markAllUncacheable(); // The application may answer with a fallback.
      call.sendStatus(GrpcMessages.FAILED_PRECONDITION, String.valueOf(refusal.getMessage()));
      return;
    }
    var operation = new Operation(call, context, /* hasToken= */ token != null);
    call.setCloseListener(operation::handleClose);
    operation.start();
  }

  void close() {
    clientsByAddress.values().forEach(Http2Client::close);
  }

  private final class Operation implements GrpcEntry.Responder {
    private final IncomingCall call;
    private final RequestContext context;
    private final boolean hasToken;
    private final String serviceName;
    private GrpcConfig callee = GrpcConfig.DEFAULT;
    private @Nullable CallFuture<HttpMessage> pendingRead;
    private boolean isFinished;

    Operation(IncomingCall call, RequestContext context, boolean hasToken) {
      this.call = call;
      this.context = context;
      this.hasToken = hasToken;
      this.serviceName = call.getAuthority().split(":", 2)[0];
    }

    void start() {
      context.hasInput = true;
      context.pendingOperationCount++;
      ServiceConfig service = node.getConfig().services().get(serviceName);
      if (service == null) {
        handleFailure(
            GrpcMessages.FAILED_PRECONDITION,
            "The channel's authority must name a service of the cluster file, not " + serviceName);
        return;
      }
      callee = requireNonNullElse(service.grpc(), GrpcConfig.DEFAULT);
      GrpcCalls.readRequest(call, callee, serviceName, this::callEndpoint, this::bypassCache);
    }

    private void callEndpoint(TracedRequest request, long timeoutNs) {
      ReadEndpoint<HttpMessage, HttpMessage> endpoint =
          endpoints.computeIfAbsent(
              List.of(serviceName, call.getFullMethodName()),
              names -> GrpcMessages.createEndpoint(names.getFirst(), names.getLast()));
      runStep(
          () -> {
            CallFuture<HttpMessage> future =
                context.handlerContext.callAsync(
                    endpoint, request.message(), Duration.ofNanos(timeoutNs));
            pendingRead = future;
            context.handlerContext.whenDone(
                future, () -> runStep(() -> handleResponse(future.join(), "")));
          });
    }

    private void runStep(Runnable step) {
      try {
        step.run();
      } catch (ServiceException e) {
        GrpcEntry.reportFailure(e, this);
      } catch (IllegalArgumentException | IllegalStateException _) {
        bypassCache(); // The request is too large, or the one that made the call has ended.
      }
    }

    @Override
    public void handleResponse(HttpMessage response, String cacheStatus) {
      // Sending can close the stream at once, which must not count as a cancellation.
      finish(/* isTracked= */ true);
      if (!call.trySendResponse(response, List.of())) {
        bypassCache();
      }
    }

    @Override
    public void handleFailure(int statusCode, String message) {
      finish(/* isTracked= */ false);
      call.sendStatus(statusCode, message);
    }

    @Override
    public void bypassCache() {
      if (!context.isClosed) {
        context.handlerContext.markUncacheable();
      }
      Address address = callee.address();
      if (address == null) {
        handleFailure(
            GrpcMessages.FAILED_PRECONDITION,
            "This call of %s cannot use the cache, so it needs services.%s.grpc.address"
                .formatted(call.getFullMethodName(), serviceName));
        return;
      }
      GrpcCalls.forwardCall(call, clientsByAddress.computeIfAbsent(address, this::createClient));
    }

    private Http2Client createClient(Address address) {
      return new Http2Client(
          loop,
          factory,
          budget,
          InetSocketAddress.createUnresolved(address.host(), address.port()));
    }

    void handleClose() {
      if (!isFinished && pendingRead != null) {
        context.handlerContext.cancelRead(pendingRead);
      }
      finish(/* isTracked= */ false);
    }

    /** Only the first call has an effect. */
    private void finish(boolean isTracked) {
      if (isFinished) {
        return;
      }
      isFinished = true;
      context.pendingOperationCount--;
      if (!hasToken) {
        resolver.contexts().markAllUncacheable();
      }
      if (!isTracked) {
        context.markFailed();
      }
    }
  }
}
