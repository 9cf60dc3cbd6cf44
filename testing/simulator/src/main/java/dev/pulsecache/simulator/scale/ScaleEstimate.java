package dev.pulsecache.simulator.scale;

import dev.pulsecache.workload.Workload;

/**
 * The cost of one deployment. {@code handlerRuns}, {@code handlerCpuUs} and {@code remoteCalls} are
 * per request.
 *
 * @param linkCount the links that carry reads
 * @param callsSaved the share of handler runs that the caches avoid
 */
record ScaleEstimate(
    int linkCount,
    LeaseSimulation.Measurement leases,
    double handlerRuns,
    double handlerCpuUs,
    double remoteCalls,
    double callsSaved) {

  /**
   * Finds the links by an uncached replay of {@code workload}, and the hit rate by a cached replay
   * of {@code sample}, the same workload at a scale whose caches fit in memory. Only the first
   * stream is replayed, and the first two thirds of the requests warm the caches. The uncached
   * replay is as long as that warm-up.
   */
  static ScaleEstimate compute(
      Deployment deployment,
      int shardCount,
      Workload workload,
      Workload sample,
      long requestCount) {
    var uncached = new WorkloadReplay(deployment, shardCount, workload.streams().getFirst(), false);
    long uncachedCount = Math.ceilDiv(2 * requestCount, 3);
    uncached.runRequests(uncachedCount);
    LeaseSimulation.Measurement leases =
        new LeaseSimulation(deployment.getInstanceCount(), shardCount, uncached.heightMasksByLink)
            .measureSteadyState();

    var cached = new WorkloadReplay(deployment, shardCount, sample.streams().getFirst(), true);
    long measuredCount = Math.ceilDiv(requestCount, 3);
    cached.runRequests(requestCount - measuredCount);
    cached.runRequests(measuredCount);
    double handlerRuns = (double) cached.handlerRunCount / (double) measuredCount;
    return new ScaleEstimate(
        uncached.heightMasksByLink.size(),
        leases,
        handlerRuns,
        (double) cached.handlerCpuUs / (double) measuredCount,
        (double) cached.remoteCallCount / (double) measuredCount,
        1 - handlerRuns * (double) uncachedCount / (double) uncached.handlerRunCount);
  }
}
