package dev.pulsecache.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** Orders of events at one origin manager that random schedules rarely produce. */
class OriginRaceTest implements OriginLog {
  private static final long LEASE_NS = LeaseSettings.DEFAULT.leaseDurationNs();
  private static final CallKey KEY = TestChain.createKey("row");
  private static final List<byte[]> STORE_KEYS = List.of(KEY.getArgument());

  private final ManualClock clock = new ManualClock();
  private final ArrayDeque<Runnable> quorumAnswers = new ArrayDeque<>();
  private final TestChain.Pipe toHolder = new TestChain.Pipe();
  private OriginManager origin;
  private GrantorLink holder;
  private long successorWaitNs;

  @Override
  public void checkLeadership(Runnable onConfirmed) {
    quorumAnswers.add(onConfirmed);
  }

  @Override
  public void commitSuccessorWait(long waitNs, Runnable onApplied) {
    quorumAnswers.add(
        () -> {
          successorWaitNs = waitNs;
          onApplied.run();
        });
  }

  private void startTerm(long inheritedWaitNs) {
    origin =
        new OriginManager(clock, LeaseSettings.DEFAULT, TestChain.LARGE, this, inheritedWaitNs);
    holder = origin.openGrantorLink(toHolder, "holder");
    holder.receive(new Frame.ClockSample(clock.nowNs));
  }

  private void startServing(long inheritedWaitNs) {
    startTerm(inheritedWaitNs);
    runUntilIdle();
    assertThat(origin.canServeReads()).isTrue();
  }

  private void runUntilIdle() {
    origin.runPendingWork();
    while (!quorumAnswers.isEmpty()) {
      quorumAnswers.remove().run();
      origin.runPendingWork();
    }
  }

  private Frame readRow() {
    origin.read(holder, TestChain.createRequest(KEY), KEY.getArgument(), false, () -> new byte[1]);
    return toHolder.frames.getLast();
  }

  private AtomicBoolean beginWrite(OriginRead nextValue) {
    var isReady = new AtomicBoolean();
    origin.beginWrite(STORE_KEYS, _ -> nextValue, () -> isReady.set(true));
    runUntilIdle();
    return isReady;
  }

  @Test
  void readsEndOneLeaseAfterTheStartOfTheLeadershipCheck() {
    startTerm(0);
    quorumAnswers.remove().run();
    clock.nowNs += LEASE_NS - 1;
    runUntilIdle();
    assertThat(origin.canServeReads()).isTrue();

    clock.nowNs++;

    assertThat(((Frame.Response) readRow()).status()).isEqualTo(Status.NOT_LEADER);
  }

  @Test
  void leaseIsCommittedBeforeTheFirstRead() {
    startTerm(0);

    while (!origin.canServeReads()) {
      quorumAnswers.removeLast().run();
    }

    assertThat(successorWaitNs).isGreaterThanOrEqualTo(LEASE_NS);
  }

  @Test
  void successorWaitAllowsForDrift() {
    startServing(0);

    assertThat(successorWaitNs).isGreaterThanOrEqualTo(LEASE_NS * 100 / 99);
  }

  @Test
  void longerLeaseOfPredecessorDelaysThisLeaderAndTheNext() {
    startServing(3 * LEASE_NS);
    AtomicBoolean isReady = beginWrite(null);

    clock.nowNs += 3 * LEASE_NS;
    origin.tick();
    runUntilIdle();
    assertThat(isReady).isFalse();
    assertThat(successorWaitNs).isEqualTo(3 * LEASE_NS);

    clock.nowNs++;
    origin.tick();
    runUntilIdle();
    assertThat(isReady).isTrue();
  }

  @Test
  void handoverWaitsForEveryGrantAndThenStopsReads() {
    startServing(0);
    long grantId = ((Frame.SavedResponse) readRow()).grantId();

    origin.beginHandover(() -> {});
    runUntilIdle();
    assertThat(successorWaitNs).isPositive();

    holder.receive(new Frame.Ack(new long[] {grantId}));
    runUntilIdle();
    assertThat(successorWaitNs).isZero();
    assertThat(origin.canServeReads()).isFalse();
  }

  @Test
  void handoverWaitsForTheLeasesOfThePredecessor() {
    startServing(LEASE_NS);

    origin.beginHandover(() -> {});
    runUntilIdle();

    assertThat(successorWaitNs).isPositive();
  }

  @Test
  void linksCloseWithTheTerm() {
    startServing(0);

    origin.close();

    assertThat(toHolder.closeReason).contains("stopped leading");
  }

  @Test
  void barrierJoinsTheRevocationOfAnAbortedWrite() {
    startServing(0);
    readRow();
    origin.beginWrite(STORE_KEYS, () -> {}).release();
    if (readRow() instanceof Frame.SavedResponse secondResponse) {
      holder.receive(new Frame.Release(new long[] {secondResponse.grantId()}));
    }

    assertThat(beginWrite(null)).isFalse();
  }

  @Test
  void keepForOneWriteDoesNotAdmitTheNext() {
    startServing(0);
    long grantId = ((Frame.SavedResponse) readRow()).grantId();
    beginWrite(() -> new byte[] {1});
    AtomicBoolean isSecondWriteReady = beginWrite(() -> new byte[] {2});

    holder.receive(new Frame.Keep(grantId));
    runUntilIdle();

    assertThat(isSecondWriteReady).isFalse();
  }
}
