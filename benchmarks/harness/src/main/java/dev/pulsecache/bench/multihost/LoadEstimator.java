package dev.pulsecache.bench.multihost;

import dev.pulsecache.workload.EndpointSpec;
import dev.pulsecache.workload.Overrides;
import dev.pulsecache.workload.SequentialExecutor;
import dev.pulsecache.workload.Step;
import dev.pulsecache.workload.StreamSpec;
import dev.pulsecache.workload.TableSpec;
import dev.pulsecache.workload.WeightedChoice;
import dev.pulsecache.workload.Workload;
import dev.pulsecache.workload.WorkloadFile;
import dev.pulsecache.workload.expression.Bindings;
import dev.pulsecache.workload.expression.Builtin;
import dev.pulsecache.workload.expression.EvaluationException;
import dev.pulsecache.workload.expression.Expression;
import dev.pulsecache.workload.expression.ListValue;
import dev.pulsecache.workload.expression.Value;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;

/**
 * Estimates each service's share of the load by running a sample of the traffic through ideal
 * caches: a call is saved if its caller last saw the same result. The unit is one exchange of
 * messages at one end. Used once.
 *
 * <p>The sample runs at a smaller scale, which keeps the request rate per key and so warms the
 * caches with fewer requests. The instance counts remain those of the full scale.
 */
public final class LoadEstimator extends SequentialExecutor {
  /** The keys of the store's load, which no service can have as its name. */
  static final String STORE_LEADERS = "store leaders";

  static final String STORE_FOLLOWERS = "store followers";

  private static final double SAMPLE_RATE = 1000;
  private static final double SAMPLE_DURATION_S = 100;

  /** Bounds the time of each half of the sample, for workloads with large requests. */
  private static final long MAX_STEP_COUNT = 5_000_000;

  /** The handler time that costs as much as an exchange. */
  private static final double CPU_US_PER_EXCHANGE = 50;

  private record Instance(String service, int index) {}

  /**
   * A call or row, as one instance has cached it. The rows themselves are under {@link
   * #STORE_LEADERS}.
   */
  private record CacheKey(Object holder, String name, ListValue arguments) {}

  private record Charge(String service, double load) {}

  /** A client caches nothing, and reaches a random gateway. */
  private static final Instance CLIENT = new Instance("the clients", 0);

  private final Map<String, Integer> instanceCounts = new HashMap<>();
  private final boolean isCaching;
  private final SplittableRandom random = new SplittableRandom(1);
  private final Map<CacheKey, Value> values = new HashMap<>();

  /** The load of the current request so far. A hit removes that of the calls beneath it. */
  private final List<Charge> charges = new ArrayList<>();

  private Instance current = CLIENT;
  private long stepCount;

  private LoadEstimator(Workload workload, boolean isCaching) {
    this.isCaching = isCaching;
    workload
        .services()
        .forEach(service -> instanceCounts.put(service.name(), service.instanceCount()));
  }

  /** Returns the load by service. */
  public static Map<String, Double> estimateLoad(WorkloadFile file, boolean isCaching) {
    Workload workload = file.workload();
    List<Double> rates = workload.streams().stream().map(StreamSpec::getPeakRate).toList();
    double totalRate = rates.stream().mapToDouble(Double::doubleValue).sum();
    if (totalRate == 0) {
      return Map.of();
    }
    double sampleScale = workload.scale() * Math.min(1, SAMPLE_RATE / totalRate);
    Workload sample =
        WorkloadFile.parse(file.mergedText(), new Overrides(sampleScale, 1, 1, null, null))
            .workload();
    var streams = new WeightedChoice<>(sample.streams(), rates);
    long arrivalCount = (long) (Math.min(SAMPLE_RATE, totalRate) * SAMPLE_DURATION_S / 2);
    var estimator = new LoadEstimator(workload, isCaching);
    estimator.runArrivals(streams, 0, arrivalCount);
    return estimator.runArrivals(streams, arrivalCount, 2 * arrivalCount);
  }

  private Map<String, Double> runArrivals(
      WeightedChoice<StreamSpec> streams, long start, long end) {
    Map<String, Double> loads = new HashMap<>();
    stepCount = 0;
    for (long sequence = start; sequence < end && stepCount < MAX_STEP_COUNT; sequence++) {
      StreamSpec.MixEntry entry = streams.drawOption(random).mix().drawOption(random);
      Bindings bindings = entry.drawBindings(random, 0, sequence, sequence + 1);
      for (StreamSpec.Request request : entry.requests()) {
        charges.clear();
        current = CLIENT;
        try {
          callEndpoint(request.endpoint(), Expression.evaluateAll(request.arguments(), bindings));
        } catch (EvaluationException _) {
          // The request fails in the run too.
        }
        charges.forEach(charge -> loads.merge(charge.service, charge.load, Double::sum));
      }
    }
    return loads;
  }

  @Override
  public Value callEndpoint(EndpointSpec endpoint, ListValue arguments) {
    stepCount++;
    Instance caller = current;
    boolean isClient = caller.equals(CLIENT);
    int routingHash =
        isClient ? random.nextInt() : arguments.size() == 0 ? 0 : arguments.get(0).hashCode();
    var callee =
        new Instance(
            endpoint.service(),
            Math.floorMod(
                routingHash, Objects.requireNonNull(instanceCounts.get(endpoint.service()))));
    int chargeCount = charges.size();
    current = callee;
    Value result = super.callEndpoint(endpoint, arguments);
    current = caller;
    charges.add(new Charge(endpoint.service(), (double) endpoint.cpuUs() / CPU_US_PER_EXCHANGE));
    boolean isCacheable = !endpoint.isWrite() && endpoint.isDeterministic();
    String name = endpoint.getName();
    boolean isCallerHit = isCacheable && !isClient && updateCache(caller, name, arguments, result);
    if (isCallerHit || (isCacheable && updateCache(callee, name, arguments, result))) {
      charges.subList(chargeCount, charges.size()).clear();
    }
    if (!isCallerHit) {
      addExchange(caller.service, endpoint.service());
    }
    return result;
  }

  @Override
  protected Value readRow(TableSpec table, ListValue key) {
    stepCount++;
    Value value = getRow(table, key);
    if (!updateCache(current, table.name(), key, value)) {
      addExchange(current.service, STORE_LEADERS);
    }
    return value;
  }

  @Override
  protected Value applyPut(Step.Put put, ListValue key, Value[] slots) {
    Value oldValue = getRow(put.table(), key);
    slots[put.oldSlot()] = oldValue;
    values.put(
        new CacheKey(STORE_LEADERS, put.table().name(), key),
        put.value().evaluate(new Bindings(slots, this::drawRandom)));
    addExchange(current.service, STORE_LEADERS);
    addExchange(STORE_LEADERS, STORE_FOLLOWERS);
    addExchange(STORE_LEADERS, STORE_FOLLOWERS);
    return oldValue;
  }

  @Override
  protected long drawRandom() {
    return random.nextLong(Builtin.MODULUS);
  }

  private Value getRow(TableSpec table, ListValue key) {
    Value value = values.get(new CacheKey(STORE_LEADERS, table.name(), key));
    return value == null ? table.computeInitialValue(key) : value;
  }

  /** Returns whether {@code holder} already had {@code value}. */
  private boolean updateCache(Instance holder, String name, ListValue arguments, Value value) {
    return isCaching && value.equals(values.put(new CacheKey(holder, name, arguments), value));
  }

  private void addExchange(String sender, String receiver) {
    charges.add(new Charge(sender, 1));
    charges.add(new Charge(receiver, 1));
  }
}
