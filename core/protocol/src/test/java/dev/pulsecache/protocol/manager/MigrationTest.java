package dev.pulsecache.protocol.manager;

import static dev.pulsecache.protocol.manager.TestChain.createKey;
import static dev.pulsecache.protocol.manager.TestChain.createRequest;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.Expiry;
import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.ManualClock;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.StorePosition;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The conditions under which a result survives the loss of a link (R16 to R18). */
class MigrationTest {
  private static final CallKey PAGE = createKey("page");
  private static final CallKey SHARD = createKey("leader");
  private static final long[] LEASE_MS = {2000, 2000, 2000};
  private static final long OLD_ID = 1;
  private static final long NEW_ID = 2;
  private static final long GUARD_ID = 3;

  private final ManualClock clock = new ManualClock();
  private final CacheManager manager =
      new CacheManager(clock, TestChain.SETTINGS, TestChain.LARGE, 0);
  private final TestChain.Pipe toCaller = new TestChain.Pipe();
  private final GrantorLink caller = manager.openGrantorLink(toCaller, "caller");
  private final List<Resend> resends = new ArrayList<>();
  private ScriptedLink oldLink;
  private ScriptedLink newLink;

  @BeforeEach
  void openLinks() {
    manager.setResender(resends::add);
    caller.receive(new Frame.ClockSample(clock.nowNs));
    oldLink = new ScriptedLink(manager);
    newLink = new ScriptedLink(manager);
    oldLink.receiveLease(LEASE_MS);
  }

  @Test
  void resultSurvivesAnEqualResponseAndThenDependsOnIt() {
    saveResult(PAGE, oldLink.installEntry("price", OLD_ID, 1, "120"));
    replaceEntry(1, "120");
    advanceMs(5000);
    assertThat(manager.findResult(PAGE)).isNotNull();
    invalidate(newLink, NEW_ID);
    assertThat(manager.findResult(PAGE)).isNull();
  }

  @Test
  void resultDoesNotSurviveOtherBytes() {
    saveResult(PAGE, oldLink.installEntry("price", OLD_ID, 1, "120"));
    replaceEntry(1, "150");
    assertThat(manager.findResult(PAGE)).isNull();
  }

  @Test
  void resultOfAKeptEntrySurvivesTheBytesOfItsLastProbe() {
    saveResultOfKeptEntry();

    replaceEntry(1, "140");
    advanceMs(5000);

    assertThat(manager.findResult(PAGE)).isNotNull();
    invalidate(newLink, NEW_ID);
    assertThat(manager.findResult(PAGE)).isNull();
  }

  @Test
  void resultOfAKeptEntrySurvivesTheAbortOfItsLastProbe() {
    saveResultOfKeptEntry();

    replaceEntry(1, "130");

    assertThat(manager.findResult(PAGE)).isNotNull();
  }

  @Test
  void resultOfAKeptEntryDoesNotSurviveOtherBytes() {
    saveResultOfKeptEntry();

    replaceEntry(1, "150");

    assertThat(manager.findResult(PAGE)).isNull();
  }

  @Test
  void resultDoesNotSurviveAnotherStatus() {
    saveResult(PAGE, oldLink.installEntry("price", OLD_ID, 1, "120"));
    replaceEntry(Status.NOT_FOUND, 1, "120", null);
    assertThat(manager.findResult(PAGE)).isNull();
  }

  @Test
  void resultDoesNotSurviveAHigherResponse() {
    saveResult(PAGE, oldLink.installEntry("price", OLD_ID, 1, "120"));
    replaceEntry(2, "120");
    assertThat(manager.findResult(PAGE)).isNull();
  }

  @Test
  void resultDoesNotSurviveAnEarlierExpiry() {
    saveResult(PAGE, oldLink.installEntry("price", OLD_ID, 1, "120"));
    replaceEntry(Status.OK, 1, "120", Expiry.at(clock.getEpochMs() + 60_000, clock));
    assertThat(manager.findResult(PAGE)).isNull();
  }

  @Test
  void resultDoesNotSurviveAClearOfItsInput() {
    saveResult(PAGE, oldLink.installEntry("price", OLD_ID, 1, "120"));
    closeOldLink();
    newLink.receiveLease(LEASE_MS);
    manager.clear(createKey("price")::equals, () -> {});
    resends.getLast().listener().accept(newLink.installEntry("price", NEW_ID, 1, "120"));
    runUntilIdle();
    assertThat(manager.findResult(PAGE)).isNull();
  }

  @Test
  void replacementWaitsForTheLeaseOfTheNewLink() {
    saveResult(PAGE, oldLink.installEntry("price", OLD_ID, 1, "120"));
    closeOldLink();
    newLink.receiveLease(2000, 500);
    resends.getLast().listener().accept(newLink.installEntry("price", NEW_ID, 1, "120"));
    runUntilIdle();
    assertThat(manager.getStats().migratedEntryCount()).isZero();
    newLink.receiveLease(LEASE_MS);
    runUntilIdle();
    assertThat(manager.getStats().migratedEntryCount()).isOne();
  }

