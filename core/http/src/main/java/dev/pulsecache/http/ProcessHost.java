package dev.pulsecache.http;

import dev.pulsecache.config.Address;
import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.ClusterFileWatcher;
import dev.pulsecache.config.InstanceConfig;
import dev.pulsecache.config.ProcessConfig;
import dev.pulsecache.runtime.NodeOptions;
import dev.pulsecache.runtime.ServiceNode;
import dev.pulsecache.transport.ChannelCustomizer;
import dev.pulsecache.transport.ChannelFactory;
import dev.pulsecache.transport.EpollLoop;
import dev.pulsecache.transport.GuardedTask;
import dev.pulsecache.transport.IoLoop;
import dev.pulsecache.transport.TlsCredentials;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What surrounds the node of any process, launched or embedded: the main event loop, the sockets'
 * security, the meters, the admin server, and the reload of the cluster file and the certificates.
 * Its own meters are those of the certificates. Thread-safe.
 */
public final class ProcessHost implements MeterBinder, AutoCloseable {
  private static final Duration CERTIFICATE_POLL_INTERVAL = Duration.ofSeconds(1);

  private final ChannelFactory channelFactory;
  private final IoLoop loop;
  private final PrometheusMeterRegistry meterRegistry =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
  private final List<Thread> pollThreads = new CopyOnWriteArrayList<>();
  private final Deque<Runnable> closeActions = new ConcurrentLinkedDeque<>();
  private volatile boolean isClosed;

  /** Throws {@link dev.pulsecache.config.InvalidInputException} if a TLS file is unusable. */
  public ProcessHost(ClusterConfig config, ChannelCustomizer customizer) {
    channelFactory = ChannelFactory.create(config, customizer);
    loop = EpollLoop.createCoordinated("pulse-main");
    addCloseAction(loop::close);
    TlsCredentials credentials = channelFactory.getCredentials();
    if (credentials != null) {
      schedulePoll(credentials::reloadFiles, CERTIFICATE_POLL_INTERVAL);
    }
  }

  public IoLoop getLoop() {
    return loop;
  }

  /** Returns the registry that the admin server exports. */
  public MeterRegistry getMeterRegistry() {
    return meterRegistry;
  }

  public NodeOptions createNodeOptions() {
    return NodeOptions.DEFAULT.withChannelFactory(channelFactory).withCompilerMonitor();
  }

  /** Starts the admin server, which is closed with this host. */
  public AdminServer startAdminServer(Address address, BooleanSupplier readiness)
      throws IOException {
    var server =
        new AdminServer(channelFactory, address.toSocketAddress(), meterRegistry, readiness);
    addCloseAction(server::close);
    return server;
  }

  /**
   * Switches caching off until the store has supplied the cache overrides and audit failures, and
   * keeps them current. Does not wait for the store.
   */
  public CacheStateSynchronizer synchronizeCacheState(
      AdminServer server, ServiceNode node, InstanceConfig instance, @Nullable Path clusterFile)
      throws IOException {
    var synchronizer =
        CacheStateSynchronizer.start(
            server, node, CacheStateMigration.readFiles(clusterFile, instance.id()));
    addCloseAction(synchronizer::close);
    CacheStateMigration.addRoutes(server, synchronizer);
    return synchronizer;
  }

  /** Passes each valid change of the cluster file to {@code listener}, on a background thread. */
  public void watchClusterFile(ClusterFileWatcher watcher, Consumer<ClusterConfig> listener) {
    Consumer<ClusterConfig> deploymentUpdate = channelFactory.getDeployment()::updateConfig;
    schedulePoll(
        () -> watcher.pollChange(deploymentUpdate.andThen(listener)),
        ClusterFileWatcher.POLL_INTERVAL);
  }

  /** Makes {@link #close} run {@code action}, before the actions that were added earlier. */
  public void addCloseAction(Runnable action) {
    closeActions.push(action);
  }

  @Override
  public void bindTo(MeterRegistry registry) {
    TlsCredentials credentials = channelFactory.getCredentials();
    if (credentials != null) {
      registerExpiry(registry, "certificate", credentials::getCertificateExpiry);
      registerExpiry(registry, "authority", credentials::getAuthorityExpiry);
      Gauge.builder("pulse.tls.reload.failed", () -> credentials.hasReloadFailed() ? 1 : 0)
          .description("Whether the TLS files on disk are unusable, so that older ones are in use")
          .register(registry);
    }
  }

  /** Registers the gauge whose label names the zone of {@code process}, if it has one. */
  public static void registerZone(MeterRegistry registry, ProcessConfig process) {
    if (process.zone() != null) {
      Gauge.builder("pulse.zone.info", () -> 1)
          .tag("zone", process.zone())
          .description("The availability zone of this process")
          .register(registry);
    }
  }

  /** Idempotent. */
  @Override
  public void close() {
    isClosed = true;
    for (Thread thread : pollThreads) {
      LockSupport.unpark(thread);
      try {
        thread.join();
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      }
    }
    for (Runnable action = closeActions.poll(); action != null; action = closeActions.poll()) {
      action.run();
    }
  }

  private static void registerExpiry(
      MeterRegistry registry, String kind, Supplier<Instant> expiry) {
    Gauge.builder("pulse.tls.expiry.timestamp", () -> expiry.get().getEpochSecond())
        .baseUnit("seconds")
        .tag("kind", kind)
        .description("When the certificate in use, or the authority that issued it, expires")
        .register(registry);
  }

  private void schedulePoll(Runnable poll, Duration interval) {
    pollThreads.add(GuardedTask.startPolling("pulse-reload", poll, interval, () -> isClosed));
  }
}
