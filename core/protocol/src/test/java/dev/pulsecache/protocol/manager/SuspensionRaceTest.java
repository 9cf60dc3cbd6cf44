package dev.pulsecache.protocol.manager;

import static dev.pulsecache.protocol.manager.TestChain.createKey;
import static dev.pulsecache.protocol.manager.TestChain.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.ClusterVersion;
import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.ManualClock;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.StorePosition;
import dev.pulsecache.protocol.UnsavedReason;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The clauses of R20 that random schedules rarely exercise. Each test detects a mutant. */
class SuspensionRaceTest {
  private static final CallKey PAGE = createKey("page");
  private static final CallKey SHARD = createKey("leader");
  private static final byte[] BODY = new byte[1];
  private static final long PRICE_ID = 1;
  private static final long GUARD_ID = 2;

  private final ManualClock clock = new ManualClock();
  private final CacheManager manager =
      new CacheManager(clock, TestChain.SETTINGS, TestChain.LARGE, 0);
  private final TestChain.Pipe toCaller = new TestChain.Pipe();
  private final GrantorLink caller = manager.openGrantorLink(toCaller, "caller");
  private final ScriptedLink callee = new ScriptedLink(manager);
  private final List<Resend> resends = new ArrayList<>();
  private final List<Rerun> reruns = new ArrayList<>();

  @BeforeEach
  void openLinks() {
    manager.setResender(resends::add);
    manager.setRerunExecutor(reruns::add);
    // SecondaryLeaseTest covers the callers to which a suspended result can be granted (R26).
    toCaller.wireVersion = ClusterVersion.V2.getWireVersion();
    caller.receive(new Frame.ClockSample(clock.nowNs));
    callee.receiveLease(2000, 2000);
  }

  @Test
  void suspendedEntryWithoutASecondaryLeaseIsNotConsumed() {
    savePage(callee.installEntry("stock", 3, 1, "57"));
    Outcome price = installPrice(callee);
    suspendGrant(callee, PRICE_ID);

    assertThat(savePage(price)).isInstanceOf(Outcome.Unsaved.class);
  }

  @Test
  void resultOfASuspendedEntryIsSuspended() {
    withholdSecondaryLeases();
    Outcome price = installPrice(callee);
    suspendGrant(callee, PRICE_ID);

    assertThat(savePage(price)).isInstanceOf(CachedResponse.class);

    assertThat(manager.findResult(PAGE)).isNull();
    resumeGrant(PRICE_ID);
    assertThat(manager.findResult(PAGE)).isNotNull();
  }

  /** A migration gives up a call that is answered with {@code INVALIDATED} six times (R16). */
  @Test
  void secondReadOfASuspendedCallDoesNotCountAsAnInvalidation() {
    Outcome firstPrice = installPrice(callee);
    suspendGrant(callee, PRICE_ID);
    Outcome secondPrice = callee.installEntry("price", 3, 1, "120");
    suspendGrant(callee, 3);

    assertThat(savePage(firstPrice, secondPrice))
        .isInstanceOfSatisfying(
            Outcome.Unsaved.class,
            page -> assertThat(page.reason()).isEqualTo(UnsavedReason.LEASE_BEHIND));
  }

  @Test
  void resultSuspendedBeforeItsResponseGetsNoGrant() {
    Outcome page = savePage(installPrice(callee));
    suspendGrant(callee, PRICE_ID);

    caller.respond(createRequest(PAGE), page);

    assertThat(toCaller.frames.getLast()).isInstanceOf(Frame.UnsavedResponse.class);
  }

  @Test
  void guardedEntryIsServedOnlyIfNeitherItNorItsGuardIsSuspended() {
    var price = (CachedResponse) installGuardedPrice();
    for (long grantId : new long[] {PRICE_ID, GUARD_ID}) {
      suspendGrant(callee, grantId);
      assertThat(price.isServable(clock)).isFalse();
      resumeGrant(grantId);
      assertThat(price.isServable(clock)).isTrue();
    }
  }

  @Test
  void resultResumesWithItsLastInput() {
    withholdSecondaryLeases();
    savePage(installPrice(callee), callee.installEntry("stock", 3, 1, "57"));
    suspendGrant(callee, PRICE_ID);
    suspendGrant(callee, 3);

    resumeGrant(PRICE_ID);
    assertThat(manager.findResult(PAGE)).isNull();
    resumeGrant(3);
    assertThat(manager.findResult(PAGE)).isNotNull();
  }

