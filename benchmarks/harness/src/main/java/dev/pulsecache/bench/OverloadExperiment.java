package dev.pulsecache.bench;

import dev.pulsecache.bench.fault.FaultInjector;
import dev.pulsecache.bench.report.GoodputResult;
import dev.pulsecache.bench.report.OverloadResult;
import dev.pulsecache.bench.report.PeriodReport;
import dev.pulsecache.workload.Fault;
import java.io.IOException;
import java.util.List;
import java.util.OptionalDouble;
import org.jspecify.annotations.Nullable;

/** Measures recovery from cold caches and behavior under overload, relative to a known goodput. */
record OverloadExperiment(ConstantLoadProber prober, FaultInjector injector) {
  private static final double COLD_CACHE_LOAD = 0.7;
  private static final int WARM_PERIOD_S = 5;
  private static final int RECOVERY_PERIOD_S = 40;

  /** The cluster has recovered once it meets the limits over a window of this length. */
  private static final int STABLE_WINDOW_S = 10;

  private static final int OVERLOAD_PERIOD_S = 20;

  OverloadResult runExperiment(GoodputResult.Probe goodput)
      throws IOException, InterruptedException {
    int dropS = prober.getNextStartS() + WARM_PERIOD_S;
    injector.scheduleFaults(
        List.of(new Fault(dropS, OptionalDouble.empty(), new Fault.Crash(), new Fault.AllCaches())),
        false);
    int endS =
        prober
            .runProbe(COLD_CACHE_LOAD * goodput.rateFactor(), WARM_PERIOD_S + RECOVERY_PERIOD_S)
            .endS();
    PeriodReport doubleLoad = prober.runProbe(2 * goodput.rateFactor(), OVERLOAD_PERIOD_S);
    return new OverloadResult(
        dropS,
        findRecoveryS(dropS, endS),
        doubleLoad,
        doubleLoad.achievedRps() / goodput.figures().offeredRps());
  }

  private @Nullable Integer findRecoveryS(int dropS, int endS) throws InterruptedException {
    for (int startS = dropS; startS + STABLE_WINDOW_S <= endS; startS++) {
      if (GoodputSearch.meetsLimits(
          prober.measurements().getPeriod(startS, startS + STABLE_WINDOW_S), true)) {
        return startS - dropS;
      }
    }
    return null;
  }
}
