package dev.pulsecache.bench.placement;

import static java.util.Objects.requireNonNull;

import dev.pulsecache.bench.load.Balancing;
import dev.pulsecache.bench.load.GatewaySelector;
import dev.pulsecache.bench.load.GatewayStatus;
import dev.pulsecache.bench.service.WorkloadSchema;
import dev.pulsecache.checker.history.Invocation;
import dev.pulsecache.config.Address;
import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.Zones;
import dev.pulsecache.runtime.routing.CallerLocation;
import dev.pulsecache.runtime.routing.RoutingHash;
import dev.pulsecache.runtime.routing.ZoneRings;
import dev.pulsecache.workload.EndpointSpec;
import dev.pulsecache.workload.SequentialExecutor;
import dev.pulsecache.workload.Step;
import dev.pulsecache.workload.StreamSpec;
import dev.pulsecache.workload.TableSpec;
import dev.pulsecache.workload.WeightedChoice;
import dev.pulsecache.workload.Workload;
import dev.pulsecache.workload.expression.Bindings;
import dev.pulsecache.workload.expression.Builtin;
import dev.pulsecache.workload.expression.EvaluationException;
import dev.pulsecache.workload.expression.Expression;
import dev.pulsecache.workload.expression.ListValue;
import dev.pulsecache.workload.expression.Value;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs requests through the runtime's routing and through ideal caches: a call is saved if its
 * caller last saw the same result.
 */
final class TrafficSample extends SequentialExecutor {
  /** Bounds the time of a run, for workloads with large requests. */
  private static final long MAX_STEP_COUNT = 3_000_000;

  private static final double LOOKUP_CPU_S = 8e-6;

  /**
   * A sample is too short for rare writes, which mostly invalidate results with many rows beneath
   * them. So a result counts as invalid with a probability of its rows divided by this.
   */
  private static final int ALWAYS_INVALID_ROW_COUNT = 200;

  /** A call or row, as one process has cached it. */
  private record CacheKey(ProcessId holder, String name, ListValue arguments) {}

  /** A service, as the callers in one zone see it. */
  private record RingKey(String service, @Nullable String callerZone) {}

  private record Charge(Flow flow, double amount) {}

  private final WorkloadSchema schema;
  private final Map<RingKey, ZoneRings> rings = new HashMap<>();
  private final Map<String, Integer> instanceCounts = new HashMap<>();

  /** Each request takes one of these. With several zones, each lacks one of them. */
  private final List<GatewaySelector> selectors;

  private final Zones zones;
  private final WeightedChoice<StreamSpec> streams;
  private final int replicaCount;
  private final int shardCount;
  private final boolean isCaching;
  private final boolean isHomeZoneBalancer;
  private final SplittableRandom random = new SplittableRandom(1);
  private final Map<CacheKey, Value> values = new HashMap<>();

  /** Those of the current request so far. A hit removes those of the calls beneath it. */
  private final List<Charge> charges = new ArrayList<>();

  private ProcessId current = ProcessId.CLIENT;
  private long stepCount;
  private long rowCount;

  /** For the current request, results with more rows beneath them are invalid. */
  private int maxValidRowCount;

  private long sequence;

  /** {@code streams} are those of {@code workload}, or of a copy with fewer keys. */
  TrafficSample(
      Workload workload,
      List<StreamSpec> streams,
      ClusterConfig config,
      Balancing balancing,
      boolean isCaching) {
    this.schema = new WorkloadSchema(workload);
    this.streams =
        new WeightedChoice<>(
            streams, workload.streams().stream().map(StreamSpec::getPeakRate).toList());
    this.zones = config.zones();
    this.shardCount = config.store().shardCount();
    this.replicaCount = config.store().replicaCount();
    this.isCaching = isCaching;
    this.isHomeZoneBalancer = balancing == Balancing.HOME_ZONE;
    workload
        .services()
        .forEach(service -> instanceCounts.put(service.name(), service.instanceCount()));
    // Hosts must be even when a zone is lost, since that is when they are fullest.
    int gatewayCount = workload.getEntryService().instanceCount();
    selectors =
        zones.getCount() < 2
            ? List.of(createSelector(balancing, gatewayCount, null))
            : zones.names().stream()
                .map(zone -> createSelector(balancing, gatewayCount, zone))
                .toList();
  }

  /** The port of a gateway's address is its index plus 1. */
  private GatewaySelector createSelector(
      Balancing balancing, int gatewayCount, @Nullable String lostZone) {
    var selector = new GatewaySelector(balancing, () -> 0);
    selector.setGateways(
        IntStream.range(0, gatewayCount)
            .mapToObj(
                index ->
                    new GatewayStatus(
                        Address.ofLoopback(index + 1),
                        zones.selectZone(index),
                        lostZone == null || !lostZone.equals(zones.selectZone(index))))
            .toList());
    return selector;
  }

  long getArrivalCount() {
    return sequence;
  }

