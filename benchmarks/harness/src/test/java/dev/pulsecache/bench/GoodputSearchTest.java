package dev.pulsecache.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.bench.report.GoodputResult;
import dev.pulsecache.bench.report.PeriodReport;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GoodputSearchTest {
  @ParameterizedTest
  @ValueSource(doubles = {0.1, 1, 3.3, 40})
  void convergesJustBelowTheCapacity(double capacity) throws Exception {
    GoodputResult result =
        findGoodput((factor, durationS) -> createFigures(durationS, factor <= capacity, true));

    assertThat(result.confirmed()).isTrue();
    assertThat(result.probes().getLast().figures().endS()).isEqualTo(30);
    assertThat(result.probes().getLast().rateFactor()).isBetween(capacity / 1.07, capacity);
  }

  @Test
  void oneTransientFailureDoesNotBoundTheResult() throws Exception {
    var probeCount = new AtomicInteger();
    GoodputResult result =
        findGoodput(
            (factor, durationS) ->
                createFigures(durationS, probeCount.incrementAndGet() != 2 && factor <= 10, true));

    assertThat(result.probes().getLast().rateFactor()).isBetween(9.0, 10.0);
  }

  @Test
  void failuresDuringWarmupDoNotExhaustTheProbes() throws Exception {
    var probeCount = new AtomicInteger();
    GoodputResult result =
        findGoodput(
            (factor, durationS) ->
                createFigures(durationS, probeCount.incrementAndGet() > 4 && factor <= 2, true));

    assertThat(result.probes().getLast().rateFactor()).isBetween(1.8, 2.0);
  }

  @Test
  void confirmationLowersARateThatOnlyShortProbesSustain() throws Exception {
    GoodputResult result =
        findGoodput(
            (factor, durationS) ->
                createFigures(durationS, factor <= (durationS < 30 ? 5 : 4), true));

    assertThat(result.confirmed()).isTrue();
    assertThat(result.probes().getLast().rateFactor()).isBetween(3.3, 4.0);
  }

  @Test
  void appliesOnlyTheErrorLimitIfNoRateMeetsTheLatencyLimits() throws Exception {
    GoodputResult result =
        findGoodput((factor, durationS) -> createFigures(durationS, false, factor <= 2));

    assertThat(result.latencyLimitsApplied()).isFalse();
    assertThat(result.probes().getLast().rateFactor()).isBetween(1.8, 2.0);
  }

  private static GoodputResult findGoodput(GoodputSearch.Prober prober) throws Exception {
    return new GoodputSearch(prober, _ -> {}).findGoodput();
  }

  private static PeriodReport createFigures(int durationS, boolean isFast, boolean isErrorFree) {
    return new PeriodReport(
        0,
        durationS,
        1,
        1,
        isErrorFree ? 0 : 0.1,
        0,
        isFast ? 1 : 6,
        0,
        0,
        0,
        0,
        0,
        0,
        0,
        0,
        0,
        0,
        0,
        0,
        0,
        Map.of());
  }
}
