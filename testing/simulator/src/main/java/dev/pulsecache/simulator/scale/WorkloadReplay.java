package dev.pulsecache.simulator.scale;

import dev.pulsecache.simulator.environment.SeededRandom;
import dev.pulsecache.workload.EndpointSpec;
import dev.pulsecache.workload.Step;
import dev.pulsecache.workload.StreamSpec;
import dev.pulsecache.workload.TableSpec;
import dev.pulsecache.workload.expression.Bindings;
import dev.pulsecache.workload.expression.Expression;
import dev.pulsecache.workload.expression.IntegerValue;
import dev.pulsecache.workload.expression.ListValue;
import dev.pulsecache.workload.expression.Value;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Executes the requests of a workload one at a time, routed as in production. Each instance has an
 * unbounded cache of entries and results, which writes invalidate instantly, without early cutoff.
 */
final class WorkloadReplay {
  private static final class Result {
    final List<Result> dependents = new ArrayList<>(0);
    Value value = Value.ZERO;
    int height;
    boolean isValid = true;

    void invalidate() {
      if (isValid) {
        isValid = false;
        dependents.forEach(Result::invalidate);
        dependents.clear();
      }
    }

    Value consumeInput(Result input) {
      height = Math.max(height, input.height + 1);
      isValid &= input.isValid;
      if (isValid) {
        input.dependents.add(this);
      }
      return input.value;
    }
  }

  /** The key of a call at one process. A table's {@code endpointIndex} is negative. */
  private record Key(int processIndex, int endpointIndex, ListValue arguments) {
    @Override
    public int hashCode() {
      int hash = processIndex * 0x9E3779B9 + endpointIndex;
      for (int index = 0; index < arguments.size(); index++) {
        hash = hash * 0x9E3779B9 + arguments.get(index).hashCode();
      }
      return hash;
    }
  }

  /** For each link that carried a read, the heights of its saved responses, as a bit mask. */
  final Map<Link, Integer> heightMasksByLink = new HashMap<>();

  long handlerRunCount;
  long handlerCpuUs;
  long remoteCallCount;

  private final Deployment deployment;
  private final int shardCount;
  private final StreamSpec stream;
  private final boolean isCaching;
  private final SeededRandom random = new SeededRandom(1);
  private final Map<Key, Result> entries = new HashMap<>();
  private final Map<Key, Result> results = new HashMap<>();
  private final Map<Key, Result> rows = new HashMap<>();
  private long sequence;

  WorkloadReplay(Deployment deployment, int shardCount, StreamSpec stream, boolean isCaching) {
    this.deployment = deployment;
    this.shardCount = shardCount;
    this.stream = stream;
    this.isCaching = isCaching;
  }

  /** Resets the counters, and then runs {@code requestCount} requests. */
  void runRequests(long requestCount) {
    handlerRunCount = 0;
    handlerCpuUs = 0;
    remoteCallCount = 0;
    double requestsPerSecond =
        stream.rate().stream()
            .mapToDouble(StreamSpec.RatePoint::arrivalsPerSecond)
            .reduce(1, Math::max);
    for (long end = sequence + requestCount; sequence < end; sequence++) {
      StreamSpec.MixEntry arrival = stream.mix().drawOption(random);
      Bindings bindings =
          arrival.drawBindings(
              random, (double) sequence / requestsPerSecond, sequence, sequence + 1);
      StreamSpec.Request request = arrival.requests().getFirst();
      serveCall(
          random.nextElement(deployment.getEntryInstances()),
          request.endpoint(),
          Expression.evaluateAll(request.arguments(), bindings));
    }
  }

  private Result serveCall(int instance, EndpointSpec endpoint, ListValue arguments) {
    var key = new Key(instance, endpoint.index(), arguments);
    Result result = results.get(key);
    if (result != null && result.isValid) {
      return result;
    }
    handlerRunCount++;
    handlerCpuUs += endpoint.cpuUs();
    result = new Result();
    result.height = 1;
    result.isValid = !endpoint.isWrite() && !endpoint.usesRandom();
    var bindings = new Bindings(endpoint.slotCount(), () -> random.nextInt(Integer.MAX_VALUE));
    bindings.setArguments(arguments);
    runSteps(instance, endpoint.steps(), bindings, result);
    result.value = endpoint.returns().evaluate(bindings);
    storeResult(results, key, result);
    return result;
  }

