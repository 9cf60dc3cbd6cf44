package dev.pulsecache.workload;

import dev.pulsecache.config.yaml.YamlNode;
import dev.pulsecache.workload.expression.ListValue;
import dev.pulsecache.workload.expression.Scope;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;

/** Decodes the faults of a workload file. */
record FaultDecoder(
    Map<String, Long> params,
    Map<String, Workload.Service> services,
    Map<String, TableSpec> tables) {
  private enum ActionType {
    CRASH,
    PAUSE,
    PARTITION,
    DELAY,
    CLOCK_STEP,
    ROLLING_RESTART,
    RESIZE,
    DISK_LOSS,
    FAILOVER
  }

  private enum TargetType {
    ALL_CACHES,
    INSTANCE,
    ALL_INSTANCES,
    ROW_LEADER,
    STORE_REPLICA,
    HOSTS,
    ZONE,
    DATABASE
  }

  private enum Direction {
    INBOUND,
    BOTH
  }

  Fault decodeFault(YamlNode node) {
    Fault.Action action = decodeAction(node);
    YamlNode duration = node.get("duration_s");
    if (action instanceof Fault.RollingRestart) {
      duration.require();
    }
    Fault.Target target = decodeTarget(node.get("target").require());
    checkZoneRules(node, action, target);
    checkDatabaseRules(node, action, target);
    return new Fault(
        node.get("at_s").asDouble(0, Workload.MAX_DURATION_S),
        duration.isPresent()
            ? OptionalDouble.of(duration.asDouble(0, Workload.MAX_DURATION_S))
            : OptionalDouble.empty(),
        action,
        target,
        decodeScope(node.get("target").get("scope"), action, target));
  }

  private static void checkZoneRules(YamlNode node, Fault.Action action, Fault.Target target) {
    boolean isZone = target instanceof Fault.Zone;
    if (action instanceof Fault.Partition(boolean isBidirectional, boolean cutsBalancer)) {
      if (isZone && !isBidirectional) {
        node.get("direction").reportError("expected both, because the target is a zone");
      }
      if (!isZone && cutsBalancer) {
        node.get("cuts_balancer").reportError("expected false, because the target is not a zone");
      }
    } else if (isZone && !appliesToMachines(action)) {
      node.get("action")
          .reportError(
              "expected crash, pause, partition, delay or clock_step, because the target is a zone");
    }
  }

  private static void checkDatabaseRules(YamlNode node, Fault.Action action, Fault.Target target) {
    boolean isDatabase = target instanceof Fault.Database;
    if (action instanceof Fault.Failover) {
      if (!isDatabase) {
        node.get("target")
            .get("type")
            .reportError("expected database, because the action is failover");
      }
    } else if (isDatabase && !(action instanceof Fault.Crash)) {
      node.get("action")
          .reportError("expected crash or failover, because the target is the database");
    }
  }

  private static boolean appliesToMachines(Fault.Action action) {
    return !(action instanceof Fault.DiskLoss
        || action instanceof Fault.RollingRestart
        || action instanceof Fault.Resize);
  }

  private static Fault.Scope decodeScope(YamlNode node, Fault.Action action, Fault.Target target) {
    boolean appliesToHost = !(target instanceof Fault.AllCaches) && appliesToMachines(action);
    Fault.Scope scope =
        node.orDefault(
                appliesToHost && target instanceof Fault.RowLeader
                    ? Fault.Scope.HOST
                    : Fault.Scope.PROCESS)
            .asEnum(Fault.Scope.class);
    if (scope == Fault.Scope.HOST && !appliesToHost) {
      node.reportError("expected process, because this fault cannot apply to a whole host");
    }
    return scope;
  }

  private static Fault.Action decodeAction(YamlNode node) {
    return switch (node.get("action").asEnum(ActionType.class)) {
      case CRASH -> new Fault.Crash();
      case DISK_LOSS -> new Fault.DiskLoss();
      case FAILOVER -> new Fault.Failover();
      case PAUSE -> new Fault.Pause();
      case PARTITION ->
          new Fault.Partition(
              node.get("direction").orDefault(Direction.BOTH).asEnum(Direction.class)
                  == Direction.BOTH,
              node.get("cuts_balancer").orDefault(false).asBoolean());
      case DELAY ->
          new Fault.Delay(
              Fields.decodeMilliseconds(node.get("delay_ms"), 0),
              Fields.decodeMilliseconds(node.get("jitter_ms").orDefault(0), 0));
      case CLOCK_STEP ->
          new Fault.ClockStep(
              node.get("offset_ms").asLong(-1_000_000_000_000L, 1_000_000_000_000L));
      case ROLLING_RESTART -> new Fault.RollingRestart();
      case RESIZE -> new Fault.Resize(node.get("factor").asDouble(1e-6, 1000));
    };
  }

  private Fault.Target decodeTarget(YamlNode node) {
    return switch (node.get("type").asEnum(TargetType.class)) {
      case ALL_CACHES -> new Fault.AllCaches();
      case INSTANCE ->
          new Fault.Instance(
              decodeServiceName(node.get("service")), decodeIndex(node.get("index")));
      case ALL_INSTANCES ->
          new Fault.AllInstances(
              node.get("services").isPresent()
                  ? node.get("services").asList(this::decodeServiceName)
                  : List.copyOf(services.keySet()));
      case DATABASE -> new Fault.Database();
      case HOSTS -> new Fault.Hosts(node.get("share").asDouble(1e-6, 1));
      case ZONE -> new Fault.Zone(decodeIndex(node.get("index")));
      case ROW_LEADER -> decodeRowLeader(node.get("table"), node.get("key"));
      case STORE_REPLICA ->
          new Fault.StoreReplica(decodeIndex(node.get("shard")), decodeIndex(node.get("index")));
    };
  }

  private Fault.Target decodeRowLeader(YamlNode tableNode, YamlNode keyNode) {
    var key = ListValue.copyOf(keyNode.asList(part -> Fields.decodeConstant(part, params)));
    TableSpec table = Fields.resolveReference(tableNode, "table", tables);
    if (table == null) {
      return new Fault.AllCaches();
    }
    Fields.decodeArguments(keyNode, table.keyNames(), new Scope(params));
    return new Fault.RowLeader(table, key);
  }

  private String decodeServiceName(YamlNode node) {
    Fields.resolveReference(node, "service", services);
    return node.asString();
  }

  private static int decodeIndex(YamlNode node) {
    return node.orDefault(0).asInt(0, 100_000);
  }
}
