package dev.pulsecache.protocol.manager;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.ManualClock;
import dev.pulsecache.protocol.RequestKind;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.StorePosition;
import dev.pulsecache.protocol.origin.OriginRead;
import dev.pulsecache.protocol.origin.OriginRecord;
import dev.pulsecache.protocol.origin.OriginState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** Orders of events at one origin manager that random schedules rarely produce. */
class OriginRaceTest {
  private static final long LEASE_NS = TestChain.SETTINGS.leaseDurationNs();
  private static final CallKey KEY = TestChain.createKey("row");
  private static final List<byte[]> STORE_KEYS = List.of(KEY.getArgument());

  private static final long[] OLD_LINK_IDS = {7, 8};

  private final ManualClock clock = new ManualClock();
  private final ScriptedLog log = new ScriptedLog();
  private final ArrayDeque<Runnable> quorumAnswers = log.quorumAnswers;
  private final TestChain.Pipe toHolder = new TestChain.Pipe();
  private OriginManager origin;
  private GrantorLink holder;

  private void startTerm(long inheritedWaitNs) {
    if (inheritedWaitNs > 0) {
      log.state.applyRecord(
          new OriginRecord(
              new StorePosition(log.termId, 0), 0, inheritedWaitNs, OLD_LINK_IDS, new long[0]));
    }
    log.termId++;
    log.isQueueing = true;
    origin = new OriginManager(clock, TestChain.SETTINGS, TestChain.LARGE, log);
    holder = origin.openGrantorLink(toHolder, "holder");
    holder.receive(new Frame.Identify(100 + log.termId));
    holder.receive(new Frame.ClockSample(clock.nowNs));
  }

  private long getSuccessorWaitNs() {
    return log.state.exportRecord().successorWaitNs();
  }

  private long reclaimRow(StorePosition position) {
    origin.reclaim(holder, new Frame.Reclaim(position, List.of(KEY)), _ -> true);
    runUntilIdle();
    return toHolder.frames.reversed().stream()
        .filter(Frame.Reclaimed.class::isInstance)
        .map(Frame.Reclaimed.class::cast)
        .findFirst()
        .orElseThrow()
        .grantIds()[0];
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
    origin.read(holder, TestChain.createRequest(KEY), KEY.getArgument(), () -> new byte[1]);
    runUntilIdle();
    return toHolder.frames.reversed().stream()
        .filter(Frame.Response.class::isInstance)
        .findFirst()
        .orElseThrow();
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

    assertThat(getSuccessorWaitNs()).isGreaterThanOrEqualTo(LEASE_NS);
  }

  @Test
  void successorWaitAllowsForDrift() {
    startServing(0);

    assertThat(getSuccessorWaitNs()).isGreaterThanOrEqualTo(LEASE_NS * 100 / 99);
  }

  @Test
  void longerLeaseOfPredecessorDelaysThisLeaderAndTheNext() {
    startServing(3 * LEASE_NS);
    AtomicBoolean isReady = beginWrite(null);

    clock.nowNs += 3 * LEASE_NS;
    origin.tick();
    runUntilIdle();
    assertThat(isReady).isFalse();
    assertThat(getSuccessorWaitNs()).isEqualTo(3 * LEASE_NS);

    clock.nowNs++;
    origin.tick();
    runUntilIdle();
    assertThat(isReady).isTrue();
  }

  @Test
  void linkIsRegisteredBeforeItsFirstRead() {
    startServing(0);
    origin.read(
        holder,
        new Frame.Request(0, RequestKind.READ_UNSAVED, KEY, 1, null),
        KEY.getArgument(),
        () -> new byte[1]);
    origin.runPendingWork();
    assertThat(toHolder.frames).doesNotHaveAnyElementsOfTypes(Frame.Response.class);
    runUntilIdle();
    assertThat(toHolder.frames.getLast()).isInstanceOf(Frame.Response.class);
    assertThat(log.state.exportRecord().addedLinkIds()).containsExactly(holder.holderLinkId);
  }

  @Test
  void writesResumeWhenEveryEarlierLinkIsRetired() {
    startServing(LEASE_NS);
    AtomicBoolean isReady = beginWrite(null);
    holder.receive(new Frame.Retire(new long[] {7, 9}));
    runUntilIdle();
    assertThat(isReady).isFalse();
    holder.receive(new Frame.Retire(new long[] {8}));
    runUntilIdle();
    assertThat(isReady).isTrue();
  }

  @Test
  void keyIsReclaimedOnlyIfItIsKnownToBeUnchanged() {
    startServing(0);
    StorePosition beforeWrite = log.state.getPosition();
    log.state.recordChange(KEY.getArgument());
    StorePosition afterWrite = log.state.getPosition();
    startServing(0);
    assertThat(reclaimRow(afterWrite)).isNotNegative();
    assertThat(reclaimRow(beforeWrite)).isEqualTo(Frame.Reclaimed.REFUSED);
    assertThat(reclaimRow(new StorePosition(99, 5))).isEqualTo(Frame.Reclaimed.REFUSED);
  }

  @Test
  void barrierWaitsForAReclaimedGrantThatHasNoResultYet() {
    startServing(0);
    reclaimRow(new StorePosition(99, 0)); // Registers the link.
    reclaimRow(log.state.getPosition());
    assertThat(beginWrite(null)).isFalse();
  }

