package dev.pulsecache.checker;

import dev.pulsecache.checker.history.Event;
import dev.pulsecache.checker.history.Invocation;
import dev.pulsecache.checker.history.RowId;
import dev.pulsecache.checker.history.Witness;
import dev.pulsecache.workload.EndpointSpec;
import dev.pulsecache.workload.Step;
import dev.pulsecache.workload.StreamSpec;
import dev.pulsecache.workload.Workload;
import dev.pulsecache.workload.expression.Bindings;
import dev.pulsecache.workload.expression.Expression;
import dev.pulsecache.workload.expression.ListValue;
import dev.pulsecache.workload.expression.Value;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/** Executes a workload's traffic in virtual time against a linearizable store, from one seed. */
final class ReferenceExecutor {
  /**
   * The behavior to simulate.
   *
   * @param meanDelayNs the mean delay before and after each row access
   * @param failureShare the share of writes that time out; their steps run late or never
   * @param ttlNs for how long the result of a read is reused; 0 is a correct system
   * @param loggedShare the share of puts that are in a service's log
   */
  record Settings(long meanDelayNs, double failureShare, long ttlNs, double loggedShare) {
    Settings(long meanDelayNs, double failureShare, long ttlNs) {
      this(meanDelayNs, failureShare, ttlNs, 0);
    }
  }

  private record Timer(long timeNs, CompletableFuture<Void> future) {}

  private record CachedResult(Value value, long expiryNs) {}

  /** One sequential branch of a handler run. Branches of a run share the variables. */
  private final class Branch {
    final Value[] slots;
    final Bindings bindings;
    final boolean isFailing;
    Witness witness = Witness.EMPTY;

    Branch(Value[] slots, boolean isFailing) {
      this.slots = slots;
      this.isFailing = isFailing;
      bindings = new Bindings(slots, () -> Witness.toRandomValue(addDraw()));
    }

    long addDraw() {
      long draw = random.nextLong();
      witness = witness.concat(new Witness(List.of(), List.of(draw)));
      return draw;
    }
  }

  private final Workload workload;
  private final Settings settings;
  private final SplittableRandom random;
  private final Consumer<Event> history;
  private final Queue<Timer> timers = new PriorityQueue<>(Comparator.comparingLong(Timer::timeNs));
  private final Map<RowId, Event.FinalRow> rows = new HashMap<>();
  private final Map<Invocation, CachedResult> cache = new HashMap<>();
  private long nowNs;
  private long uid;
  private long handlerRunCount;
  private Throwable failure;

  ReferenceExecutor(Workload workload, Settings settings, long seed, Consumer<Event> history) {
    this.workload = workload;
    this.settings = settings;
    this.history = history;
    random = new SplittableRandom(seed);
  }

  /** Runs each stream at its final rate for {@code durationNs}, then records the final rows. */
  void runTraffic(long durationNs) {
    workload.streams().forEach(stream -> scheduleArrival(stream, 0, durationNs));
    for (Timer timer; (timer = timers.poll()) != null; ) {
      nowNs = timer.timeNs;
      timer.future.complete(null);
    }
    rows.values().forEach(history);
    if (failure != null) {
      throw new AssertionError("a request failed", failure);
    }
  }

  long getHandlerRunCount() {
    return handlerRunCount;
  }

  private void scheduleArrival(StreamSpec stream, long sequence, long endNs) {
    var _ =
        delayRandomly(1e9 / stream.rate().getLast().arrivalsPerSecond())
            .thenCompose(
                _ -> {
                  CompletableFuture<Void> requests = CompletableFuture.completedFuture(null);
                  if (nowNs < endNs) {
                    scheduleArrival(stream, sequence + 1, endNs);
                    StreamSpec.MixEntry entry = stream.mix().drawOption(random);
                    Bindings bindings = entry.drawBindings(random, nowNs / 1e9, sequence, ++uid);
                    for (StreamSpec.Request request : entry.requests()) {
                      var invocation =
                          new Invocation(
                              request.endpoint(),
                              Expression.evaluateAll(request.arguments(), bindings));
                      requests = requests.thenCompose(_ -> sendRequest(invocation));
                    }
                  }
                  return requests;
                })
            .whenComplete((_, error) -> failure = error == null ? failure : error);
  }

  private CompletableFuture<Void> sendRequest(Invocation invocation) {
    long sentNs = nowNs;
    var client =
        new Branch(
            new Value[0],
            invocation.endpoint().isWrite() && random.nextDouble() < settings.failureShare);
    if (client.isFailing) {
      history.accept(new Event.InDoubtWrite(invocation, sentNs));
    }
    return callEndpoint(invocation, client)
        .thenAccept(
            result -> {
              if (!client.isFailing) {
                history.accept(new Event.Reply(invocation, sentNs, nowNs, result, client.witness));
              }
            });
  }

