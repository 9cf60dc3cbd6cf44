package dev.pulsecache.bench.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.bench.load.RunClock;
import dev.pulsecache.bench.process.Metric;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class UsageLogTest {
  private final UsageLog log = new UsageLog();

  @Test
  void spreadsTheWorkOfMissedSamplesOverTheirSeconds() {
    addSample("a", 1, 0, Metric.HANDLER_RUNS, 5000);
    addSample("a", 1, 1, Metric.HANDLER_RUNS, 5010);
    addSample("a", 1, 4, Metric.HANDLER_RUNS, 5070);
    addSample("a", 1, 4, Metric.HANDLER_RUNS, 5070);

    assertThat(listSeconds(Metric.HANDLER_RUNS)).containsExactly(10.0, 20.0, 20.0, 20.0);
  }

  @Test
  void countsRestartedProcessFromZero() {
    addSample("a", 1, 0, Metric.HANDLER_RUNS, 100);
    addSample("a", 2, 3, Metric.HANDLER_RUNS, 7);
    addSample("a", 2, 4, Metric.HANDLER_RUNS, 9);

    assertThat(listSeconds(Metric.HANDLER_RUNS)).containsExactly(0.0, 0.0, 7.0, 2.0);
  }

  @Test
  void sumsLinksButNotPeaksOverProcesses() {
    for (int timeS = 1; timeS <= 2; timeS++) {
      for (String id : List.of("a", "b")) {
        log.addSample(
            new Sample(
                id,
                1,
                timeS * RunClock.SECOND_NS,
                Map.of(Metric.LINKS, 10L * timeS, Metric.RESULT_BYTES, 10L * timeS)));
      }
    }

    assertThat(log.getUsage(0, 2).getValue(Metric.LINKS)).isEqualTo(40);
    assertThat(log.getUsage(0, 2).getValue(Metric.RESULT_BYTES)).isEqualTo(20);
  }

  private void addSample(String id, long pid, int timeS, Metric metric, long value) {
    log.addSample(new Sample(id, pid, timeS * RunClock.SECOND_NS, Map.of(metric, value)));
  }

  private List<Double> listSeconds(Metric metric) {
    return IntStream.range(0, 4)
        .mapToObj(second -> log.getUsage(second, second + 1).getValue(metric))
        .toList();
  }
}
