package dev.pulsecache.grpc;

import dev.pulsecache.api.ServiceException;
import dev.pulsecache.bridge.GrpcMessages;
import dev.pulsecache.determinism.CheckedRun;
import dev.pulsecache.determinism.Violation;
import dev.pulsecache.protocol.UnsavedReason;
import dev.pulsecache.runtime.NodeOptions;
import dev.pulsecache.runtime.integration.IntegrationContext;
import dev.pulsecache.sidecar.api.HttpMessage;
import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.ServerCallHandler;
import io.grpc.ServerMethodDefinition;
import java.nio.ByteBuffer;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The handler of a cacheable method's endpoint. It runs the method with its interceptors, as a
 * checked run whose {@link Context} has only the deadline and the cancellation. Thread-safe.
 */
final class CachedMethod {
  private static final Logger logger = LoggerFactory.getLogger(CachedMethod.class);
  private static final ScheduledThreadPoolExecutor DEADLINE_TIMER = createTimer();

  final ServerMethodDefinition<ByteBuffer, ByteBuffer> definition;

  private final PulseGrpc pulse;
  private final ServerCallHandler<?, ?> applicationHandler;
  private final SizeLimits limits;
  private final Set<String> loggedMessages = ConcurrentHashMap.newKeySet();

  /** {@code applicationHandler} leads to the service and interceptors of {@code definition}. */
  CachedMethod(
      PulseGrpc pulse,
      ServerMethodDefinition<ByteBuffer, ByteBuffer> definition,
      ServerCallHandler<?, ?> applicationHandler,
      SizeLimits limits) {
    this.pulse = pulse;
    this.definition = definition;
    this.applicationHandler = applicationHandler;
    this.limits = limits;
  }

  private static ScheduledThreadPoolExecutor createTimer() {
    var timer =
        new ScheduledThreadPoolExecutor(
            1, Thread.ofPlatform().name("pulse-grpc-deadlines").daemon().factory());
    timer.setRemoveOnCancelPolicy(true);
    return timer;
  }

  String getFullName() {
    return definition.getMethodDescriptor().getFullMethodName();
  }

  HttpMessage handleRead(IntegrationContext context, HttpMessage request) {
    try {
      var call =
          new LocalServerCall(
              definition, WireFormat.decodeRequest(request, limits), /* transportCall= */ null);
      HttpMessage response = WireFormat.encodeResponse(runMethod(context, call));
      UnsavedReason reason = GrpcMessages.findUnsavedReason(GrpcMessages.readFields(response));
      if (reason != null) {
        context.markUnsaved(reason);
      }
      return response;
    } catch (IllegalArgumentException e) {
      throw new ServiceException(
          ServiceException.Kind.LIMIT_EXCEEDED, String.valueOf(e.getMessage()));
    }
  }

  private UnaryResponse runMethod(IntegrationContext context, LocalServerCall call) {
    var checks = new CheckedRun(pulse.policy, _ -> {});
    checks.checkFrameworkHandler(applicationHandler);
    var run = new MethodRun(context, checks);
    var response = new CompletableFuture<UnaryResponse>();
    long timeoutNs = context.getDeadlineNs() - NodeOptions.DEFAULT.clock().getMonotonicNs();
    try (Context.CancellableContext callContext =
        Context.ROOT.withDeadlineAfter(timeoutNs, TimeUnit.NANOSECONDS, DEADLINE_TIMER)) {
      // The context's listeners are the application's code.
      context.whenCancelled(() -> Thread.startVirtualThread(() -> callContext.cancel(null)));
      callContext.run(() -> run.runChecked(() -> response.complete(call.invokeMethod())));
      if (callContext.isCancelled()) { // The method may have seen that, also at its deadline.
        context.markUnsaved(UnsavedReason.ERROR);
        return UnaryResponse.ofFailure(Contexts.statusFromCancelled(callContext));
      }
    } finally {
      run.finish();
    }
    if (call.needsTransport()) {
      String message = "It reads the attributes of its transport, so it is served as plain gRPC.";
      markUntracked(context, message);
      throw new IllegalArgumentException(message);
    }
    Violation violation = checks.getViolation();
    if (violation != null) {
      markUntracked(context, violation.message());
    } else if (call.hasUsedOtherThread()) {
      markUntracked(context, "It responds from another thread, which is not checked.");
    }
    return response.join();
  }

  private void markUntracked(IntegrationContext context, String message) {
    context.markUnsaved(UnsavedReason.UNTRACKED_INPUT, message);
    if (loggedMessages.add(message)) {
      logger.warn("A response of {} is not cached. {}", getFullName(), message);
    }
  }
}
