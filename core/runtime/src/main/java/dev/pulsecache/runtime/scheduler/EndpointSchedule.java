package dev.pulsecache.runtime.scheduler;

import java.util.concurrent.atomic.AtomicBoolean;

/** The scheduling state of one endpoint's handlers. */
public final class EndpointSchedule {
  final SliceProfile profile = new SliceProfile();
  final WorkerQueue workerQueue = new WorkerQueue(profile);

  /** Whether another thread has used the context of any run. */
  final AtomicBoolean usesTasks = new AtomicBoolean();

  /** Returns how long slices currently wait for a worker. Call it in every tick. */
  public long checkWorkerDelayNs() {
    return workerQueue.checkDelayNs();
  }
}
