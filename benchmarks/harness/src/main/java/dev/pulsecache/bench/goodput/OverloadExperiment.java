package dev.pulsecache.bench.goodput;

import dev.pulsecache.bench.fault.FaultInjector;
import dev.pulsecache.bench.goodput.StreamRates.FactorPoint;
import dev.pulsecache.bench.report.BenchReport;
import dev.pulsecache.bench.report.GoodputResult;
import dev.pulsecache.bench.report.OverloadResult;
import dev.pulsecache.bench.report.PeriodReport;
import dev.pulsecache.workload.Fault;
import dev.pulsecache.workload.Workload;
import java.io.IOException;
import java.util.List;
import java.util.OptionalDouble;
import org.jspecify.annotations.Nullable;

/** Measures recovery from cold caches and behavior under overload, relative to a known goodput. */
public record OverloadExperiment(ConstantLoadProber prober, FaultInjector injector) {
  /** The share of the goodput at which recovery from a fault is measured. */
  public static final double RECOVERY_LOAD = 0.7;

  private static final int WARM_PERIOD_S = 5;
  private static final int RECOVERY_PERIOD_S = 40;

  /** The cluster has recovered once it meets the limits over a window of this length. */
  private static final int STABLE_WINDOW_S = 10;

  private static final int OVERLOAD_PERIOD_S = 20;
  private static final double MIN_COLD_START_SUCCESS_SHARE = 0.9;

  public OverloadResult runExperiment(GoodputResult.Probe goodput)
      throws IOException, InterruptedException {
    int dropS = prober.getNextStartS() + WARM_PERIOD_S;
    injector.scheduleFaults(
        List.of(new Fault(dropS, OptionalDouble.empty(), new Fault.Crash(), new Fault.AllCaches())),
        false);
    int endS =
        prober
            .runProbe(RECOVERY_LOAD * goodput.rateFactor(), WARM_PERIOD_S + RECOVERY_PERIOD_S)
            .figures()
            .endS();
    PeriodReport doubleLoad =
        prober.runProbe(2 * goodput.rateFactor(), OVERLOAD_PERIOD_S).figures();
    return new OverloadResult(
        dropS,
        findRecoveryS(dropS, endS),
        doubleLoad,
        doubleLoad.achievedRps() / goodput.figures().offeredRps(),
        prober
            .measurements
            .load()
            .getWindow(doubleLoad.startS(), doubleLoad.endS())
            .getSuccessShareByEndpoint(),
        null);
  }

  /** Returns the traffic of a cold start, which needs a new cluster. */
  public static Workload createColdStart(Workload workload, GoodputResult.Probe goodput) {
    double factor = RECOVERY_LOAD * goodput.rateFactor();
    return workload
        .withStreams(
            StreamRates.followFactors(
                workload, new FactorPoint(0, factor), new FactorPoint(RECOVERY_PERIOD_S, factor)))
        .withPeriod(0, RECOVERY_PERIOD_S);
  }

  /** Summarizes a run of {@link #createColdStart}. */
  public static OverloadResult.ColdStart summarizeColdStart(BenchReport report) {
    Integer recoveryS = null;
    for (PeriodReport second : report.timeline().reversed()) {
      if (second.achievedRps() < MIN_COLD_START_SUCCESS_SHARE * second.offeredRps()) {
        break;
      }
      recoveryS = second.startS();
    }
    return new OverloadResult.ColdStart(
        recoveryS, report.scored(), report.successShareByEndpoint(), report.getVerdict());
  }

  private @Nullable Integer findRecoveryS(int dropS, int endS) {
    for (int startS = dropS; startS + STABLE_WINDOW_S <= endS; startS++) {
      if (Limits.LATENCY_AND_ERRORS.areMet(
          prober.measurements.getPeriod(startS, startS + STABLE_WINDOW_S))) {
        return startS - dropS;
      }
    }
    return null;
  }
}
