package dev.pulsecache.runtime.scheduler;

import dev.pulsecache.transport.IoLoop;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the carrier of each slice of a handler's virtual thread.
 *
 * <p>A slice runs on the event loop, which saves two thread hand-offs, if the runtime itself
 * started or resumed the thread there, its endpoint's slices are short, and the iteration's time
 * budget is not used up. If it overruns, the loop moves to another thread. Every other slice runs
 * in its endpoint's {@link WorkerQueue}. A thread that is woken by a lock, a timer or I/O never
 * waits for the loop, so the loop cannot deadlock by blocking on the same lock.
 */
public final class HandlerScheduler {
  /** Limits the sum of the capped samples, which estimates CPU time. */
  private static final long ITERATION_BUDGET_NS = 5_000_000;

  /** Limits elapsed time too, because a handler that has just become slow looks descheduled. */
  private static final long ITERATION_TIMEOUT_NS = 20_000_000;

  final IoLoop loop;

  /** If not null, it runs every slice, and this class measures no time and uses no thread. */
  final @Nullable Executor fixedCarrier;

  private final LongAdder workerSliceCount = new LongAdder();

  // Confined to the event loop.
  private long usedBudgetNs;
  private long elapsedNs;
  private long sliceStartNs;
  private long inlineSliceCount;
  private long preemptedSliceCount;

  public HandlerScheduler(IoLoop loop, @Nullable Executor fixedCarrier) {
    this.loop = loop;
    this.fixedCarrier = fixedCarrier;
  }

  /** Renews the time budget. Call it once per loop iteration. */
  public void finishIteration() {
    usedBudgetNs = 0;
    elapsedNs = 0;
  }

  public long getInlineSliceCount() {
    return inlineSliceCount;
  }

  public long getWorkerSliceCount() {
    return workerSliceCount.sum();
  }

  public long getPreemptedSliceCount() {
    return preemptedSliceCount;
  }

  /** Returns whether a slice with this profile may run on the loop now. */
  boolean tryStartInlineSlice(SliceProfile profile) {
    sliceStartNs = System.nanoTime();
    return usedBudgetNs < ITERATION_BUDGET_NS
        && elapsedNs < ITERATION_TIMEOUT_NS
        && profile.isShort(sliceStartNs);
  }

  void finishInlineSlice(SliceProfile profile) {
    long durationNs = System.nanoTime() - sliceStartNs;
    usedBudgetNs += profile.recordSlice(durationNs);
    elapsedNs += durationNs;
    inlineSliceCount++;
  }

  void recordPreemption(SliceProfile profile) {
    profile.recordPreemption(System.nanoTime());
    preemptedSliceCount++;
  }

  void submitToWorker(Runnable continuation, EndpointSchedule schedule) {
    workerSliceCount.increment();
    schedule.workerQueue.addSlice(continuation);
  }
}
