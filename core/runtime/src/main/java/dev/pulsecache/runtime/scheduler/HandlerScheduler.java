package dev.pulsecache.runtime.scheduler;

import dev.pulsecache.protocol.Frame;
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
 * waits for the loop, so the loop cannot deadlock by blocking on the same lock. Both queues are
 * ordered by criticality rank.
 */
public final class HandlerScheduler {
  private static final int ITERATION_BUDGET_NS = 5_000_000;

  /** A loop that has its core for less of the time shows that no other core is free either. */
  private static final double MIN_ACTIVE_SHARE = 0.8;

  final IoLoop loop;

  /** If not null, it runs every slice, and this class measures no time and uses no thread. */
  final @Nullable Executor fixedCarrier;

  private final LongAdder workerSliceCount = new LongAdder();

  // Confined to the event loop.
  private long usedBudgetNs;
  private final SliceTimer timer = new SliceTimer();
  private @Nullable ThreadStopwatch budgetStopwatch;
  private boolean isBudgetExhausted;
  private final int[] waitingSliceCountsByRank = new int[Frame.Request.MAX_CRITICALITY_RANK + 1];
  private final long[] lastWaitsNsByRank = new long[waitingSliceCountsByRank.length];
  private long inlineSliceCount;
  private long preemptedSliceCount;

  public HandlerScheduler(IoLoop loop, @Nullable Executor fixedCarrier) {
    this.loop = loop;
    this.fixedCarrier = fixedCarrier;
  }

  /** Renews the time budget. Call it once per loop iteration. */
  public void finishIteration() {
    usedBudgetNs = 0;
    budgetStopwatch = null;
    isBudgetExhausted = false;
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

  /**
   * Returns the longest current wait of any rank's slices for the event loop. The loop runs its
   * timers between slices, so they stay on time however long this queue is.
   */
  public long getLoopDelayNs() {
    long delayNs = 0;
    for (long waitNs : lastWaitsNsByRank) {
      delayNs = Math.max(delayNs, waitNs);
    }
    return delayNs;
  }

  /** Returns how long slices of {@code rank} currently wait for the event loop or a worker. */
  public long getDelayNs(EndpointSchedule schedule, int rank) {
    return Math.max(lastWaitsNsByRank[rank], schedule.workerQueue.getDelayNs(rank));
  }

  void submitToLoop(HandlerThread thread) {
    waitingSliceCountsByRank[thread.getRank()]++;
    loop.executePreemptibly(thread);
  }

  /** Takes a slice of {@link #submitToLoop}, and returns whether it may run on the loop now. */
  boolean tryStartInlineSlice(SliceProfile profile, int rank, long submitNs) {
    long nowNs = System.nanoTime();
    lastWaitsNsByRank[rank] = --waitingSliceCountsByRank[rank] == 0 ? 0 : nowNs - submitNs;
    if (isBudgetExhausted || !profile.isShort(nowNs)) {
      return false;
    }
    timer.startSlice(profile, nowNs);
    return true;
  }

  /** The stopwatch starts late, so that a short iteration makes no system call for it. */
  void finishInlineSlice(SliceProfile profile) {
    inlineSliceCount++;
    usedBudgetNs += timer.finishSlice(profile, System.nanoTime());
    if (budgetStopwatch == null) {
      if (usedBudgetNs >= ITERATION_BUDGET_NS / 4) {
        budgetStopwatch = new ThreadStopwatch();
      }
    } else if (usedBudgetNs >= ITERATION_BUDGET_NS) {
      isBudgetExhausted =
          (double) budgetStopwatch.measureActiveNs()
              >= MIN_ACTIVE_SHARE * (double) budgetStopwatch.getElapsedNs();
      usedBudgetNs = 0;
    }
  }

  void recordPreemption(SliceProfile profile) {
    profile.recordPreemption(System.nanoTime());
    preemptedSliceCount++;
    budgetStopwatch = null; // It belongs to the previous thread.
  }

  void submitToWorker(Runnable continuation, EndpointSchedule schedule, int rank) {
    workerSliceCount.increment();
    schedule.workerQueue.addSlice(continuation, rank);
  }
}
