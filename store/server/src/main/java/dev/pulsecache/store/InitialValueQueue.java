package dev.pulsecache.store;

import static java.util.Objects.requireNonNull;

import dev.pulsecache.protocol.Status;
import dev.pulsecache.runtime.InitialValueFunction;
import dev.pulsecache.store.client.StoreLimits;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * Computes one table's initial values for gets, in arrival order. Event loop only.
 *
 * <p>One run of the {@link FunctionRunner} takes keys from the queue for a time slice. If a key is
 * slow, further runs take the later ones. Gets of one key share a computation, so an endless one
 * occupies one thread however often it is requested.
 */
final class InitialValueQueue {
  private static final long SLOW_RUN_NS = 50_000_000;

  /** It is evaluated after it has got its value, or else shed. */
  interface Get extends ReadQueue.Read {
    /** {@code answer} is the value, or the failure to compute it. */
    void setInitialValue(WriteReply answer);
  }

  private static final class Computation {
    final RowKey key;
    final long arrivalNs;
    final List<Get> gets = new ArrayList<>(1);
    boolean hasTimedOut;

    /** Published through {@link #finishedComputations}. */
    @Nullable WriteReply answer;

    Computation(RowKey key, long arrivalNs) {
      this.key = key;
      this.arrivalNs = arrivalNs;
    }

    void answerGets(WriteReply reply) {
      for (Get get : gets) {
        get.setInitialValue(reply);
        get.evaluateRead();
      }
      gets.clear();
    }
  }

  private final StoreContext context;
  private final InitialValueFunction function;
  private final Map<RowKey, Computation> computations = new HashMap<>();
  private final Queue<Computation> pendingComputations = new ConcurrentLinkedQueue<>();
  private final Queue<Computation> finishedComputations = new ConcurrentLinkedQueue<>();
  private final List<Run> activeRuns = new ArrayList<>();

  InitialValueQueue(StoreContext context, InitialValueFunction function) {
    this.context = context;
    this.function = function;
  }

  void addGet(RowKey key, Get get) {
    Computation computation = computations.get(key);
    if (computation == null) {
      computation = new Computation(key, context.clock().getMonotonicNs());
      computations.put(key, computation);
      pendingComputations.add(computation);
    }
    computation.gets.add(get);
    if (computation.hasTimedOut) {
      computation.answerGets(FunctionFailures.describeTimeout(function.name()));
    }
  }

  /** Call it once per loop iteration. See {@link ReadQueue#runTimeSlice} for the parameter. */
  void runPendingWork(boolean isCongested) {
    if (computations.isEmpty()) {
      return;
    }
    for (Computation next; (next = finishedComputations.poll()) != null; ) {
      computations.remove(next.key);
      next.answerGets(requireNonNull(next.answer));
    }
    if (pendingComputations.isEmpty()) {
      return;
    }
    long nowNs = context.clock().getMonotonicNs();
    if (isCongested) {
      shedOverdueGets(nowNs);
    }
    if (context.functions().isDisabled(function.name())) {
      for (Computation next; (next = pendingComputations.poll()) != null; ) {
        computations.remove(next.key);
        next.answerGets(FunctionFailures.describeDisabled(function.name()));
      }
    } else if (activeRuns.isEmpty() || nowNs - activeRuns.getLast().startNs > SLOW_RUN_NS) {
      // The number doubles, so that a key behind many slow ones is reached before it is shed.
      int runCount =
          Math.min(
              Math.clamp(computations.size(), activeRuns.size() + 1, 2 * activeRuns.size() + 1),
              FunctionRunner.MAX_BLOCKED_RUN_COUNT);
      while (activeRuns.size() < runCount) {
        activeRuns.add(new Run(nowNs));
        context.functions().startTask(activeRuns.getLast());
      }
    }
  }

  private void shedOverdueGets(long nowNs) {
    for (Computation next;
        (next = pendingComputations.peek()) != null
            && next.gets.getFirst().isOverdue(nowNs - next.arrivalNs); ) {
      // A run may have taken it meanwhile.
      if (pendingComputations.remove(next)) {
        computations.remove(next.key);
        next.gets.forEach(Get::shedRead);
      }
    }
  }

  /** Returns the age of the oldest computation that has not started, or 0 if there is none. */
  long getDelayNs(long nowNs) {
    Computation oldest = pendingComputations.peek();
    return oldest == null ? 0 : nowNs - oldest.arrivalNs;
  }

  private final class Run implements FunctionRunner.Task {
    final long startNs;
    private volatile @Nullable Computation current;

    Run(long startNs) {
      this.startNs = startNs;
    }

    @Override
    public void run() {
      long endNs = context.clock().getMonotonicNs() + ReadQueue.TIME_SLICE_NS;
      for (Computation next; (next = pendingComputations.poll()) != null; ) {
        current = next;
        next.answer = computeAnswer(next.key.bytes());
        finishedComputations.add(next);
        if (context.clock().getMonotonicNs() >= endNs) {
          return;
        }
      }
    }

    private WriteReply computeAnswer(byte[] key) {
      try {
        byte[] value = function.computeValue(key);
        StoreLimits.checkSize("value length in bytes", value.length, StoreLimits.MAX_VALUE_BYTES);
        return new WriteReply(Status.OK, value);
      } catch (Throwable e) {
        return FunctionFailures.describeFailure(e);
      }
    }

    @Override
    public String getFunctionName() {
      return function.name();
    }

    @Override
    public @Nullable RowKey getKey() {
      Computation computation = current;
      return computation == null ? null : computation.key;
    }

    @Override
    public void handleReturn() {
      activeRuns.remove(this);
    }

    @Override
    public void handleTimeout() {
      activeRuns.remove(this);
      Computation computation = current;
      if (computation != null) {
        computation.hasTimedOut = true;
        computation.answerGets(FunctionFailures.describeTimeout(function.name()));
      }
    }
  }
}
