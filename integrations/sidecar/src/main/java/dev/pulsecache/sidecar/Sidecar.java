package dev.pulsecache.sidecar;

import static java.util.Objects.requireNonNull;

import dev.pulsecache.bridge.ApplicationClient;
import dev.pulsecache.bridge.ApplicationConnections;
import dev.pulsecache.bridge.ApplicationHandler;
import dev.pulsecache.bridge.RequestContexts;
import dev.pulsecache.config.Address;
import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.GrpcConfig;
import dev.pulsecache.config.InstanceConfig;
import dev.pulsecache.config.ProcessConfig;
import dev.pulsecache.config.ServiceConfig;
import dev.pulsecache.config.SidecarConfig;
import dev.pulsecache.http.server.HttpLimits;
import dev.pulsecache.http.server.HttpServer;
import dev.pulsecache.runtime.NodeOptions;
import dev.pulsecache.runtime.ServiceNode;
import dev.pulsecache.sidecar.api.HttpService;
import dev.pulsecache.sidecar.http2.Http2Server;
import dev.pulsecache.sidecar.http2.StreamBudget;
import dev.pulsecache.transport.ChannelFactory;
import dev.pulsecache.transport.IoLoop;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A service instance whose handlers run in a separate HTTP or gRPC application. All of its sockets
 * share the node's event loop. Public methods are thread-safe.
 */
public final class Sidecar implements MeterBinder, AutoCloseable {
  final ApplicationVersion version;

  private final IoLoop loop;
  private final InstanceConfig instance;
  private final ServiceConfig service;
  private final SidecarConfig settings;
  private final Duration resultLifetime;
  private final ServiceNode node;
  private final RequestContexts contexts = new RequestContexts();
  private final StreamBudget streamBudget = new StreamBudget();
  private final Deque<Runnable> closeActions = new ArrayDeque<>();
  private final ApplicationMonitor monitor;

  /** Drains the server for the clients of an entry service. Null for any other service. */
  private @Nullable Supplier<CompletableFuture<?>> inboundDrain;

