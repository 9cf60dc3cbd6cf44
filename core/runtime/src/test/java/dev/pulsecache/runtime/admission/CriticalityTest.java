package dev.pulsecache.runtime.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.api.Criticality;
import dev.pulsecache.protocol.ManualClock;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.manager.Manager;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Gateways in simulated time, in front of one server that reports its queue. */
class CriticalityTest {
  private static final long MILLISECOND_NS = 1_000_000;
  private static final int CAPACITY_PER_S = 5000;
  private static final long SERVICE_NS = 1000 * MILLISECOND_NS / CAPACITY_PER_S;
  private static final long ROUND_TRIP_NS = 2 * MILLISECOND_NS;

  private record Timer(long dueNs, Runnable task) {}

  private final ManualClock clock = new ManualClock(0);
  private final Queue<Timer> timers = new PriorityQueue<>(Comparator.comparingLong(Timer::dueNs));
  private final Random random = new Random(1);
  private final List<Traffic> streams = new ArrayList<>();
  private final Traffic reads = new Traffic("front.get", Criticality.NORMAL, 1);
  private final Traffic writes = new Traffic("front.put", Criticality.HIGH, 1);
  private final Traffic checkouts = new Traffic("front.buy", Criticality.HIGH, 4);
  private List<AdmissionController> gateways = createGateways(2);
  private long serverFreeNs;
  private boolean isServerPaused;

  @ParameterizedTest
  @CsvSource({"2, 1.3", "2, 2", "2, 4", "40, 1.3", "40, 2", "40, 4"})
  void overloadCostsOnlyTheExcessOfReads(int gatewayCount, double loadFactor) {
    gateways = createGateways(gatewayCount);
    offerMix(0.7, 3000);
    offerMix(loadFactor, 3000);
    assertThat(writes.refusalCount + checkouts.refusalCount).isZero();

    offerMix(loadFactor, 10_000);

    assertThat(writes.refusalCount + checkouts.refusalCount).isZero();
    assertThat(streams.stream().mapToInt(Traffic::countCalls).sum())
        .isGreaterThan(9 * CAPACITY_PER_S);
    assertThat(reads.getP99Ms()).isLessThan(100);
    offerMix(0.7, 2000);
    offerMix(0.7, 3000);
    assertThat(reads.refusalCount).isZero();
  }

  @Test
  void criticalWritesSucceedWhileOtherWritesExceedTheCapacity() {
    var payments = new Traffic("front.pay", Criticality.CRITICAL, 4);
    payments.ratePerS = 100;
    writes.ratePerS = 2 * CAPACITY_PER_S;
    reads.ratePerS = CAPACITY_PER_S;
    runStreams(5000);
    assertThat(payments.refusalCount).isZero();

    runStreams(10_000);

    assertThat(payments.refusalCount).isZero();
    assertThat(writes.refusalCount).isPositive();
    assertThat(reads.countCalls()).as("reads do not starve").isGreaterThan(CAPACITY_PER_S / 2);
  }

  @Test
  void lowCriticalityGivesWayToReads() {
    new Traffic("front.track", Criticality.LOW, 1).ratePerS = 2 * CAPACITY_PER_S;
    reads.ratePerS = 0.7 * CAPACITY_PER_S;
    runStreams(5000);

    runStreams(10_000);

    assertThat(reads.refusalCount).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {CongestionSource.STALL, CongestionSource.STALL + 7})
  void stalledRequestsDelayNoOthers(int sourceId) {
    offerMix(0.6, 3000);
    streams.forEach(stream -> stream.stallSourceId = sourceId);

    offerMix(0.6, 4000);

    assertThat(streams).allMatch(stream -> stream.refusalCount == 0);
    assertThat(reads.latenciesMs).hasSizeGreaterThan(4000);
    assertThat(reads.getP99Ms()).as("of the reads that did not stall").isLessThan(300);
  }

