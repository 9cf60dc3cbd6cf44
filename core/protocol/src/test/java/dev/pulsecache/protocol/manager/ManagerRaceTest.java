package dev.pulsecache.protocol.manager;

import static dev.pulsecache.protocol.manager.TestChain.createKey;
import static dev.pulsecache.protocol.manager.TestChain.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.ManualClock;
import dev.pulsecache.protocol.MemoryLimits;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.UnsavedReason;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Orders of events at one cache manager that random schedules rarely produce. */
class ManagerRaceTest {
  private static final CallKey KEY = createKey("result");
  private static final byte[] BODY = {1};
  private static final byte[] CHANGED_BODY = {2};
  private static final long ENTRY_GRANT_ID = 7;

  private final ManualClock clock = new ManualClock();
  private final CacheManager manager =
      new CacheManager(clock, TestChain.SETTINGS, new MemoryLimits(1 << 14, 1 << 14), 0);
  private final ScriptedLink callee = new ScriptedLink(manager);
  private final TestChain.Pipe toCaller = new TestChain.Pipe();
  private final GrantorLink caller = manager.openGrantorLink(toCaller, "caller");
  private final List<Rerun> reruns = new ArrayList<>();
  private CachedResponse result;
  private long resultGrantId;

  @BeforeEach
  void grantResult() {
    manager.setRerunExecutor(reruns::add);
    caller.receive(new Frame.ClockSample(clock.nowNs));
    callee.receiveLease(1500);
    result = (CachedResponse) saveResult(KEY, callee.installEntry("row", ENTRY_GRANT_ID, 0, "old"));
    caller.respond(createRequest(KEY), result);
    resultGrantId = ((Frame.SavedResponse) toCaller.frames.getLast()).grantId();
    manager.runPendingWork();
    toCaller.frames.clear();
  }

  private ReadSet consumeInput(Outcome input) {
    ReadSet readSet = manager.newReadSet();
    readSet.add(input);
    return readSet;
  }

  private Outcome saveResult(CallKey key, Outcome input) {
    return manager.save(key, Status.OK, BODY, consumeInput(input));
  }

  private void advanceMs(long durationMs) {
    clock.nowNs += durationMs * 1_000_000;
    manager.tick();
  }

  private void receiveProbe() {
    callee.link.receive(new Frame.Probe(ENTRY_GRANT_ID, Status.OK, CHANGED_BODY));
    manager.runPendingWork();
  }

  private void assertProbeUnanswered() {
    manager.runPendingWork();
    assertThat(callee.output.frames)
        .doesNotHaveAnyElementsOfTypes(Frame.Keep.class, Frame.Ack.class);
  }

  private static void assertUnsaved(Outcome outcome, UnsavedReason expectedReason) {
    assertThat(outcome)
        .isInstanceOfSatisfying(
            Outcome.Unsaved.class,
            unsaved -> assertThat(unsaved.reason()).isEqualTo(expectedReason));
  }

  @Test
  void resultRevokedBeforeItsResponseGetsNoGrant() {
    callee.receiveInvalidation(ENTRY_GRANT_ID);
    manager.runPendingWork();

    caller.respond(createRequest(KEY), result);

    assertThat(toCaller.frames.getLast()).isInstanceOf(Frame.UnsavedResponse.class);
  }

  @Test
  void resultLapsesWithTheLeaseOfItsInput() {
    assertResultLapsesAfter1500Ms();
  }

  private void assertResultLapsesAfter1500Ms() {
    advanceMs(400);
    manager.runPendingWork();
    assertThat(manager.findResult(KEY)).isNotNull();

    clock.nowNs += 1_100_000_000;

    assertThat(manager.findResult(KEY)).isNull();
  }

  @Test
  void resultLapsesWithTheLeaseOfAHigherInput() {
    callee.receiveLease(2000, 1500);
    saveResult(KEY, callee.installEntry("higher", 8, 1, "value"));

    assertResultLapsesAfter1500Ms();
  }

  @Test
  void linkLimitsTheLeaseLimitAtEachOfItsHeights() {
    callee.receiveLease(1500, 1500);
    callee.installEntry("higher", 8, 1, "value");

    assertResultLapsesAfter1500Ms();
  }

  @Test
  void leaseIsSentAfterEarlierInvalidations() {
    clock.nowNs += 700_000_000;
    callee.receiveInvalidation(ENTRY_GRANT_ID);
    callee.receiveLease(2000);

    manager.runPendingWork();

    assertThat(toCaller.frames)
        .hasExactlyElementsOfTypes(Frame.Invalidate.class, Frame.Lease.class);
  }

