package dev.pulsecache.bench.goodput;

import dev.pulsecache.bench.cluster.BenchCluster;
import dev.pulsecache.bench.cluster.CpuLayout;
import dev.pulsecache.bench.cluster.ThreadTimes;
import dev.pulsecache.bench.goodput.StreamRates.FactorPoint;
import dev.pulsecache.bench.load.LoadGenerator;
import dev.pulsecache.bench.load.RunClock;
import dev.pulsecache.bench.report.Measurements;
import dev.pulsecache.bench.report.PeriodReport;
import dev.pulsecache.workload.Workload;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;

/**
 * Runs the probes of a goodput search on one cluster. A probe starts when the previous one's
 * requests are complete, and its ramp and settling time are not measured.
 */
public final class ConstantLoadProber implements GoodputSearch.Prober {
  private static final double RAMP_S = 0.25;

  /** The settling time after an overload, which can cost leases and so cached results. */
  private static final int RECOVERY_S = 6;

  private static final double OVERLOAD_ERROR_SHARE = 0.01;

  final Measurements measurements;

  private final Workload workload;
  private final LoadGenerator generator;
  private final BenchCluster servers;
  private final CpuLayout cpus;
  private final RunClock clock;
  private boolean wasOverloaded;

  public ConstantLoadProber(
      Workload workload,
      LoadGenerator generator,
      Measurements measurements,
      BenchCluster servers,
      CpuLayout cpus,
      RunClock clock) {
    this.workload = workload;
    this.generator = generator;
    this.measurements = measurements;
    this.servers = servers;
    this.cpus = cpus;
    this.clock = clock;
  }

  @Override
  public void runRamp(int durationS) throws IOException, InterruptedException {
    offerLoad(1, 0, durationS, durationS);
  }

  /** Returns when the measurement of a probe would start, if it were run now. */
  int getNextStartS() {
    return (int) Math.ceil(clock.getTimeS() + 2 * RAMP_S) + (wasOverloaded ? RECOVERY_S : 0);
  }

  @Override
  public GoodputSearch.Measurement runProbe(double rateFactor, int durationS)
      throws IOException, InterruptedException {
    ThreadTimes startTimes = readThreadTimes();
    double rampStartS = clock.getTimeS();
    int startS = getNextStartS();
    int endS = startS + durationS;
    offerLoad(
        rateFactor, rampStartS, rampStartS + (wasOverloaded ? RECOVERY_S / 2.0 : RAMP_S), endS);
    ThreadTimes endTimes = readThreadTimes();
    PeriodReport figures = measurements.awaitPeriod(startS, endS);
    wasOverloaded = figures.errorShare() > OVERLOAD_ERROR_SHARE;
    return new GoodputSearch.Measurement(
        figures,
        Bottleneck.describeBottleneck(
            figures,
            cpus.serverCoreCount(),
            endTimes.findBusiestThread(startTimes),
            measurements.getMaxPauseMsByProcess(startS, endS)));
  }

  private ThreadTimes readThreadTimes() {
    Map<String, Long> pids = new HashMap<>();
    servers.findPids().forEach((process, pid) -> pids.put(process.id(), pid));
    pids.put(Bottleneck.GENERATOR_ID, ProcessHandle.current().pid());
    return new ThreadTimes(pids);
  }

  private void offerLoad(double rateFactor, double startS, double rampEndS, int endS)
      throws IOException, InterruptedException {
    generator.runStreams(
        StreamRates.followFactors(
            workload,
            new FactorPoint(startS, 0),
            new FactorPoint(rampEndS, rateFactor),
            new FactorPoint(endS, rateFactor)),
        endS);
    clock.sleepUntil(endS);
  }
}
