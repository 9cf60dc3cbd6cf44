package dev.pulsecache.runtime.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.api.Criticality;
import dev.pulsecache.protocol.ManualClock;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.manager.Manager;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Offers each endpoint a steady rate in simulated time, against scripted downstream behavior. */
class AdmissionControllerTest {
  private static final long MILLISECOND_NS = 1_000_000;
  private static final int NO_QUEUE = -1;
  private static final int REQUESTS_PER_MILLISECOND = 4;

  private record Behavior(long latencyMs, int sourceId, Status status) {
    Behavior(long latencyMs, int sourceId) {
      this(latencyMs, sourceId, Status.OK);
    }
  }

  private record Completion(Permit permit, long dueNs, Status status) {}

  private final ManualClock clock = new ManualClock(0);
  private final String first = "front.first";
  private final String second = "front.second";
  private final List<Completion> completions = new ArrayList<>();
  private final Map<String, Integer> refusalCounts = new HashMap<>();
  private Function<String, Behavior> downstream = _ -> new Behavior(2, NO_QUEUE);
  private int startCount;
  private final AdmissionController admission = new AdmissionController(clock);

  @Test
  void ignoresLatencyWithoutQueueing() {
    offerLoad(1000);
    downstream = _ -> new Behavior(400, NO_QUEUE);

    offerLoad(3000);

    assertThat(refusalCounts).isEmpty();
  }

  @Test
  void ignoresOneCongestedHostThatHalfOfTheRequestsNeed() {
    downstream = _ -> startCount % 2 == 0 ? new Behavior(300, 7) : new Behavior(2, NO_QUEUE);

    offerLoad(3000);

    assertThat(refusalCounts).isEmpty();
  }

  @Test
  void refusesNothingDuringAStallOfOneSecond() {
    offerLoad(1000);
    downstream = _ -> new Behavior(2002 - clock.nowNs / MILLISECOND_NS, 7);
    offerLoad(1000);
    downstream = _ -> new Behavior(2, NO_QUEUE);

    offerLoad(4000);

    assertThat(refusalCounts).isEmpty();
    assertThat(startCount).isEqualTo(6000 * 2 * REQUESTS_PER_MILLISECOND);
  }

  @Test
  void refusesNothingDuringAShardOutageOfThreeSeconds() {
    offerLoad(1000);
    downstream = _ -> new Behavior(4002 - clock.nowNs / MILLISECOND_NS, CongestionSource.STALL);
    runEachMillisecond(
        3000,
        () -> {
          admission.recordShardOutage(clock.nowNs);
          offerRequest(first);
        });
    downstream = _ -> new Behavior(2, NO_QUEUE);

    offerLoad(2000);

    assertThat(refusalCounts).isEmpty();
    assertThat(admission.getWaitingCount()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"true, false, true", "true, true, false", "false, false, false"})
  void holdsRequestsBackWhileQueuedRequestsAreOverdueInARecovery(
      boolean isRecovering, boolean isStalled, boolean isWaitingExpected) {
    runEachMillisecond(1000, () -> offerRequest(first));
    int sourceId = isStalled ? CongestionSource.STALL : CongestionSource.QUEUE;
    downstream =
        _ -> startCount % 4 == 0 ? new Behavior(1000, sourceId) : new Behavior(2, NO_QUEUE);
    if (isRecovering) {
      admission.getQueue(first, Criticality.NORMAL).recordFault(clock.nowNs);
    }

    runEachMillisecond(900, () -> offerRequest(first));

    assertThat(admission.getWaitingCount() > 0).isEqualTo(isWaitingExpected);
    downstream = _ -> new Behavior(2, NO_QUEUE);
    runEachMillisecond(2000, () -> offerRequest(first));
    assertThat(startCount).isEqualTo(1000 + 900 + 2000);
  }