  /** Binds the instance's addresses. Blocks, so it must not be called on {@code loop}. */
  public Sidecar(IoLoop loop, ClusterConfig config, InstanceConfig instance, NodeOptions options)
      throws IOException {
    this.loop = loop;
    this.instance = instance;
    this.service = requireNonNull(config.services().get(instance.service()));
    this.settings = requireNonNull(service.sidecar());
    this.resultLifetime = config.trustedResultLifetime();
    // No record tells the next process which lease this one had.
    ClusterConfig nodeConfig = config.withLease(config.lease().limitToPredecessorLease());
    this.node = ServiceNode.startClient(loop, nodeConfig, instance, options);
    closeActions.push(node::close);
    try {
      InetSocketAddress applicationAddress = getLocalAddress(settings.applicationPort());
      GrpcConfig grpc = service.grpc();
      ApplicationConnections client =
          grpc == null
              ? new ApplicationClient(
                  loop, applicationAddress, config.requestTimeout(), /* trustsFraming= */ false)
              : new GrpcApplicationClient(
                  loop, streamBudget, applicationAddress, config.requestTimeout());
      closeActions.push(() -> loop.runUnlessStopped(client::close));
      var sockets = new SocketTable(applicationAddress);
      closeActions.push(() -> loop.runUnlessStopped(sockets::close));
      monitor = new ApplicationMonitor(loop, node, client, sockets, applicationAddress);
      closeActions.push(monitor::close);
      // A connection may belong to an old worker, which would keep answering without a save.
      version =
          new ApplicationVersion(
              node,
              instance,
              config.lease(),
              options.clock(),
              () -> loop.runUnlessStopped(client::retireConnections));
      closeActions.push(version::close);
      startOutboundProxy(sockets);
      if (settings.grpcProxyPort() != 0) {
        startGrpcOutboundProxy(sockets, options);
      }
      if (grpc == null) {
        serveHttp((ApplicationClient) client, options);
      } else {
        serveGrpc(grpc, (GrpcApplicationClient) client, options);
      }
      // Kubernetes signals a sidecar only after its application has exited, too late for a drain.
      node.cordonWhileTerminating();
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
  }

  public static boolean isSidecar(ClusterConfig config, ProcessConfig process) {
    return process instanceof InstanceConfig instance
        && requireNonNull(config.services().get(instance.service())).sidecar() != null;
  }

  public boolean isEntry() {
    return inboundDrain != null;
  }

  public ServiceNode getNode() {
    return node;
  }

  /** Returns false while the application is down or unresponsive, and once draining. */
  public boolean isReady() {
    return node.isReady() && monitor.isListening() && monitor.isResponsive();
  }

  /**
   * Returns whether the application has closed its listener, and did that or last used an outbound
   * proxy within {@code idleDuration}.
   */
  public boolean isApplicationStopping(Duration idleDuration) {
    return monitor.isStopping(idleDuration.toNanos());
  }

  @Override
  public void bindTo(MeterRegistry registry) {
    node.bindTo(registry);
  }

  /** Completes when {@link #close} would fail no request. The outbound proxy serves until then. */
  public CompletableFuture<?> drain() {
    return inboundDrain == null ? node.drain() : node.drainAfter(inboundDrain.get());
  }

  @Override
  public void close() {
    closeActions.forEach(Runnable::run);
  }

  private void startOutboundProxy(SocketTable sockets) throws IOException {
    var services = new ServiceCalls(node);
    closeActions.push(services::close);
    PostgresOperations postgres = null;
    if (settings.postgresUrl() != null) {
      postgres = new PostgresOperations(loop, settings.postgresUrl());
      closeActions.push(postgres::close);
    }
    var store = new StoreOperations(settings.partitionPartCounts());
    InetSocketAddress address = getLocalAddress(settings.proxyPort());
    var proxy =
        new OutboundProxy(
            loop,
            address.getPort(),
            createResolver(sockets, address),
            version,
            services,
            store,
            postgres);
    var server =
        new HttpServer(
            loop,
            ChannelFactory.LOOPBACK,
            address,
            HttpLimits.DEFAULT,
            exchange -> {
              monitor.recordOutboundRequest();
              proxy.handleExchange(exchange);
            });
    server.setRejectionListener(contexts::markAllUncacheable);
    closeActions.push(server::close);
  }

  private void startGrpcOutboundProxy(SocketTable sockets, NodeOptions options) throws IOException {
    InetSocketAddress address = getLocalAddress(settings.grpcProxyPort());
    var proxy =
        new GrpcOutboundProxy(
            loop,
            options.channelFactory().createHttp2Factory(),
            streamBudget,
            node,
            createResolver(sockets, address));
    closeActions.push(() -> loop.runUnlessStopped(proxy::close));
    var server =
        new Http2Server(
            loop,
            ChannelFactory.LOOPBACK,
            streamBudget,
            address,
            call -> {
              monitor.recordOutboundRequest();
              proxy.handleCall(call);
            },
            contexts::markAllUncacheable);
    closeActions.push(server::close);
  }

  private ContextResolver createResolver(SocketTable sockets, InetSocketAddress proxyAddress) {
    ProxyUsers users =
        node.getConfig().security().tls() == null ? null : new ProxyUsers(sockets, proxyAddress);
    return new ContextResolver(node, contexts, settings.allowMissingContext(), users);
  }

  private void serveHttp(ApplicationClient client, NodeOptions options) throws IOException {
    var handlers =
        new RouteHandlers(
            node,
            new ConstantTargets(node, options.clock(), service.name()),
            new ApplicationHandler(loop, client, contexts),
            monitor,
            new ResponsePolicy(version, resultLifetime),
            service.name(),
            settings);
    HttpService endpoints = HttpService.of(service.name());
    node.addEndpoint(endpoints.readEndpoint(), handlers::handleRead);
    node.addEndpoint(endpoints.writeEndpoint(), handlers::handleWrite);
    node.listen(instance.linkAddress());
    Address address = instance.httpAddress();
    if (address != null) {
      var server =
          new HttpServer(
              loop,
              options.channelFactory().createGatewayFactory(),
              address.toSocketAddress(),
              HttpLimits.DEFAULT,
              new InboundProxy(node, endpoints, handlers, new RequestRules(settings))
                  ::handleExchange);
      closeActions.push(server::close);
      inboundDrain = server::drain;
    }
  }

  private void serveGrpc(GrpcConfig grpc, GrpcApplicationClient client, NodeOptions options)
      throws IOException {
    var proxy =
        new GrpcInboundProxy(
            loop,
            options.clock(),
            node,
            grpc,
            settings.trustedProxies(),
            client,
            contexts,
            new ResponsePolicy(version, resultLifetime));
    proxy.addEndpoints(
        service.name(),
        new PathPatterns(settings.constantPaths()),
        () -> monitor.checkResponsive(service.name()));
    node.listen(instance.linkAddress());
    Address address = instance.httpAddress();
    if (address != null) {
      var server =
          new Http2Server(
              loop,
              options.channelFactory().createHttp2Factory(),
              streamBudget,
              address.toSocketAddress(),
              proxy::handleCall,
              () -> {});
      closeActions.push(server::close);
      inboundDrain = server::drain;
    }
  }

  /** Instances of one service on one host use consecutive ports, in the order of the file. */
  private InetSocketAddress getLocalAddress(int firstPort) {
    long precedingCount =
        service.instances().stream()
            .takeWhile(other -> !other.id().equals(instance.id()))
            .filter(other -> other.linkAddress().host().equals(instance.linkAddress().host()))
            .count();
    return Address.ofLoopback(firstPort + (int) precedingCount).toSocketAddress();
  }
}