  private void runSteps(int instance, List<Step> steps, Bindings bindings, Result result) {
    for (Step step : steps) {
      Step.Loop loop = step.loop();
      Value value;
      if (!step.condition().evaluate(bindings).isTrue()) {
        step.streamSteps()
            .forEach(skipped -> bindResult(skipped, skipped.getSkippedResult(), bindings));
        continue;
      } else if (loop == null) {
        value = runAction(instance, step.action(), bindings, result);
      } else {
        List<Value> values = new ArrayList<>();
        for (Value element : loop.source().evaluate(bindings).asList().getElements()) {
          bindings.set(loop.slot(), element);
          values.add(runAction(instance, step.action(), bindings, result));
        }
        value = ListValue.copyOf(values);
      }
      bindResult(step, value, bindings);
    }
  }

  private static void bindResult(Step step, Value value, Bindings bindings) {
    if (step.resultSlot() != Step.NO_SLOT) {
      bindings.set(step.resultSlot(), value);
    }
  }

  private Value runAction(int instance, Step.Action action, Bindings bindings, Result result) {
    return switch (action) {
      case Step.Let let -> let.value().evaluate(bindings);
      case Step.Get get ->
          result.consumeInput(
              readRow(instance, get.table(), Expression.evaluateAll(get.key(), bindings)));
      case Step.Call call ->
          result.consumeInput(
              sendCall(
                  instance, call.endpoint(), Expression.evaluateAll(call.arguments(), bindings)));
      case Step.Put put -> writeRow(put, bindings);
      case Step.Parallel parallel -> {
        runSteps(instance, parallel.steps(), bindings, result);
        yield Value.ZERO;
      }
    };
  }

  private Result sendCall(int instance, EndpointSpec endpoint, ListValue arguments) {
    var key = new Key(instance, endpoint.index(), arguments);
    Result entry = entries.get(key);
    if (entry != null && entry.isValid) {
      return entry;
    }
    remoteCallCount++;
    Value routingKey = arguments.size() == 0 ? Value.ZERO : arguments.get(0);
    long routingHash =
        routingKey instanceof IntegerValue(long integer) ? integer : routingKey.hashCode();
    int callee = deployment.routeCall(instance, endpoint.service(), routingHash);
    Result result = serveCall(callee, endpoint, arguments);
    return endpoint.isWrite() ? result : installEntry(key, callee, result);
  }

  private Result readRow(int instance, TableSpec table, ListValue keyParts) {
    Key rowKey = getRowKey(table, keyParts);
    var key = new Key(instance, rowKey.endpointIndex(), keyParts);
    Result entry = entries.get(key);
    if (entry != null && entry.isValid) {
      return entry;
    }
    remoteCallCount++;
    Result row = findRow(table, rowKey);
    storeResult(rows, rowKey, row);
    return installEntry(key, rowKey.processIndex(), isCaching ? row : createRow(row.value));
  }

  private Value writeRow(Step.Put put, Bindings bindings) {
    remoteCallCount++;
    Key rowKey = getRowKey(put.table(), Expression.evaluateAll(put.key(), bindings));
    Result oldRow = findRow(put.table(), rowKey);
    bindings.set(put.oldSlot(), oldRow.value);
    Value value = put.value().evaluate(bindings);
    if (!value.equals(oldRow.value)) {
      oldRow.invalidate();
      rows.put(rowKey, createRow(value));
    }
    return oldRow.value;
  }

  private Key getRowKey(TableSpec table, ListValue keyParts) {
    int shardIndex = Math.floorMod(keyParts.hashCode() + table.index(), shardCount);
    return new Key(deployment.getInstanceCount() + shardIndex, ~table.index(), keyParts);
  }

  private Result findRow(TableSpec table, Key rowKey) {
    Result row = rows.get(rowKey);
    return row != null ? row : createRow(table.computeInitialValue(rowKey.arguments()));
  }

  private static Result createRow(Value value) {
    var row = new Result();
    row.value = value;
    return row;
  }

  private Result installEntry(Key key, int grantorIndex, Result result) {
    heightMasksByLink.merge(
        new Link(key.processIndex(), grantorIndex),
        result.isValid ? 1 << result.height : 0,
        (first, second) -> first | second);
    storeResult(entries, key, result);
    return result;
  }

  private void storeResult(Map<Key, Result> cache, Key key, Result result) {
    if (isCaching && result.isValid) {
      cache.put(key, result);
    }
  }
}
