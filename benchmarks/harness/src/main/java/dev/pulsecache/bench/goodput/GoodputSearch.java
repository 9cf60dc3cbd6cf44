package dev.pulsecache.bench.goodput;

import dev.pulsecache.bench.report.GoodputResult;
import dev.pulsecache.bench.report.GoodputResult.Capacity;
import dev.pulsecache.bench.report.GoodputResult.Probe;
import dev.pulsecache.bench.report.PeriodReport;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the highest rates that meet the goodput limits, and the error limit alone, for 30 seconds.
 *
 * <p>A {@link Staircase} of short probes follows the capacity while the compilers and caches warm
 * up. Its last reversals give an estimate, from which full-length probes step up or down. The error
 * limit comes first, because the latency takes longer to settle. See journal/goodput-search.md.
 */
public final class GoodputSearch {
  /** Offers multiples of the workload's rate. */
  public interface Prober {
    /** Raises the rate from zero to a factor of 1 over {@code durationS}. */
    void runRamp(int durationS) throws IOException, InterruptedException;

    Measurement runProbe(double rateFactor, int durationS) throws IOException, InterruptedException;
  }

  /** The outcome of a probe; see {@link Probe}. */
  public record Measurement(PeriodReport figures, String bottleneck) {}

  private static final int PROBE_DURATION_S = 4;
  private static final int CONFIRMATION_DURATION_S = 30;
  private static final int REVERSAL_COUNT = 6;

  /** After the warm-up. */
  private static final int MAX_PROBE_COUNT = 30;

  private static final int MAX_CONFIRMATION_COUNT = 7;
  private static final double INITIAL_STEP = 0.25;
  private static final double ERROR_LIMIT_STEP = 0.1;
  private static final double FULL_LENGTH_STEP = 0.16;
  private static final double MIN_RATE_FACTOR = 1.0 / 32;
  private static final double MAX_QUEUE_DELAY_MS = 250;

  /** The p99 of equal full-length probes differs by about this ratio. */
  private static final double MARGINAL_LATENCY_RATIO = 1.3;

  private final Prober prober;
  private final int warmupS;
  private final Consumer<String> progressLog;
  private final List<Probe> probes = new ArrayList<>();

  public GoodputSearch(Prober prober, int warmupS, Consumer<String> progressLog) {
    this.prober = prober;
    this.warmupS = warmupS;
    this.progressLog = progressLog;
  }

  public GoodputResult findGoodput() throws IOException, InterruptedException {
    Staircase staircase = runWarmup(warmupS / 4);
    // Errors have a sharp threshold, so its first crossing in each direction locates it.
    double startFactor = staircase.getFactor() * (1 + INITIAL_STEP);
    findCapacity(new Staircase(startFactor, ERROR_LIMIT_STEP), Limits.ERRORS, 2);
    findCapacity(staircase, Limits.LATENCY_AND_ERRORS, REVERSAL_COUNT);
    Capacity goodput = describeCapacity(Limits.LATENCY_AND_ERRORS);
    Capacity errorLimit = describeCapacity(Limits.ERRORS);
    return new GoodputResult(
        goodput == null ? errorLimit : goodput,
        errorLimit,
        goodput != null,
        List.copyOf(probes),
        null);
  }

  /**
   * Finds the goodput alone and in a fixed time, with {@code probeCount} full-length probes after
   * the warm-up. Fewer probes give a coarser result, which is still a rate that held.
   */
  public GoodputResult findGoodput(int probeCount) throws IOException, InterruptedException {
    // Refusals of a cold cluster would lower the rate further than a few probes can raise it again.
    double estimate = runWarmup(warmupS / 2).getFactor();
    var staircase = new Staircase(estimate, FULL_LENGTH_STEP);
    for (int count = 0; count < probeCount; count++) {
      staircase.addOutcome(
          runProbe(staircase.getFactor(), CONFIRMATION_DURATION_S, Limits.LATENCY_AND_ERRORS)
              .passed());
    }
    return new GoodputResult(
        describeCapacity(Limits.LATENCY_AND_ERRORS), null, true, List.copyOf(probes), null);
  }

  /** Latency alone does not lower the rate below the workload's, which would slow the warm-up. */
  private Staircase runWarmup(int rampS) throws IOException, InterruptedException {
    prober.runRamp(rampS);
    var staircase = new Staircase(1, INITIAL_STEP);
    for (int timeS = rampS; timeS < warmupS && staircase.getFactor() > MIN_RATE_FACTOR; ) {
      Probe probe = runStep(staircase, Limits.LATENCY_AND_ERRORS);
      if (probe.passed() || probe.rateFactor() > 1 || !Limits.ERRORS.areMet(probe.figures())) {
        staircase.addOutcome(probe.passed());
      }
      timeS = probe.figures().endS();
    }
    staircase.endWarmup();
    return staircase;
  }

