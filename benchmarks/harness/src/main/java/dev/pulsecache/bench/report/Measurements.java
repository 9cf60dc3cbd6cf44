package dev.pulsecache.bench.report;

import dev.pulsecache.bench.cluster.ClusterSampler;
import dev.pulsecache.bench.cluster.ServerUsage;
import dev.pulsecache.bench.load.LoadStatistics;
import dev.pulsecache.checker.CheckReport;

/** The client-side and server-side measurements of a run. */
public record Measurements(LoadStatistics load, ClusterSampler servers) {
  /** Waits for the servers' sample at {@code endS}. */
  public PeriodReport getPeriod(int startS, int endS) throws InterruptedException {
    ServerUsage usage = servers.getUsage(startS, endS);
    long maxRevokedCount = 0;
    for (int second = startS; second < endS; second++) {
      maxRevokedCount =
          Math.max(maxRevokedCount, servers.getUsage(second, second + 1).revokedResultCount());
    }
    return PeriodReport.of(startS, endS, load.getWindow(startS, endS), usage, maxRevokedCount);
  }

  double getCallsSaved(CheckReport check, int startS, int endS) throws InterruptedException {
    long uncachedCount = check.countUncachedHandlerRuns(startS, endS);
    return uncachedCount == 0
        ? 0
        : 1 - (double) servers.getUsage(startS, endS).handlerRunCount() / uncachedCount;
  }
}