  @Test
  void ignoresQueuesWhileAnEndpointIsAsSlowAsUsual() {
    downstream = _ -> new Behavior(startCount % 3 == 0 ? 600 : 2, NO_QUEUE);
    offerLoad(8000);
    downstream = _ -> new Behavior(startCount % 3 == 0 ? 600 : 2, startCount % 10);

    offerLoad(5000);

    assertThat(startCount).isEqualTo(13_000 * 2 * REQUESTS_PER_MILLISECOND);
  }

  @Test
  void refusesOnceAQueueThatNeverOverflowsHasLastedSeconds() {
    offerLoad(1000);
    // The capacity is 95% of the offered rate.
    downstream = _ -> new Behavior(2 + completions.size() * 10L / 76, startCount % 10);

    offerLoad(10_000);

    assertThat(refusalCounts).isNotEmpty();
  }

  @Test
  void ignoresRequestsThatAwaitAFailedDependencyOnABusyMachine() {
    offerLoad(1000);
    downstream = _ -> new Behavior(startCount % 4 == 0 ? 60_000 : 3, startCount % 10);

    offerLoad(5000);

    assertThat(refusalCounts).isEmpty();
    assertThat(startCount).isEqualTo(6000 * 2 * REQUESTS_PER_MILLISECOND);
  }

  @Test
  void keepsLatencyAndThroughputAtTwiceTheCapacityAndThenRecovers() {
    downstream =
        _ -> {
          int latencyMs = 2 + completions.size() / REQUESTS_PER_MILLISECOND;
          return new Behavior(latencyMs, latencyMs > 5 ? startCount % 10 : NO_QUEUE);
        };
    offerLoad(5000);
    startCount = 0;

    offerLoad(2000);

    assertThat(completions.size() / REQUESTS_PER_MILLISECOND).as("latency in ms").isLessThan(60);
    assertThat(startCount).isGreaterThan(2000 * REQUESTS_PER_MILLISECOND * 8 / 10);
    downstream = _ -> new Behavior(2, NO_QUEUE);
    offerLoad(1500);
    refusalCounts.clear();
    offerLoad(500);
    assertThat(refusalCounts).isEmpty();
  }

  @Test
  void givesACongestedEndpointHalfOfTheOverallShareAndSparesTheOther() {
    // The first endpoint takes 100 ms, and completes half of the offered rate.
    var server = new QueueingServer(2 * MILLISECOND_NS / REQUESTS_PER_MILLISECOND, 100);
    downstream =
        endpoint -> endpoint.equals(first) ? server.addRequest() : new Behavior(2, NO_QUEUE);
    offerLoad(5000);
    refusalCounts.clear();

    offerLoad(1000);

    assertThat(refusalCounts).containsOnlyKeys(first);
    double share = 1 - refusalCounts.getOrDefault(first, 0) / (1000.0 * REQUESTS_PER_MILLISECOND);
    assertThat(share).isGreaterThan(0.5 * (share + 1) / 2);
    assertThat(server.getWaitMs()).isLessThan(250);
  }

  @Test
  void keepsTheLatencyOfAnOverloadedEndpointBesideManyTimelyRequests() {
    // The first endpoint has one server, which takes 25 ms per request.
    var server = new QueueingServer(25 * MILLISECOND_NS, 25);
    downstream =
        endpoint -> endpoint.equals(first) ? server.addRequest() : new Behavior(1, NO_QUEUE);
    offerLoad(10_000);
    refusalCounts.clear();
    offerLoad(2000);

    assertThat(refusalCounts).containsOnlyKeys(first);
    assertThat(server.getWaitMs()).isBetween(25L, 250L);

    downstream = _ -> new Behavior(2, NO_QUEUE);
    offerLoad(1500);
    refusalCounts.clear();
    offerLoad(500);
    assertThat(refusalCounts).isEmpty();
  }