  @ParameterizedTest
  @CsvSource({"2, 100", "1, 2000"})
  void refusesNoClientThatWaitsForItsAnswers(int gatewayCount, int clientCount) {
    gateways = createGateways(gatewayCount);
    reads.isClosedLoop = true;
    IntStream.range(0, clientCount).forEach(_ -> reads.sendRequest());

    runStreams(20_000);

    assertThat(reads.refusalCount).isZero();
    assertThat(reads.countCalls()).isGreaterThan(18 * CAPACITY_PER_S);
  }

  @ParameterizedTest
  @CsvSource({"2, 1.3", "2, 4", "40, 2"})
  void shedsBehindAProxyWithAConnectionLimit(int gatewayCount, double loadFactor) {
    gateways = createGateways(gatewayCount);
    reads.maxOpenCount = 4096;
    offerMix(0.7, 3000);
    offerMix(loadFactor, 4000);

    offerMix(loadFactor, 5000);

    assertThat(reads.getP99Ms()).isLessThan(100);
  }

  @ParameterizedTest
  @ValueSource(doubles = {3, 4})
  void steepSurgeLeavesAProxyConnectionsForWrites(double loadFactor) {
    offerMix(0.7, 3000);

    for (int elapsedMs = 0; elapsedMs < 4000; elapsedMs += 100) {
      offerMix(loadFactor, 100);

      assertThat(reads.openCount).isLessThan(8000);
      assertThat(writes.refusalCount + checkouts.refusalCount).isZero();
    }
  }

  @Test
  @ExpectedToFail(
      value = "Requests wait, each with its connection, until their endpoint counts as congested",
      withExceptions = AssertionError.class)
  void steepSurgeFitsIntoAProxyWith4096Connections() {
    offerMix(0.7, 3000);

    for (int elapsedMs = 0; elapsedMs < 2000; elapsedMs += 100) {
      offerMix(4, 100);

      assertThat(reads.openCount).isLessThan(4096);
    }
  }

  @Test
  @ExpectedToFail(
      value = "The limits rise until the first late requests report a queue",
      withExceptions = AssertionError.class)
  void readsStayFastInTheFirstSecondOfASurge() {
    offerMix(0.7, 3000);

    offerMix(4, 1000);

    assertThat(reads.getP99Ms()).isLessThan(100);
  }

  @Test
  void refusesNothingWhileAnEmptiedCacheRefills() {
    gateways.forEach(gateway -> gateway.recordResultCount(100_000));
    offerMix(0.5, 3000);
    gateways.forEach(gateway -> gateway.recordResultCount(0));

    for (double loadFactor : new double[] {2, 1.5, 1.2, 0.8, 0.5, 0.5, 0.5}) {
      offerMix(loadFactor, 1000);
      assertThat(reads.refusalCount).isZero();
    }
  }

  @Test
  void refusesNothingAfterEveryRequestHasStalledForTwoSeconds() {
    offerMix(0.7, 3000);
    serverFreeNs = clock.nowNs + 2000 * MILLISECOND_NS;
    isServerPaused = true;
    offerMix(0.7, 2000);
    assertThat(streams).allMatch(stream -> stream.refusalCount == 0);
    isServerPaused = false;

    offerMix(0.7, 10_000);

    assertThat(streams).allMatch(stream -> stream.refusalCount == 0);
  }

  @Test
  void waitingRequestDoesNotStartAfterItsClientHasLeft() {
    serverFreeNs = 1000 * MILLISECOND_NS;
    reads.ratePerS = 1000;
    reads.isAbandoned = true;
    runStreams(500);
    reads.ratePerS = 0;

    runStreams(2000);

    assertThat(reads.countCalls()).as("those that started at once").isLessThan(200);
    assertThat(gateways).allMatch(gateway -> gateway.getWaitingCount() == 0);
  }

  private List<AdmissionController> createGateways(int count) {
    List<AdmissionController> created =
        IntStream.range(0, count).mapToObj(_ -> new AdmissionController(clock)).toList();
    created.forEach(gateway -> gateway.setInstanceCount(count));
    return created;
  }

