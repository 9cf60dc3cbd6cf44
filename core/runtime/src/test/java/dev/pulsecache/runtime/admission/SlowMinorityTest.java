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
import java.util.function.IntFunction;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One of 45 gateways in simulated time, whose requests call random shards of 20 in parallel. */
class SlowMinorityTest {
  private static final long MILLISECOND_NS = 1_000_000;
  private static final int SHARD_COUNT = 20;
  private static final int NO_NOTICE = -1;
  private static final Response TIMELY = new Response(5, NO_NOTICE);

  private record Response(long latencyMs, int sourceId) {}

  private record Timer(long dueNs, Runnable task) {}

  private final ManualClock clock = new ManualClock(0);
  private final AdmissionController admission = new AdmissionController(clock);
  private final CongestionShare share = new CongestionShare();
  private final Queue<Timer> timers = new PriorityQueue<>(Comparator.comparingLong(Timer::dueNs));
  private final Random random = new Random(1);
  private IntFunction<Response> shards = _ -> TIMELY;
  private int callCount = 40;
  private int calledShardCount = SHARD_COUNT;
  private boolean hasOtherInstance;
  private int requestsPerStep = 1;
  private long localDelayMs;
  private long shardFreeNs;
  private int refusalCount;

  /** Whether a tenth of the requests never call shard 0. */
  private boolean hasUnaffectedRequests;

  private int unaffectedRefusalCount;

  @BeforeEach
  void learnUsualLatency() {
    admission.setInstanceCount(45);
    shards = _ -> new Response(random.nextInt(1, 50), NO_NOTICE);
    offerLoad(6000);
  }

  @ParameterizedTest
  @CsvSource({
    "1, 400, " + CongestionSource.QUEUE,
    "6, 400, " + CongestionSource.QUEUE,
    "1, 400, " + CongestionSource.STALL,
    "1, 4000, " + NO_NOTICE
  })
  void refusesNothingWhileNearlyEveryRequestNeedsOneOfAFewSlowShards(
      int slowShardCount, long latencyMs, int sourceId) {
    shards = shard -> shard < slowShardCount ? new Response(latencyMs, sourceId) : TIMELY;

    offerLoad(15_000);

    assertThat(refusalCount).isZero();
    assertThat(admission.getWaitingCount()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"1, true, false", "2, true, true", "1, false, true"})
  void takesOneInstanceOfSeveralForAMinorityEvenIfItGetsEveryCall(
      int calledCount, boolean hasOther, boolean isRefusalExpected) {
    calledShardCount = calledCount;
    hasOtherInstance = hasOther;
    shards = _ -> new Response(400, CongestionSource.QUEUE);

    offerLoad(6000);

    assertThat(refusalCount > 0).isEqualTo(isRefusalExpected);
  }

  @Test
  void holdsRequestsBackForAFewSlowShardsAfterAWideFault() {
    admission.recordShardOutage(clock.nowNs);
    shards = shard -> shard < 6 ? new Response(400, CongestionSource.QUEUE) : TIMELY;

    offerLoad(2000);

    assertThat(admission.getWaitingCount()).isGreaterThan(500);
  }

  @Test
  void holdsRequestsBackForAFewSlowShardsInASurge() {
    shards = shard -> shard < 6 ? new Response(400, CongestionSource.QUEUE) : TIMELY;
    requestsPerStep = 2;

    offerLoad(2000);

    assertThat(admission.getWaitingCount() + refusalCount).isGreaterThan(1000);
  }

  @Test
  void refusesNothingWhileEveryRequestWaitsForALease() {
    shards = _ -> new Response(400, CongestionSource.STALL);

    offerLoad(15_000);

    assertThat(refusalCount).isZero();
  }

  @Test
  void refusesNothingWhileAMinorityOfSlowRequestsNeedsAnOverloadedShard() {
    callCount = 4;
    shards = shard -> new Response(280, shard == 0 ? CongestionSource.OVERLOAD : NO_NOTICE);

    offerLoad(15_000);

    assertThat(refusalCount).isZero();
  }

