package dev.pulsecache.protocol.manager;

import static dev.pulsecache.protocol.manager.TestChain.createKey;
import static dev.pulsecache.protocol.manager.TestChain.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.ManualClock;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.StorePosition;
import dev.pulsecache.protocol.UnsavedReason;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a late link costs, and when its results come back (R20). */
class SuspensionTest {
  private static final CallKey PAGE = createKey("page");
  private static final CallKey UNRELATED = createKey("unrelated");
  private static final CallKey SHARD = createKey("leader");

  private final ManualClock clock = new ManualClock();
  private final CacheManager manager =
      new CacheManager(clock, TestChain.SETTINGS, TestChain.LARGE, 0);
  private final TestChain.Pipe toCaller = new TestChain.Pipe();
  private final GrantorLink caller = manager.openGrantorLink(toCaller, "caller");
  private final ScriptedLink faulty = new ScriptedLink(manager);
  private final ScriptedLink healthy = new ScriptedLink(manager);
  private final List<ScriptedLink> renewedLinks = new ArrayList<>(List.of(healthy));
  private final List<Resend> resends = new ArrayList<>();

  @BeforeEach
  void saveResults() {
    manager.setResender(resends::add);
    manager.setIdleTimeout(Long.MAX_VALUE);
    caller.receive(new Frame.ClockSample(clock.nowNs));
    faulty.receiveLease(2000, 2000);
    healthy.receiveLease(2000, 2000);
    grantResult(PAGE, faulty.installEntry("price", 1, 1, "120"));
    grantResult(UNRELATED, healthy.installEntry("stock", 1, 1, "57"));
  }

  @Test
  void onlyDependentsStopAndTheyResumeWithoutACall() {
    for (int tick = 0; tick < 750; tick++) {
      advanceMs(20);
      assertThat(manager.findResult(UNRELATED)).isNotNull();
    }
    assertThat(manager.findResult(PAGE)).isNull();
    assertThat(manager.getStats().suspendedResultCount()).isOne();

    renewedLinks.add(faulty);
    advanceMs(40);
    assertThat(manager.findResult(PAGE)).isNotNull();
    assertThat(countFrames(Frame.Resume.class)).isOne();
    assertThat(resends).isEmpty();
  }

  @Test
  void slowServiceIsSuspendedBeforeUnrelatedResultsLapse() {
    for (int tick = 0; tick < 200; tick++) {
      // Each lease is 600 ms old on arrival, and slow callees have shortened it at height 1.
      if (tick % 25 == 0) {
        faulty.receiveLease(1400, 300);
      }
      advanceMs(20);
      assertThat(manager.findResult(UNRELATED)).as("at tick %d", tick).isNotNull();
    }

    assertThat(manager.getStats().suspendedResultCount()).isOne();
  }

  @Test
  void missThatDisplacesASuspendedEntryResumesItsDependents() {
    faulty.link.receive(new Frame.Guard(2, 1));
    grantResult(createKey("guarded"), faulty.installEntry("tax", 3, 1, "7", 2));
    advanceMs(3000);

    healthy.installEntry("tax", 2, 1, "7");
    healthy.installEntry("price", 3, 1, "150");
    advanceMs(20);

    assertThat(manager.findResult(createKey("guarded"))).isNotNull();
    assertThat(manager.peekResult(PAGE).isValid()).isFalse();
  }

  @Test
  void keyWithoutContentIsNotReplacedByALaterRead() {
    grantResult(PAGE, connectToLeader(1).installEntry("table", 1, 0, ""));
    advanceMs(3000);

    connectToLeader(2).installEntry("table", 1, 0, "");
    manager.runPendingWork();

    assertThat(manager.findResult(PAGE)).isNull();
  }

  @Test
  void failedRecomputationLeavesTheSuspendedResult() {
    advanceMs(3000);
    manager.save(PAGE, Status.UNAVAILABLE, new byte[0], manager.newReadSet());
    renewedLinks.add(faulty);
    advanceMs(40);

    assertThat(manager.findResult(PAGE)).isNotNull();
  }

  @Test
  void linkThatKeepsStallingIsResumedOnlyOnce() {
    for (int stall = 0; stall < 5; stall++) {
      advanceMs(1900);
      faulty.receiveLease(2000, 2000);
    }
    assertThat(countFrames(Frame.Resume.class)).isOne();

    renewedLinks.add(faulty);
    advanceMs(1040);
    assertThat(manager.findResult(PAGE)).isNotNull();
  }

  @Test
  void slowStoreLeaderSuspendsNothing() {
    ScriptedLink leader = connectToLeader(1);
    grantResult(createKey("row page"), leader.installEntry("row", 1, 0, ""));
    renewedLinks.add(faulty);
    var random = new Random(1);
    // Its quorum round and its lease each take 300 to 900 ms.
    for (int round = 1, elapsedMs = 0; round <= 16; round++) {
      int delayMs = 20 * (random.nextInt(15, 46) + random.nextInt(15, 46));
      int waitMs = Math.max(0, 500 * round + delayMs - elapsedMs);
      advanceMs(waitMs / 40 * 20L);
      leader.receiveLease(-1000); // It repeats an old deadline while it waits for the quorum.
      advanceMs(waitMs - waitMs / 40 * 20L);
      elapsedMs += waitMs;
      leader.receiveLease(500 * round + 2000 - elapsedMs);
    }

    assertThat(countFrames(Frame.Suspend.class)).isZero();
  }