  @Test
  void leaseDoesNotEndTheGrantorsSuspension() {
    savePage(installPrice(callee));
    suspendGrant(callee, PRICE_ID);
    advanceMs(3000);

    callee.receiveLease(2000, 2000);
    runUntilIdle();
    assertThat(manager.findResult(PAGE)).isNull();
    resumeGrant(PRICE_ID);
    assertThat(manager.findResult(PAGE)).isNotNull();
  }

  @Test
  void linkResumesOnlyWhenEachOfItsHeightsCoversTheLeaseLimits() {
    savePage(installPrice(callee));
    advanceMs(3000);

    callee.receiveLease(2000, 500);
    runUntilIdle();
    assertThat(manager.findResult(PAGE)).isNull();
    callee.receiveLease(2000, 2000);
    runUntilIdle();
    assertThat(manager.findResult(PAGE)).isNotNull();
  }

  @Test
  void leaseIsSentAfterEarlierSuspensions() {
    grantPage(installPrice(callee));
    while (manager.getStats().suspendedResultCount() == 0) {
      toCaller.frames.clear();
      advanceMs(20);
    }

    assertSentFrames(Frame.Suspend.class, Frame.Lease.class);
  }

  @Test
  void changesOfOneSliceAreSentInOrder() {
    grantPage(installPrice(callee));

    callee.link.receive(new Frame.Suspend(new long[] {PRICE_ID}));
    callee.link.receive(new Frame.Resume(new long[] {PRICE_ID}));
    suspendGrant(callee, PRICE_ID);

    assertSentFrames(Frame.Suspend.class, Frame.Resume.class, Frame.Suspend.class);
  }

  @Test
  void suspensionWaitsForAnEarlierResumption() {
    withholdSecondaryLeases();
    savePage(installPrice(callee));
    suspendGrant(callee, PRICE_ID);

    callee.link.receive(new Frame.Resume(prependUnknownIds(PRICE_ID)));
    callee.link.receive(new Frame.Suspend(new long[] {PRICE_ID}));
    while (manager.runPendingWork(1)) {}

    assertThat(manager.findResult(PAGE)).isNull();
  }

  /** The guard of a late link is not suspended, so it can be stale under a lease. */
  @Test
  void resumptionWaitsForAnEarlierInvalidationOfAGuard() {
    withholdSecondaryLeases();
    savePage(installGuardedPrice());
    suspendGrant(callee, PRICE_ID);

    callee.receiveInvalidation(prependUnknownIds(GUARD_ID));
    callee.link.receive(new Frame.Resume(new long[] {PRICE_ID}));

    while (manager.runPendingWork(1)) {
      assertThat(manager.findResult(PAGE)).isNull();
    }
  }

  @Test
  void resumptionIsSentAfterEarlierInvalidations() {
    grantPage(callee.installEntry("stock", 3, 1, "57"));
    grantPage(installPrice(callee));
    suspendGrant(callee, PRICE_ID);
    toCaller.frames.clear();

    callee.receiveInvalidation(3);
    resumeGrant(PRICE_ID);

    assertSentFrames(Frame.Invalidate.class, Frame.Resume.class);
  }

  @Test
  void entryThatIsSuspendedDuringAProbeStaysSuspendedWhenItIsKept() {
    withholdSecondaryLeases();
    savePage(installPrice(callee));
    probePrice();
    suspendGrant(callee, PRICE_ID);

    reruns.getFirst().complete(Status.OK, BODY);
    runUntilIdle();
    assertThat(manager.findResult(PAGE)).isNull();
    resumeGrant(PRICE_ID);
    assertThat(manager.findResult(PAGE)).isNotNull();
  }

  @Test
  void supersededResultSuspendsItsGrants() {
    assertSupersededResultSuspendsItsGrants();
  }

  private void assertSupersededResultSuspendsItsGrants() {
    grantPage(installPrice(callee));
    probePrice();
    reruns.getFirst().complete(Status.OK, new byte[2]);

    suspendGrant(callee, PRICE_ID);

    assertSentFrames(Frame.Probe.class, Frame.Suspend.class);
  }

  @Test
  void scanSuspendsTheGrantsOfASupersededResult() {
    manager.preferScans();
    assertSupersededResultSuspendsItsGrants();
  }

