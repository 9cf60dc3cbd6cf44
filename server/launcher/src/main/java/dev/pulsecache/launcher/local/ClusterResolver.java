package dev.pulsecache.launcher.local;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.pulsecache.config.Address;
import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.ClusterFile;
import dev.pulsecache.config.InstanceConfig;
import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.config.PortAllocator;
import dev.pulsecache.config.ProcessConfig;
import dev.pulsecache.config.ReplicaConfig;
import dev.pulsecache.config.ServiceConfig;
import dev.pulsecache.config.ShardConfig;
import dev.pulsecache.config.StoreConfig;
import dev.pulsecache.config.Zones;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the instance and shard counts of a cluster file by processes on loopback ports. A
 * process that the state directory already lists keeps its data directory, and each address that no
 * other program took.
 */
final class ClusterResolver {
  private final StateDirectory state;
  private final Map<String, ProcessConfig> previousProcesses = new HashMap<>();
  private @Nullable ClusterConfig previousConfig;

  ClusterResolver(StateDirectory state) {
    this.state = state;
  }

  ClusterFile resolveCounts(ClusterFile file) throws IOException {
    ClusterConfig config = file.getConfig();
    loadPreviousProcesses(config);
    List<ProcessConfig> processes = new ArrayList<>(config.getProcesses());
    processes.addAll(
        createReplicas(config.store().shards().size(), config.store().shardCount(), config));
    for (ServiceConfig service : config.services().values()) {
      for (int index = 0; index < service.localInstanceCount(); index++) {
        processes.add(createInstance(service, index, config.zones()));
      }
    }
    StoreConfig store = requireNonNullElse(previousConfig, config).store();
    return (store.mayBeResharded() ? file.withInitialShardCount(store.initialShardCount()) : file)
        .withProcesses(processes);
  }

  /** A shard that was removed earlier returns with its replica ids and data directories. */
  List<ReplicaConfig> createAddedReplicas(int firstShardIndex, int shardCount, ClusterConfig config)
      throws IOException {
    Zones zones = config.zones();
    DataLocations locations = DataLocations.loadUnmoved(state);
    List<ReplicaConfig> replicas = new ArrayList<>();
    for (int shard = firstShardIndex; shard < shardCount; shard++) {
      List<String> ids = locations.listReplicaIds(shard);
      if (ids.size() == ShardConfig.MIN_REPLICA_COUNT
          || ids.size() == ShardConfig.MAX_REPLICA_COUNT) {
        for (int position = 0; position < ids.size(); position++) {
          int index = zones.selectReplicaIndex(shard, position, ids.size());
          String id = ids.get(index);
          Path dataDirectory = requireNonNull(locations.findEntry(id)).paths().getLast();
          replicas.add(createReplica(id, shard, dataDirectory, zones.selectZone(index)));
        }
      } else {
        replicas.addAll(createReplicas(shard, shard + 1, config));
      }
    }
    return replicas;
  }

  private List<ReplicaConfig> createReplicas(
      int firstShardIndex, int shardCount, ClusterConfig config) throws IOException {
    Zones zones = config.zones();
    int replicaCount = config.store().replicaCount();
    List<ReplicaConfig> replicas = new ArrayList<>();
    for (int shard = firstShardIndex; shard < shardCount; shard++) {
      for (int position = 0; position < replicaCount; position++) {
        int index = zones.selectReplicaIndex(shard, position, replicaCount);
        replicas.add(createReplica(shard, index, zones));
      }
    }
    return replicas;
  }

  ReplicaConfig createReplica(int shardIndex, int index, Zones zones) throws IOException {
    String id = "store-" + shardIndex + "-" + index;
    return createReplica(
        id,
        shardIndex,
        previousProcesses.get(id) instanceof ReplicaConfig previous
            ? previous.dataDirectory()
            : state.getDataDirectory(id),
        zones.selectZone(index));
  }

  ReplicaConfig createReplica(String id, int shardIndex, Path dataDirectory, @Nullable String zone)
      throws IOException {
    return new ReplicaConfig(
        id,
        shardIndex,
        chooseAddress(id, 0),
        chooseAddress(id, 1),
        chooseAddress(id, 2),
        dataDirectory,
        zone);
  }

  /** Returns the state directory's cluster file as {@link #resolveCounts} found it. */
  @Nullable ClusterConfig getPreviousConfig() {
    return previousConfig;
  }

  static String formatInstanceId(String service, int index) {
    return service + "-" + index;
  }

  InstanceConfig createInstance(ServiceConfig service, int index, Zones zones) throws IOException {
    String id = formatInstanceId(service.name(), index);
    Address http = null;
    if (service.localHttpPort() != 0) {
      http = Address.ofLoopback(service.localHttpPort() + index);
    } else if (service.entry()) {
      http = chooseAddress(id, 2);
    }
    return new InstanceConfig(
        id,
        service.name(),
        chooseAddress(id, 0),
        chooseAddress(id, 1),
        http,
        zones.selectZone(index));
  }

  private void loadPreviousProcesses(ClusterConfig config) {
    if (!state.containsCluster()) {
      if (Files.exists(state.getClusterFile())) {
        throw new InvalidInputException(
            state.getClusterFile() + " would be overwritten; choose another state directory");
      }
      return;
    }
    ClusterConfig previous = ClusterFile.read(state.getClusterFile()).getConfig();
    int shardCount = previous.store().shardCount();
    if (shardCount != 0 && shardCount != config.store().shardCount()) {
      throw new InvalidInputException(
          "store.shards is %d, but the data in %s is hashed over %d; use pulse store reshard, or choose another state directory"
              .formatted(config.store().shardCount(), state.root(), shardCount));
    }
    if (shardCount != 0 && !previous.name().equals(config.name())) {
      throw new InvalidInputException(
          "name is %s, but the data in %s belongs to %s; choose another state directory"
              .formatted(config.name(), state.root(), previous.name()));
    }
    previousConfig = previous;
    previous.getProcesses().forEach(process -> previousProcesses.put(process.id(), process));
  }

  /** Returns the address at {@code addressIndex} of {@link ProcessConfig#getAddresses}. */
  private Address chooseAddress(String id, int addressIndex) throws IOException {
    ProcessConfig previous = previousProcesses.get(id);
    if (previous != null && addressIndex < previous.getAddresses().size()) {
      Address address = previous.getAddresses().get(addressIndex);
      if (state.findProcess(id).isPresent() || PortAllocator.isFree(address)) {
        return address;
      }
    }
    return PortAllocator.allocateAddress();
  }
}
