package dev.pulsecache.store.term;

import dev.pulsecache.protocol.Clock;
import dev.pulsecache.runtime.NodeOptions;
import dev.pulsecache.runtime.scheduler.EndpointSchedule;
import dev.pulsecache.runtime.scheduler.HandlerScheduler;
import dev.pulsecache.runtime.scheduler.HandlerThread;
import dev.pulsecache.store.state.RowKey;
import dev.pulsecache.transport.IoLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs update and initial value functions as a service runs handlers: on the event loop while they
 * are short, and on worker threads otherwise. A run that exceeds the timeout is abandoned. Its
 * thread cannot be stopped, so until such runs return, the function is refused for their keys, or
 * for all keys if they are many. Event loop only.
 */
public final class FunctionRunner {
  /**
   * So many abandoned runs of one function make the replica unready, and disable it if they
   * compute.
   */
  public static final int MAX_ABANDONED_RUN_COUNT = 4;

  /** So many disable it even if they are blocked, and so take no CPU time. */
  public static final int MAX_BLOCKED_RUN_COUNT = 64;

  /** One run may be due to its argument, so a key is refused only after the second. */
  private static final int MAX_ABANDONED_RUNS_PER_KEY = 2;

  private static final Logger logger = LoggerFactory.getLogger(FunctionRunner.class);

  /** A longer gap between two ticks is a pause of the process, in which no function could run. */
  private static final long MAX_TICK_GAP_NS = 200_000_000;

  /** Code that calls such functions. Exactly one of the handlers follows, on the event loop. */
  public interface Task extends Runnable {
    /** Returns the function that is running, or else the next one. Thread-safe. */
    String getFunctionName();

    /** Returns the key of the call that is running, or null if none has begun. Thread-safe. */
    default @Nullable RowKey getKey() {
      return null;
    }

    void handleReturn();

    void handleTimeout();
  }

  private final IoLoop loop;
  private final Clock clock;
  private final HandlerScheduler scheduler;
  private final long timeoutNs;
  private final Map<String, FunctionState> functions = new ConcurrentHashMap<>();

  /** In the order of their deadlines. */
  private final SequencedSet<Run> activeRuns = new LinkedHashSet<>();

  private final Queue<Run> returnedRuns = new ArrayDeque<>();
  private long lastTickNs;
  private long unpausedNsAtLastTick;

  private static final class FunctionState {
    final EndpointSchedule schedule = new EndpointSchedule();
    final Set<Run> abandonedRuns = ConcurrentHashMap.newKeySet();

    boolean isDisabled() {
      return abandonedRuns.size() >= MAX_BLOCKED_RUN_COUNT
          || countRuns(run -> run.thread.isRunnable()) >= MAX_ABANDONED_RUN_COUNT;
    }

    long countRuns(Predicate<Run> filter) {
      return abandonedRuns.isEmpty() ? 0 : abandonedRuns.stream().filter(filter).count();
    }
  }

  private final class Run implements Runnable {
    final Task task;
    final HandlerThread thread;
    final long deadlineNs = getUnpausedNs(clock.getMonotonicNs()) + timeoutNs;
    @Nullable Error error;

    /** Set when the run is abandoned. */
    @Nullable RowKey key;

    Run(Task task) {
      this.task = task;
      String name = task.getFunctionName();
      this.thread =
          new HandlerThread(scheduler, getState(name).schedule, /* rank= */ 0, name, this);
    }

    @Override
    public void run() {
      try {
        task.run();
      } catch (Error e) {
        error = e;
      }
      try {
        loop.execute(() -> returnedRuns.add(this));
      } catch (RejectedExecutionException _) {
        // The replica has stopped, and has failed the task's writes.
      }
    }
  }

  public FunctionRunner(IoLoop loop, NodeOptions options, Duration timeout) {
    this.loop = loop;
    this.clock = options.clock();
    this.scheduler = new HandlerScheduler(loop, options.handlerCarrier());
    this.timeoutNs = timeout.toNanos();
    this.lastTickNs = clock.getMonotonicNs();
  }

  public void startTask(Task task) {
    var run = new Run(task);
    activeRuns.add(run);
    run.thread.start();
  }

  /** Thread-safe. */
  public boolean isDisabled(String functionName) {
    FunctionState function = functions.get(functionName);
    return function != null && function.isDisabled();
  }

  /** Returns whether the function must not be called for {@code key}. Thread-safe. */
  public boolean isRefused(String functionName, RowKey key) {
    FunctionState function = functions.get(functionName);
    return function != null
        && (function.isDisabled()
            || function.countRuns(run -> key.equals(run.key)) >= MAX_ABANDONED_RUNS_PER_KEY);
  }

  /** Returns whether abandoned runs call for a restart. Thread-safe. */
  public boolean hasStuckFunction() {
    return functions.values().stream()
        .anyMatch(function -> function.abandonedRuns.size() >= MAX_ABANDONED_RUN_COUNT);
  }

  /** Call it once per loop iteration. Throws the error that has ended a task, if any. */
  public void finishIteration() {
    scheduler.finishIteration();
    while (!returnedRuns.isEmpty()) {
      Run run = returnedRuns.remove();
      if (run.error != null) {
        throw run.error;
      } else if (activeRuns.remove(run)) {
        run.task.handleReturn();
      } else {
        functions.values().forEach(function -> function.abandonedRuns.remove(run));
      }
    }
  }

  public void tick() {
    for (FunctionState function : functions.values()) {
      var _ = function.schedule.checkWorkerDelayNs();
    }
    long nowNs = clock.getMonotonicNs();
    unpausedNsAtLastTick = getUnpausedNs(nowNs);
    lastTickNs = nowNs;
    while (!activeRuns.isEmpty() && unpausedNsAtLastTick >= activeRuns.getFirst().deadlineNs) {
      abandonRun(activeRuns.removeFirst());
    }
  }

  private long getUnpausedNs(long nowNs) {
    return unpausedNsAtLastTick + Math.min(nowNs - lastTickNs, MAX_TICK_GAP_NS);
  }

  private void abandonRun(Run run) {
    String name = run.task.getFunctionName();
    run.key = run.task.getKey();

    getState(name).abandonedRuns.add(run);
    var stack = new Throwable("the stack of the function");
    stack.setStackTrace(run.thread.getStackTrace());
    logger.error("The function {} has not returned within request_timeout", name, stack);
    if (isDisabled(name)) {
      logger.error(
          "This replica is not ready: it refuses the function {} until its runs return or it restarts",
          name);
    }
    run.task.handleTimeout();
  }

  private FunctionState getState(String functionName) {
    return functions.computeIfAbsent(functionName, _ -> new FunctionState());
  }
}
