package dev.pulsecache.runtime.admission;

/** An estimate of the work that one entry endpoint has caused recently. Event loop only. */
final class EndpointLoad {
  private static final double WORK_DECAY = 0.9;

  /** Lets the cost follow a handler that has become slower. It doubles in seven seconds. */
  private static final double COST_GROWTH = 1.01;

  /** The least latency of a successful request, which excludes queueing. 0 before the first. */
  private double costNs;

  private double requestCount;

  int slotCount;

  void recordStart() {
    requestCount++;
    slotCount++;
  }

  void recordSuccess(long latencyNs) {
    costNs = costNs == 0 ? (double) latencyNs : Math.min(costNs, (double) latencyNs);
  }

  long getCostNs() {
    return (long) costNs;
  }

  double getWorkNs() {
    return requestCount * costNs;
  }

  void finishInterval() {
    costNs *= requestCount >= 1 ? COST_GROWTH : 1;
    requestCount *= WORK_DECAY;
  }
}
