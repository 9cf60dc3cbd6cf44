package dev.pulsecache.scale;

import dev.pulsecache.bench.fault.FaultOutcome;
import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.config.ProcessConfig;
import dev.pulsecache.config.StoreConfig;
import dev.pulsecache.inmemory.InMemoryProcess;
import dev.pulsecache.inmemory.InMemorySimulation;
import dev.pulsecache.inmemory.SimulatedZone.Isolation;
import dev.pulsecache.workload.Fault;
import dev.pulsecache.workload.TableSpec;
import dev.pulsecache.workload.expression.ListValue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Injects the faults of a workload. A fault's start follows the schedule; its length is real. */
final class FaultSchedule {
  private static final long RESTART_DELAY_NS = 1_000_000_000;

  private final SimulatedCluster cluster;
  private final InMemorySimulation simulation;

  private final List<FaultOutcome> outcomes = new ArrayList<>();

  private FaultSchedule(SimulatedCluster cluster) {
    this.cluster = cluster;
    this.simulation = cluster.simulation;
  }

  /** Schedules the faults of traffic that starts now. */
  static FaultSchedule scheduleFaults(SimulatedCluster cluster, ScaledWorkload scaled) {
    var schedule = new FaultSchedule(cluster);
    for (Fault fault : cluster.workload.faults()) {
      long durationNs =
          fault.durationS().isPresent()
              ? Math.round(fault.durationS().getAsDouble() * 1e9)
              : scaled.toSimulatedNs(Math.max(0, cluster.workload.durationS() - fault.atS()));
      long startNs = scaled.toSimulatedNs(fault.atS());
      // A cache drop has nothing to undo.
      double endS =
          fault.target() instanceof Fault.AllCaches
              ? fault.atS()
              : scaled.toScheduleNs(startNs + durationNs) / 1e9;
      cluster.simulation.scheduleAction(
          () -> {
            schedule.outcomes.add(
                FaultOutcome.of(
                    fault, true, schedule.listTargetIds(fault), fault.atS(), endS, null));
            schedule.injectFault(fault, durationNs);
          },
          startNs);
    }
    return schedule;
  }

  /** Returns the faults that have started. */
  List<FaultOutcome> getOutcomes() {
    return outcomes;
  }

  private List<String> listTargetIds(Fault fault) {
    return switch (fault.target()) {
      case Fault.AllCaches _ -> FaultOutcome.ALL_CACHES;
      case Fault.Zone(int index) -> List.of(cluster.getConfig().zones().names().get(index));
      default -> findTargetsInScope(fault).stream().map(node -> node.config.id()).toList();
    };
  }

  private void injectFault(Fault fault, long durationNs) {
    if (fault.target() instanceof Fault.AllCaches) {
      cluster.getNodes().stream()
          .map(node -> node.service)
          .filter(Objects::nonNull)
          .forEach(
              service -> {
                var _ = service.clearCache(_ -> true);
              });
    } else if (fault.action() instanceof Fault.Resize(double factor)) {
      for (String service : ((Fault.AllInstances) fault.target()).services()) {
        int startCount =
            cluster.workload.services().stream()
                .filter(spec -> spec.name().equals(service))
                .findAny()
                .orElseThrow()
                .instanceCount();
        cluster.resizeService(service, (int) Math.ceil(factor * startCount));
      }
    } else if (fault.action() instanceof Fault.Partition partition
        && fault.target() instanceof Fault.Zone zone) {
      setIsolation(zone, partition.cutsBalancer() ? Isolation.EVERYTHING : Isolation.OTHER_ZONES);
      simulation.scheduleAction(() -> setIsolation(zone, Isolation.NONE), durationNs);
    } else if (fault.action() instanceof Fault.RollingRestart) {
      findTargets(fault.target()).stream()
          .collect(Collectors.groupingBy(Node::getServiceName, TreeMap::new, Collectors.toList()))
          .values()
          .forEach(nodes -> restartSequentially(nodes, durationNs / nodes.size()));
    } else {
      findTargetsInScope(fault)
          .forEach(
              node -> simulation.scheduleAction(applyAction(fault.action(), node), durationNs));
    }
  }

