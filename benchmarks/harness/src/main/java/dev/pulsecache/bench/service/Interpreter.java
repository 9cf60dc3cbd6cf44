package dev.pulsecache.bench.service;

import dev.pulsecache.api.CallFuture;
import dev.pulsecache.api.ReadContext;
import dev.pulsecache.api.ReadEndpoint;
import dev.pulsecache.api.WriteContext;
import dev.pulsecache.api.WriteEndpoint;
import dev.pulsecache.checker.history.RowId;
import dev.pulsecache.checker.history.Witness;
import dev.pulsecache.workload.EndpointSpec;
import dev.pulsecache.workload.Step;
import dev.pulsecache.workload.expression.Bindings;
import dev.pulsecache.workload.expression.Expression;
import dev.pulsecache.workload.expression.ListValue;
import dev.pulsecache.workload.expression.Value;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * One run of a workload handler, on one thread.
 *
 * <p>Starting a step sends every call that it can send at once and returns an {@link Operation}.
 * Advancing the operation waits for those calls. Only a sequential loop needs more than one round,
 * so sequential loops inside one parallel step advance together, one element per round.
 */
final class Interpreter {
  private record Response(WorkloadEndpoint<?, ?> callee, Object message, CallResult result) {}

  private final WorkloadSchema schema;
  private final RowStore rows;
  private final EndpointSpec endpoint;
  private final ReadContext context;
  private final HandlerEnvironment environment;
  private final @Nullable TtlCache ttlCache;
  private final Bindings bindings;

  /** The responses of the calls that have completed. */
  private final List<Response> responses = new ArrayList<>();

  /** The draws that no operation has taken yet. */
  private Witness draws = Witness.EMPTY;

  Interpreter(
      WorkloadSchema schema,
      RowStore rows,
      EndpointSpec endpoint,
      ReadContext context,
      HandlerEnvironment environment,
      @Nullable TtlCache ttlCache) {
    this.ttlCache = ttlCache;
    this.environment = environment;
    this.schema = schema;
    this.rows = rows;
    this.endpoint = endpoint;
    this.context = context;
    this.bindings = new Bindings(endpoint.slotCount(), () -> Witness.toRandomValue(drawRandom()));
  }

  /**
   * Returns the response. If that of a call equals it, the handler returns that same object without
   * reading its items. It reads the items of all other responses.
   */
  <Q, R> R runHandler(WorkloadEndpoint<Q, R> hosted, Q request) throws InterruptedException {
    CallResult result = computeResult(hosted.requestFormat.readValue(request));
    R forwarded = null;
    for (Response response : responses) {
      if (hosted.hasSameResponses(response.callee) && result.equals(response.result)) {
        forwarded = hosted.castResponse(response.message);
      } else {
        RecordFormats.checkItems(response.result.value(), response.message);
      }
    }
    return forwarded != null ? forwarded : hosted.responseFormat.createMessage(result);
  }

  private CallResult computeResult(ListValue arguments) throws InterruptedException {
    if (endpoint.usesRandom()) {
      context.markUncacheable();
    }
    environment.consumeCpu(endpoint.cpuUs() * 1000);
    bindings.setArguments(arguments);
    Witness witness = Witness.EMPTY;
    for (Step step : endpoint.steps()) {
      Operation operation = startStep(step);
      while (!operation.isComplete) {
        operation.advance();
      }
      witness = witness.concat(operation.witness);
    }
    Value result = endpoint.returns().evaluate(bindings);
    environment.sleep(endpoint.waitUs() * 1000);
    return new CallResult(result, witness.concat(draws));
  }

  private Operation startStep(Step step) {
    if (!step.condition().evaluate(bindings).isTrue()) {
      skipStep(step);
      return new Immediate(Value.ZERO);
    }
    Step.Loop loop = step.loop();
    Operation operation =
        loop == null ? startAction(step.action()) : startLoop(loop, step.action());
    operation.resultSlot = step.resultSlot();
    return operation;
  }

  private void skipStep(Step step) {
    bindResult(step.resultSlot(), step.getSkippedResult());
    if (step.action() instanceof Step.Parallel parallel) {
      parallel.steps().forEach(this::skipStep);
    }
  }

  private Operation startLoop(Step.Loop loop, Step.Action action) {
    ListValue elements = loop.source().evaluate(bindings).asList();
    return new Group(
        elements.size(),
        loop.isParallel(),
        index -> bindings.set(loop.slot(), elements.get(index)),
        _ -> startAction(action));
  }

  private Operation startAction(Step.Action action) {
    if (action instanceof Step.Call call) {
      return startCall(schema.getEndpoint(call.endpoint()), call);
    } else if (action instanceof Step.Get get) {
      return startGet(get);
    } else if (action instanceof Step.Put put) {
      return startPut(put);
    } else if (action instanceof Step.Parallel(List<Step> steps)) {
      return new Group(steps.size(), true, _ -> {}, index -> startStep(steps.get(index)));
    }
    return new Immediate(((Step.Let) action).value().evaluate(bindings));
  }

