package dev.pulsecache.runtime.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.api.Criticality;
import dev.pulsecache.protocol.ManualClock;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.manager.Manager;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import java.util.function.DoubleSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Admission in simulated time, in front of a callee that reports no congestion. */
class UnreportedQueueTest {
  private static final long MILLISECOND_NS = 1_000_000;
  private static final int TIMEOUT_MS = 5000;

  private record Completion(double dueMs, Runnable task) {}

  private final ManualClock clock = new ManualClock(0);
  private final AdmissionController admission = new AdmissionController(clock);
  private final Queue<Completion> completions =
      new PriorityQueue<>(Comparator.comparingDouble(Completion::dueMs));
  private final Random random = new Random(1);
  private long nowMs;
  private double poolFreeMs;
  private int successCount;
  private int refusalCount;
  private int timeoutCount;

  @ParameterizedTest
  @CsvSource({"200, 240", "200, 400", "200, 800", "20, 40", "2000, 5000"})
  void keepsThroughputAboveTheCapacityAndThenRecovers(int capacity, int rate) {
    offerLoad(capacity / 2, 5000, () -> enterPool(capacity));
    offerLoad(rate, 45_000, () -> enterPool(capacity));

    offerLoad(rate, 60_000, () -> enterPool(capacity));

    assertThat(timeoutCount).isZero();
    assertThat(successCount).isGreaterThan(capacity * 60 * 9 / 10);
    offerLoad(capacity / 2, 10_000, () -> enterPool(capacity));
    offerLoad(capacity / 2, 10_000, () -> enterPool(capacity));
    assertThat(refusalCount + timeoutCount).isZero();
  }

  @Test
  void refusesNothingWhenAHandlerBecomesSlowAtOnce() {
    offerLoad(200, 5000, () -> 50);

    offerLoad(200, 30_000, () -> 4000 + random.nextInt(100));

    assertThat(refusalCount).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {2000, 3000, 4500})
  void refusesNothingWhileALatencyGrowsWithoutTimeouts(int finalLatencyMs) {
    DoubleSupplier latencyMs = () -> Math.min(finalLatencyMs, 50 + (double) nowMs / 3);
    offerLoad(200, 65_000, latencyMs);

    assertThat(refusalCount).isZero();
  }

  @Test
  void refusesNothingOfSlowHandlersWithJitterOrInBursts() {
    offerLoad(10, 600_000, () -> random.nextInt(2500, 3500));
    assertThat(refusalCount).isZero();

    for (int burst = 0; burst < 20; burst++) {
      offerLoad(10_000, 10, () -> random.nextInt(600, 2400));
      assertThat(refusalCount).isZero();
      offerLoad(1, 4000, () -> random.nextInt(600, 2400));
      assertThat(refusalCount).isZero();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {50, 2000, 4500})
  void refusesNothingSoonAfterALatencyWithoutAQueueHasExceededTheTimeout(int finalLatencyMs) {
    offerLoad(200, 25_000, () -> 50 + (double) nowMs / 3);
    offerLoad(200, 25_000, () -> finalLatencyMs);

    offerLoad(200, 30_000, () -> finalLatencyMs);

    assertThat(refusalCount).isZero();
  }

  @Test
  void refusesNothingWhileEveryRequestTimesOutAtOnce() {
    offerLoad(200, 5000, () -> 50);

    offerLoad(200, 30_000, () -> 60_000);

    assertThat(refusalCount).isZero();
  }

  @Test
  void refusesNothingDuringAndAfterRepeatedStalls() {
    offerLoad(200, 60_000, () -> Math.max(5, 4000 - nowMs % 6000));

    assertThat(refusalCount).isZero();
  }

  /** Returns the latency in a queue that also serves the requests that have timed out. */
  private double enterPool(int capacityPerSecond) {
    poolFreeMs =
        Math.max(poolFreeMs, (double) nowMs)
            + random.nextDouble(0.5, 1.5) * 1000 / capacityPerSecond;
    return poolFreeMs - (double) nowMs;
  }

  /** Resets the counts, and offers requests that arrive at random. */
  private void offerLoad(int ratePerSecond, int durationMs, DoubleSupplier latencyMs) {
    successCount = 0;
    refusalCount = 0;
    timeoutCount = 0;
    double arrivalMs = (double) nowMs;
    for (int step = 0; step < durationMs; step++) {
      clock.nowNs = ++nowMs * MILLISECOND_NS;
      while (!completions.isEmpty() && completions.element().dueMs <= (double) nowMs) {
        completions.remove().task.run();
      }
      if (clock.nowNs % Manager.TICK_INTERVAL_NS == 0) {
        admission.tick(clock.nowNs);
      }
      while (arrivalMs < (double) nowMs) {
        offerRequest(latencyMs);
        arrivalMs += random.nextExponential() * 1000 / ratePerSecond;
      }
    }
  }

  private void offerRequest(DoubleSupplier latencyMs) {
    long deadlineMs = nowMs + TIMEOUT_MS;
    var request =
        new AdmissionController.Request() {
          @Override
          public void startWork(Permit permit) {
            double dueMs = (double) nowMs + latencyMs.getAsDouble();
            boolean isTimely = dueMs < (double) deadlineMs;
            completions.add(
                new Completion(
                    Math.min(dueMs, (double) deadlineMs),
                    () -> {
                      successCount += isTimely ? 1 : 0;
                      timeoutCount += isTimely ? 0 : 1;
                      permit.finishRequest(isTimely ? Status.OK : Status.OUTCOME_UNKNOWN);
                    }));
          }

          @Override
          public void refuseWork() {
            refusalCount++;
          }
        };
    EndpointQueue queue = admission.getQueue("front.get", Criticality.NORMAL);
    queue.announceRequest();
    queue.admitRequest(request, clock.nowNs, TIMEOUT_MS * MILLISECOND_NS);
  }
}
