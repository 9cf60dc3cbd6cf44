package dev.pulsecache.runtime;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pulsecache.api.Endpoint;
import dev.pulsecache.api.Handler;
import dev.pulsecache.api.ReadEndpoint;
import dev.pulsecache.api.RejectedException;
import dev.pulsecache.config.Address;
import dev.pulsecache.config.CacheMode;
import dev.pulsecache.config.CacheModes;
import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.InstanceConfig;
import dev.pulsecache.config.ServiceConfig;
import dev.pulsecache.determinism.CheckedRun;
import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.Clock;
import dev.pulsecache.protocol.ClusterVersion;
import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.RequestKind;
import dev.pulsecache.protocol.manager.CacheManager;
import dev.pulsecache.protocol.manager.Manager;
import dev.pulsecache.protocol.manager.ManagerStats;
import dev.pulsecache.protocol.manager.Outcome;
import dev.pulsecache.runtime.admission.TimedLink;
import dev.pulsecache.runtime.call.Auditor;
import dev.pulsecache.runtime.call.CallPolicy;
import dev.pulsecache.runtime.call.Caller;
import dev.pulsecache.runtime.call.ExecutionMode;
import dev.pulsecache.runtime.call.ExecutionMode.CacheUse;
import dev.pulsecache.runtime.handler.ClientOptions;
import dev.pulsecache.runtime.handler.Dispatcher;
import dev.pulsecache.runtime.handler.EmbeddedRuns;
import dev.pulsecache.runtime.handler.EndpointBinding;
import dev.pulsecache.runtime.handler.HandlerContext;
import dev.pulsecache.runtime.handler.HandlerServices;
import dev.pulsecache.runtime.handler.HostedEndpoint;
import dev.pulsecache.runtime.handler.InboundLinks;
import dev.pulsecache.runtime.integration.EmbeddedEndpoint;
import dev.pulsecache.runtime.integration.IntegrationContext;
import dev.pulsecache.runtime.routing.Membership;
import dev.pulsecache.runtime.scheduler.HandlerScheduler;
import dev.pulsecache.transport.IoLoop;
import dev.pulsecache.transport.LinkSettings;
import dev.pulsecache.transport.Transport;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.ServiceLoader;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One instance of a service: its handlers, its cache manager and its links, on one event loop.
 * Thread-safe.
 */
public final class ServiceNode implements MeterBinder, AutoCloseable {
  private static final String CLIENT_DESCRIPTION =
      "a client of Pulse Cache outside its own handler";

  private static final Logger logger = LoggerFactory.getLogger(ServiceNode.class);
  private static final Optional<NodeStoreFactory> STORE_FACTORY =
      ServiceLoader.load(NodeStoreFactory.class, ServiceNode.class.getClassLoader()).findFirst();

  /**
   * Among this many instances, each sees few repeats of most requests, even with affinity, and has
   * hundreds of links whose leases those would not repay. See journal/packets.md.
   */
  private static final int MIN_SELECTIVE_ENTRY_INSTANCE_COUNT = 128;

  /** The size that admission assumes for a service whose instances are not listed. */
  private static final int ASSUMED_DISCOVERED_INSTANCE_COUNT = 64;

  final Transport transport;
  final CacheManager manager;
  final HandlerScheduler scheduler;
  final Caller caller;
  final Dispatcher dispatcher;
  final Readiness readiness;
  final Membership membership;

  private final IoLoop loop;
  private final Clock clock;
  private final Optional<NodeStore> store;
  private final HandlerServices services;
  private final InboundLinks inboundLinks;
  private final Cordon cordon;
  private final PlainRequests plainRequests = new PlainRequests();
  private final IoLoop.Timer tickTimer;
  private final List<IoLoop.Timer> metricTimers = new CopyOnWriteArrayList<>();
  private final AtomicBoolean isReady = new AtomicBoolean(true);
  private final CompletableFuture<@Nullable Void> drained = new CompletableFuture<>();
  private final CompletableFuture<Void> termination = new CompletableFuture<>();
  private volatile ClusterConfig config;