  @Test
  void suspendedResponseReplacesNothing() {
    var price = (CachedResponse) installPrice(callee);
    savePage(price);
    callee.link.onClosed();
    runUntilIdle();
    ScriptedLink successor = connectToSuccessor();
    Outcome response = installPrice(successor);
    suspendGrant(successor, PRICE_ID);

    resends.getFirst().listener().accept(response);
    var _ = manager.holder.replacer.tryReplace(price, (CachedResponse) response);

    // The caller may still serve the page, so the old grant must stay until its deadline.
    assertThat(manager.getStats().migratedEntryCount()).isZero();
  }

  /** The height of the new entry first occurs on its link with that entry. */
  @Test
  void successorWithAsShortALeaseReplacesAnEntryAtOnce() {
    var shortLink = new ScriptedLink(manager);
    shortLink.receiveLease(2000, 1400);
    savePage(installPrice(shortLink));
    shortLink.link.onClosed();
    advanceMs(3300);

    var successor = new ScriptedLink(manager);
    successor.receiveLease(2000, 1400 - manager.getLocalRoundAgeNs() / 1_000_000);
    resends.getFirst().listener().accept(installPrice(successor));
    runUntilIdle();

    assertThat(manager.getStats().migratedEntryCount()).isOne();
    assertThat(manager.findResult(PAGE)).isNotNull();
  }

  @Test
  void lateLeasesOfAClosedLinkDoNotShortenUnrelatedLeases() {
    savePage(installPrice(callee));
    advanceMs(1500);
    callee.receiveLease(1000, 1000);
    callee.link.onClosed();
    advanceMs(1500);

    for (int tick = 0; tick < 50; tick++) {
      advanceMs(20);
      assertThat(manager.leaseLimits.getNs(2) - clock.nowNs).isGreaterThan(1_300_000_000L);
    }
    assertThat(manager.getStats().suspendedResultCount()).isOne();
  }

  @Test
  void closedLinkWithAnExpiringLeaseDoesNotStopUnrelatedHits() {
    var shortLink = new ScriptedLink(manager);
    shortLink.receiveLease(2000, 150);
    savePage(installPrice(shortLink));
    shortLink.link.onClosed();
    advanceMs(500);
    CallKey unrelatedKey = createKey("unrelated");
    ReadSet readSet = manager.newReadSet();
    readSet.height = 2;
    manager.save(unrelatedKey, Status.OK, BODY, readSet);

    for (int tick = 0; tick < 200; tick++) {
      advanceMs(20);
      assertThat(manager.findResult(unrelatedKey)).as("at tick %d", tick).isNotNull();
    }
    assertThat(manager.getStats().suspendedResultCount()).isOne();
  }

  @Test
  void replacedResultResumesWhenItsSuspendedGuardIsReleased() {
    withholdSecondaryLeases();
    savePage(installGuardedPrice());
    suspendGrant(callee, GUARD_ID);
    callee.link.onClosed();
    runUntilIdle();

    resends.getFirst().listener().accept(installPrice(connectToSuccessor()));
    advanceMs(40);

    assertThat(manager.findResult(PAGE)).isNotNull();
  }

  @Test
  void callThatIsInvalidatedEveryTimeIsNotResentForTheRetentionTime() {
    var page = (CachedResponse) savePage(installPrice(callee));
    manager.setResender(
        resend -> {
          resends.add(resend);
          var reason = resends.size() <= 6 ? UnsavedReason.LEASE_BEHIND : UnsavedReason.INVALIDATED;
          resend.listener().accept(new Outcome.Unsaved(Status.OK, BODY, reason));
        });

    callee.link.onClosed();
    advanceMs(10_000);

    assertThat(resends).hasSize(12);
    assertThat(page.isValid()).isFalse();
  }

  /** The price may have changed and changed back while the lease had lapsed. */
  @Test
  void auditDoesNotSpanTheReplacementOfALapsedEntry() {
    var page = (CachedResponse) savePage(installPrice(callee));
    callee.link.onClosed();
    runUntilIdle();
    long auditStartNs = clock.nowNs;
    clock.nowNs += 3_000_000_000L;

    ScriptedLink successor = connectToSuccessor();
    resends.getFirst().listener().accept(installPrice(successor));
    advanceMs(40);

    assertThat(page.isServable(clock)).isTrue();
    assertThat(page.isComparable(clock, auditStartNs)).isFalse();
  }