  private CompletableFuture<Value> callEndpoint(Invocation invocation, Branch caller) {
    CachedResult cached = cache.get(invocation);
    if (cached != null && nowNs < cached.expiryNs) {
      return CompletableFuture.completedFuture(cached.value);
    }
    handlerRunCount++;
    EndpointSpec endpoint = invocation.endpoint();
    var callee = new Branch(new Value[endpoint.slotCount()], caller.isFailing);
    callee.bindings.setArguments(invocation.arguments());
    return runAll(endpoint.steps(), false, callee, this::runStep)
        .thenApply(
            _ -> {
              Value result = endpoint.returns().evaluate(callee.bindings);
              caller.witness = caller.witness.concat(callee.witness);
              if (settings.ttlNs > 0 && !endpoint.isWrite() && endpoint.isDeterministic()) {
                cache.put(invocation, new CachedResult(result, nowNs + settings.ttlNs));
              }
              return result;
            });
  }

  private <T> CompletableFuture<Value> runAll(
      List<T> items,
      boolean isParallel,
      Branch parent,
      BiFunction<T, Branch, CompletableFuture<Value>> action) {
    List<Branch> branches = new ArrayList<>();
    List<CompletableFuture<Value>> results = new ArrayList<>();
    for (T item : items) {
      var branch = new Branch(parent.slots, parent.isFailing);
      branches.add(branch);
      results.add(
          isParallel || results.isEmpty()
              ? action.apply(item, branch)
              : results.getLast().thenCompose(_ -> action.apply(item, branch)));
    }
    return CompletableFuture.allOf(results.toArray(CompletableFuture[]::new))
        .thenApply(
            _ -> {
              branches.forEach(branch -> parent.witness = parent.witness.concat(branch.witness));
              return ListValue.copyOf(results.stream().map(CompletableFuture::join).toList());
            });
  }

  private CompletableFuture<Value> runStep(Step step, Branch branch) {
    if (!step.condition().evaluate(branch.bindings).isTrue()) {
      step.streamSteps().forEach(skipped -> setResult(skipped, branch, skipped.getSkippedResult()));
      return CompletableFuture.completedFuture(Value.ZERO);
    }
    return (step.loop() == null ? runAction(step.action(), branch) : runLoop(step, branch))
        .thenApply(result -> setResult(step, branch, result));
  }

  private CompletableFuture<Value> runLoop(Step step, Branch parent) {
    Step.Loop loop = step.loop();
    return runAll(
        loop.source().evaluate(parent.bindings).asList().getElements(),
        loop.isParallel(),
        parent,
        (element, branch) -> {
          var iteration = new Branch(branch.slots.clone(), branch.isFailing);
          iteration.slots[loop.slot()] = element;
          return runAction(step.action(), iteration)
              .whenComplete((_, _) -> branch.witness = iteration.witness);
        });
  }

  private CompletableFuture<Value> runAction(Step.Action action, Branch branch) {
    return switch (action) {
      case Step.Let let -> CompletableFuture.completedFuture(let.value().evaluate(branch.bindings));
      case Step.Parallel parallel -> runAll(parallel.steps(), true, branch, this::runStep);
      case Step.Call call ->
          callEndpoint(
              new Invocation(
                  call.endpoint(), Expression.evaluateAll(call.arguments(), branch.bindings)),
              branch);
      case Step.Get get -> accessRow(get.table().index(), get.key(), branch, _ -> {});
      case Step.Put put ->
          accessRow(put.table().index(), put.key(), branch, old -> applyPut(put, old, branch));
    };
  }

  private CompletableFuture<Value> accessRow(
      int tableIndex, List<Expression> key, Branch branch, Consumer<Event.FinalRow> action) {
    var row = new RowId(tableIndex, Expression.evaluateAll(key, branch.bindings));
    if (branch.isFailing && random.nextInt(8) == 0) {
      return new CompletableFuture<>();
    }
    return delayRandomly(
            settings.meanDelayNs * (branch.isFailing && random.nextInt(4) == 0 ? 100.0 : 1.0))
        .thenCompose(
            _ -> {
              Event.FinalRow old =
                  rows.containsKey(row)
                      ? rows.get(row)
                      : new Event.FinalRow(
                          row, 0, workload.tables().get(tableIndex).computeInitialValue(row.key()));
              action.accept(old);
              return delayRandomly((double) settings.meanDelayNs).thenApply(_ -> old.value());
            });
  }

  private void applyPut(Step.Put put, Event.FinalRow old, Branch branch) {
    var bindings =
        new Bindings(
            branch.slots,
            Witness.createPutRandomSource(put.value().usesRandom() ? branch.addDraw() : 0));
    bindings.set(put.oldSlot(), old.value());
    var applied =
        new Witness.Put(old.row(), old.version(), old.value(), put.value().evaluate(bindings));
    rows.put(old.row(), new Event.FinalRow(old.row(), applied.getNewVersion(), applied.newValue()));
    if (settings.loggedShare > 0 && random.nextDouble() < settings.loggedShare) {
      history.accept(
          new Event.LoggedPut(applied, nowNs - settings.meanDelayNs, nowNs + settings.meanDelayNs));
    }
    branch.witness = branch.witness.concat(new Witness(List.of(applied), List.of()));
  }

  private static Value setResult(Step step, Branch branch, Value result) {
    if (step.resultSlot() != Step.NO_SLOT) {
      branch.slots[step.resultSlot()] = result;
    }
    return result;
  }

  private CompletableFuture<Void> delayRandomly(double meanNs) {
    var future = new CompletableFuture<Void>();
    timers.add(new Timer(nowNs + 1 + (long) (random.nextExponential() * meanNs), future));
    return future;
  }
}