  /** Event loop only. */
  private @Nullable Drain drain;

  private ServiceNode(
      IoLoop loop,
      ClusterConfig config,
      String instanceId,
      @Nullable InstanceConfig instance,
      NodeOptions options) {
    this.loop = loop;
    this.config = config;
    this.clock = options.clock();
    this.transport =
        options
            .transportFactory()
            .createTransport(
                loop, config.name(), instanceId, LinkSettings.forLease(config.lease()));
    this.manager =
        new CacheManager(clock, config.lease(), config.memory(), new SecureRandom().nextLong());
    this.scheduler = new HandlerScheduler(loop, options.handlerCarrier());
    this.caller = new Caller(transport, manager, clock, options.random());
    this.membership =
        new Membership(loop, caller, instanceId, instance, options.memberProvider(), config);
    this.store = STORE_FACTORY.map(factory -> factory.create(caller, clock, config.store()));
    this.services =
        new HandlerServices(
            loop, scheduler, caller, membership, scope -> getStore().createStore(scope));
    this.dispatcher = new Dispatcher(services, manager, clock, config);
    dispatcher.getAdmissionController().setCompilerCheck(options.isCompilerBusy());
    caller.getAuditor().setSampleRate(config.auditSampleRate());
    this.readiness = new Readiness(this, membership, instance);
    this.inboundLinks = new InboundLinks(manager, dispatcher, services, readiness::answerQuery);
    this.cordon =
        new Cordon(
            transport,
            manager,
            inboundLinks,
            this::isIdle,
            config.requestTimeout().toNanos(),
            this::listen,
            readiness::beginJoin);
    this.tickTimer = loop.scheduleWithFixedDelay(this::tick, Manager.TICK_INTERVAL_NS);
    loop.addIterationHook(this::finishIteration);
    manager.setFailureListener(this::handleManagerFailure);
    manager.setZoneSource(
        () ->
            membership.getZone() != null ? membership.getZone() : membership.findDiscoveredZone());
    membership.trackOwnService();
  }

  private void handleManagerFailure(Throwable cause) {
    isReady.set(false);
    try {
      loop.execute(this::close);
      logger.error("The cache manager has failed; this instance stops serving", cause);
    } finally {
      termination.completeExceptionally(cause); // Both calls above can run out of memory.
    }
  }

  /** Returns a future that fails if the node stops itself; the process should then exit. */
  public CompletableFuture<Void> getTermination() {
    return termination;
  }

  /**
   * Starts serving the endpoints of {@code instance}'s service on its link address. Blocks, so it
   * must not be called on {@code loop}. The caller closes the loop after the node.
   */
  public static ServiceNode start(
      IoLoop loop,
      ClusterConfig config,
      InstanceConfig instance,
      ApplicationRegistry registry,
      NodeOptions options)
      throws IOException {
    var node = startClient(loop, config, instance, options);
    ServiceConfig service = config.services().get(instance.service());
    if (service != null
        && service.entry()
        && service.instances().size() >= MIN_SELECTIVE_ENTRY_INSTANCE_COUNT) {
      node.caller.expectRareReuse();
    }
    if (service != null) {
      int instanceCount =
          service.discovery() == null
              ? Math.max(1, service.instances().size())
              : ASSUMED_DISCOVERED_INSTANCE_COUNT;
      loop.execute(() -> node.dispatcher.getAdmissionController().setInstanceCount(instanceCount));
    }
    try {
      registry.getBindings(instance.service()).forEach(node::addEndpoint);
      node.listen(instance.linkAddress());
      return node;
    } catch (IOException | RuntimeException e) {
      node.close();
      throw e;
    }
  }

  /** Starts a node that only makes calls, and listens on no address. */
  public static ServiceNode startClient(
      IoLoop loop, ClusterConfig config, String clientId, NodeOptions options) {
    return new ServiceNode(loop, config, clientId, null, options);
  }

