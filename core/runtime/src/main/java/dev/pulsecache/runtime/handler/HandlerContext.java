package dev.pulsecache.runtime.handler;

import static java.util.Objects.requireNonNull;

import dev.pulsecache.api.CallFuture;
import dev.pulsecache.api.Codec;
import dev.pulsecache.api.ContextClock;
import dev.pulsecache.api.Endpoint;
import dev.pulsecache.api.Identity;
import dev.pulsecache.api.ReadEndpoint;
import dev.pulsecache.api.StoreWriter;
import dev.pulsecache.api.WriteEndpoint;
import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.UnsavedReason;
import dev.pulsecache.runtime.call.CallScope;
import dev.pulsecache.runtime.call.Callee;
import dev.pulsecache.runtime.call.ResponseDecoder;
import dev.pulsecache.runtime.integration.ExternalOperation;
import dev.pulsecache.runtime.integration.IntegrationContext;
import dev.pulsecache.runtime.integration.ProxiedRequest;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The typed view of a {@link CallScope} that a handler receives. Thread-safe. */
public final class HandlerContext implements IntegrationContext {
  private static final Instant MAX_EXPIRY = Instant.ofEpochMilli(Long.MAX_VALUE);

  private final HandlerServices services;
  private final CallScope scope;
  private final @Nullable HandlerRun run;
  private volatile @Nullable Identity identity;

  /** One per run, because it checks the run's puts against its reads. */
  private final AtomicReference<@Nullable StoreWriter> store = new AtomicReference<>();

  HandlerContext(HandlerServices services, CallScope scope) {
    this(services, scope, null);
  }

  HandlerContext(HandlerServices services, CallScope scope, @Nullable HandlerRun run) {
    this.run = run;
    this.services = services;
    this.scope = scope;
  }

  /** Returns the byte-level call path. */
  public CallScope getScope() {
    return scope;
  }

  @Override
  public <Q, R> R call(ReadEndpoint<Q, R> endpoint, Q request) {
    return callAsync(endpoint, request).join();
  }

  @Override
  public <Q, R> CallFuture<R> callAsync(ReadEndpoint<Q, R> endpoint, Q request) {
    return startRead(endpoint, request, scope.computeCallDeadlineNs());
  }

  @Override
  public <Q, R> CallFuture<R> callAsync(ReadEndpoint<Q, R> endpoint, Q request, Duration timeout) {
    if (!timeout.isPositive()) {
      throw new IllegalArgumentException("timeout must be positive: " + timeout);
    }
    long nowNs = services.caller().getClock().getMonotonicNs();
    long timeoutNs = Math.min(TimeUnit.NANOSECONDS.convert(timeout), scope.getDeadlineNs() - nowNs);
    return startRead(endpoint, request, nowNs + timeoutNs);
  }

  private <Q, R> CallFuture<R> startRead(ReadEndpoint<Q, R> endpoint, Q request, long deadlineNs) {
    Callee callee = getCallee(endpoint);
    CallKey key = createKey(endpoint, request);
    var decoder = new CodecDecoder<>(endpoint.getResponseCodec());
    LongSupplier routingHash = () -> hashRequest(endpoint, request, key);
    CallFuture<R> hit = scope.findHit(callee, key, routingHash, decoder);
    return hit != null
        ? hit
        : scope.sendRead(callee, key, routingHash.getAsLong(), decoder, deadlineNs);
  }

  @Override
  public <Q, R> CallFuture<R> callAsync(WriteEndpoint<Q, R> endpoint, Q request) {
    CallKey key = createKey(endpoint, request);
    return scope.startWrite(
        getCallee(endpoint),
        key,
        hashRequest(endpoint, request, key),
        new CodecDecoder<>(endpoint.getResponseCodec()));
  }

  @Override
  public <Q, R> R callTraced(Endpoint<Q, R> endpoint, Q request, @Nullable String traceContext) {
    return scope
        .getTracing()
        .startTraced(
            traceContext,
            () ->
                switch (endpoint) {
                  case ReadEndpoint<Q, R> read -> callAsync(read, request);
                  case WriteEndpoint<Q, R> write -> callAsync(write, request);
                })
        .join();
  }

