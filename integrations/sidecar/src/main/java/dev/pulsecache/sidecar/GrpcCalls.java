package dev.pulsecache.sidecar;

import dev.pulsecache.bridge.GrpcMessages;
import dev.pulsecache.bridge.GrpcMessages.TracedRequest;
import dev.pulsecache.bridge.Messages;
import dev.pulsecache.config.GrpcConfig;
import dev.pulsecache.sidecar.http2.Http2Client;
import dev.pulsecache.sidecar.http2.IncomingCall;
import java.util.Locale;
import java.util.function.ObjLongConsumer;

/** What the inbound and the outbound proxy both do with a gRPC call. Event loop only. */
final class GrpcCalls {
  static final String CONTEXT_HEADER = Messages.CONTEXT_HEADER.toLowerCase(Locale.ROOT);

  private GrpcCalls() {}

  /**
   * Passes the request and its timeout in nanoseconds to {@code cacheableCall}, or runs {@code
   * bypass} if the method is not listed in {@code callee} or a link cannot carry the request.
   */
  static void readRequest(
      IncomingCall call,
      GrpcConfig callee,
      String authority,
      ObjLongConsumer<TracedRequest> cacheableCall,
      Runnable bypass) {
    if (!callee.cacheableMethods().contains(call.getFullMethodName())) {
      bypass.run();
      return;
    }
    long startNs = System.nanoTime();
    call.readBody(
        body -> {
          if (body == null) {
            bypass.run();
            return;
          }
          TracedRequest request;
          long timeoutNs;
          try {
            timeoutNs = GrpcTimeouts.parseNs(call.getHeaders().get(GrpcMessages.TIMEOUT_HEADER));
            request =
                GrpcMessages.createRequest(
                    call.getFullMethodName(),
                    authority,
                    call.listMetadata(),
                    callee.ignoredMetadata(),
                    body);
          } catch (IllegalArgumentException _) {
            bypass.run();
            return;
          }
          cacheableCall.accept(request, Math.max(1, timeoutNs - (System.nanoTime() - startNs)));
        });
  }

  /** Forwards a call as plain gRPC. The operations that its method makes belong to no request. */
  static void forwardCall(IncomingCall call, Http2Client server) {
    call.getHeaders().set(CONTEXT_HEADER, ContextResolver.DETACHED_TOKEN);
    call.getHeaders().remove(Messages.MARKER_HEADER.toLowerCase(Locale.ROOT));
    call.forward(server);
  }
}