  @Test
  void rowsAreReclaimedLongAfterTheirLinkWasRetired() {
    ScriptedLink oldLeader = connectToLeader(1);
    grantResult(PAGE, oldLeader.installEntry("row", 1, 0, ""));
    oldLeader.link.onClosed();
    advanceMs(15_000);
    assertThat(manager.findResult(PAGE)).isNull();

    ScriptedLink newLeader = connectToLeader(2);
    assertThat(newLeader.output.frames).hasAtLeastOneElementOfType(Frame.Retire.class);
    newLeader.link.receive(new Frame.Reclaimed(new long[] {5}));
    manager.runPendingWork();

    assertThat(manager.findResult(PAGE)).isNotNull();
  }

  @Test
  void rowsAreReclaimedFromALeaderWhoseLeasesAreLate() {
    ScriptedLink oldLeader = connectToLeader(1);
    grantResult(PAGE, oldLeader.installEntry("row", 1, 0, ""));
    advanceMs(1500);

    var newLeader = new ScriptedLink(manager, SHARD);
    newLeader.position = new StorePosition(2, 0);
    newLeader.receiveLease(600);
    advanceMs(20);

    assertThat(newLeader.output.frames).hasAtLeastOneElementOfType(Frame.Reclaim.class);
  }

  @Test
  void retirementWaitsForABoundedNumberOfScans() {
    int scanCount = 3000;
    ScriptedLink oldLeader = connectToLeader(1);
    for (int index = 0; index < scanCount; index++) {
      manager.save(
          TestChain.createKey("page" + index),
          Status.OK,
          new byte[1],
          consumeInput(oldLeader.installEntry("scan" + index, index + 1, 0, "")));
    }
    ScriptedLink newLeader = connectToLeader(2);

    for (Frame frame : List.copyOf(newLeader.output.frames)) {
      if (frame instanceof Frame.Reclaim reclaim) {
        newLeader.link.receive(
            new Frame.Reclaimed(
                reclaim.calls().stream().mapToLong(_ -> Frame.Reclaimed.RESEND).toArray()));
      }
    }
    advanceMs(20);

    assertThat(oldLeader.link.entriesByGrantId).hasSize(2048);
  }

  @Test
  void scanThatAWriteBlocksDoesNotDelayTheRetirement() {
    manager.save(
        PAGE,
        Status.OK,
        new byte[1],
        consumeInput(connectToLeader(1).installEntry("scan", 1, 0, "")));
    ScriptedLink newLeader = connectToLeader(2);
    newLeader.link.receive(new Frame.Reclaimed(new long[] {Frame.Reclaimed.RESEND}));
    advanceMs(20);

    resends
        .getLast()
        .listener()
        .accept(new Outcome.Unsaved(Status.OK, new byte[0], UnsavedReason.WRITE_IN_PROGRESS));
    advanceMs(40);

    assertThat(newLeader.output.frames).hasAtLeastOneElementOfType(Frame.Retire.class);
  }

  @Test
  void closedLinkIsRevokedAfterTheRetentionTime() {
    faulty.link.onClosed();
    advanceMs(29_000);
    assertThat(manager.peekResult(PAGE).isValid()).isTrue();
    advanceMs(1100);
    assertThat(countFrames(Frame.Invalidate.class)).isOne();
  }

  @Test
  void leaseDoesNotWaitForTheTasksOfAnotherLink() {
    clock.nowNs += 3_000_000_000L;
    faulty.receiveInvalidation(LongStream.range(100, 100_000).toArray());
    healthy.receiveLease(2000, 2000);

    assertThat(manager.findEntry(createKey("stock"))).isNotNull();
  }

  @Test
  void removalOfASuspendedResultIsNotReportedAsUnused() {
    List<CallKey> unusedKeys = new ArrayList<>();
    for (CallKey key : List.of(PAGE, UNRELATED)) {
      manager
          .peekResult(key)
          .observeReuse(
              new ReuseObserver() {
                @Override
                public void recordFirstHit() {}

                @Override
                public void recordUnusedRemoval() {
                  unusedKeys.add(key);
                }
              });
    }
    advanceMs(3000);
    List.of(PAGE, UNRELATED)
        .forEach(key -> manager.save(key, Status.OK, new byte[1], manager.newReadSet()));

    assertThat(unusedKeys).containsExactly(UNRELATED);
  }

  private ScriptedLink connectToLeader(long termId) {
    var leader = new ScriptedLink(manager, SHARD);
    leader.position = new StorePosition(termId, 0);
    leader.receiveLease(2000);
    while (manager.runPendingWork()) {}
    return leader;
  }

  private ReadSet consumeInput(Outcome input) {
    ReadSet readSet = manager.newReadSet();
    readSet.add(input);
    return readSet;
  }

  private void grantResult(CallKey key, Outcome input) {
    caller.respond(
        createRequest(key), manager.save(key, Status.OK, new byte[1], consumeInput(input)));
    assertThat(toCaller.frames.getLast()).isInstanceOf(Frame.SavedResponse.class);
  }

  private long countFrames(Class<? extends Frame> type) {
    return toCaller.frames.stream().filter(type::isInstance).count();
  }

  private void advanceMs(long durationMs) {
    for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 20) {
      clock.nowNs += 20_000_000;
      caller.receive(new Frame.ClockSample(clock.nowNs));
      renewedLinks.forEach(link -> link.receiveLease(2000, 2000));
      manager.tick();
      while (manager.runPendingWork()) {}
    }
    TableInvariants.checkTables(manager);
  }
}
