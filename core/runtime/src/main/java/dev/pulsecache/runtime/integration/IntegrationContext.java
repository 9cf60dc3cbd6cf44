package dev.pulsecache.runtime.integration;

import dev.pulsecache.api.CallFuture;
import dev.pulsecache.api.Endpoint;
import dev.pulsecache.api.ReadContext;
import dev.pulsecache.api.WriteContext;
import dev.pulsecache.protocol.UnsavedReason;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** A handler's context as an integration sees it. That of a read refuses writes. Thread-safe. */
public interface IntegrationContext extends WriteContext {
  /** Returns this view of a context that an application has passed to an integration. */
  static IntegrationContext of(ReadContext context) {
    if (context instanceof IntegrationContext view) {
      return view;
    }
    throw new IllegalArgumentException(
        "context must be the one that the handler received, not a " + context.getClass().getName());
  }

  /** Returns whether reads use the cache. If not, the result is never saved. */
  boolean usesCache();

  boolean allowsWrites();

  /** Returns the request's deadline on the instance's monotonic clock. */
  long getDeadlineNs();

  /** Returns the request's W3C trace context. */
  @Nullable String getTraceContext();

  /** Returns whether {@code future}, which is a single call, has no outcome yet. A hit has one. */
  boolean isPending(CallFuture<?> future);

  /** Runs {@code task} once {@code future}, which is a single call, is done. Event loop only. */
  void whenDone(CallFuture<?> future, Runnable task);

  /**
   * Declares that nothing awaits {@code future}, which is a single read of a service. Once no other
   * call shares its request, the callee is told, and the future fails.
   */
  void cancelRead(CallFuture<?> future);

  /**
   * Makes a read's run cancellable: once no request awaits it, {@code task} runs on the event loop,
   * and the handler's output is discarded. Any other run continues, so that its result is saved.
   */
  void whenCancelled(Runnable task);

  /** Unparks the handler's thread without a hand-off. Event loop only. */
  void resumeHandler();

  /**
   * Expires the result after {@code lifetime}, as a precaution. Unlike {@link #expireAt}, it does
   * not keep the audit from comparing the result.
   */
  void limitLifetime(Duration lifetime);

  /** Prevents the save of the result. Its callers and {@code Cache-Status} get {@code reason}. */
  void markUnsaved(UnsavedReason reason);

  /** Also supplies a {@code detail} that {@code pulse explain} prints. */
  void markUnsaved(UnsavedReason reason, String detail);

  /**
   * Registers a read of an outside system, before any wait for it. The result is not saved if the
   * read outlasts the handler.
   *
   * @throws IllegalStateException if the handler has returned
   */
  ExternalOperation startExternalRead();

  /**
   * Registers a write to an outside system. If it outlasts the handler, the outcome of the run is
   * unknown. Call {@link #markUncacheable} before it can take effect, and abort it if that throws.
   *
   * @throws IllegalStateException if the handler has returned
   */
  ExternalOperation startExternalWrite();

  /** Like {@code call}, but a non-null {@code traceContext} replaces that of the request. */
  <Q, R> R callTraced(Endpoint<Q, R> endpoint, Q request, @Nullable String traceContext);
}