  /** Continues the traffic, and returns the mean amount of each flow per arrival. */
  Map<Flow, Double> runArrivals(long maxArrivalCount) {
    Map<Flow, Double> amounts = new LinkedHashMap<>();
    long start = sequence;
    for (stepCount = 0;
        sequence - start < maxArrivalCount && stepCount < MAX_STEP_COUNT;
        sequence++) {
      StreamSpec.MixEntry entry = streams.drawOption(random).mix().drawOption(random);
      Bindings bindings = entry.drawBindings(random, 0, sequence, sequence + 1);
      for (StreamSpec.Request request : entry.requests()) {
        charges.clear();
        maxValidRowCount = 1 + random.nextInt(ALWAYS_INVALID_ROW_COUNT);
        current = ProcessId.CLIENT;
        try {
          callEndpoint(request.endpoint(), Expression.evaluateAll(request.arguments(), bindings));
        } catch (EvaluationException _) {
          // The request fails in the run too.
        }
        charges.forEach(charge -> amounts.merge(charge.flow, charge.amount, Double::sum));
      }
    }
    amounts.replaceAll((_, amount) -> amount / (sequence - start));
    return amounts;
  }

  @Override
  public Value callEndpoint(EndpointSpec endpoint, ListValue arguments) {
    stepCount++;
    ProcessId caller = current;
    boolean isClient = caller.equals(ProcessId.CLIENT);
    var callee =
        new ProcessId(
            endpoint.service(),
            isClient ? selectGateway(endpoint, arguments) : findOwner(endpoint, arguments));
    int chargeCount = charges.size();
    long initialRowCount = rowCount;
    current = callee;
    Value result = super.callEndpoint(endpoint, arguments);
    current = caller;
    charges.add(new Charge(new Flow.HandlerRuns(callee), 1));
    charges.add(new Charge(new Flow.HandlerTime(callee), endpoint.cpuUs() / 1e6));
    boolean isCacheable =
        !endpoint.isWrite()
            && endpoint.isDeterministic()
            && rowCount - initialRowCount <= maxValidRowCount;
    String name = endpoint.getName();
    int exchangeCount = isCacheable && !isClient ? updateCache(caller, name, arguments, result) : 1;
    if (exchangeCount == 0 || (isCacheable && updateCache(callee, name, arguments, result) == 0)) {
      charges.subList(chargeCount, charges.size()).clear();
    }
    chargeCall(caller, callee, exchangeCount);
    return result;
  }

  /** Another policy's choice is random, or depends on addresses that are not yet known. */
  private int selectGateway(EndpointSpec endpoint, ListValue arguments) {
    if (!isHomeZoneBalancer) {
      return (int) (sequence % requireNonNull(instanceCounts.get(endpoint.service())));
    }
    GatewaySelector selector = selectors.get(random.nextInt(selectors.size()));
    Address gateway = selector.acquireGateway(new Invocation(endpoint, arguments), null, random);
    selector.releaseGateway(gateway, /* hasFailed= */ false);
    return gateway.port() - 1;
  }

  private ZoneRings createRings(RingKey key) {
    int count = requireNonNull(instanceCounts.get(key.service));
    return new ZoneRings(
        IntStream.range(0, count)
            .mapToObj(index -> new ProcessId(key.service, index).toString())
            .toList(),
        IntStream.range(0, count).<@Nullable String>mapToObj(zones::selectZone).toList(),
        new CallerLocation(key.callerZone, 1.0 / Math.max(1, zones.getCount())));
  }

  private int findOwner(EndpointSpec endpoint, ListValue arguments) {
    Object routingKey = schema.getEndpoint(endpoint).getRoutingKey(arguments);
    return rings
        .computeIfAbsent(
            new RingKey(endpoint.service(), zones.selectZone(current.index())), this::createRings)
        .findOwner(RoutingHash.hashRequest(routingKey, new byte[0], shardCount));
  }

  @Override
  protected Value readRow(TableSpec table, ListValue key) {
    stepCount++;
    rowCount++;
    ProcessId leader = findLeader(table, key);
    Value value = getRow(leader, table, key);
    chargeCall(current, leader, updateCache(current, table.name(), key, value));
    return value;
  }

  @Override
  protected Value applyPut(Step.Put put, ListValue key, Value[] slots) {
    ProcessId leader = findLeader(put.table(), key);
    Value oldValue = getRow(leader, put.table(), key);
    slots[put.oldSlot()] = oldValue;
    values.put(
        new CacheKey(leader, put.table().name(), key),
        put.value().evaluate(new Bindings(slots, this::drawRandom)));
    chargeCall(current, leader, 1);
    for (int index = 1; index < replicaCount; index++) {
      chargeCall(leader, ProcessId.ofReplica(leader.index(), index), 1);
    }
    return oldValue;
  }

  @Override
  protected long drawRandom() {
    return random.nextLong(Builtin.MODULUS);
  }

  private void chargeCall(ProcessId caller, ProcessId callee, int exchangeCount) {
    charges.add(new Charge(new Flow.HandlerTime(caller), LOOKUP_CPU_S));
    if (exchangeCount > 0 && !caller.equals(callee)) {
      charges.add(new Charge(new Flow.Exchanges(caller, callee), exchangeCount));
    }
  }

  private ProcessId findLeader(TableSpec table, ListValue key) {
    return ProcessId.ofReplica(schema.getShardIndex(table, key, shardCount), 0);
  }

  private Value getRow(ProcessId leader, TableSpec table, ListValue key) {
    Value value = values.get(new CacheKey(leader, table.name(), key));
    return value == null ? table.computeInitialValue(key) : value;
  }

  /** Returns the exchanges that give {@code holder} the value, an invalidation included. */
  private int updateCache(ProcessId holder, String name, ListValue arguments, Value value) {
    Value previous = isCaching ? values.put(new CacheKey(holder, name, arguments), value) : null;
    return previous == null ? 1 : previous.equals(value) ? 0 : 2;
  }
}