  /** Starts the node of {@code instance}, whose calls prefer its zone, without listening yet. */
  public static ServiceNode startClient(
      IoLoop loop, ClusterConfig config, InstanceConfig instance, NodeOptions options) {
    return new ServiceNode(loop, config, instance.id(), instance, options);
  }

  /** Makes a node from {@link #startClient} accept links, once its endpoints are added. */
  public void listen(Address linkAddress) throws IOException {
    cordon.setLinkAddress(linkAddress);
    transport.listen(
        linkAddress.toSocketAddress(), TimedLink.wrapAcceptor(clock, inboundLinks::acceptLink));
  }

  /** Returns an uncached context for work outside a handler, valid for one request timeout. */
  public HandlerContext createDetachedContext() {
    CheckedRun.reportUntrackedClient(CLIENT_DESCRIPTION);
    return services.createDetachedContext(CallPolicy.createDetached(computeDeadlineNs()));
  }

  /** Like {@link #createDetachedContext}, but its reads use the cache. */
  public HandlerContext createClientContext(@Nullable String traceContext) {
    CheckedRun.reportUntrackedClient(CLIENT_DESCRIPTION);
    return services.createDetachedContext(
        new CallPolicy(
            new ExecutionMode.ReadWrite(CacheUse.ON), computeDeadlineNs(), traceContext));
  }

  private long computeDeadlineNs() {
    return clock.getMonotonicNs() + config.requestTimeout().toNanos();
  }

  /** Starts serving another endpoint. With {@link dev.pulsecache.api.Codec#bytes} it is untyped. */
  @CanIgnoreReturnValue
  public HostedEndpoint addEndpoint(EndpointBinding<?, ?> binding) {
    readiness.sampler.addEndpoint(binding);
    return dispatcher.addEndpoint(binding);
  }

  /** Starts serving an integration's endpoint, whose handler is never re-run. */
  public <Q, R> void addEndpoint(
      Endpoint<Q, R> endpoint, Handler<IntegrationContext, Q, R> handler) {
    addEndpoint(new EndpointBinding<>(endpoint, handler));
  }

  /** Adds an endpoint whose handler the caller runs. Requests for it on a link are rejected. */
  public <Q> EmbeddedEndpoint addEmbeddedEndpoint(
      ReadEndpoint<Q, byte[]> endpoint, EmbeddedEndpoint.Options options) {
    var binding =
        new EndpointBinding<Q, byte[]>(
            endpoint,
            (_, _) -> {
              throw new RejectedException(endpoint.getName() + " serves only its own process");
            });
    return new EmbeddedRuns(addEndpoint(binding), options, services, manager, clock);
  }

  /** Returns this instance's endpoint named {@code service.method}, or null. */
  public @Nullable HostedEndpoint findEndpoint(String name) {
    return dispatcher.findEndpoint(name);
  }

  /** Counts the HTTP status that an integration's application returned, if the endpoint exists. */
  public void recordApplicationStatus(String endpointName, int statusCode) {
    HostedEndpoint endpoint = findEndpoint(endpointName);
    if (endpoint != null) {
      endpoint.recordApplicationStatus(statusCode);
    }
  }

  public Collection<HostedEndpoint> getEndpoints() {
    return dispatcher.getEndpoints();
  }

  /** Returns the cached answer to a local client's read, or null. Lock-free. */
  public @Nullable Outcome findHit(HostedEndpoint endpoint, CallKey key) {
    Outcome hit = dispatcher.findHit(endpoint, key);
    readiness.sampler.recordRead(key, hit != null);
    return hit;
  }

  /**
   * Runs a local client's write, or a read for which {@link #findHit} returned null.
   *
   * @param responder called once, on the event loop, at the latest one tick after the timeout, and
   *     possibly before this method returns. It must not throw. The outcome is a {@link
   *     dev.pulsecache.protocol.manager.CachedResponse} if it was saved.
   */
  public void invoke(
      HostedEndpoint endpoint,
      CallKey key,
      long timeoutNs,
      @Nullable String traceContext,
      Consumer<Outcome> responder) {
    invoke(endpoint, key, timeoutNs, traceContext, ClientOptions.DEFAULT, responder);
  }

