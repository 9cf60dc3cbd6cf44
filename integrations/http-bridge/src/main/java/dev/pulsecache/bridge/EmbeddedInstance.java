package dev.pulsecache.bridge;

import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.ClusterFileWatcher;
import dev.pulsecache.config.InstanceConfig;
import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.http.AdminServer;
import dev.pulsecache.http.CacheRoutes;
import dev.pulsecache.http.ProcessHost;
import dev.pulsecache.runtime.ExitWitness;
import dev.pulsecache.runtime.ServiceNode;
import dev.pulsecache.transport.ChannelCustomizer;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;
import java.io.IOException;
import java.nio.file.Path;

/**
 * A node in the JVM of an application that has its own main method, with the event loop, admin
 * server and meters. Closing {@code host} closes all of them. Thread-safe.
 */
public record EmbeddedInstance(ProcessHost host, ServiceNode node, InstanceConfig config)
    implements MeterBinder {
  /**
   * Starts a node that makes calls, but does not listen for links yet.
   *
   * @param idSettingName how an error message refers to {@code instanceId}
   */
  public static EmbeddedInstance start(Path clusterFile, String instanceId, String idSettingName)
      throws IOException {
    var watcher = new ClusterFileWatcher(clusterFile, instanceId);
    ClusterConfig cluster = watcher.getConfig();
    if (!(cluster.getOwnProcess(instanceId, /* zoneOption= */ null)
        instanceof InstanceConfig config)) {
      throw new InvalidInputException(idSettingName + ": " + instanceId + " is a store replica");
    }
    var host = new ProcessHost(cluster, ChannelCustomizer.NONE);
    try {
      ServiceNode node =
          ServiceNode.startClient(host.getLoop(), cluster, config, host.createNodeOptions());
      host.addCloseAction(node::close);
      host.addCloseAction(ExitWitness.start(node, config)::close);
      var instance = new EmbeddedInstance(host, node, config);
      instance.bindTo(host.getMeterRegistry());
      AdminServer adminServer = host.startAdminServer(config.adminAddress(), node::isReady);
      CacheRoutes.addRoutes(adminServer, node);
      host.synchronizeCacheState(adminServer, node, config, clusterFile).getStartup().join();
      host.watchClusterFile(watcher, node::updateConfig);
      return instance;
    } catch (IOException | RuntimeException e) {
      host.close();
      throw e;
    }
  }

  @Override
  public void bindTo(MeterRegistry registry) {
    host.bindTo(registry);
    ProcessHost.registerZone(registry, config);
    node.bindTo(registry);
  }
}