  @Test
  void responseThatIsInvalidatedWhileItWaitsReplacesNothing() {
    saveResult(PAGE, oldLink.installEntry("price", OLD_ID, 1, "120"));
    closeOldLink();
    newLink.receiveLease(2000, 500);
    newLink.link.receive(new Frame.Guard(GUARD_ID, 1));
    resends.getLast().listener().accept(newLink.installEntry("price", NEW_ID, 1, "120", GUARD_ID));
    invalidate(newLink, GUARD_ID);
    advanceMs(100);
    assertThat(manager.getStats().migratedEntryCount()).isZero();
    advanceMs(1900);
    assertThat(manager.findResult(PAGE)).isNull();
  }

  @Test
  void recoveringLinkHoldsBackTheLeaseOfItsDependents() {
    saveResult(PAGE, oldLink.installEntry("price", OLD_ID, 1, "120"));
    closeOldLink();
    advanceMs(1000);
    assertThat(manager.findResult(PAGE)).isNotNull();
    clock.nowNs += 1_000_000_000;
    assertThat(manager.findResult(PAGE)).isNull();
  }

  @Test
  void survivorDependsOnTheNewGuardAndNotOnTheOld() {
    oldLink.link.receive(new Frame.Guard(GUARD_ID, 1));
    saveResult(PAGE, oldLink.installEntry("price", OLD_ID, 1, "120", GUARD_ID));
    newLink.link.receive(new Frame.Guard(GUARD_ID, 1));
    replaceEntry(Status.OK, 1, "120", null, GUARD_ID);
    advanceMs(5000);
    assertThat(manager.findResult(PAGE)).isNotNull();
    assertThat(manager.getStats().holderLinkCount()).isOne();
    invalidate(newLink, GUARD_ID);
    assertThat(manager.findResult(PAGE)).isNull();
  }

  @Test
  void oldGuardIsHeldUntilEveryRevocationIsAcknowledged() {
    manager.setGuardThreshold(Integer.MAX_VALUE);
    oldLink.link.receive(new Frame.Guard(GUARD_ID, 1));
    Outcome entry = oldLink.installEntry("price", OLD_ID, 1, "120", GUARD_ID);
    for (int index = 0; index < 8; index++) {
      saveResult(createKey("other" + index), entry);
    }
    // This result has no edge to the guard entry; it names a guard of this manager.
    caller.respond(createRequest(PAGE), saveResult(PAGE, entry));
    long pageGrantId = ((Frame.SavedResponse) toCaller.frames.getLast()).grantId();
    oldLink.link.migrateEntries();
    runUntilIdle();
    answerResend(Status.OK, 1, "150", null);
    assertThat(oldLink.output.frames).doesNotHaveAnyElementsOfTypes(Frame.Release.class);

    caller.receive(new Frame.Ack(new long[] {pageGrantId}));
    runUntilIdle();
    assertThat(oldLink.link.isUnused()).isTrue();
  }

  @Test
  void entryThatADrainingGrantorSavesDuringTheFirstRoundMigratesInTheSecond() {
    saveResult(createKey("other"), oldLink.installEntry("stock", GUARD_ID, 1, "7"));
    oldLink.link.migrateEntries();
    runUntilIdle();
    saveResult(PAGE, oldLink.installEntry("price", OLD_ID, 1, "120"));
    newLink.receiveLease(LEASE_MS);
    resends.getLast().listener().accept(newLink.installEntry("stock", GUARD_ID, 1, "7"));
    runUntilIdle();
    assertThat(oldLink.link.acceptsEntries()).isFalse();

    answerResend(Status.OK, 1, "120", null);

    assertThat(oldLink.link.isUnused()).isTrue();
    assertThat(manager.findResult(PAGE)).isNotNull();
  }

  @Test
  void lateLinkThatRecoversRevokesNothing() {
    saveResult(PAGE, oldLink.installEntry("price", OLD_ID, 1, "120"));
    advanceMs(1400);
    assertThat(oldLink.link.isLate()).isTrue();
    oldLink.receiveLease(LEASE_MS);
    advanceMs(900);
    assertThat(manager.findResult(PAGE)).isNotNull();
  }

  @Test
  void linkIsRetiredOnlyWhenItsDependentsAreFreed() {
    caller.respond(
        createRequest(PAGE), saveResult(PAGE, oldLink.installEntry("price", OLD_ID, 1, "120")));
    long pageGrantId = ((Frame.SavedResponse) toCaller.frames.getLast()).grantId();
    replaceEntry(1, "150");
    advanceMs(100);
    assertThat(newLink.output.frames).doesNotHaveAnyElementsOfTypes(Frame.Retire.class);
    caller.receive(new Frame.Ack(new long[] {pageGrantId}));
    advanceMs(100);
    assertThat(newLink.output.frames).hasAtLeastOneElementOfType(Frame.Retire.class);
  }

