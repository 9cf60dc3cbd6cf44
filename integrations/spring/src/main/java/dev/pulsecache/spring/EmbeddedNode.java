package dev.pulsecache.spring;

import dev.pulsecache.bridge.ApplicationBridge;
import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.ClusterFileWatcher;
import dev.pulsecache.config.InstanceConfig;
import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.http.AdminServer;
import dev.pulsecache.http.CacheRoutes;
import dev.pulsecache.postgres.PostgresTracker;
import dev.pulsecache.runtime.NodeOptions;
import dev.pulsecache.runtime.ServiceNode;
import dev.pulsecache.transport.ChannelCustomizer;
import dev.pulsecache.transport.ChannelFactory;
import dev.pulsecache.transport.EpollLoop;
import dev.pulsecache.transport.IoLoop;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;

/** The application's {@link ServiceNode} with its event loop, admin server and meters. */
final class EmbeddedNode implements MeterBinder, AutoCloseable {
  final ServiceNode serviceNode;
  final InstanceConfig instance;

  private final IoLoop loop;
  private final List<MeterRegistry> registries = new CopyOnWriteArrayList<>();
  private final Deque<Runnable> closeActions = new ConcurrentLinkedDeque<>();
  private final Map<String, MethodEndpoint> endpointsByMethodName = new ConcurrentHashMap<>();
  private volatile @Nullable PostgresTracker tracker;

  EmbeddedNode(PulseProperties properties) throws IOException {
    Agent.install();
    var watcher = new ClusterFileWatcher(Path.of(properties.clusterFile()));
    ClusterConfig config = watcher.getConfig();
    if (!(config.getProcess(properties.instanceId()) instanceof InstanceConfig instanceConfig)) {
      throw new InvalidInputException(
          "pulse.instance-id: " + properties.instanceId() + " is a store replica");
    }
    ChannelFactory channelFactory = ChannelFactory.create(config, ChannelCustomizer.NONE);
    instance = instanceConfig;
    loop = new EpollLoop("pulse-main");
    closeActions.push(loop::close);
    try {
      serviceNode =
          ServiceNode.startClient(
              loop, config, instance.id(), NodeOptions.DEFAULT.withChannelFactory(channelFactory));
      closeActions.push(serviceNode::close);
      startAdminServer(channelFactory);
      watchClusterFile(watcher);
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
  }

  private void startAdminServer(ChannelFactory channelFactory) throws IOException {
    var registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    bindTo(registry);
    var server =
        new AdminServer(
            channelFactory,
            instance.adminAddress().toSocketAddress(),
            registry,
            serviceNode::isReady);
    closeActions.push(server::close);
    CacheRoutes.addRoutes(server, serviceNode);
  }

  private void watchClusterFile(ClusterFileWatcher watcher) {
    ScheduledExecutorService executor =
        Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("pulse-config").daemon().factory());
    closeActions.push(executor::close);
    long intervalMs = ClusterFileWatcher.POLL_INTERVAL.toMillis();
    Runnable poll =
        () -> {
          if (watcher.pollChange()) {
            serviceNode.updateConfig(watcher.getConfig());
          }
        };
    var _ = executor.scheduleWithFixedDelay(poll, intervalMs, intervalMs, TimeUnit.MILLISECONDS);
  }

  MethodEndpoint getEndpoint(String methodName) {
    return endpointsByMethodName.computeIfAbsent(
        methodName, name -> new MethodEndpoint(this, name, registries));
  }

  long getTimeoutNs() {
    return serviceNode.getConfig().requestTimeout().toNanos();
  }

  /** Returns why the node has stopped itself, or null. Only a restart recovers from that. */
  @Nullable Throwable findFailure() {
    CompletableFuture<Void> termination = serviceNode.getTermination();
    return termination.isCompletedExceptionally() ? termination.exceptionNow() : null;
  }

  /** Returns the tracker of the application's database, which is closed with this node. */
  PostgresTracker createTracker(DataSource dataSource) {
    var newTracker = new PostgresTracker(dataSource);
    closeActions.push(newTracker::close);
    tracker = newTracker;
    return newTracker;
  }

  @Nullable PostgresTracker findTracker() {
    return tracker;
  }

  /** Returns a bridge that is closed with this node. */
  ApplicationBridge createBridge(InetSocketAddress serverAddress) {
    var bridge =
        new ApplicationBridge(loop, serverAddress, serviceNode.getConfig().requestTimeout());
    closeActions.push(bridge::close);
    return bridge;
  }

  @Override
  public void bindTo(MeterRegistry registry) {
    registries.add(registry);
    serviceNode.bindTo(registry);
  }

  @Override
  public void close() {
    closeActions.forEach(Runnable::run);
  }
}
