package dev.pulsecache.spring.tracking;

import dev.pulsecache.spring.keys.Identity;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Delayed;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A task or a new thread that runs in the {@link TrackingScope} of its submitter. Thread-safe.
 *
 * <p>The JDK's executors get the original task, since they may compare, remove or cast it. It is
 * registered by identity when it is submitted, and looked up when it starts. A task whose start or
 * end is not observed stays unfinished, which prevents the save.
 */
public final class ScopedTask {
  private static final Map<Identity, ScopedTask> queuedTasks = new ConcurrentHashMap<>();

  final TrackingScope scope;

  /**
   * Whether the task is known to work only for its submitter. One that the agent found may be an
   * event loop or a queue's consumer that the submitter happened to start.
   */
  final boolean isExclusive;

  private final Identity identity;
  private volatile boolean hasStarted;

  private ScopedTask(TrackingScope scope, Identity identity, boolean isExclusive) {
    this.scope = scope;
    this.identity = identity;
    this.isExclusive = isExclusive;
  }

  /** Returns a task that runs {@code body} in the current thread's scope, if that is known. */
  public static Runnable wrapTask(Runnable body) {
    ThreadState state = ThreadState.find();
    return state == null || state.isUnattributed() ? body : wrapTask(state.scope, body);
  }

  public static Runnable wrapTask(TrackingScope scope, Runnable body) {
    var task = new ScopedTask(scope, new Identity(body), /* isExclusive= */ true);
    scope.addTask(task);
    return () -> {
      task.start();
      try {
        body.run();
      } finally {
        finishTask(task.identity);
      }
    };
  }

  /** Takes the arguments of a {@code Hook}. */
  private static Identity identifyTask(@Nullable Object receiver, @Nullable Object argument) {
    return new Identity(receiver instanceof Executor ? argument : receiver);
  }

  static void handleSubmission(@Nullable Object receiver, @Nullable Object argument) {
    ThreadState state = isExcluded(receiver, argument) ? null : ThreadState.find();
    if (state == null || !state.propagatesScope()) {
      return;
    }
    long nowNs = System.nanoTime();
    long delayNs = argument instanceof Delayed timer ? timer.getDelay(TimeUnit.NANOSECONDS) : 0;
    if (delayNs > 0) {
      if (state.scope.findContext() != null && CallerClassifier.isCalledByApplication()) {
        state.scope.recordTimer(nowNs, delayNs);
      }
      return;
    }
    if (state.callUnobserved(CallerClassifier::isCalledByUnknownExecutor)) {
      state.scope.recordUnknownExecutor();
    }
    var task = new ScopedTask(state.scope, identifyTask(receiver, argument), false);
    ScopedTask other = queuedTasks.putIfAbsent(task.identity, task);
    if (!task.scope.addTask(task)) {
      task.unregister();
    }
    if (other != null) { // The two executions of this object cannot be told apart.
      task.scope.markUncacheable(MissCause.UNTRACKED_THREAD);
      other.scope.markUncacheable(MissCause.UNTRACKED_THREAD);
    }
  }

  /** Matches a pool's new worker, a delegating overload, and a virtual thread's scheduling. */
  private static boolean isExcluded(@Nullable Object receiver, @Nullable Object argument) {
    if (receiver instanceof Thread thread) {
      return argument == null
          ? thread.isVirtual()
          : argument.getClass().getName().equals("jdk.internal.vm.SharedThreadContainer");
    }
    return receiver instanceof ForkJoinPool pool
        && pool.getFactory().getClass().getName().startsWith("java.lang.VirtualThread");
  }

  static boolean isQueued(@Nullable Object task) {
    return queuedTasks.containsKey(new Identity(task));
  }

  static void handleStart(@Nullable Object receiver, @Nullable Object argument) {
    Identity identity = identifyTask(receiver, argument);
    // Only get() never blocks, as the carriers of virtual threads require.
    ScopedTask task = queuedTasks.isEmpty() ? null : queuedTasks.get(identity);
    if (task != null && queuedTasks.remove(identity, task)) {
      task.start();
    }
  }

  private void start() {
    hasStarted = true;
    ThreadState state = ThreadState.find();
    if (state != null && state.task == null && state.scope.equals(scope)) {
      scope.removeTask(this); // The method's own thread runs it.
    } else {
      ThreadState.startTask(this);
    }
  }

  static void handleEnd(@Nullable Object receiver, @Nullable Object argument) {
    finishTask(identifyTask(receiver, argument));
  }

  private static void finishTask(Identity identity) {
    ThreadState state = ThreadState.find();
    if (state != null && state.task != null && state.task.identity.equals(identity)) {
      if (identity.value() instanceof Future<?> future && future.isCancelled()) {
        state.task.scope.markUncacheable(MissCause.createFallback("cancelled a task"));
      }
      state.task.scope.removeTask(state.task);
      state.close();
    }
  }

  /** A future counts as finished once it has its result. */
  boolean isUnfinished() {
    return !(hasStarted
        && identity.value() instanceof Future<?> future
        && future.isDone()
        && !future.isCancelled());
  }

  /** After this, the task starts without a scope. */
  void unregister() {
    queuedTasks.remove(identity, this);
  }
}