  @Test
  void suspendedRowIsNotReclaimedBehindTheLeaseLimit() {
    suspendRowOfOldLeader();

    ScriptedLink leader = connectToLeader(2, 1500);
    assertThat(leader.output.frames).noneMatch(Frame.Reclaim.class::isInstance);
    leader.receiveLease(2000);
    runUntilIdle();
    assertThat(leader.output.frames).anyMatch(Frame.Reclaim.class::isInstance);
  }

  @Test
  void resultOfAReclaimedRowLapsesWithTheNewLease() {
    suspendRowOfOldLeader();
    connectToLeader(2, 2000).link.receive(new Frame.Reclaimed(new long[] {5}));
    advanceMs(500);
    assertThat(manager.findResult(PAGE)).isNotNull();

    clock.nowNs += 1_500_000_000L;

    assertThat(manager.findResult(PAGE)).isNull();
  }

  @Test
  void rowIsNotReclaimedDuringAClear() {
    suspendRowOfOldLeader();
    ScriptedLink leader = connectToLeader(2, 2000);

    manager.clear(createKey("row")::equals, () -> {});
    leader.link.receive(new Frame.Reclaimed(new long[] {5}));
    runUntilIdle();

    assertThat(manager.findResult(PAGE)).isNull();
  }

  /** Keeps the secondary limits expired (R26), so that no suspended result is servable. */
  private void withholdSecondaryLeases() {
    var unleasedLink = new ScriptedLink(manager);
    unleasedLink.installEntry("unrelated", 1, 0, "");
    suspendGrant(unleasedLink, 1);
  }

  private void suspendRowOfOldLeader() {
    ScriptedLink leader = connectToLeader(1, 2000);
    savePage(leader.installEntry("row", 1, 0, ""));
    leader.link.onClosed();
    advanceMs(3000);
    assertThat(manager.getStats().suspendedResultCount()).isOne();
  }

  private ScriptedLink connectToLeader(long termId, long leaseMs) {
    var leader = new ScriptedLink(manager, SHARD);
    leader.position = new StorePosition(termId, 0);
    leader.receiveLease(leaseMs);
    runUntilIdle();
    return leader;
  }

  private ScriptedLink connectToSuccessor() {
    var successor = new ScriptedLink(manager);
    successor.receiveLease(2000, 2000);
    return successor;
  }

  private static Outcome installPrice(ScriptedLink link) {
    return link.installEntry("price", PRICE_ID, 1, "120");
  }

  private Outcome installGuardedPrice() {
    callee.link.receive(new Frame.Guard(GUARD_ID, 1));
    return callee.installEntry("price", PRICE_ID, 1, "120", GUARD_ID);
  }

  private Outcome savePage(Outcome... inputs) {
    ReadSet readSet = manager.newReadSet();
    List.of(inputs).forEach(readSet::add);
    return manager.save(PAGE, Status.OK, BODY, readSet);
  }

  private void grantPage(Outcome input) {
    caller.respond(createRequest(PAGE), savePage(input));
    assertThat(toCaller.frames.getLast()).isInstanceOf(Frame.SavedResponse.class);
    runUntilIdle();
    toCaller.frames.clear();
  }

  private void probePrice() {
    callee.link.receive(new Frame.Probe(PRICE_ID, Status.OK, new byte[0]));
    runUntilIdle();
  }

  private void suspendGrant(ScriptedLink link, long grantId) {
    link.link.receive(new Frame.Suspend(new long[] {grantId}));
    runUntilIdle();
  }

  private void resumeGrant(long grantId) {
    callee.link.receive(new Frame.Resume(new long[] {grantId}));
    runUntilIdle();
  }

  /** Returns a batch whose task reaches {@code grantId} only after several slices of one step. */
  private static long[] prependUnknownIds(long grantId) {
    return LongStream.concat(LongStream.range(100, 110), LongStream.of(grantId)).toArray();
  }

  private void assertSentFrames(Class<?>... expectedTypes) {
    assertThat(toCaller.frames).hasExactlyElementsOfTypes(expectedTypes);
  }

  private void advanceMs(long durationMs) {
    for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 20) {
      clock.nowNs += Manager.TICK_INTERVAL_NS;
      manager.tick();
      if (toCaller.frames.removeIf(Frame.Ping.class::isInstance)) {
        caller.receive(new Frame.HolderPong(false));
      }
      runUntilIdle();
    }
  }

  private void runUntilIdle() {
    while (manager.runPendingWork()) {}
  }
}
