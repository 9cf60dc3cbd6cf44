package dev.pulsecache.runtime.scheduler;

/** The scheduling state of one endpoint's handlers. */
public final class EndpointSchedule {
  final SliceProfile profile = new SliceProfile();
  final WorkerQueue workerQueue = new WorkerQueue(profile);

  /** Returns how long slices currently wait for a worker. Call it in every tick. */
  public long checkWorkerDelayNs() {
    return workerQueue.checkDelayNs();
  }
}
