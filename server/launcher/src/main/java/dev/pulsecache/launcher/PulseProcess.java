package dev.pulsecache.launcher;

import dev.pulsecache.config.Address;
import dev.pulsecache.config.CacheModes;
import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.ClusterFileWatcher;
import dev.pulsecache.config.InstanceConfig;
import dev.pulsecache.config.ProcessConfig;
import dev.pulsecache.config.ReplicaConfig;
import dev.pulsecache.determinism.RegionalDefaults;
import dev.pulsecache.http.AdminServer;
import dev.pulsecache.http.CacheStateSynchronizer;
import dev.pulsecache.http.ProcessHost;
import dev.pulsecache.http.VersionRoutes;
import dev.pulsecache.launcher.local.ReplicaHistory;
import dev.pulsecache.replication.ReplicatedLog;
import dev.pulsecache.runtime.ApplicationRegistry;
import dev.pulsecache.runtime.ExitWitness;
import dev.pulsecache.runtime.NodeOptions;
import dev.pulsecache.runtime.ServiceNode;
import dev.pulsecache.sidecar.Sidecar;
import dev.pulsecache.store.StoreNode;
import dev.pulsecache.store.warmup.LeaderWarmUp;
import dev.pulsecache.store.warmup.WriteWarmUp;
import dev.pulsecache.transport.IoLoop;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One process of a cluster: an event loop, a service instance or store replica on that loop, and an
 * admin server. Thread-safe.
 */
public final class PulseProcess implements AutoCloseable {
  private final ProcessHost host;
  private final ProcessRole role;
  private final AdminServer adminServer;
  private final @Nullable ReplicaHistory history;
  private volatile boolean serving;

  /** Null in a store replica. */
  private volatile @Nullable CacheStateSynchronizer cacheState;

  private PulseProcess(
      ProcessHost host, ProcessRole role, Address adminAddress, @Nullable ReplicaHistory history)
      throws IOException {
    this.history = history;
    this.host = host;
    this.role = role;
    host.bindTo(host.getMeterRegistry());
    role.bindTo(host.getMeterRegistry());
    this.adminServer = host.startAdminServer(adminAddress, this::isReady);
    role.addAdminRoutes(adminServer);
    if (role instanceof ReplicaRole(StoreNode node)) {
      VersionRoutes.addRoutes(adminServer, node::getClusterVersion, node::raiseClusterVersion);
    }
  }

  /**
   * Loads the application and binds the addresses of {@code processConfig}. A replica creates its
   * shard if that has no data.
   */
  public static PulseProcess start(
      ClusterConfig config, ProcessConfig processConfig, ProcessOptions options)
      throws IOException {
    return start(config, processConfig, options, /* clusterFile= */ null, /* history= */ null);
  }