  @Test
  void reclaimedRowFollowsTheLeaseAndTheGrantOfTheNewLeader() {
    saveRowAtOldLeader();
    connectToNewLeader(2000);
    answerReclaim(NEW_ID);
    advanceMs(5000);
    assertThat(manager.findEntry(createKey("row"))).isNotNull();
    assertThat(manager.findResult(PAGE)).isNotNull();
    invalidate(newLink, NEW_ID);
    assertThat(manager.findResult(PAGE)).isNull();
  }

  @Test
  void entryThatReusesTheSlotOfAReclaimedRowKeepsItsOwnGrant() {
    saveRowAtOldLeader();
    oldLink.installEntry("second row", GUARD_ID, 0, "");
    connectToNewLeader(2000);
    manager.clear(createKey("row")::equals, () -> {});
    runUntilIdle();
    newLink.installEntry("other", OLD_ID, 0, "");
    answerReclaim(NEW_ID, GUARD_ID);

    invalidate(newLink, OLD_ID);

    assertThat(manager.findEntry(createKey("other"))).isNull();
  }

  @Test
  void rowIsNotReclaimedUnderAShorterLease() {
    saveRowAtOldLeader();
    // Another link holds back the lease limits, so that the shorter lease passes R6.
    var other = new ScriptedLink(manager);
    other.receiveLease(2000);
    other.installEntry("other", OLD_ID, 0, "");
    oldLink.receiveLease(2500);
    connectToNewLeader(2000);
    assertThat(newLink.output.frames).doesNotHaveAnyElementsOfTypes(Frame.Reclaim.class);
  }

  @Test
  void rowThatWasBeingProbedIsNotReclaimed() {
    manager.setRerunExecutor(_ -> {});
    saveRowAtOldLeader();
    oldLink.link.receive(new Frame.Probe(OLD_ID, Status.OK, new byte[1]));
    connectToNewLeader(2000);
    assertThat(((Frame.Reclaim) newLink.output.frames.getLast()).calls()).isEmpty();
  }

  private void saveResultOfKeptEntry() {
    manager.setRerunExecutor(rerun -> rerun.complete(Status.OK, new byte[1]));
    saveResult(PAGE, oldLink.installEntry("price", OLD_ID, 1, "120"));
    for (String price : List.of("130", "140")) {
      oldLink.link.receive(new Frame.Probe(OLD_ID, Status.OK, price.getBytes(UTF_8)));
      runUntilIdle();
    }
    assertThat(manager.findResult(PAGE)).isNotNull();
  }

  private void saveRowAtOldLeader() {
    oldLink.link.onClosed();
    newLink.link.onClosed();
    runUntilIdle();
    oldLink = new ScriptedLink(manager, SHARD);
    oldLink.position = new StorePosition(1, 0);
    oldLink.receiveLease(2000);
    saveResult(PAGE, oldLink.installEntry("row", OLD_ID, 0, ""));
  }

  private void connectToNewLeader(long leaseMs) {
    newLink = new ScriptedLink(manager, SHARD);
    newLink.position = new StorePosition(2, 0);
    newLink.receiveLease(leaseMs);
    runUntilIdle();
    assertThat(oldLink.output.closeReason).contains("later term");
  }

  private void answerReclaim(long... grantIds) {
    newLink.link.receive(new Frame.Reclaimed(grantIds));
    runUntilIdle();
  }

  private Outcome saveResult(CallKey key, Outcome input) {
    ReadSet readSet = manager.newReadSet();
    readSet.add(input);
    Outcome result = manager.save(key, Status.OK, new byte[1], readSet);
    assertThat(result).isInstanceOf(CachedResponse.class);
    return result;
  }

  private void replaceEntry(int height, String body) {
    replaceEntry(Status.OK, height, body, null);
  }

  private void replaceEntry(
      Status status, int height, String body, Expiry expiry, long... guardIds) {
    closeOldLink();
    answerResend(status, height, body, expiry, guardIds);
  }

  private void answerResend(
      Status status, int height, String body, Expiry expiry, long... guardIds) {
    newLink.receiveLease(LEASE_MS);
    Resend resend = resends.getLast();
    resend
        .listener()
        .accept(
            newLink.link.install(
                resend.key(),
                0,
                new Frame.SavedResponse(
                    0, status, body.getBytes(UTF_8), NEW_ID, height, expiry, guardIds, 1)));
    runUntilIdle();
  }

  private void closeOldLink() {
    oldLink.link.onClosed();
    runUntilIdle();
  }

  private void invalidate(ScriptedLink link, long grantId) {
    link.receiveInvalidation(grantId);
    runUntilIdle();
  }

  /** Lets time pass while only the new link is renewed. */
  private void advanceMs(long durationMs) {
    for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 20) {
      clock.nowNs += 20_000_000;
      newLink.receiveLease(LEASE_MS);
      manager.tick();
      runUntilIdle();
    }
  }

  private void runUntilIdle() {
    while (manager.runPendingWork()) {}
    TableInvariants.checkTables(manager);
  }
}
