package dev.pulsecache.bench.goodput;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.bench.cluster.ThreadTimes.ThreadLoad;
import dev.pulsecache.bench.report.GoodputResult;
import dev.pulsecache.bench.report.PeriodReport;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.DoubleBinaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.json.JsonMapper;

class GoodputSearchTest {
  private static final int WARMUP_S = 120;
  private static final JsonMapper MAPPER =
      JsonMapper.builder().disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES).build();

  /**
   * A cluster whose factor within the latency limits depends on the time and the probe's length.
   */
  private static final class SimulatedProber implements GoodputSearch.Prober {
    final DoubleBinaryOperator latencyCapacity;
    final double errorCapacity;
    int timeS;

    SimulatedProber(DoubleBinaryOperator latencyCapacity, double errorCapacity) {
      this.latencyCapacity = latencyCapacity;
      this.errorCapacity = errorCapacity;
    }

    @Override
    public void runRamp(int durationS) {
      timeS = durationS;
    }

    @Override
    public GoodputSearch.Measurement runProbe(double factor, int durationS) {
      timeS += 1 + durationS;
      return new GoodputSearch.Measurement(
          createFigures(
              Map.of(
                  "startS",
                  timeS - durationS,
                  "endS",
                  timeS,
                  "offeredRps",
                  1000 * factor,
                  "achievedRps",
                  1000 * factor,
                  "errorShare",
                  factor <= errorCapacity ? 0 : 0.1,
                  "readP99Ms",
                  factor <= latencyCapacity.applyAsDouble(timeS, durationS) ? 1 : 30)),
          "saturated: web-0");
    }

    GoodputResult findGoodput() throws Exception {
      return new GoodputSearch(this, WARMUP_S, _ -> {}).findGoodput();
    }
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.1, 1, 3.3, 40})
  void findsBothCapacitiesInUnderEightMinutes(double capacity) throws Exception {
    var prober = new SimulatedProber((_, _) -> capacity, 1.5 * capacity);
    GoodputResult result = prober.findGoodput();

    assertThat(result.goodput().confirmation().rateFactor()).isBetween(capacity / 1.051, capacity);
    assertThat(result.goodput().confirmation().figures())
        .matches(
            figures -> figures.endS() - figures.startS() == 30 && figures.startS() >= WARMUP_S);
    assertThat(result.goodput().limitedBy()).startsWith("read p99 30.00 > 25").endsWith("web-0");
    assertThat(result.errorLimit().confirmation().rateFactor())
        .isBetween(1.5 * capacity / 1.051, 1.5 * capacity);
    assertThat(result.errorLimit().limitedBy()).startsWith("errors 10.00 > 0.1%");
    assertThat(prober.timeS).isLessThan(480);
  }

  @ParameterizedTest
  @ValueSource(doubles = {1, 3.3, 12})
  void findsGoodputWithFixedNumberOfProbes(double capacity) throws Exception {
    var prober = new SimulatedProber((_, _) -> capacity, 1.5 * capacity);
    GoodputResult result = new GoodputSearch(prober, WARMUP_S, _ -> {}).findGoodput(5);

    assertThat(result.goodput().confirmation().rateFactor()).isBetween(capacity / 1.1, capacity);
    assertThat(result.errorLimit()).isNull();
    assertThat(prober.timeS).isLessThanOrEqualTo(WARMUP_S + 10 + 5 * 31);
  }

  @Test
  void followsCapacityThatRisesDuringTheWarmup() throws Exception {
    GoodputResult result =
        new SimulatedProber((timeS, _) -> timeS < 70 ? 0.1 : Math.min(8, timeS / 15), 20)
            .findGoodput();

    assertThat(result.goodput().confirmation().rateFactor()).isBetween(7.6, 8.0);
  }

  @Test
  void repeatsWithinTenPercentAlthoughShortProbesFailAtRandom() throws Exception {
    var factors = new DoubleSummaryStatistics();
    for (int seed = 0; seed < 20; seed++) {
      var random = new Random(seed);
      var prober =
          new SimulatedProber(
              (_, durationS) -> durationS < 30 && random.nextInt(5) == 0 ? 0 : 6, 9);
      factors.accept(prober.findGoodput().goodput().confirmation().rateFactor());
    }
    assertThat(factors.getMax() / factors.getMin()).isLessThan(1.1);
  }

  @Test
  void repeatsFullLengthProbeThatFailsMarginally() throws Exception {
    GoodputResult result = new SimulatedProber((_, _) -> 5, 9).findGoodput();

    assertThat(result.probes())
        .filteredOn(probe -> probe.figures().endS() - probe.figures().startS() == 30)
        .filteredOn(probe -> !probe.passed() && probe.figures().errorShare() == 0)
        .extracting(GoodputResult.Probe::rateFactor)
        .hasSize(2)
        .satisfies(factors -> assertThat(factors.getFirst()).isEqualTo(factors.getLast()));
  }

  @Test
  void stopsRisingWhenShortProbesQueueWithoutErrors() throws Exception {
    GoodputSearch.Prober prober =
        new GoodputSearch.Prober() {
          private int timeS;

          @Override
          public void runRamp(int durationS) {}

          @Override
          public GoodputSearch.Measurement runProbe(double factor, int durationS) {
            timeS += durationS;
            return new GoodputSearch.Measurement(
                createFigures(
                    Map.of(
                        "endS",
                        timeS,
                        "achievedRps",
                        1,
                        "readP50Ms",
                        factor > 3 ? 1000 : 1,
                        "errorShare",
                        factor > 3 && durationS == 30 ? 0.1 : 0)),
                "");
          }
        };

    assertThat(new GoodputSearch(prober, WARMUP_S, _ -> {}).findGoodput().probes())
        .allMatch(probe -> probe.rateFactor() < 4);
  }

  @Test
  void lowersRateThatOnlyShortProbesSustain() throws Exception {
    GoodputResult result =
        new SimulatedProber((_, durationS) -> durationS < 30 ? 5 : 4, 9).findGoodput();

    assertThat(result.goodput().confirmation().rateFactor()).isBetween(3.6, 4.0);
  }

  @Test
  void appliesOnlyTheErrorLimitIfNoRateMeetsTheLatencyLimits() throws Exception {
    GoodputResult result = new SimulatedProber((_, _) -> 0, 2).findGoodput();

    assertThat(result.latencyLimitsApplied()).isFalse();
    assertThat(result.goodput()).isEqualTo(result.errorLimit());
    assertThat(result.goodput().confirmation().rateFactor()).isBetween(1.9, 2.0);
  }

  @Test
  void reportsNoCapacityIfEveryRateFails() throws Exception {
    assertThat(new SimulatedProber((_, _) -> 0, 0).findGoodput().goodput()).isNull();
  }

  @ParameterizedTest
  @CsvSource({"23, 0.9, all server cores", "9, 0.97, gateway-1", "9, 0.5, nothing"})
  void namesTheSaturatedResource(double busyCores, double threadShare, String expected) {
    assertThat(
            Bottleneck.describeBottleneck(
                createFigures(Map.of("serverCpuCores", busyCores)),
                24,
                Optional.of(new ThreadLoad("gateway-1", "loop", threadShare)),
                Map.of("auth-0", 40.0, "gateway-1", 3.0)))
        .startsWith("saturated: " + expected)
        .contains("longest pause 40 ms in auth-0");
  }

  private static PeriodReport createFigures(Map<String, Number> fields) {
    var values = new HashMap<String, Object>(fields);
    values.put("errors", Map.of());
    return MAPPER.convertValue(values, PeriodReport.class);
  }
}