  static PulseProcess start(
      ClusterConfig config,
      ProcessConfig processConfig,
      ProcessOptions options,
      @Nullable Path clusterFile,
      @Nullable ReplicaHistory history)
      throws IOException {
    boolean isSidecar = Sidecar.isSidecar(config, processConfig);
    ApplicationRegistry application =
        ApplicationLoader.loadApplication(isSidecar ? null : config.application());
    var host = new ProcessHost(config, options.channelCustomizer());
    try {
      IoLoop loop = host.getLoop();
      NodeOptions warmUpOptions = host.createNodeOptions().withClock(options.clock());
      NodeOptions nodeOptions = warmUpOptions.withTransportDecorator(options.transportDecorator());
      if (processConfig instanceof InstanceConfig) {
        WriteWarmUp.linkCode(warmUpOptions);
      }
      // An instance caches nothing until it has the overrides and audit failures.
      ClusterConfig uncachedConfig = config.withCacheModes(CacheModes.ALL_OFF);
      ProcessRole role =
          switch (processConfig) {
            case InstanceConfig instance when isSidecar ->
                new SidecarRole(new Sidecar(loop, uncachedConfig, instance, nodeOptions));
            case InstanceConfig instance ->
                ServiceRole.start(
                    loop,
                    uncachedConfig,
                    instance,
                    application,
                    nodeOptions,
                    options.fetcherDecorator());
            case ReplicaConfig replica ->
                new ReplicaRole(
                    StoreNode.start(
                        loop,
                        config,
                        replica,
                        application,
                        nodeOptions,
                        createLogFactory(history)));
          };
      host.addCloseAction(role::close);
      if (role instanceof ServiceRole service) {
        host.addCloseAction(RegionalDefaults.addListener(service.node()::dropResults));
      }
      if (role instanceof ReplicaRole(StoreNode node)) {
        host.addCloseAction(RegionalDefaults.addListener(node::dropInitialValues));
        if (history != null) {
          history.recordStart();
        }
        if (history == null || history.mayCreateShard()) {
          node.permitCreation();
        }
        host.addCloseAction(LeaderWarmUp.startInBackground(warmUpOptions)::interrupt);
      }
      var process = new PulseProcess(host, role, processConfig.adminAddress(), history);
      ProcessHost.registerZone(host.getMeterRegistry(), processConfig);
      if (processConfig instanceof InstanceConfig instance) {
        ServiceNode node = process.findServiceNode().orElseThrow();
        host.addCloseAction(ExitWitness.start(node, instance)::close);
        process.cacheState =
            host.synchronizeCacheState(process.adminServer, node, instance, clusterFile);
        node.updateConfig(config);
        loop.submit(() -> true).join();
      }
      options.startListener().accept(process);
      long pid = ProcessHandle.current().pid();
      process.adminServer.addQuery(
          ProcessReport.PATH,
          _ ->
              new ProcessReport(
                  processConfig.id(),
                  pid,
                  process.isReady(),
                  role.isLeader(),
                  process.isWaitingForCacheState()));
      process.serving = true;
      return process;
    } catch (IOException | RuntimeException e) {
      host.close();
      throw e;
    }
  }

  private static ReplicatedLog.Factory createLogFactory(@Nullable ReplicaHistory history) {
    return (settings, loop, channelFactory, stateMachine) -> {
      if (history != null) {
        history.prepareDirectory(settings);
        settings = settings.withSyncRecordFile(history.getSyncRecordFile());
      }
      return ReplicatedLog.open(settings, loop, channelFactory, stateMachine);
    };
  }

  public IoLoop getLoop() {
    return host.getLoop();
  }

  public AdminServer getAdminServer() {
    return adminServer;
  }

  public MeterRegistry getMeterRegistry() {
    return host.getMeterRegistry();
  }

  /** Returns empty in a store replica. */
  public Optional<ServiceNode> findServiceNode() {
    return switch (role) {
      case ServiceRole service -> Optional.of(service.node());
      case SidecarRole(Sidecar sidecar) -> Optional.of(sidecar.getNode());
      default -> Optional.empty();
    };
  }

  /** Returns empty in a service instance. */
  public Optional<StoreNode> findStoreNode() {
    return role instanceof ReplicaRole replica ? Optional.of(replica.node()) : Optional.empty();
  }

  public boolean isReady() {
    // Clients that wait for readiness then find a cache, unless the store is down.
    boolean isReady =
        serving && role.isReady() && (cacheState == null || cacheState.getStartup().isDone());
    if (isReady && history != null) {
      history.recordReady();
    }
    return isReady;
  }

  boolean isWaitingForCacheState() {
    return cacheState != null && cacheState.isWaitingForRow();
  }

  /** Applies each change of the cluster file. */
  void watchClusterFile(ClusterFileWatcher watcher) {
    host.watchClusterFile(watcher, role::updateConfig);
  }

  /** Stops reporting ready. Completes when {@link #close} would fail no request. */
  public CompletableFuture<?> drain() {
    serving = false;
    return role.drain();
  }

  void checkNotFailed() {
    findServiceNode()
        .map(ServiceNode::getTermination)
        .or(() -> findStoreNode().map(StoreNode::getTermination))
        .ifPresent(termination -> termination.getNow(null));
  }

  @Override
  public void close() {
    host.close();
  }
}
