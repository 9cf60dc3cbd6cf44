package dev.pulsecache.bench.goodput;

import dev.pulsecache.bench.cluster.ThreadTimes.ThreadLoad;
import dev.pulsecache.bench.report.PeriodReport;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;

/** Names the resource that was saturated during a probe. */
final class Bottleneck {
  /** The id of the load generator among the processes. No service can have this name. */
  static final String GENERATOR_ID = "the load generator";

  /** Above this utilization, queueing dominates the tail latency. */
  private static final double SATURATED_SHARE = 0.85;

  private Bottleneck() {}

  static String describeBottleneck(
      PeriodReport figures,
      int serverCoreCount,
      Optional<ThreadLoad> busiestThread,
      Map<String, Double> maxPauseMsByProcess) {
    String saturated = "nothing";
    if (figures.serverCpuCores() >= SATURATED_SHARE * serverCoreCount) {
      saturated = "all server cores";
    } else if (busiestThread.isPresent() && busiestThread.get().busyShare() >= SATURATED_SHARE) {
      saturated = busiestThread.get().processId();
    }
    return String.format(
        Locale.ROOT,
        "saturated: %s (%.1f of %d cores busy%s%s; send delay p99 %.1f ms)",
        saturated,
        figures.serverCpuCores(),
        serverCoreCount,
        busiestThread
            .map(
                thread ->
                    "; thread %s of %s %d%% busy"
                        .formatted(
                            thread.threadName(),
                            thread.processId(),
                            Math.round(100 * thread.busyShare())))
            .orElse(""),
        maxPauseMsByProcess.entrySet().stream()
            .max(Map.Entry.comparingByValue())
            .map(
                pause ->
                    "; longest pause %d ms in %s"
                        .formatted(Math.round(pause.getValue()), pause.getKey()))
            .orElse(""),
        figures.sendDelayP99Ms());
  }
}
