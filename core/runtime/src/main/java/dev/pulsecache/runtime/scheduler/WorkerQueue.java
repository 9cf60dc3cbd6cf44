package dev.pulsecache.runtime.scheduler;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.pulsecache.protocol.Frame;
import dev.pulsecache.transport.RankedQueue;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/**
 * Runs one endpoint's slices on worker threads, in the order of a {@link RankedQueue}. Thread-safe.
 *
 * <p>Endpoints share idle threads but no queue, so the operating system divides the cores among
 * them and none waits for another's slices. One endpoint uses one thread per core. A thread whose
 * slice runs long is not counted, up to a limit, so a few requests that never yield delay no
 * others.
 */
final class WorkerQueue {
  private static final int PARALLELISM = Runtime.getRuntime().availableProcessors();
  private static final int MAX_WORKER_COUNT = PARALLELISM + 16;
  private static final long LONG_SLICE_NS = 100_000_000;
  private static final long BACKLOG_PER_WORKER_NS = 400_000;
  private static final long MAX_SHARED_DELAY_NS = 1_000_000;
  private static final Executor THREADS =
      Executors.newCachedThreadPool(
          Thread.ofPlatform().name("pulse-worker-", 0).daemon().factory());

  private record Slice(Runnable continuation, long submitNs) {}

  private final SliceProfile profile;
  private final Executor executor;

  @GuardedBy("this")
  private final RankedQueue<Slice> slices = new RankedQueue<>();

  @GuardedBy("this")
  private final List<Worker> workers = new ArrayList<>();

  /** Lets the event loop skip the lock. */
  private volatile boolean hasSlices;

  WorkerQueue(SliceProfile profile) {
    this(profile, THREADS);
  }

  WorkerQueue(SliceProfile profile, Executor executor) {
    this.executor = executor;
    this.profile = profile;
  }

  void addSlice(Runnable continuation, int rank) {
    long nowNs = System.nanoTime();
    Worker worker;
    synchronized (this) {
      slices.add(new Slice(continuation, nowNs), rank);
      hasSlices = true;
      worker = addWorkerIfAllowed(nowNs);
    }
    if (worker != null) {
      startWorker(worker);
    }
  }

  /** Replaces a worker whose slice runs long, and returns how long the oldest slice has waited. */
  long checkDelayNs() {
    if (!hasSlices) {
      return 0;
    }
    long nowNs = System.nanoTime();
    Worker worker;
    long delayNs;
    synchronized (this) {
      delayNs = getMaxDelayNs(nowNs);
      worker = addWorkerIfAllowed(nowNs);
    }
    if (worker != null) {
      startWorker(worker);
    }
    return delayNs;
  }

  /** Returns how long the oldest slice of {@code rank} has waited. */
  synchronized long getDelayNs(int rank) {
    return getDelayNs(rank, System.nanoTime());
  }

  @GuardedBy("this")
  private long getDelayNs(int rank, long nowNs) {
    Slice oldest = slices.peek(rank);
    return oldest == null ? 0 : nowNs - oldest.submitNs;
  }

  @GuardedBy("this")
  private long getMaxDelayNs(long nowNs) {
    long delayNs = 0;
    for (int rank = 0; rank <= Frame.Request.MAX_CRITICALITY_RANK; rank++) {
      delayNs = Math.max(delayNs, getDelayNs(rank, nowNs));
    }
    return delayNs;
  }

  private void startWorker(Worker worker) {
    try {
      executor.execute(worker);
    } catch (OutOfMemoryError _) {
      // The process is at its thread limit. The next checkDelayNs retries.
      synchronized (this) {
        workers.remove(worker);
      }
    }
  }

  @GuardedBy("this")
  private @Nullable Worker addWorkerIfAllowed(long nowNs) {
    if (slices.isEmpty()
        || areWorkersSufficient(nowNs)
        || workers.size() >= MAX_WORKER_COUNT
        || (workers.size() >= PARALLELISM && countActiveWorkers(nowNs) >= PARALLELISM)) {
      return null;
    }
    var worker = new Worker(nowNs);
    workers.add(worker);
    return worker;
  }

  /** Waking a thread costs more than a short slice, so those share a worker. */
  @GuardedBy("this")
  private boolean areWorkersSufficient(long nowNs) {
    return getMaxDelayNs(nowNs) < MAX_SHARED_DELAY_NS
        && (long) profile.getMeanNs() * slices.size()
            < BACKLOG_PER_WORKER_NS * countActiveWorkers(nowNs);
  }

  @GuardedBy("this")
  private int countActiveWorkers(long nowNs) {
    int count = 0;
    for (Worker worker : workers) {
      count += nowNs - worker.sliceStartNs < LONG_SLICE_NS ? 1 : 0;
    }
    return count;
  }

  /** Returns the next slice, or removes {@code worker} and returns null. */
  private synchronized @Nullable Slice takeSlice(Worker worker, long nowNs) {
    worker.sliceStartNs = nowNs;
    boolean isSurplus = workers.size() > PARALLELISM && countActiveWorkers(nowNs) > PARALLELISM;
    Slice slice = isSurplus || slices.isEmpty() ? null : slices.remove();
    hasSlices = !slices.isEmpty();
    if (slice == null) {
      workers.remove(worker);
    }
    return slice;
  }

  private final class Worker implements Runnable {
    /** Guarded by the queue's lock. */
    long sliceStartNs;

    Worker(long nowNs) {
      this.sliceStartNs = nowNs;
    }

    @Override
    public void run() {
      var timer = new SliceTimer();
      long startNs = System.nanoTime();
      for (Slice slice = takeSlice(this, startNs);
          slice != null;
          slice = takeSlice(this, startNs)) {
        timer.startSlice(profile, startNs);
        slice.continuation.run();
        long endNs = System.nanoTime();
        timer.finishSlice(profile, endNs);
        startNs = endNs;
      }
    }
  }
}
