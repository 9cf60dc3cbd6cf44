package dev.pulsecache.bench.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.pulsecache.workload.StreamSpec;
import dev.pulsecache.workload.StreamSpec.Arrival;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ArrivalScheduleTest {
  @Test
  void evenArrivalsStartWithEachBurst() {
    assertThat(listArrivals(Arrival.EVEN, 100, 1, 2, 2.25, 2, 2.25, 0, 5, 0, 5, 1, 7, 1))
        .containsExactly(1.0, 1.5, 2.0, 5.0, 6.0);
  }

  @Test
  void evenArrivalsFollowARampUntilTheRunEnds() {
    assertThat(listArrivals(Arrival.EVEN, 3, 0, 0, 10, 20)).hasSize(9).contains(0.0, 1.0, 2.0);
  }

  @Test
  void poissonArrivalsHaveExponentialGaps() {
    List<Double> times = listArrivals(Arrival.POISSON, 100, 0, 1000, 100, 1000);
    long longGapCount =
        IntStream.range(1, times.size())
            .filter(index -> times.get(index) - times.get(index - 1) > 0.001)
            .count();

    assertThat(times.size()).isCloseTo(100_000, within(1500));
    assertThat((double) longGapCount / times.size()).isCloseTo(Math.exp(-1), within(0.01));
  }

  /** {@code points} alternates between seconds and rates. */
  private static List<Double> listArrivals(Arrival arrival, double endS, double... points) {
    var schedule = new ArrivalSchedule(arrival, 1);
    schedule.appendRate(
        IntStream.range(0, points.length / 2)
            .mapToObj(index -> new StreamSpec.RatePoint(points[2 * index], points[2 * index + 1]))
            .toList(),
        endS);
    List<Double> times = new ArrayList<>();
    for (; schedule.hasArrival(); schedule.removeArrival()) {
      times.add(schedule.getDueS());
    }
    return times;
  }
}