  @Test
  void revocationByFilterWaitsForMatchingGrantsAndAdmitsNoMore() {
    startServing(0);
    reclaimRow(new StorePosition(99, 0)); // Registers the link.
    long grantId = reclaimRow(log.state.getPosition());
    var isRevoked = new AtomicBoolean();

    origin.beginRevocation(key -> Arrays.equals(key, KEY.getArgument()), () -> isRevoked.set(true));
    runUntilIdle();
    assertThat(isRevoked).isFalse();
    holder.receive(new Frame.Release(new long[] {grantId}));
    runUntilIdle();

    assertThat(isRevoked).isTrue();
    assertThat(readRow()).isInstanceOf(Frame.UnsavedResponse.class);
    assertThat(reclaimRow(log.state.getPosition())).isEqualTo(Frame.Reclaimed.REFUSED);
    origin.endRevocation();
    assertThat(readRow()).isInstanceOf(Frame.SavedResponse.class);
  }

  @Test
  void revocationByFilterFindsTheLastOfManyReclaimedGrants() {
    startServing(0);
    reclaimRow(new StorePosition(99, 0)); // Registers the link.
    List<CallKey> calls = new ArrayList<>(Collections.nCopies(1000, TestChain.createKey("other")));
    calls.add(KEY);
    origin.reclaim(holder, new Frame.Reclaim(log.state.getPosition(), calls), _ -> true);
    origin.runPendingWork(1);
    var isRevoked = new AtomicBoolean();

    origin.beginRevocation(key -> Arrays.equals(key, KEY.getArgument()), () -> isRevoked.set(true));
    while (origin.runPendingWork()) {}

    assertThat(isRevoked).isFalse();
  }

  @Test
  void revocationByFilterWaitsForThePredecessor() {
    startServing(LEASE_NS);
    var isRevoked = new AtomicBoolean();

    origin.beginRevocation(_ -> false, () -> isRevoked.set(true));
    runUntilIdle();

    assertThat(isRevoked).isFalse();
    assertThat(readRow()).isInstanceOf(Frame.SavedResponse.class);
  }

  @Test
  void changeOfAllKeysEndsOnlyTheEarlierHistory() {
    startServing(0);
    StorePosition position = log.state.getPosition();

    log.state.recordChangeOfAllKeys();

    assertThat(reclaimRow(position)).isEqualTo(Frame.Reclaimed.REFUSED);
    assertThat(reclaimRow(log.state.getPosition())).isNotEqualTo(Frame.Reclaimed.REFUSED);
  }

  @Test
  void reclaimedGrantJoinsARevocation() {
    startServing(0);
    readRow();
    origin.beginWrite(STORE_KEYS, () -> {}).release();
    long grantId = reclaimRow(log.state.getPosition());
    origin.tick();
    runUntilIdle();
    assertThat(toHolder.frames.getLast())
        .isInstanceOfSatisfying(
            Frame.Invalidate.class, frame -> assertThat(frame.grantIds()).containsExactly(grantId));
  }

  @Test
  void keyIsNotReclaimedOnceItsChangeHasLeftTheHistory() {
    startServing(0);
    StorePosition position = log.state.getPosition();
    log.state.recordChange(KEY.getArgument());
    for (int index = 0; index < 70_000; index++) {
      log.state.recordChange(TestChain.createKey("other" + index).getArgument());
    }
    assertThat(reclaimRow(position)).isEqualTo(Frame.Reclaimed.REFUSED);
  }

  @Test
  void keyIsNotReclaimedFromALeaderWithOtherInitialValues() {
    startServing(0);
    StorePosition position = log.state.getPosition();
    log.valueVersion++;
    startServing(0);
    assertThat(reclaimRow(position)).isEqualTo(Frame.Reclaimed.REFUSED);
  }

  @Test
  void closedLinkStaysRegisteredUntilItsLeaseHasPassed() {
    startServing(0);
    readRow();
    holder.onClosed();
    origin.tick();
    runUntilIdle();
    assertThat(log.state.exportRecord().addedLinkIds()).hasSize(1);
  }

  @Test
  void handoverWaitsForTheGrantsOfAClosedLink() {
    startServing(0);
    readRow();
    holder.onClosed();
    var isReady = new AtomicBoolean();
    origin.beginHandover(() -> isReady.set(true));
    for (long elapsedNs = 0; elapsedNs < 2 * LEASE_NS; elapsedNs += LEASE_NS / 10) {
      assertThat(isReady.get() && elapsedNs < LEASE_NS).isFalse();
      clock.nowNs += LEASE_NS / 10;
      origin.tick();
      runUntilIdle();
    }
    assertThat(isReady).isTrue();
    assertThat(log.state.exportRecord().addedLinkIds()).isEmpty();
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

  @Test
  void positionBeyondTheEndOfItsTermCountsAsChanged() {
    // The holder saw 5 changes of term 1. The replicas restarted from a copy made after 1 change.
    var state = new OriginState();
    state.applyRecord(new OriginRecord(new StorePosition(1, 0), 0, 0, new long[0], new long[0]));
    state.recordChange(new byte[] {2});
    state.applyRecord(new OriginRecord(new StorePosition(2, 0), 0, 0, new long[0], new long[0]));
    state.recordChange(KEY.getArgument()); // Even a write of term 2 is hidden.
    assertThat(state.isUnchangedSince(new StorePosition(1, 5), KEY.getArgument())).isFalse();
  }
}
