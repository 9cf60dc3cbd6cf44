package dev.pulsecache.bench.fault;

import dev.pulsecache.bench.cluster.BenchCluster;
import dev.pulsecache.bench.cluster.ClusterInspector;
import dev.pulsecache.bench.service.WorkloadSchema;
import dev.pulsecache.config.InstanceConfig;
import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.config.ProcessConfig;
import dev.pulsecache.config.ShardConfig;
import dev.pulsecache.workload.Fault;
import dev.pulsecache.workload.TableSpec;
import dev.pulsecache.workload.Workload;
import dev.pulsecache.workload.expression.ListValue;
import java.io.IOException;
import java.util.List;
import java.util.Objects;

/**
 * Finds the processes that a fault affects. On several hosts, each host resolves every fault itself
 * and applies it to its own processes. Thread-safe.
 */
record FaultTargets(Workload workload, BenchCluster servers, ClusterInspector inspector) {
  /**
   * Returns how long before a fault its targets are resolved. A host that is late would otherwise
   * take the successor of a leader that another host has already stopped.
   */
  double getLeadTimeS() {
    return servers.isDistributed() ? 1 : 0;
  }

  /**
   * Returns the targets; those on other hosts may be missing.
   *
   * @throws InvalidInputException if the target does not exist at this scale
   */
  List<ProcessConfig> resolveTargets(Fault fault) throws IOException, InterruptedException {
    if (fault.target() instanceof Fault.Zone && fault.action() instanceof Fault.Partition) {
      // Only the end that opens a connection knows its peer before the handshake.
      return servers.getConfig().getProcesses();
    }
    List<ProcessConfig> targets = resolveTarget(fault.target());
    return fault.scope() == Fault.Scope.HOST
            && servers.isDistributed()
            && targets.stream().anyMatch(servers::isLocal)
        ? servers.listLocalProcesses()
        : targets;
  }

  private List<ProcessConfig> resolveTarget(Fault.Target target)
      throws IOException, InterruptedException {
    List<ShardConfig> shards = servers.getConfig().store().shards();
    return switch (target) {
      case Fault.Instance(String service, int index) ->
          List.of(getElement(getInstances(service), index, target));
      case Fault.AllInstances(List<String> services) ->
          services.stream()
              .distinct()
              .<ProcessConfig>flatMap(service -> getInstances(service).stream())
              .toList();
      case Fault.Hosts hosts -> hosts.selectProcesses(servers.getConfig().getProcesses());
      case Fault.Zone zone -> zone.selectProcesses(servers.getConfig());
      case Fault.Database _ -> List.of();
      case Fault.AllCaches _ ->
          servers.getConfig().getProcesses().stream()
              .filter(InstanceConfig.class::isInstance)
              .toList();
      case Fault.StoreReplica(int shard, int index) ->
          List.of(
              getElement(
                  Fault.StoreReplica.sortReplicas(getElement(shards, shard, target)),
                  index,
                  target));
      case Fault.RowLeader(TableSpec table, ListValue key) -> {
        int shard = new WorkloadSchema(workload).getShardIndex(table, key, shards.size());
        yield shards.get(shard).replicas().stream().anyMatch(servers::isLocal)
            ? List.of(inspector.findLeader(shard))
            : List.of();
      }
    };
  }

  private List<InstanceConfig> getInstances(String service) {
    return Objects.requireNonNull(servers.getConfig().services().get(service)).instances();
  }

  private static <T> T getElement(List<T> elements, int index, Fault.Target target) {
    if (index >= elements.size()) {
      throw new InvalidInputException(
          "%s: index %d is not below the count of %d".formatted(target, index, elements.size()));
    }
    return elements.get(index);
  }
}