  private <Q, R> Operation startCall(WorkloadEndpoint<Q, R> callee, Step.Call call) {
    ListValue arguments = Expression.evaluateAll(call.arguments(), bindings);
    Q request = callee.requestFormat.createMessage(arguments);
    CallFuture<R> future =
        callee.endpoint instanceof ReadEndpoint<Q, R> read
            ? startRead(call.endpoint(), read, request)
            : ((WriteContext) context).callAsync((WriteEndpoint<Q, R>) callee.endpoint, request);
    return new Remote(
        () -> {
          R message = future.join();
          CallResult result = callee.responseFormat.readValue(message);
          responses.add(new Response(callee, message, result));
          return result;
        });
  }

  private <Q, R> CallFuture<R> startRead(EndpointSpec spec, ReadEndpoint<Q, R> callee, Q request) {
    return ttlCache == null || !spec.isDeterministic()
        ? context.callAsync(callee, request)
        : ttlCache.startRead(
            context,
            Map.entry(callee.getName(), request),
            spec.responseBytes(),
            () -> context.callAsync(callee, request));
  }

  private Operation startGet(Step.Get get) {
    CallFuture<Value> value =
        rows.startGet(context, get.table(), Expression.evaluateAll(get.key(), bindings));
    return new Remote(() -> new CallResult(value.join(), Witness.EMPTY));
  }

  private Operation startPut(Step.Put put) {
    ListValue key = Expression.evaluateAll(put.key(), bindings);
    PutFunction<?, ?, ?> update = schema.getPutFunction(put);
    long randomSeed = update.usesRandom ? drawRandom() : 0;
    var putListener = environment.startPut();
    var future =
        rows.startPut(
            (WriteContext) context, update, key, update.createArgument(bindings, randomSeed));
    return new Remote(
        () -> {
          PutFunction.Change change = future.join();
          StoredRow old = change.oldRow();
          var applied =
              new Witness.Put(
                  new RowId(put.table().index(), key),
                  old.version(),
                  old.value(),
                  change.newValue());
          putListener.accept(applied);
          return new CallResult(old.value(), new Witness(List.of(applied), List.of()));
        });
  }

  private void bindResult(int slot, Value result) {
    if (slot != Step.NO_SLOT) {
      bindings.set(slot, result);
    }
  }

  private long drawRandom() {
    long draw = environment.drawRandom();
    draws = draws.concat(new Witness(List.of(), List.of(draw)));
    return draw;
  }

  /** A started step or action. It is created right after its operands have been evaluated. */
  private abstract class Operation {
    Witness witness = draws;
    Value result = Value.ZERO;
    int resultSlot = Step.NO_SLOT;
    boolean isComplete;

    Operation() {
      draws = Witness.EMPTY;
    }

    /** Waits for the calls in progress, then completes or starts the next ones. */
    abstract void advance();

    void complete(Value value) {
      result = value;
      isComplete = true;
      bindResult(resultSlot, value);
    }
  }

  private final class Immediate extends Operation {
    Immediate(Value value) {
      result = value;
    }

    @Override
    void advance() {
      complete(result);
    }
  }

  private final class Remote extends Operation {
    private final CallFuture<CallResult> future;

    Remote(CallFuture<CallResult> future) {
      this.future = future;
    }

    @Override
    void advance() {
      CallResult response = future.join();
      witness = witness.concat(response.witness());
      complete(response.value());
    }
  }

  /** A loop or a parallel step. */
  private final class Group extends Operation {
    private final Operation[] members;
    private final IntConsumer variableBinder;
    private final IntFunction<Operation> starter;
    private int startedCount;

    /** The members before this index are complete. */
    private int completeCount;

    Group(
        int size, boolean isParallel, IntConsumer variableBinder, IntFunction<Operation> starter) {
      this.members = new Operation[size];
      this.variableBinder = variableBinder;
      this.starter = starter;
      while (startedCount < (isParallel ? size : Math.min(size, 1))) {
        startNextMember();
      }
    }

    @Override
    void advance() {
      for (int index = completeCount; index < startedCount; index++) {
        if (!members[index].isComplete) {
          variableBinder.accept(index);
          members[index].advance();
        }
        if (index == completeCount && members[index].isComplete) {
          witness = witness.concat(members[completeCount++].witness);
        }
      }
      if (completeCount == members.length) {
        var results = new Value[members.length];
        Arrays.setAll(results, index -> members[index].result);
        complete(ListValue.of(results));
      } else if (completeCount == startedCount) {
        startNextMember();
      }
    }

    private void startNextMember() {
      variableBinder.accept(startedCount);
      members[startedCount] = starter.apply(startedCount);
      startedCount++;
    }
  }
}