  /** Writes are 15% of the work. */
  private void offerMix(double loadFactor, int durationMs) {
    reads.ratePerS = 0.85 * loadFactor * CAPACITY_PER_S;
    writes.ratePerS = 0.11 * loadFactor * CAPACITY_PER_S;
    checkouts.ratePerS = 0.01 * loadFactor * CAPACITY_PER_S;
    runStreams(durationMs);
  }

  private void runStreams(int durationMs) {
    for (Traffic stream : streams) {
      stream.refusalCount = 0;
      stream.latenciesMs.clear();
    }
    for (int step = 0; step < durationMs; step++) {
      clock.nowNs += MILLISECOND_NS;
      while (!timers.isEmpty() && timers.element().dueNs <= clock.nowNs) {
        timers.remove().task.run();
      }
      streams.forEach(Traffic::sendDueRequests);
      if (clock.nowNs % Manager.TICK_INTERVAL_NS == 0) {
        gateways.forEach(gateway -> gateway.tick(clock.nowNs));
      }
    }
  }

  /** Random arrivals at one endpoint, whose handler calls the server {@code callCount} times. */
  private final class Traffic {
    final String endpointName;
    final Criticality criticality;
    final int callCount;
    final List<Long> latenciesMs = new ArrayList<>();
    double ratePerS;
    double dueCount;
    int refusalCount;
    int openCount;
    int maxOpenCount = Integer.MAX_VALUE;
    boolean isAbandoned;
    boolean isClosedLoop;

    /** If it is a stall, a third of the requests report it, and end after 3 s. */
    int stallSourceId;

    Traffic(String endpointName, Criticality criticality, int callCount) {
      this.endpointName = endpointName;
      this.criticality = criticality;
      this.callCount = callCount;
      streams.add(this);
    }

    int countCalls() {
      return latenciesMs.size() * callCount;
    }

    long getP99Ms() {
      return latenciesMs.stream().sorted().toList().get(latenciesMs.size() * 99 / 100);
    }

    void sendDueRequests() {
      for (dueCount += ratePerS / 1000; dueCount > 0; dueCount -= random.nextExponential()) {
        sendRequest();
      }
    }

    void sendRequest() {
      if (openCount >= maxOpenCount) {
        return;
      }
      EndpointQueue queue =
          gateways.get(random.nextInt(gateways.size())).getQueue(endpointName, criticality);
      if (queue.checkFull()) {
        refusalCount++;
      } else {
        openCount++;
        queue.announceRequest();
        queue.admitRequest(new Request(), clock.nowNs, 5000 * MILLISECOND_NS);
      }
    }

    private final class Request implements AdmissionController.Request {
      private final long arrivalNs = clock.nowNs;

      @Override
      public void startWork(Permit permit) {
        if (CongestionSource.isStall(stallSourceId) && random.nextInt(3) == 0) {
          timers.add(
              new Timer(
                  clock.nowNs + 100 * MILLISECOND_NS,
                  () -> permit.recordCongestion(stallSourceId)));
          timers.add(
              new Timer(
                  clock.nowNs + 3000 * MILLISECOND_NS, () -> permit.finishRequest(Status.OK)));
        } else {
          callServer(permit, callCount);
        }
      }

      private void callServer(Permit permit, int remainingCount) {
        if (remainingCount == 0) {
          openCount--;
          latenciesMs.add((clock.nowNs - arrivalNs) / MILLISECOND_NS);
          permit.finishRequest(Status.OK);
          if (isClosedLoop) {
            sendRequest();
          }
          return;
        }
        if (isServerPaused) {
          permit.recordCongestion(CongestionSource.STALL);
        } else if (serverFreeNs - clock.nowNs > 10 * MILLISECOND_NS) {
          permit.recordCongestion(CongestionSource.QUEUE);
        }
        serverFreeNs = Math.max(serverFreeNs, clock.nowNs) + SERVICE_NS;
        timers.add(
            new Timer(serverFreeNs + ROUND_TRIP_NS, () -> callServer(permit, remainingCount - 1)));
      }

      @Override
      public void refuseWork() {
        openCount--;
        refusalCount++;
      }

      @Override
      public boolean isAbandoned() {
        return isAbandoned;
      }
    }
  }
}