  /** Like the above, with what admission should know about the client. */
  public void invoke(
      HostedEndpoint endpoint,
      CallKey key,
      long timeoutNs,
      @Nullable String traceContext,
      ClientOptions options,
      Consumer<Outcome> responder) {
    RequestKind kind = endpoint.isWrite() ? RequestKind.WRITE : RequestKind.READ;
    dispatcher.handleLocalRequest(
        endpoint,
        new Frame.Request(0, kind, key, timeoutNs, traceContext),
        options,
        readiness.sampler.timeMiss(key, responder));
  }

  public NodeStore getStore() {
    return store.orElseThrow(
        () -> new IllegalStateException("pulse-store-client is not on the class path"));
  }

  /** Returns the version whose formats this process may write. */
  public ClusterVersion getClusterVersion() {
    return caller.getClusterVersion();
  }

  /** See {@link Transport#raiseClusterVersion}. */
  public CompletableFuture<Void> raiseClusterVersion(ClusterVersion version) {
    return caller.raiseClusterVersion(version);
  }

  public ClusterConfig getConfig() {
    return config;
  }

  /** Applies the membership, the routing subset size and the cache modes of a changed file. */
  public void updateConfig(ClusterConfig newConfig) {
    config = newConfig;
    membership.updateConfig(newConfig);
    loop.execute(() -> readiness.updateConfig(newConfig));
    store.ifPresent(client -> loop.execute(() -> client.updateConfig(newConfig.store())));
    loop.execute(() -> dispatcher.getCacheSwitch().setConfiguredModes(config.cacheModes()));
    caller.getAuditor().setSampleRate(newConfig.auditSampleRate());
  }

  /**
   * Overrides the cache mode of a {@link CacheModes} target. A null {@code mode} removes the
   * target's overrides and audit failures. Affects only this node, and only until the next {@link
   * #applyCacheState}.
   */
  public CompletableFuture<@Nullable Void> overrideCacheMode(
      String target, @Nullable CacheMode mode) {
    if (mode == null) {
      caller.getAuditor().clearFailures(endpoint -> CacheModes.covers(target, endpoint));
    }
    var applied = new CompletableFuture<@Nullable Void>();
    loop.execute(
        () -> dispatcher.getCacheSwitch().setOverride(target, mode, () -> applied.complete(null)));
    return applied;
  }

  public CacheState getCacheState() {
    return new CacheState(
        dispatcher.getCacheSwitch().getOverrides(), caller.getAuditor().getFailedEndpoints());
  }

  /**
   * Sets the overrides of {@code state}, adds its failures, and revokes the results that they
   * forbid.
   */
  public CompletableFuture<@Nullable Void> applyCacheState(CacheState state) {
    var applied = new CompletableFuture<@Nullable Void>();
    loop.execute(
        () -> {
          caller.getAuditor().addFailures(state.failedEndpoints());
          dispatcher.getCacheSwitch().setOverrides(state.overrides(), () -> applied.complete(null));
        });
    return applied;
  }

  public Auditor getAuditor() {
    return caller.getAuditor();
  }

  public boolean hasFailedAudit(String endpoint) {
    return caller.getAuditor().hasFailed(endpoint);
  }

  /** Drops the results and entries whose key matches {@code filter}. */
  public CompletableFuture<@Nullable Void> clearCache(Predicate<CallKey> filter) {
    var cleared = new CompletableFuture<@Nullable Void>();
    loop.execute(() -> manager.clear(filter, () -> cleared.complete(null)));
    return cleared;
  }

  /** Completes, within one lease, when no caller serves a result that has been dropped so far. */
  public CompletableFuture<@Nullable Void> awaitRevocations() {
    var freed = new CompletableFuture<@Nullable Void>();
    loop.execute(() -> manager.awaitRevocations(() -> freed.complete(null)));
    return freed;
  }