  @Override
  public void markUnsaved(UnsavedReason reason) {
    scope.markUnsaved(reason);
  }

  @Override
  public void markUnsaved(UnsavedReason reason, String detail) {
    services.caller().getExternalReads().markUnsaved(scope, reason, detail);
  }

  @Override
  public ExternalOperation startExternalRead() {
    return scope.getEffects().startExternalOperation(/* isWrite= */ false);
  }

  @Override
  public ExternalOperation startExternalWrite() {
    return scope.getEffects().startExternalOperation(/* isWrite= */ true);
  }

  @Override
  public boolean usesCache() {
    return scope.usesCache();
  }

  @Override
  public boolean allowsWrites() {
    return scope.allowsWrites();
  }

  @Override
  public long getDeadlineNs() {
    return scope.getDeadlineNs();
  }

  @Override
  public @Nullable String getTraceContext() {
    return scope.getTraceContext();
  }

  @Override
  public boolean isPending(CallFuture<?> future) {
    return scope.isPending(future);
  }

  @Override
  public void whenDone(CallFuture<?> future, Runnable task) {
    scope.whenDone(future, task);
  }

  @Override
  public void cancelRead(CallFuture<?> future) {
    services.caller().cancelRead(future);
  }

  @Override
  public void whenCancelled(Runnable task) {
    if (run != null) {
      run.whenCancelled(task);
    }
  }

  @Override
  public void resumeHandler() {
    scope.resumeHandler();
  }

  @Override
  public <R> List<R> joinAll(List<? extends CallFuture<? extends R>> futures) {
    return scope.joinAll(futures);
  }

  @Override
  public StoreWriter getStore() {
    scope.checkOpen();
    return requireNonNull(
        store.updateAndGet(
            current -> current != null ? current : services.storeFactory().apply(scope)));
  }

  @Override
  public void markUncacheable() {
    scope.markUncacheable();
  }

  @Override
  public void expireAt(Instant instant) {
    if (instant.isBefore(Instant.EPOCH)) {
      scope.expireAt(0);
    } else {
      scope.expireAt(instant.isAfter(MAX_EXPIRY) ? Long.MAX_VALUE : instant.toEpochMilli());
    }
  }

  @Override
  public void limitLifetime(Duration lifetime) {
    scope.limitLifetime(lifetime);
  }

  @Override
  public ContextClock getClock() {
    return new HandlerClock(this);
  }

  @Override
  public Identity getIdentity() {
    scope.checkOpen();
    Identity current = identity;
    if (current == null) {
      throw new IllegalStateException(
          "the handler has no identity to read or pass on; declare its endpoint withIdentity()");
    }
    return current;
  }

  /** Called before the handler runs, with the identity in its cache key. */
  void setIdentity(Identity identity) {
    this.identity = identity;
  }

  private Callee getCallee(Endpoint<?, ?> endpoint) {
    Callee callee = services.caller().findCallee(endpoint.getName());
    return callee != null
        ? callee
        : services
            .caller()
            .addCallee(endpoint.getName(), services.membership().getRouter(endpoint.getService()));
  }

  private <Q> CallKey createKey(Endpoint<Q, ?> endpoint, Q request) {
    byte[] argument = EndpointBinding.encodeRequest(endpoint, request);
    if (endpoint.requiresIdentity()) {
      argument =
          new IdentifiedRequest(getIdentity(), ProxiedRequest.requireUnreserved(argument)).encode();
    }
    return new CallKey(
        endpoint.getName(),
        request instanceof ProxiedRequest ? argument : ProxiedRequest.requireUnreserved(argument));
  }

  private <Q> long hashRequest(Endpoint<Q, ?> endpoint, Q request, CallKey key) {
    return services.membership().hashRequest(endpoint.getRoutingKey(request), key.getArgument());
  }

  private record CodecDecoder<R>(Codec<R> codec) implements ResponseDecoder<R> {
    @Override
    public R decode(byte[] body) {
      return LossyResponses.decodeResponse(codec, body);
    }

    @Override
    public boolean isShareable(R value) {
      return codec.isShareable(value);
    }
  }
}
