package dev.pulsecache.grpc;

import dev.pulsecache.api.ServiceException;
import dev.pulsecache.grpc.WireFormat.UnaryRequest;
import io.grpc.Attributes;
import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.SecurityLevel;
import io.grpc.ServerCall;
import io.grpc.ServerMethodDefinition;
import io.grpc.Status;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a method and its interceptors without a transport, and collects what they send. Like any
 * {@link ServerCall}, it may be used by one thread at a time.
 */
final class LocalServerCall extends ServerCall<ByteBuffer, ByteBuffer> {
  private static final Logger logger = LoggerFactory.getLogger(LocalServerCall.class);

  private final ServerMethodDefinition<ByteBuffer, ByteBuffer> method;
  private final UnaryRequest request;
  private final @Nullable ServerCall<?, ?> transportCall;
  private final Thread thread = Thread.currentThread();
  private final List<ByteBuffer> messages = new ArrayList<>(1);
  private final CompletableFuture<Boolean> demand = new CompletableFuture<>();
  private final CompletableFuture<UnaryResponse> response = new CompletableFuture<>();
  private @Nullable Metadata headers;
  private boolean isClosed;
  private volatile boolean isCancelled;
  private volatile boolean hasUsedOtherThread;
  private volatile boolean needsTransport;

  /**
   * {@code transportCall} is the client's own call, or null if the run may serve several clients.
   */
  LocalServerCall(
      ServerMethodDefinition<ByteBuffer, ByteBuffer> method,
      UnaryRequest request,
      @Nullable ServerCall<?, ?> transportCall) {
    this.transportCall = transportCall;
    this.method = method;
    this.request = request;
  }

  /**
   * Returns when the method has closed the call, or the current {@link Context} is cancelled.
   *
   * @throws ServiceException if the method has not caught a fault of the cluster
   */
  UnaryResponse invokeMethod() {
    Context context = Context.current();
    Context.CancellationListener cancellation =
        cancelled -> {
          isCancelled |= !response.isDone();
          response.complete(UnaryResponse.ofFailure(Contexts.statusFromCancelled(cancelled)));
        };
    context.addListener(cancellation, Runnable::run);
    try {
      notifyListener(method.getServerCallHandler().startCall(this, request.headers()));
    } catch (Throwable e) {
      if (!response.isDone() && e instanceof ServiceException failure && isFault(failure)) {
        throw e;
      }
      if (!needsTransport) {
        logger.error("The method {} threw", getMethodDescriptor().getFullMethodName(), e);
      }
      response.complete(
          UnaryResponse.ofFailure(
              Status.UNKNOWN.withDescription("Application error processing RPC")));
    } finally {
      context.removeListener(cancellation);
    }
    return response.join();
  }

  private static boolean isFault(ServiceException failure) {
    return failure.getKind() == ServiceException.Kind.OVERLOADED
        || failure.getKind() == ServiceException.Kind.UNAVAILABLE;
  }

  private void notifyListener(Listener<ByteBuffer> listener) {
    try {
      if (!demand.isDone()) {
        CompletableFuture.anyOf(demand, response).join();
      }
      if (!response.isDone()) {
        listener.onReady();
        listener.onMessage(request.message());
      }
      if (!response.isDone()) {
        listener.onHalfClose();
      }
    } catch (Throwable e) {
      listener.onCancel();
      throw e;
    }
    response.join();
    if (isCancelled) {
      listener.onCancel();
    } else {
      listener.onComplete();
    }
  }

  /** Returns whether a thread other than the one in {@link #invokeMethod} has used the call. */
  boolean hasUsedOtherThread() {
    return hasUsedOtherThread;
  }

  /** Returns whether the run has asked for its peer, so that only a plain call can answer. */
  boolean needsTransport() {
    return needsTransport;
  }

  @Override
  public Attributes getAttributes() {
    return getTransportCall().getAttributes();
  }

  @Override
  public SecurityLevel getSecurityLevel() {
    return getTransportCall().getSecurityLevel();
  }

  /** Ends a run without a transport, which must not decide as if its client were anonymous. */
  private ServerCall<?, ?> getTransportCall() {
    if (transportCall != null) {
      return transportCall;
    }
    needsTransport = true;
    Status status = Status.CANCELLED.withDescription("the call is repeated with its transport");
    response.complete(UnaryResponse.ofFailure(status));
    throw status.asRuntimeException();
  }

  @Override
  public void request(int messageCount) {
    recordThread();
    if (messageCount > 0) {
      demand.complete(true);
    }
  }

  @Override
  public void sendHeaders(Metadata metadata) {
    checkOpen();
    if (headers != null) {
      throw new IllegalStateException("sendHeaders has already been called");
    }
    headers = metadata;
  }

  @Override
  public void sendMessage(ByteBuffer message) {
    checkOpen();
    if (headers == null) {
      throw new IllegalStateException("sendHeaders has not been called");
    } else if (messages.isEmpty()) {
      messages.add(message);
    } else {
      response.complete(createInternalFailure("Too many responses"));
    }
  }

  @Override
  public void close(Status status, Metadata trailers) {
    checkOpen();
    isClosed = true;
    response.complete(
        status.isOk() && messages.isEmpty()
            ? createInternalFailure("Completed without a response")
            : new UnaryResponse(headers, List.copyOf(messages), status, trailers));
  }

  private UnaryResponse createInternalFailure(String description) {
    logger.warn("{}: {}", getMethodDescriptor().getFullMethodName(), description);
    return UnaryResponse.ofFailure(Status.INTERNAL.withDescription(description));
  }

  private void checkOpen() {
    recordThread();
    if (isClosed) {
      throw new IllegalStateException("call is closed");
    }
  }

  private void recordThread() {
    if (!thread.equals(Thread.currentThread())) {
      hasUsedOtherThread = true;
    }
  }

  @Override
  public boolean isCancelled() {
    return isCancelled;
  }

  @Override
  public @Nullable String getAuthority() {
    return request.authority();
  }

  @Override
  public MethodDescriptor<ByteBuffer, ByteBuffer> getMethodDescriptor() {
    return method.getMethodDescriptor();
  }
}