  @Test
  void shortensAQueueThatBeganAtItsPeakLength() {
    downstream = _ -> new Behavior(100, CongestionSource.QUEUE);
    for (int count = 0; count < 3000; count++) {
      offerRequest(first);
    }

    runEachMillisecond(
        5000,
        () -> {
          if (clock.nowNs % (4 * MILLISECOND_NS) == 0) {
            offerRequest(first);
          }
        });

    assertThat(admission.getWaitingCount()).isLessThan(20);
  }

  @Test
  void admitsLessThanOneRequestAtATimeAmongManyInstancesAndRecovers() {
    admission.setInstanceCount(455);
    offerLoad(1000);
    downstream = _ -> new Behavior(100, CongestionSource.QUEUE);
    offerLoad(4000);
    startCount = 0;
    offerLoad(4000);
    assertThat(startCount).isBetween(1, 4000 / 100 / 4);

    var random = new Random(1);
    downstream = _ -> new Behavior(25, random.nextInt(10) < 2 ? CongestionSource.QUEUE : NO_QUEUE);
    offerLoad(8000);
    refusalCounts.clear();
    offerLoad(2000);
    assertThat(refusalCounts).isEmpty();
  }

  @Test
  void holdsRequestsBackAsSoonAsTheClusterStopsAnswering() {
    offerLoad(1000);
    startCount = 0;
    downstream = _ -> new Behavior(60_000, 2 + startCount % 10);
    offerLoad(1000);
    assertThat(startCount).isLessThan(100);
  }

  @Test
  void keepsItsLimitThroughAStallOfEveryLink() {
    offerLoad(1000);
    double limit = admission.getLimit();
    startCount = 0;
    downstream = _ -> new Behavior(500, CongestionSource.STALL);
    offerLoad(400);
    assertThat(startCount).isLessThan(100);
    assertThat(admission.getLimit()).isGreaterThanOrEqualTo(limit);

    downstream = _ -> new Behavior(500, NO_QUEUE);
    offerLoad(4000);
    assertThat(refusalCounts).isEmpty();
  }

  /** Such a stall queues more requests than may wait, and only that is a reason to refuse. */
  @Test
  void refusesOnlyAtTheQueueLimitAfterALongStallOfEveryLink() {
    offerLoad(1000);
    double limit = admission.getLimit();
    startCount = 0;
    downstream = _ -> new Behavior(800, CongestionSource.STALL);
    offerLoad(700);
    assertThat(startCount).isLessThan(100);
    assertThat(admission.getLimit()).isGreaterThanOrEqualTo(limit);

    downstream = _ -> new Behavior(800, NO_QUEUE);
    while (admission.getWaitingCount() + 2 * REQUESTS_PER_MILLISECOND <= 8192) {
      offerLoad(1);
      assertThat(refusalCounts).isEmpty();
      assertThat(admission.getWaitingCount()).isPositive();
    }
    offerLoad(3000);
    refusalCounts.clear();
    offerLoad(1000);
    assertThat(refusalCounts).isEmpty();
  }

  @Test
  void refusesNothingAfterALongStallOfEveryLinkAtHalfTheRate() {
    Runnable client =
        () -> {
          for (int index = 0; index < REQUESTS_PER_MILLISECOND; index++) {
            offerRequest(index % 2 == 0 ? first : second);
          }
        };
    runEachMillisecond(1000, client);
    downstream = _ -> new Behavior(800, CongestionSource.STALL);
    runEachMillisecond(700, client);

    downstream = _ -> new Behavior(800, NO_QUEUE);
    runEachMillisecond(4000, client);

    assertThat(refusalCounts).isEmpty();
  }

  @Test
  void admitsUnrelatedEndpointWhileCalleeRefuses() {
    downstream =
        endpoint ->
            endpoint.equals(first)
                ? new Behavior(1, NO_QUEUE, Status.OVERLOADED)
                : new Behavior(200, NO_QUEUE);

    runEachMillisecond(
        30_000,
        () -> {
          long timeMs = clock.nowNs / MILLISECOND_NS;
          if (timeMs % 2 == 0) {
            offerRequest(first);
          }
          if (timeMs % 10 == 0) {
            offerRequest(second);
          }
        });

    assertThat(refusalCounts).doesNotContainKey(second);
  }