  /**
   * Drops every result, including those being computed, and waits until the callers have. It must
   * not be called on the event loop.
   *
   * @throws java.util.concurrent.CompletionException after a timeout, when all leases have expired
   */
  public void dropResults() {
    if (!termination.isDone()) {
      clearCache(_ -> true)
          .thenCompose(_ -> awaitRevocations())
          .orTimeout(
              config.requestTimeout().toNanos() + config.lease().leaseDurationNs(),
              TimeUnit.NANOSECONDS)
          .join();
    }
  }

  public CompletableFuture<ManagerStats> getStats() {
    return loop.submit(manager::getStats);
  }

  /** Returns whether the node should get requests. */
  public boolean isReady() {
    return isServing() && membership.isLocated() && readiness.isInLoadBalancer();
  }

  boolean isServing() {
    return isReady.get()
        && cordon.getStage() == Cordon.Stage.SERVING
        && dispatcher.getAdmission().checkServing();
  }

  /** Returns whether the orchestrator reports that it has begun to stop this instance. */
  boolean isTerminating() {
    return membership.isTerminating();
  }

  /** Keeps this instance's callers away while the orchestrator reports it as terminating. */
  public void cordonWhileTerminating() {
    Runnable update =
        () -> Thread.startVirtualThread(() -> cordon.applyTermination(this::isTerminating));
    membership.setTerminationListener(update);
    update.run();
  }

  public PlainRequests getPlainRequests() {
    return plainRequests;
  }

  private boolean isIdle() {
    return dispatcher.getAdmission().getRunningHandlerCount() == 0 && plainRequests.areFinished();
  }

  public Cordon getCordon() {
    return cordon;
  }

  /**
   * Prepares a stop that fails no request and makes no write wait for a lease. The node asks its
   * callers to move their entries to other instances, and then releases its own. It serves every
   * request that still arrives. Idempotent.
   */
  public CompletableFuture<@Nullable Void> drain() {
    return requestDrain(0);
  }

  /** Like {@link #drain}, once {@code serverDrain} is done. Both together have the same timeout. */
  public CompletableFuture<@Nullable Void> drainAfter(CompletableFuture<?> serverDrain) {
    long startNs = clock.getMonotonicNs();
    return serverDrain.thenCompose(_ -> requestDrain(clock.getMonotonicNs() - startNs));
  }

  private CompletableFuture<@Nullable Void> requestDrain(long usedNs) {
    if (isReady.getAndSet(false)) {
      loop.execute(() -> startDrain(usedNs));
    }
    return drained;
  }

  private void startDrain(long usedNs) {
    transport.stopListening();
    drain =
        new Drain(
            manager,
            inboundLinks,
            this::isIdle,
            clock.getMonotonicNs(),
            usedNs,
            config.requestTimeout().toNanos());
  }

  private void tick() {
    long nowNs = clock.getMonotonicNs();
    manager.tick();
    caller.tick(nowNs);
    dispatcher.tick(nowNs);
    readiness.tick(nowNs);
    cordon.tick(nowNs);
    if (drain != null && drain.advance(nowNs)) {
      drained.complete(null);
    }
  }

  private void finishIteration() {
    scheduler.finishIteration();
    if (manager.runPendingWork()) {
      loop.execute(() -> {});
    }
  }

  /** Fails the requests in progress and closes every link. Waits for the event loop. */
  @Override
  public void close() {
    isReady.set(false);
    tickTimer.cancel();
    metricTimers.forEach(IoLoop.Timer::cancel);
    membership.close();
    loop.execute(
        () -> {
          dispatcher.close();
          caller.close();
        });
    transport.close();
    drained.complete(null);
  }

  /** Registers the {@code pulse_*} meters. */
  @Override
  public void bindTo(MeterRegistry registry) {
    var metrics = new NodeMetrics(this, registry);
    metricTimers.add(
        loop.scheduleWithFixedDelay(metrics::refresh, NodeMetrics.REFRESH_INTERVAL_NS));
  }
}