  @ParameterizedTest
  @CsvSource({"15, false", "100, true"})
  void refusesForItsOwnQueueOnlyIfItIsLong(long delayMs, boolean isRefusalExpected) {
    localDelayMs = delayMs;
    shards = _ -> new Response(400, NO_NOTICE);

    offerLoad(6000);

    assertThat(refusalCount > 0).isEqualTo(isRefusalExpected);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, SHARD_COUNT})
  void boundsTheQueueOfSaturatedShardsThatNearlyEveryRequestNeeds(int saturatedShardCount) {
    // They complete half of their calls.
    long serviceNs = 4 * MILLISECOND_NS * SHARD_COUNT / callCount / saturatedShardCount;
    shards = shard -> shard < saturatedShardCount ? enterQueue(serviceNs) : TIMELY;

    offerLoad(15_000);

    assertThat(refusalCount).isBetween(15_000 / 2 * 3 / 10, 15_000 / 2 * 6 / 10);
    assertThat((shardFreeNs - clock.nowNs) / MILLISECOND_NS).isLessThan(500);
  }

  @Test
  @ExpectedToFail(
      value = "A limit belongs to an endpoint, whichever hosts a request needs",
      withExceptions = AssertionError.class)
  void refusesNoRequestThatAvoidsTheSaturatedShard() {
    shards = shard -> shard == 0 ? enterQueue(2 * MILLISECOND_NS) : TIMELY;
    hasUnaffectedRequests = true;

    offerLoad(15_000);

    assertThat(unaffectedRefusalCount).isZero();
  }

  @Test
  @ExpectedToFail(
      value = "In a surge, the notices of a few slow hosts count as overload",
      withExceptions = AssertionError.class)
  void refusesNothingInASurgeWithWhichTheSlowShardsKeepUp() {
    shards = shard -> shard < 6 ? new Response(400, CongestionSource.QUEUE) : TIMELY;
    offerLoad(6000);
    requestsPerStep = 2;

    offerLoad(6000);

    assertThat(refusalCount).isZero();
  }

  private Response enterQueue(long serviceNs) {
    shardFreeNs = Math.max(shardFreeNs, clock.nowNs) + serviceNs;
    long waitMs = (shardFreeNs - clock.nowNs) / MILLISECOND_NS;
    int sourceId = waitMs > 100 ? CongestionSource.OVERLOAD : CongestionSource.QUEUE;
    return new Response(waitMs + 5, waitMs > 10 ? sourceId : NO_NOTICE);
  }

  /** Offers requests every 2 ms. */
  private void offerLoad(int durationMs) {
    EndpointQueue queue = admission.getQueue("front.get", Criticality.NORMAL);
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 2) {
      clock.nowNs += 2 * MILLISECOND_NS;
      while (!timers.isEmpty() && timers.element().dueNs <= clock.nowNs) {
        timers.remove().task.run();
      }
      if (clock.nowNs % Manager.TICK_INTERVAL_NS == 0) {
        admission.tick(clock.nowNs);
      }
      for (int index = 0; index < requestsPerStep; index++) {
        queue.announceRequest();
        queue.admitRequest(new Request(), clock.nowNs, 5000 * MILLISECOND_NS);
      }
    }
  }

  private final class Request implements AdmissionController.Request {
    private final boolean avoidsFirstShard = hasUnaffectedRequests && random.nextInt(10) == 0;

    @Override
    public void startWork(Permit permit) {
      permit.recordLocalDelay(localDelayMs * MILLISECOND_NS);
      long latencyMs = 0;
      for (int index = 0; index < callCount; index++) {
        share.recordCall(clock.nowNs);
        int shard = avoidsFirstShard ? 1 : random.nextInt(calledShardCount);
        Response response = shards.apply(shard);
        if (response.sourceId != NO_NOTICE) {
          scheduleTask(2, () -> forwardNotice(permit, shard, response.sourceId));
        }
        latencyMs = Math.max(latencyMs, response.latencyMs);
      }
      scheduleTask(latencyMs, () -> permit.finishRequest(Status.OK));
    }

    @Override
    public void refuseWork() {
      refusalCount++;
      unaffectedRefusalCount += avoidsFirstShard ? 1 : 0;
    }

    private void forwardNotice(Permit permit, int shard, int sourceId) {
      if (!CongestionSource.isStall(sourceId)) {
        share.recordReportedCall(shard, clock.nowNs);
      }
      permit.recordCongestion(share.classifyNotice(sourceId, () -> hasOtherInstance, clock.nowNs));
    }

    private void scheduleTask(long delayMs, Runnable task) {
      timers.add(new Timer(clock.nowNs + delayMs * MILLISECOND_NS, task));
    }
  }
}