  /**
   * One pause can fail a short probe, so a failure on latency ends a fast increase only if it
   * repeats.
   */
  private Probe runStep(Staircase staircase, Limits limits)
      throws IOException, InterruptedException {
    Probe probe = runProbe(staircase.getFactor(), PROBE_DURATION_S, limits);
    return !probe.passed() && staircase.isIncreasing() && Limits.ERRORS.areMet(probe.figures())
        ? runProbe(staircase.getFactor(), PROBE_DURATION_S, limits)
        : probe;
  }

  private void findCapacity(Staircase staircase, Limits limits, int reversalCount)
      throws IOException, InterruptedException {
    for (int count = 0;
        count < MAX_PROBE_COUNT && staircase.getReversalCount() < reversalCount;
        count++) {
      if (staircase.getFactor() <= MIN_RATE_FACTOR) {
        return;
      }
      staircase.addOutcome(runStep(staircase, limits).passed());
    }
    confirmCapacity(staircase.estimateThreshold(reversalCount), limits);
  }

  /** Steps up or down from {@code estimate} until a pass and a failure bracket it, then bisects. */
  private void confirmCapacity(double estimate, Limits limits)
      throws IOException, InterruptedException {
    Probe best = null;
    double failedFactor = Double.POSITIVE_INFINITY;
    double factor = estimate;
    for (int count = 0; count < MAX_CONFIRMATION_COUNT && factor > MIN_RATE_FACTOR; count++) {
      Probe probe = runProbe(factor, CONFIRMATION_DURATION_S, limits);
      if (!probe.passed()
          && limits.listExceeded(probe.figures(), MARGINAL_LATENCY_RATIO).isEmpty()) {
        probe = runProbe(factor, CONFIRMATION_DURATION_S, limits);
      }
      if (probe.passed()) {
        best = probe;
      } else {
        failedFactor = factor;
      }
      // From the third step on, the estimate was evidently far off.
      double ratio = Math.pow(1 + Staircase.MIN_STEP, count < 2 ? 1 : 1 << (count - 1));
      if (best == null) {
        factor /= ratio;
      } else if (Double.isInfinite(failedFactor)) {
        factor *= ratio;
      } else if (failedFactor > best.rateFactor() * (1 + 1.5 * Staircase.MIN_STEP)) {
        factor = Math.sqrt(best.rateFactor() * failedFactor);
      } else {
        break;
      }
    }
  }

  /**
   * Returns the highest full-length probe within {@code limits}, explained by the last failure
   * above it, a full-length one if there is any.
   */
  private @Nullable Capacity describeCapacity(Limits limits) {
    Probe confirmation =
        probes.stream()
            .filter(
                probe ->
                    getDurationS(probe) == CONFIRMATION_DURATION_S
                        && limits.areMet(probe.figures()))
            .max(Comparator.comparingDouble(Probe::rateFactor))
            .orElse(null);
    if (confirmation == null) {
      return null;
    }
    return new Capacity(
        confirmation,
        probes.reversed().stream()
            .filter(probe -> probe.rateFactor() > confirmation.rateFactor())
            .filter(probe -> !limits.areMet(probe.figures()))
            .max(Comparator.comparingInt(GoodputSearch::getDurationS))
            .map(
                probe ->
                    String.format(
                        Locale.ROOT,
                        "%s at %,.0f requests/s; %s",
                        String.join(", ", limits.listExceeded(probe.figures())),
                        probe.figures().offeredRps(),
                        probe.bottleneck()))
            .orElse("the number of probes; repeat the search with a higher --rate-factor"));
  }

  private static int getDurationS(Probe probe) {
    return probe.figures().endS() - probe.figures().startS();
  }

  /** A short probe ends before a growing queue turns into timeouts. */
  private boolean hasQueue(PeriodReport figures) {
    return probes.stream()
        .filter(Probe::passed)
        .anyMatch(probe -> figures.readP50Ms() > probe.figures().readP50Ms() + MAX_QUEUE_DELAY_MS);
  }

  private Probe runProbe(double factor, int durationS, Limits limits)
      throws IOException, InterruptedException {
    Measurement measurement = prober.runProbe(factor, durationS);
    PeriodReport figures = measurement.figures;
    boolean hasPassed =
        limits.areMet(figures) && (durationS == CONFIRMATION_DURATION_S || !hasQueue(figures));
    probes.add(new Probe(factor, hasPassed, figures, measurement.bottleneck));
    progressLog.accept(
        "%4d s %2d s probe %s: %s"
            .formatted(
                figures.endS(),
                durationS,
                probes.getLast().passed() ? "passed" : "failed",
                figures.formatLine()));
    return probes.getLast();
  }
}
