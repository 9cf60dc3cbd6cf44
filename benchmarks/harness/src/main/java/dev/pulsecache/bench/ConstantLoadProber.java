package dev.pulsecache.bench;

import dev.pulsecache.bench.load.LoadGenerator;
import dev.pulsecache.bench.load.RunClock;
import dev.pulsecache.bench.report.Measurements;
import dev.pulsecache.bench.report.PeriodReport;
import dev.pulsecache.workload.StreamSpec;
import dev.pulsecache.workload.StreamSpec.RatePoint;
import dev.pulsecache.workload.Workload;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Runs the probes of a goodput search on one cluster. Each stream runs at its highest rate; the
 * factor applies to the scaled streams, or to all if none is scaled. A probe starts when the
 * previous one's requests are complete, and its ramp and settling time are not measured.
 */
record ConstantLoadProber(
    Workload workload, LoadGenerator generator, Measurements measurements, RunClock clock)
    implements GoodputSearch.Prober {
  private static final int RAMP_S = 2;
  private static final int SETTLING_S = 2;

  /** The settling time after an overload, which can cost leases and so cached results. */
  private static final int RECOVERY_S = 10;

  /** Raises the rates from zero to a factor of 1 over the first three quarters of the warm-up. */
  void runWarmup() throws IOException, InterruptedException {
    offerLoad(1, 0, workload.warmupS() * 0.75, workload.warmupS());
  }

  /** Returns when the measurement of a probe would start, if it were run now. */
  int getNextStartS() {
    int nowS = (int) Math.round(clock.getTimeS());
    boolean wasOverloaded =
        measurements.load().getWindow(nowS - RECOVERY_S, nowS).getErrorShare() > 0.01;
    return nowS + RAMP_S + (wasOverloaded ? RECOVERY_S : SETTLING_S);
  }

  @Override
  public PeriodReport runProbe(double rateFactor, int durationS)
      throws IOException, InterruptedException {
    double rampStartS = clock.getTimeS();
    int startS = getNextStartS();
    offerLoad(rateFactor, rampStartS, rampStartS + RAMP_S, startS + durationS);
    return measurements.getPeriod(startS, startS + durationS);
  }

  private void offerLoad(double rateFactor, double startS, double rampEndS, int endS)
      throws IOException, InterruptedException {
    boolean hasScaledStream = workload.streams().stream().anyMatch(StreamSpec::isScaled);
    List<StreamSpec> streams = new ArrayList<>();
    for (StreamSpec stream : workload.streams()) {
      double rate =
          stream.rate().stream().mapToDouble(RatePoint::arrivalsPerSecond).max().orElseThrow();
      rate *= stream.isScaled() || !hasScaledStream ? rateFactor : 1;
      streams.add(
          stream.withRate(
              List.of(
                  new RatePoint(startS, 0),
                  new RatePoint(rampEndS, rate),
                  new RatePoint(endS, rate))));
    }
    generator.runStreams(streams, endS);
    clock.sleepUntil(endS);
  }
}
