package dev.pulsecache.grpc;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.pulsecache.api.CallFuture;
import dev.pulsecache.api.ServiceException;
import dev.pulsecache.bridge.GrpcMessages;
import dev.pulsecache.bridge.GrpcMessages.TracedRequest;
import dev.pulsecache.grpc.WireFormat.UnaryRequest;
import dev.pulsecache.protocol.UnsavedReason;
import dev.pulsecache.runtime.integration.IntegrationContext;
import dev.pulsecache.sidecar.api.HttpMessage;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.Deadline;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A unary call through the node. It keeps what the application has passed, so that it can still
 * become a plain call if a link cannot carry it exactly.
 *
 * <p>The call has one outcome: the response, a cancellation or the plain call, whichever claims it
 * first. All callbacks of an outcome are one task of the call's executor.
 */
final class CachedClientCall<Q, R> extends ClientCall<Q, R> {
  private static final Metadata.Key<String> USER_AGENT = WireFormat.createTextKey("user-agent");

  private final CallRouter router;
  private final ChannelSettings settings;
  private final List<String> ignoredNames;
  private final MethodDescriptor<Q, R> method;
  private final CallOptions options;
  private final Executor executor;
  private final Context context = Context.current();
  private final @Nullable MethodRun run = MethodRun.findCurrent();
  private final Context.CancellationListener cancellation =
      cancelled -> failCall(Contexts.statusFromCancelled(cancelled));

  // Written before halfClose.
  private final List<Q> messages = new ArrayList<>(1);
  private @Nullable Listener<R> listener;
  private @Nullable Metadata headers;

  @GuardedBy("this")
  private boolean hasOutcome;

  @GuardedBy("this")
  private int requestedCount;

  /** Null until the request has been passed to the node. */
  @GuardedBy("this")
  private @Nullable Runnable readCanceller;

  /** A response that waits for {@link #request}. */
  @GuardedBy("this")
  private @Nullable UnaryResponse pendingResponse;

  @GuardedBy("this")
  private @Nullable ClientCall<Q, R> plainCall;

  CachedClientCall(
      CallRouter router,
      ChannelSettings settings,
      List<String> ignoredNames,
      MethodDescriptor<Q, R> method,
      CallOptions options) {
    this.router = router;
    this.settings = settings;
    this.ignoredNames = ignoredNames;
    this.method = method;
    this.options = options;
    this.executor = selectExecutor(router, settings, options);
  }

  /**
   * An application's executor may run a task on its caller, block or reject it, so the event loop
   * calls only that of a blocking stub.
   */
  private static Executor selectExecutor(
      CallRouter router, ChannelSettings settings, CallOptions options) {
    Executor own = options.getExecutor() == null ? settings.executor() : options.getExecutor();
    if (own == null) {
      return Thread::startVirtualThread;
    } else if (own.getClass().getName().startsWith("io.grpc.stub.ClientCalls$")) {
      return own;
    }
    return task -> {
      if (router.pulse.getLoop().inEventLoop()) {
        Thread.startVirtualThread(() -> executeOrRun(own, task));
      } else {
        own.execute(task);
      }
    };
  }

  private static void executeOrRun(Executor executor, Runnable task) {
    try {
      executor.execute(task);
    } catch (RejectedExecutionException _) {
      task.run(); // Otherwise the call would never end.
    }
  }

  @Override
  public void start(Listener<R> responseListener, Metadata metadata) {
    listener = responseListener;
    headers = metadata;
    context.addListener(cancellation, Runnable::run);
  }

  @Override
  public void request(int messageCount) {
    UnaryResponse response;
    synchronized (this) {
      if (plainCall != null) {
        plainCall.request(messageCount);
        return;
      }
      requestedCount = Math.clamp((long) requestedCount + messageCount, 0, Integer.MAX_VALUE);
      response = pendingResponse;
      pendingResponse = null;
    }
    if (response != null) {
      executeCallback(() -> deliverResponse(response));
    }
  }

  @Override
  public void sendMessage(Q message) {
    messages.add(message);
  }

  @Override
  public void cancel(@Nullable String description, @Nullable Throwable cause) {
    synchronized (this) {
      if (plainCall != null) {
        plainCall.cancel(description, cause);
        return;
      }
    }
    failCall(
        Status.CANCELLED
            .withDescription(requireNonNullElse(description, "Call cancelled without message"))
            .withCause(cause));
  }

  @Override
  public void halfClose() {
    TracedRequest request;
    try {
      request = encodeRequest();
    } catch (IllegalArgumentException _) {
      startPlainCall();
      return;
    }
    IntegrationContext caller =
        run == null ? router.pulse.node.createClientContext(request.traceContext()) : run.context;
    long timeoutNs =
        Math.min(getTimeoutNs(options.getDeadline()), getTimeoutNs(context.getDeadline()));
    if (timeoutNs <= 0) {
      failCall(Status.DEADLINE_EXCEEDED.withDescription("the deadline passed before the call"));
      return;
    }
    CallFuture<HttpMessage> future;
    try {
      future =
          caller.callAsync(
              router.getEndpoint(method.getFullMethodName()),
              request.message(),
              Duration.ofNanos(timeoutNs));
    } catch (ServiceException | IllegalArgumentException | IllegalStateException e) {
      handleFailure(e);
      return;
    }
    awaitResponse(caller, future);
  }

