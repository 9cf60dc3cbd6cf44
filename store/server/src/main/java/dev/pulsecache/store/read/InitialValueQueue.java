package dev.pulsecache.store.read;

import static java.util.Objects.requireNonNull;

import dev.pulsecache.protocol.Status;
import dev.pulsecache.runtime.InitialValueFunction;
import dev.pulsecache.store.client.StoreLimits;
import dev.pulsecache.store.state.RowKey;
import dev.pulsecache.store.state.WriteReply;
import dev.pulsecache.store.term.FunctionFailures;
import dev.pulsecache.store.term.FunctionRunner;
import dev.pulsecache.store.term.StoreContext;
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
    void setInitialValue(WriteReply answer, boolean isDeterministic);
  }

  private static final class Computation {
    final RowKey key;
    final long arrivalNs;
    final List<Get> gets = new ArrayList<>(1);
    boolean hasTimedOut;
    volatile boolean isStarted;

    /** The number of leading {@link #gets} that arrived before the function started. */
    int earlyGetCount;

    /** Published through {@link #finishedComputations}, like {@link #isDeterministic}. */
    @Nullable WriteReply answer;

    boolean isDeterministic = true;

    Computation(RowKey key, long arrivalNs) {
      this.key = key;
      this.arrivalNs = arrivalNs;
    }

    void answerGets(WriteReply reply) {
      for (Get get : gets) {
        get.setInitialValue(reply, isDeterministic);
        get.evaluateRead();
      }
      gets.clear();
      earlyGetCount = 0;
    }

    /** Removes the gets that may not share a value whose inputs can have changed before them. */
    List<Get> removeLateGets() {
      List<Get> lateGets = gets.subList(isDeterministic ? gets.size() : earlyGetCount, gets.size());
      List<Get> removedGets = List.copyOf(lateGets);
      lateGets.clear();
      return removedGets;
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
    boolean isNew = computation == null;
    if (computation == null) {
      computation = new Computation(key, context.clock().getMonotonicNs());
      computations.put(key, computation);
    }
    computation.gets.add(get);
    if (!computation.isStarted) {
      computation.earlyGetCount = computation.gets.size();
    }
    if (isNew) {
      pendingComputations.add(computation);
    }
    if (computation.hasTimedOut) {
      computation.answerGets(FunctionFailures.describeTimeout(function.getName()));
    }
  }

  /** Call it once per loop iteration. See {@link ReadQueue#runTimeSlice} for the parameter. */
  void runPendingWork(boolean isCongested) {
    if (computations.isEmpty()) {
      return;
    }
    for (Computation next; (next = finishedComputations.poll()) != null; ) {
      computations.remove(next.key);
      for (Get lateGet : next.removeLateGets()) {
        addGet(next.key, lateGet);
      }
      next.answerGets(requireNonNull(next.answer));
    }
    if (pendingComputations.isEmpty()) {
      return;
    }
    long nowNs = context.clock().getMonotonicNs();
    if (isCongested) {
      shedOverdueGets(nowNs);
    }
    if (context.functions().isDisabled(function.getName())) {
      for (Computation next; (next = pendingComputations.poll()) != null; ) {
        computations.remove(next.key);
        next.answerGets(FunctionFailures.describeDisabled(function.getName()));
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
        next.isStarted = true;
        next.answer = computeAnswer(next);
        finishedComputations.add(next);
        if (context.clock().getMonotonicNs() >= endNs) {
          return;
        }
      }
    }

    private WriteReply computeAnswer(Computation computation) {
      try {
        var result = function.computeCheckedValue(computation.key.bytes());
        byte[] value = result.bytes();
        computation.isDeterministic = result.isDeterministic();
        StoreLimits.checkSize("value length in bytes", value.length, StoreLimits.MAX_VALUE_BYTES);
        return new WriteReply(Status.OK, value);
      } catch (Throwable e) {
        return FunctionFailures.describeFailure(e);
      }
    }

    @Override
    public String getFunctionName() {
      return function.getName();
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
        computation.answerGets(FunctionFailures.describeTimeout(function.getName()));
      }
    }
  }
}
