package dev.pulsecache.workload;

import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.ProcessConfig;
import dev.pulsecache.config.ReplicaConfig;
import dev.pulsecache.config.ShardConfig;
import dev.pulsecache.workload.expression.ListValue;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A fault that starts {@code atS} seconds into the run.
 *
 * @param durationS the time until it is undone; empty if it lasts until the traffic ends
 */
public record Fault(
    double atS, OptionalDouble durationS, Action action, Target target, Scope scope) {
  public Fault(double atS, OptionalDouble durationS, Action action, Target target) {
    this(atS, durationS, action, target, Scope.PROCESS);
  }

  /** What the action applies to in a run on several hosts. */
  public enum Scope {
    PROCESS,
    /** Every process on the target's host. */
    HOST
  }

  /** What happens to the target. */
  public sealed interface Action {
    /** Returns the name that workload files use. */
    default String getName() {
      return getClass().getSimpleName().replaceAll("(?<=.)(?=[A-Z])", "_").toLowerCase(Locale.ROOT);
    }
  }

  /** SIGKILL; started again afterwards. */
  public record Crash() implements Action {}

  /** SIGKILL of a store replica, which starts again with an empty data directory. */
  public record DiskLoss() implements Action {}

  /** A crash of the {@link Database}'s primary, which returns as the standby of its successor. */
  public record Failover() implements Action {}

  /** SIGSTOP, then SIGCONT. */
  public record Pause() implements Action {}

  /**
   * Drops the packets that peers send to the target and, if bidirectional, those that it sends. The
   * peers of a {@link Zone} are the other zones.
   *
   * @param cutsBalancer whether the load balancer loses a zone too
   */
  public record Partition(boolean isBidirectional, boolean cutsBalancer) implements Action {}

  /** Delays what the target sends by {@code delay} plus a uniform extra of up to {@code jitter}. */
  public record Delay(Duration delay, Duration jitter) implements Action {}

  /** Moves the target's wall clock. */
  public record ClockStep(long offsetMs) implements Action {}

  /** Drains and restarts each instance, one at a time per service, evenly over the duration. */
  public record RollingRestart() implements Action {}

  /** Sets the instance count to {@code factor} times the starting count, rounded up. */
  public record Resize(double factor) implements Action {}

  /** The processes that a fault affects. */
  public sealed interface Target {}

  /** One instance of a service. */
  public record Instance(String service, int index) implements Target {}

  /** Every instance of the services. */
  public record AllInstances(List<String> services) implements Target {}

  /** The store process that orders the writes to one row. */
  public record RowLeader(TableSpec table, ListValue key) implements Target {}

  /** One store replica, whether or not it leads. */
  public record StoreReplica(int shard, int index) implements Target {
    /** Returns the replicas by their index, which the cluster file's order need not follow. */
    public static List<ReplicaConfig> sortReplicas(ShardConfig shard) {
      return shard.replicas().stream().sorted(Comparator.comparing(ReplicaConfig::id)).toList();
    }
  }

  /** Every process on {@code share} of the hosts, rounded up. */
  public record Hosts(double share) implements Target {
    /** Selects hosts at even intervals in the order of their names. */
    public List<ProcessConfig> selectProcesses(List<ProcessConfig> processes) {
      List<String> hosts =
          processes.stream()
              .map(process -> process.linkAddress().host())
              .distinct()
              .sorted()
              .toList();
      int count = (int) Math.ceil(share * hosts.size() - 1e-9);
      Set<String> selected =
          IntStream.range(0, count)
              .mapToObj(index -> hosts.get(index * hosts.size() / count))
              .collect(Collectors.toSet());
      return processes.stream()
          .filter(process -> selected.contains(process.linkAddress().host()))
          .toList();
    }
  }

  /** Every process in the zone with {@code index}. */
  public record Zone(int index) implements Target {
    public List<ProcessConfig> selectProcesses(ClusterConfig config) {
      String name = config.zones().names().get(index);
      return config.getProcesses().stream().filter(process -> name.equals(process.zone())).toList();
    }
  }

  /** The primary of the PostgreSQL database that holds the tables. */
  public record Database() implements Target {}

  /** Every cached result, dropped at once. */
  public record AllCaches() implements Target {}
}