  private void setIsolation(Fault.Zone zone, Isolation isolation) {
    cluster.getZone(cluster.getConfig().zones().names().get(zone.index())).setIsolation(isolation);
    findTargets(zone).forEach(node -> node.isHealthy = isolation != Isolation.EVERYTHING);
  }

  /** Returns what undoes the action. */
  private Runnable applyAction(Fault.Action action, Node node) {
    InMemoryProcess process = node.process;
    return switch (action) {
      case Fault.Crash _, Fault.DiskLoss _ -> {
        cluster.stopNode(node);
        yield () -> restartIfStopped(node.config);
      }
      case Fault.Pause _ -> {
        process.setPaused(true);
        yield () -> process.setPaused(false);
      }
      case Fault.Partition partition -> {
        process.setIsolation(true, partition.isBidirectional());
        node.isHealthy = false;
        yield () -> {
          process.setIsolation(false, false);
          node.isHealthy = true;
        };
      }
      case Fault.Delay(Duration delay, Duration jitter) -> {
        process.setSendDelay(delay.toNanos(), jitter.toNanos());
        yield () -> process.setSendDelay(0, 0);
      }
      case Fault.ClockStep(long offsetMs) -> {
        process.stepWallClock(offsetMs);
        yield () -> process.stepWallClock(-offsetMs);
      }
      case Fault.RollingRestart _, Fault.Resize _, Fault.Failover _ ->
          throw new IllegalArgumentException(action + " does not apply to one process");
    };
  }

  private void restartIfStopped(ProcessConfig config) {
    if (cluster.getNode(config.id()).process.isStopped()) {
      cluster.startNode(config);
    }
  }

  private void restartSequentially(List<Node> nodes, long intervalNs) {
    if (nodes.isEmpty()) {
      return;
    }
    long nextStartNs = simulation.getTimeNs() + intervalNs;
    ProcessConfig config = nodes.getFirst().config;
    Runnable restart =
        () -> {
          restartIfStopped(config);
          simulation.scheduleAction(
              () -> restartSequentially(nodes.subList(1, nodes.size()), intervalNs),
              Math.max(0, nextStartNs - simulation.getTimeNs()));
        };
    cluster.stopGracefully(
        cluster.getNode(config.id()), () -> simulation.scheduleAction(restart, RESTART_DELAY_NS));
  }

  private List<Node> findTargetsInScope(Fault fault) {
    List<Node> targets = findTargets(fault.target());
    if (fault.scope() == Fault.Scope.PROCESS) {
      return targets;
    }
    Set<String> hosts = targets.stream().map(Node::getHost).collect(Collectors.toSet());
    return cluster.getConfig().getProcesses().stream()
        .map(config -> cluster.getNode(config.id()))
        .filter(node -> hosts.contains(node.getHost()))
        .toList();
  }

  private List<Node> findNodes(List<ProcessConfig> processes) {
    return processes.stream().map(config -> cluster.getNode(config.id())).toList();
  }

  private List<Node> findTargets(Fault.Target target) {
    StoreConfig store = cluster.getConfig().store();
    return switch (target) {
      case Fault.Instance(String service, int index) ->
          List.of(cluster.getNode(service + "-" + index));
      case Fault.AllInstances(List<String> services) ->
          services.stream()
              .flatMap(service -> cluster.getInstances(service).stream())
              .map(instance -> cluster.getNode(instance.id()))
              .toList();
      case Fault.RowLeader(TableSpec table, ListValue key) ->
          List.of(cluster.findLeader(cluster.schema.getShardIndex(table, key, store.shardCount())));
      case Fault.StoreReplica(int shard, int index) ->
          List.of(
              cluster.getNode(
                  Fault.StoreReplica.sortReplicas(store.shards().get(shard)).get(index).id()));
      case Fault.Hosts hosts ->
          findNodes(hosts.selectProcesses(cluster.getConfig().getProcesses()));
      case Fault.Zone zone -> findNodes(zone.selectProcesses(cluster.getConfig()));
      case Fault.AllCaches _ -> List.of();
      case Fault.Database _ ->
          throw new InvalidInputException(
              "the fault target database needs pulse bench --store postgres");
    };
  }
}