  @Test
  void refusesOnlyTheExpensiveEndpointWhenBothAreDelayed() {
    var random = new Random(1);
    downstream =
        endpoint ->
            new Behavior(
                endpoint.equals(first) ? random.nextInt(200, 400) : random.nextInt(1, 100),
                CongestionSource.QUEUE);
    Runnable client =
        () -> {
          offerRequest(first);
          if (random.nextInt(5) == 0) {
            offerRequest(second);
          }
        };
    runEachMillisecond(5000, client);
    refusalCounts.clear();

    runEachMillisecond(20_000, client);

    assertThat(refusalCounts).containsOnlyKeys(first);
  }

  @Test
  void admitsCheapEndpointOnAStarvedHost() {
    downstream =
        endpoint -> {
          int cheapLatencyMs = clock.nowNs % (100 * MILLISECOND_NS) == 0 ? 1 : 150;
          return new Behavior(
              endpoint.equals(first) ? 1000 : cheapLatencyMs, CongestionSource.QUEUE);
        };

    runEachMillisecond(
        20_000,
        () -> {
          offerRequest(first);
          if (clock.nowNs % (5 * MILLISECOND_NS) == 0) {
            offerRequest(second);
          }
        });

    assertThat(refusalCounts).doesNotContainKey(second);
  }

  @Test
  void toleratesAMinorityOfDelayedRequestsAgainAfterAnOverload() {
    downstream =
        _ ->
            new Behavior(
                30 + completions.size() / 4,
                startCount % 2 == 0 ? CongestionSource.QUEUE : NO_QUEUE);
    offerLoad(5000);
    assertThat(refusalCounts).isNotEmpty();

    downstream = _ -> new Behavior(2, NO_QUEUE);
    offerLoad(3000);
    refusalCounts.clear();
    downstream =
        _ ->
            startCount % 5 == 0
                ? new Behavior(30, CongestionSource.QUEUE)
                : new Behavior(2, NO_QUEUE);
    offerLoad(4000);
    assertThat(refusalCounts).isEmpty();
  }

  @Test
  void toleratesShortQueuesOnASlowNetwork() {
    downstream = _ -> new Behavior(startCount % 2 == 0 ? 1 : 40, NO_QUEUE);
    offerLoad(2000);
    downstream = _ -> new Behavior(80, CongestionSource.QUEUE);
    offerLoad(5000);
    assertThat(refusalCounts).isEmpty();
  }

