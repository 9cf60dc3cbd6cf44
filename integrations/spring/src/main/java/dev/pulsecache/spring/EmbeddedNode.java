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
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import javax.sql.DataSource;

/** The application's {@link ServiceNode} with its event loop, admin server and meters. */
final class EmbeddedNode implements MeterBinder, AutoCloseable {
  final ServiceNode serviceNode;
  final InstanceConfig instance;
  final InputMonitor monitor;

  private final IoLoop loop;
  private final CompositeMeterRegistry registries = new CompositeMeterRegistry();
  private final Deque<Runnable> closeActions = new ConcurrentLinkedDeque<>();

  EmbeddedNode(PulseProperties properties) throws IOException {
    var watcher = new ClusterFileWatcher(Path.of(properties.clusterFile()));
    ClusterConfig config = watcher.getConfig();
    if (!(config.getProcess(properties.instanceId()) instanceof InstanceConfig instanceConfig)) {
      throw new InvalidInputException(
          "pulse.instance-id: " + properties.instanceId() + " is a store replica");
    }
    ChannelFactory channelFactory = ChannelFactory.create(config, ChannelCustomizer.NONE);
    instance = instanceConfig;
    monitor = new InputMonitor(registries);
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
    registries.add(registry);
    serviceNode.bindTo(registries);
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

  /** Returns a tracker that is closed with this node. */
  PostgresTracker createTracker(DataSource dataSource) {
    var tracker = new PostgresTracker(dataSource);
    closeActions.push(tracker::close);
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
  }

  @Override
  public void close() {
    closeActions.forEach(Runnable::run);
  }
}