  @Test
  void lateLinkLimitsTheLeaseLimitUntilItsDependentsAreSuspended() {
    callee.receiveInvalidation(100, 101); // The suspension waits for these.
    advanceMs(1600);
    advanceMs(200);
    manager.runPendingWork(1);

    assertThat(result.isValid()).isTrue();
    assertThat(manager.findResult(KEY)).isNull();
  }

  @Test
  void linkThatNeverHadALeaseIsNotCountedAsLate() {
    manager.openHolderLink(new TestChain.Pipe(), "follower", null).requestLease();
    advanceMs(600);

    assertThat(manager.getStats().holderLinkCount()).isEqualTo(2);
    assertThat(manager.getStats().lateLinkCount()).isEqualTo(1);
  }

  @Test
  void entryOfLateLinkIsNotSaved() {
    Outcome entry = manager.findEntry(createKey("row"));
    advanceMs(600);
    assertThat(saveResult(createKey("recovering"), entry)).isInstanceOf(CachedResponse.class);

    advanceMs(1000);
    assertUnsaved(saveResult(createKey("other"), entry), UnsavedReason.LEASE_BEHIND);
  }

  @Test
  void entryOfLinkBehindTheLeaseLimitIsNotSaved() {
    var newCallee = new ScriptedLink(manager);
    newCallee.receiveLease(1400);
    Outcome entry = newCallee.installEntry("new", 1, 0, "value");

    assertUnsaved(saveResult(createKey("other"), entry), UnsavedReason.LEASE_BEHIND);

    newCallee.receiveLease(1500);
    assertThat(saveResult(createKey("other"), entry)).isInstanceOf(CachedResponse.class);
  }

  @Test
  void releasedEntryIsInvalid() {
    var otherCallee = new ScriptedLink(manager);
    otherCallee.receiveLease(2000);
    List<CachedResponse> entries = new ArrayList<>();
    for (int grantId = 0; manager.getStats().evictionCount() < 8; grantId++) {
      entries.add((CachedResponse) otherCallee.installEntry("row" + grantId, grantId, 0, ""));
      manager.runPendingWork();
    }

    otherCallee.link.flushReplies();

    var release = (Frame.Release) otherCallee.output.frames.getLast();
    assertThat(LongStream.of(release.grantIds()))
        .noneMatch(id -> entries.get(id.intValue()).isValid());
  }

  @Test
  void drainingManagerReleasesResponseThatWasInFlight() {
    manager.drain(() -> {});

    assertUnsaved(callee.installEntry("in flight", 8, 0, "value"), UnsavedReason.DISABLED);

    manager.runPendingWork();
    assertThat(((Frame.Release) callee.output.frames.getLast()).grantIds()).containsExactly(8);
  }

  @Test
  void keepWaitsForEveryRerun() {
    saveResult(createKey("other"), manager.findEntry(createKey("row")));
    receiveProbe();

    reruns.getFirst().complete(Status.OK, BODY);
    assertProbeUnanswered();

    reruns.getLast().complete(Status.OK, BODY);
    manager.runPendingWork();
    assertThat(callee.output.frames).endsWith(new Frame.Keep(ENTRY_GRANT_ID));
  }

  @Test
  void keepWaitsForResultRevokedDuringItsRerun() {
    saveResult(createKey("other"), manager.findEntry(createKey("row")));
    receiveProbe();
    manager.clear(KEY::equals, () -> {});
    manager.runPendingWork();

    reruns.forEach(
        rerun -> rerun.complete(Status.OK, rerun.getKey().equals(KEY) ? CHANGED_BODY : BODY));

    assertProbeUnanswered();
  }

  @Test
  void rerunCanReadOnlyTheProbedCall() {
    receiveProbe();

    assertThat(reruns.getFirst().findAnswer(createKey("row")).body()).isEqualTo(CHANGED_BODY);
    assertThat(reruns.getFirst().findAnswer(createKey("other row"))).isNull();
  }

  @Test
  void rerunWithAnotherStatusSupersedesTheResult() {
    receiveProbe();

    reruns.getFirst().complete(Status.NOT_FOUND, BODY);

    assertThat(manager.findResult(KEY)).isNull();
    assertProbeUnanswered();
  }

  @Test
  void revokingResultIgnoresKeep() {
    saveResult(createKey("other"), manager.findEntry(createKey("row")));
    receiveProbe();
    reruns.forEach(
        rerun -> rerun.complete(Status.OK, rerun.getKey().equals(KEY) ? CHANGED_BODY : BODY));
    advanceMs(200); // The probe of the caller times out.

    caller.receive(new Frame.Keep(resultGrantId));

    assertProbeUnanswered();
  }
}