  @Test
  void refusesNothingWhileNewJvmsAreSlowAtAnyLoad() {
    downstream = _ -> new Behavior(200, CongestionSource.QUEUE);
    offerLoad(8000);
    assertThat(refusalCounts).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void refusesNothingUntilANewJvmHasCompiledItsCode(boolean doesCompilationEnd) {
    admission.setCompilerCheck(() -> !doesCompilationEnd || clock.nowNs < 4000 * MILLISECOND_NS);
    var server = new QueueingServer(MILLISECOND_NS, 1);
    downstream = _ -> server.addRequest();
    runEachMillisecond(4000, this::offerExcessOf250PerSecond);
    assertThat(refusalCounts).isEmpty();

    runEachMillisecond(4000, this::offerExcessOf250PerSecond);

    assertThat(refusalCounts.containsKey(first)).isEqualTo(doesCompilationEnd);
  }

  @Test
  void keepsItsLimitIfCompilationResumesDuringOverload() {
    double expectedLimit = new AdmissionControllerTest().measureLimitInOverload(false);

    assertThat(measureLimitInOverload(true)).isEqualTo(expectedLimit);
  }

  private double measureLimitInOverload(boolean doesCompilationResume) {
    var server = new QueueingServer(MILLISECOND_NS, 1);
    downstream = _ -> server.addRequest();
    offerLoad(4000);
    admission.setCompilerCheck(() -> doesCompilationResume);
    offerLoad(1000);
    return admission.getQueue(first, Criticality.NORMAL).limit.getValue();
  }

  @Test
  void shedsOnlyALargeQueueWhileTheCompilersAreBusy() {
    admission.setCompilerCheck(() -> true);
    var server = new QueueingServer(MILLISECOND_NS, 1);
    downstream = _ -> server.addRequest();
    runEachMillisecond(8000, this::offerExcessOf250PerSecond);
    assertThat(refusalCounts).isEmpty();

    runEachMillisecond(10_000, this::offerExcessOf250PerSecond);

    assertThat(admission.getWaitingCount()).isLessThan(300);
  }

  @Test
  void stopsRefusingOnceALowLimitHasNotLoweredTheLatency() {
    offerLoad(1000);
    downstream = _ -> new Behavior(150, CongestionSource.QUEUE);
    offerLoad(15_000);
    refusalCounts.clear();

    offerLoad(5000);

    assertThat(refusalCounts).isEmpty();
  }

  /** Starts one request per {@code intervalNs}, and reports a wait above 10 ms. */
  private final class QueueingServer {
    private final long intervalNs;
    private final long latencyMs;
    private long nextStartNs;

    QueueingServer(long intervalNs, long latencyMs) {
      this.intervalNs = intervalNs;
      this.latencyMs = latencyMs;
    }

    Behavior addRequest() {
      long waitMs = getWaitMs();
      nextStartNs = Math.max(nextStartNs, clock.getMonotonicNs()) + intervalNs;
      return new Behavior(waitMs + latencyMs, waitMs > 10 ? CongestionSource.QUEUE : NO_QUEUE);
    }

    long getWaitMs() {
      return Math.max(0, nextStartNs - clock.getMonotonicNs()) / MILLISECOND_NS;
    }
  }

  /** Offers one millisecond of 1,250 requests a second. */
  private void offerExcessOf250PerSecond() {
    offerRequest(first);
    if (clock.nowNs % (4 * MILLISECOND_NS) == 0) {
      offerRequest(first);
    }
  }

  private void offerLoad(int durationMs) {
    runEachMillisecond(
        durationMs,
        () -> {
          for (int index = 0; index < REQUESTS_PER_MILLISECOND; index++) {
            offerRequest(first);
          }
          for (int index = 0; index < REQUESTS_PER_MILLISECOND; index++) {
            offerRequest(second);
          }
        });
  }

  private void runEachMillisecond(int durationMs, Runnable client) {
    for (int step = 0; step < durationMs; step++) {
      clock.nowNs += MILLISECOND_NS;
      List<Completion> due =
          completions.stream().filter(next -> next.dueNs <= clock.nowNs).toList();
      completions.removeIf(next -> next.dueNs <= clock.nowNs);
      due.forEach(next -> next.permit.finishRequest(next.status));
      client.run();
      if (clock.nowNs % Manager.TICK_INTERVAL_NS == 0) {
        admission.tick(clock.nowNs);
      }
    }
  }

  private void offerRequest(String endpoint) {
    var request =
        new AdmissionController.Request() {
          @Override
          public void startWork(Permit permit) {
            startCount++;
            Behavior behavior = downstream.apply(endpoint);
            if (behavior.sourceId != NO_QUEUE) {
              permit.recordCongestion(behavior.sourceId);
            }
            completions.add(
                new Completion(
                    permit, clock.nowNs + behavior.latencyMs * MILLISECOND_NS, behavior.status));
          }

          @Override
          public void refuseWork() {
            refusalCounts.merge(endpoint, 1, Integer::sum);
          }
        };
    EndpointQueue queue = admission.getQueue(endpoint, Criticality.NORMAL);
    queue.announceRequest();
    queue.admitRequest(request, clock.nowNs, 5000 * MILLISECOND_NS);
  }
}
