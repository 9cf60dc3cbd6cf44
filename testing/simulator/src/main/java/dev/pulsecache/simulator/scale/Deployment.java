package dev.pulsecache.simulator.scale;

import static java.util.Objects.requireNonNull;

import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.ClusterFile;
import dev.pulsecache.protocol.CacheManager;
import dev.pulsecache.protocol.LeaseSettings;
import dev.pulsecache.protocol.MemoryLimits;
import dev.pulsecache.runtime.call.Caller;
import dev.pulsecache.runtime.call.Peer;
import dev.pulsecache.runtime.call.Router;
import dev.pulsecache.runtime.routing.Membership;
import dev.pulsecache.runtime.routing.NameResolver;
import dev.pulsecache.transport.ChannelFactory;
import dev.pulsecache.transport.EpollLoop;
import dev.pulsecache.transport.IoLoop;
import dev.pulsecache.transport.LinkSettings;
import dev.pulsecache.transport.SystemClock;
import dev.pulsecache.workload.Workload;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** The service instances of a workload, each with production routers. It opens no socket. */
final class Deployment implements AutoCloseable {
  private static final int FIRST_PORT = 1024;

  private record Instance(Membership membership, Map<String, Router> routersByService) {}

  private final IoLoop loop = new EpollLoop("routing");
  private final List<Instance> instances = new ArrayList<>();
  private final Map<String, Integer> indexesById = new HashMap<>();
  private final List<Integer> entryInstances = new ArrayList<>();

  Deployment(Workload workload, int instanceFactor, int subsetSize) {
    List<String> ids = new ArrayList<>();
    Map<String, Object> services = new HashMap<>();
    for (Workload.Service service : workload.services()) {
      List<Object> members = new ArrayList<>();
      while (members.size() < service.instanceCount() * instanceFactor) {
        String id = service.name() + "-" + members.size();
        int port = FIRST_PORT + 2 * ids.size();
        members.add(
            Map.of("id", id, "link", "127.0.0.1:" + port, "admin", "127.0.0.1:" + (port + 1)));
        if (service.isEntry()) {
          entryInstances.add(ids.size());
        }
        indexesById.put(id, ids.size());
        ids.add(id);
      }
      services.put(service.name(), Map.of("instances", members));
    }
    ClusterConfig config =
        ClusterFile.of(Map.of("services", services, "routing", Map.of("subset_size", subsetSize)))
            .getConfig();
    var caller =
        new Caller(
            ChannelFactory.LOOPBACK.createTransport(loop, "unused", "unused", LinkSettings.DEFAULT),
            new CacheManager(SystemClock.INSTANCE, LeaseSettings.DEFAULT, new MemoryLimits(0, 0)),
            SystemClock.INSTANCE,
            new Random(0),
            null);
    for (String id : ids) {
      instances.add(
          new Instance(
              new Membership(loop, caller, id, NameResolver.SYSTEM, config), new HashMap<>()));
    }
  }

  int getInstanceCount() {
    return instances.size();
  }

  List<Integer> getEntryInstances() {
    return entryInstances;
  }

  /** Returns the index of the instance of {@code service} to which a caller sends a call. */
  int routeCall(int callerIndex, String service, long routingHash) {
    Instance caller = instances.get(callerIndex);
    Router router = caller.routersByService().get(service);
    if (router == null) {
      router = caller.membership().getRouter(service);
      loop.submit(() -> service).join(); // The loop gives the router its peers.
      caller.routersByService().put(service, router);
    }
    Peer peer = requireNonNull(router.createRoute(routingHash, false).selectPeer());
    return requireNonNull(indexesById.get(peer.getId()));
  }

  @Override
  public void close() {
    loop.close();
  }
}