  private TracedRequest encodeRequest() {
    if (messages.size() != 1) {
      throw new IllegalArgumentException("the request has " + messages.size() + " messages, not 1");
    }
    ByteBuffer message = BufferMarshaller.INSTANCE.parse(method.streamRequest(messages.getFirst()));
    if (message.remaining()
        > requireNonNullElse(options.getMaxOutboundMessageSize(), Integer.MAX_VALUE)) {
      throw new IllegalArgumentException("the message is above maxOutboundMessageSize");
    }
    String authority = requireNonNullElse(options.getAuthority(), router.authority());
    Metadata sentHeaders = requireNonNull(headers);
    sentHeaders.discardAll(USER_AGENT); // As a transport does.
    sentHeaders.put(USER_AGENT, settings.userAgent());
    return WireFormat.encodeRequest(
        method.getFullMethodName(),
        new UnaryRequest(authority, sentHeaders, message),
        ignoredNames);
  }

  private static long getTimeoutNs(@Nullable Deadline deadline) {
    return deadline == null ? Long.MAX_VALUE : deadline.timeRemaining(TimeUnit.NANOSECONDS);
  }

  private void awaitResponse(IntegrationContext caller, CallFuture<HttpMessage> future) {
    Runnable callback = () -> executeCallback(() -> receiveResponse(future));
    if (!caller.isPending(future)) {
      callback.run();
      return;
    }
    synchronized (this) {
      readCanceller = () -> caller.cancelRead(future);
      if (hasOutcome) {
        readCanceller.run();
      } else {
        router.pendingCalls.addCall(this);
      }
    }
    // A blocking stub's executor would resume the handler on a worker thread instead of the loop.
    boolean resumesHandler = run != null && run.isHandlerThread() && options.getExecutor() != null;
    Runnable completion =
        () -> {
          if (resumesHandler) {
            caller.resumeHandler();
          }
          callback.run();
        };
    router.pulse.getLoop().execute(() -> caller.whenDone(future, completion));
  }

  private void receiveResponse(CallFuture<HttpMessage> future) {
    UnaryResponse response;
    try {
      int maxMessageBytes =
          requireNonNullElse(
              options.getMaxInboundMessageSize(), settings.limits().maxMessageBytes());
      response =
          WireFormat.decodeResponse(
              future.join(), settings.limits().withMessageBytes(maxMessageBytes));
    } catch (ServiceException | IllegalArgumentException | IllegalStateException e) {
      handleFailure(e);
      return;
    }
    deliverResponse(response);
  }

  private void handleFailure(RuntimeException failure) {
    Integer statusCode =
        failure instanceof ServiceException exception
            ? GrpcMessages.findFailureCode(exception.getKind())
            : null;
    if (statusCode == null) {
      startPlainCall();
    } else {
      failCall(Status.fromCodeValue(statusCode).withDescription(failure.getMessage()));
    }
  }

  void failCall(Status status) {
    if (!claimOutcome()) {
      return;
    }
    synchronized (this) {
      if (readCanceller != null) {
        readCanceller.run();
      }
    }
    if (run != null) {
      run.markUnsaved(UnsavedReason.ERROR, "A call failed with " + status.getCode() + ".");
    }
    Listener<R> started = listener;
    if (started != null) {
      executeCallback(() -> started.onClose(status, new Metadata()));
    }
  }

  private synchronized void startPlainCall() {
    if (claimOutcome()) {
      context.run(this::replayCall);
    }
  }

  private synchronized void replayCall() {
    ClientCall<Q, R> call = router.createPlainCall(run, method, options);
    plainCall = call;
    call.start(requireNonNull(listener), requireNonNull(headers));
    if (requestedCount > 0) {
      call.request(requestedCount);
    }
    messages.forEach(call::sendMessage);
    call.halfClose();
  }

  /** Runs on the call's executor. */
  private void deliverResponse(UnaryResponse response) {
    synchronized (this) {
      if (requestedCount == 0 && !response.messages().isEmpty()) {
        pendingResponse = response;
        return;
      }
    }
    if (!claimOutcome()) {
      return;
    }
    Listener<R> receiver = requireNonNull(listener);
    try {
      if (response.headers() != null) {
        receiver.onHeaders(response.headers());
      }
      for (ByteBuffer message : response.messages()) {
        receiver.onMessage(method.parseResponse(BufferMarshaller.INSTANCE.stream(message)));
      }
    } catch (RuntimeException e) {
      receiver.onClose(
          Status.CANCELLED.withDescription("Failed to read message.").withCause(e), new Metadata());
      return;
    }
    receiver.onClose(response.status(), response.trailers());
  }

  private boolean claimOutcome() {
    synchronized (this) {
      if (hasOutcome) {
        return false;
      }
      hasOutcome = true;
      if (readCanceller != null) {
        router.pendingCalls.removeCall(this);
      }
    }
    context.removeListener(cancellation);
    return true;
  }

  /** The listeners of the application's interceptors are a part of the run. */
  private void executeCallback(Runnable callback) {
    try {
      executor.execute(context.wrap(run == null ? callback : () -> run.runChecked(callback)));
    } catch (RejectedExecutionException e) {
      synchronized (this) {
        if (!hasOutcome) {
          throw e;
        }
      }
      // The executor of a blocking stub ends with the call, as after a cancellation.
    }
  }
}
