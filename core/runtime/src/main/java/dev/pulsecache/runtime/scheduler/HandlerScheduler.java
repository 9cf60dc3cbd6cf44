package dev.pulsecache.runtime.scheduler;

import static java.util.Objects.requireNonNull;

import dev.pulsecache.transport.IoLoop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the carrier of each slice of a handler's virtual thread.
 *
 * <p>A slice runs on the event loop, which saves two thread hand-offs, if the runtime itself
 * started or resumed the thread there, its endpoint's slices are short, and the iteration's time
 * budget is not used up. Every other slice runs on the JDK's carrier pool. One instance therefore
 * still uses all cores, and control frames wait for at most one budget. A thread that is woken by a
 * lock, a timer or I/O never waits for the loop, so the loop cannot deadlock by blocking on the
 * same lock.
 */
public final class HandlerScheduler {
  /** Limits the sum of the capped samples, which estimates CPU time. */
  private static final long ITERATION_BUDGET_NS = 5_000_000;

  /** Limits elapsed time too, because a handler that has just become slow looks preempted. */
  private static final long ITERATION_TIMEOUT_NS = 20_000_000;

  final IoLoop loop;

  /** If not null, it runs every slice, and this class measures no time and uses no thread. */
  final @Nullable Executor fixedCarrier;

  private final AtomicInteger workerQueueLength = new AtomicInteger();
  private final LongAdder workerSliceCount = new LongAdder();
  private volatile long lastWorkerDelayNs;

  // Confined to the event loop.
  private final Queue<HandlerThread> inlineQueue = new ArrayDeque<>();
  private final Runnable inlineTask = this::runInlineQueue;
  private long usedBudgetNs;
  private long elapsedNs;
  private long inlineSliceCount;

  public HandlerScheduler(IoLoop loop, @Nullable Executor fixedCarrier) {
    this.fixedCarrier = fixedCarrier;
    this.loop = loop;
  }

  /** Renews the time budget. Call it once per loop iteration. */
  public void finishIteration() {
    usedBudgetNs = 0;
    elapsedNs = 0;
  }

  /** Returns how long slices currently wait for a worker. */
  public long getWorkerDelayNs() {
    return workerQueueLength.get() == 0 ? 0 : lastWorkerDelayNs;
  }

  public long getInlineSliceCount() {
    return inlineSliceCount;
  }

  public long getWorkerSliceCount() {
    return workerSliceCount.sum();
  }

  void enqueueInline(HandlerThread thread) {
    if (inlineQueue.isEmpty()) {
      loop.execute(inlineTask);
    }
    inlineQueue.add(thread);
  }

  private void runInlineQueue() {
    long startNs = System.nanoTime();
    while (!inlineQueue.isEmpty()) {
      HandlerThread thread = inlineQueue.remove();
      Runnable continuation = requireNonNull(thread.continuation);
      if (usedBudgetNs < ITERATION_BUDGET_NS
          && elapsedNs < ITERATION_TIMEOUT_NS
          && thread.profile.isShort(startNs)) {
        continuation.run();
        long endNs = System.nanoTime();
        usedBudgetNs += thread.profile.recordInlineSlice(startNs, endNs);
        inlineSliceCount++;
        elapsedNs += endNs - startNs;
        startNs = endNs;
      } else {
        submitToWorker(continuation, thread.profile);
      }
    }
  }

  void submitToWorker(Runnable continuation, SliceProfile profile) {
    long submitNs = System.nanoTime();
    workerQueueLength.incrementAndGet();
    VirtualThreads.getDefaultScheduler()
        .execute(
            () -> {
              long startNs = System.nanoTime();
              lastWorkerDelayNs = startNs - submitNs;
              workerQueueLength.decrementAndGet();
              workerSliceCount.increment();
              continuation.run();
              profile.recordSlice(System.nanoTime() - startNs);
            });
  }
}
