package dev.pulsecache.grpc;

import static java.util.Objects.requireNonNull;

import dev.pulsecache.api.ServiceException;
import dev.pulsecache.bridge.GrpcEntry;
import dev.pulsecache.bridge.GrpcMessages;
import dev.pulsecache.grpc.WireFormat.UnaryRequest;
import dev.pulsecache.sidecar.api.HttpMessage;
import io.grpc.Context;
import io.grpc.Deadline;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Answers one call of a cacheable method that has arrived on the server's own port. */
final class EntryListener extends ServerCall.Listener<ByteBuffer> implements GrpcEntry.Responder {
  private static final Metadata.Key<String> CACHE_STATUS =
      WireFormat.createTextKey(GrpcMessages.CACHE_STATUS_TRAILER);

  /** The server's transport has checked the request, and the client checks the response. */
  private static final SizeLimits NO_LIMITS = new SizeLimits(Integer.MAX_VALUE, Integer.MAX_VALUE);

  private final PulseGrpc pulse;
  private final CachedMethod method;
  private final String endpointName;
  private final ServerCall<ByteBuffer, ByteBuffer> call;
  private final Metadata headers;
  private final Context context = Context.current();

  private @Nullable UnaryRequest request;
  private boolean isRefused;

  EntryListener(
      PulseGrpc pulse,
      CachedMethod method,
      String endpointName,
      ServerCall<ByteBuffer, ByteBuffer> call,
      Metadata headers) {
    this.pulse = pulse;
    this.method = method;
    this.endpointName = endpointName;
    this.call = call;
    this.headers = headers;
    call.request(2); // Notices a second message.
  }

  @Override
  public void onMessage(ByteBuffer message) {
    if (request == null) {
      request = new UnaryRequest(call.getAuthority(), headers, message);
    } else {
      refuseCall("Too many requests");
    }
  }

  @Override
  public void onHalfClose() {
    if (request == null) {
      refuseCall("Half-closed without a request");
    } else if (!isRefused) {
      fetchResponse(request);
    }
  }

  private void refuseCall(String description) {
    isRefused = true;
    call.close(Status.INTERNAL.withDescription(description), new Metadata());
  }

  private void fetchResponse(UnaryRequest received) {
    GrpcMessages.TracedRequest encoded;
    try {
      encoded =
          WireFormat.encodeRequest(
              method.getFullName(), received, pulse.settings.ignoredMetadata());
    } catch (IllegalArgumentException _) {
      bypassCache();
      return;
    }
    Deadline deadline = context.getDeadline();
    GrpcEntry.fetchResponse(
        pulse.node,
        endpointName,
        encoded,
        deadline == null ? Long.MAX_VALUE : deadline.timeRemaining(TimeUnit.NANOSECONDS),
        context::isCancelled,
        this);
  }

  @Override
  public void handleResponse(HttpMessage response, String cacheStatus) {
    Runnable task = () -> sendResponse(WireFormat.decodeResponse(response, NO_LIMITS), cacheStatus);
    if (pulse.getLoop().inEventLoop()) {
      startThread(task);
    } else {
      task.run();
    }
  }

  @Override
  public void handleFailure(int statusCode, String message) {
    startThread(
        () ->
            call.close(Status.fromCodeValue(statusCode).withDescription(message), new Metadata()));
  }

  @Override
  public void bypassCache() {
    var localCall = new LocalServerCall(method.definition, requireNonNull(request), call);
    startThread(() -> sendResponse(localCall.invokeMethod(), GrpcEntry.BYPASS_STATUS));
  }

  /** Keeps the transport's and the application's code off the event loop. */
  private void startThread(Runnable task) {
    Thread.startVirtualThread(
        () -> {
          try {
            context.run(task);
          } catch (ServiceException e) {
            call.close(Status.UNAVAILABLE.withDescription(e.getMessage()), new Metadata());
          } catch (RuntimeException e) {
            call.close(Status.UNKNOWN.withCause(e), new Metadata());
            throw e;
          }
        });
  }

  private void sendResponse(UnaryResponse response, String cacheStatus) {
    if (response.headers() != null) {
      call.sendHeaders(response.headers());
    }
    response.messages().forEach(call::sendMessage);
    response.trailers().put(CACHE_STATUS, cacheStatus);
    call.close(response.status(), response.trailers());
  }
}
