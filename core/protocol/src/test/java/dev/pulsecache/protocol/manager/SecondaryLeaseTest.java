package dev.pulsecache.protocol.manager;

import static dev.pulsecache.protocol.manager.TestChain.createKey;
import static dev.pulsecache.protocol.manager.TestChain.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.LeaseSettings;
import dev.pulsecache.protocol.RequestKind;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.StorePosition;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** R26: a late link delays only its own dependents, and those only while its lease has lapsed. */
class SecondaryLeaseTest {
  private static final CallKey SHARD = new CallKey("shard-0.get", new byte[0]);
  private static final CallKey VIEW = createKey("view");
  private static final CallKey UNRELATED = createKey("unrelated");
  private static final int LEASE_MS = 1100;
  private static final int INTERVAL_MS = 400;

  private final TestChain chain = new TestChain(LeaseSettings.DEFAULT, TestChain.LARGE);
  private final List<Resend> resends = new ArrayList<>();

  @BeforeEach
  void cacheUnrelatedResult() {
    chain.service.setShardCount(100);
    chain.service.setResender(resends::add);
    saveAtGateway(UNRELATED, chain.call("other", List.of("row"), new byte[1]));
  }

  @Test
  void lateLeaderCostsOneSuspensionAndNoHit() {
    ScriptedLink leader = connectToLeader(1, LEASE_MS);
    saveView(VIEW, leader.installEntry("price", 1, 0, "120"));

    for (int round = 0; round < 20; round++) {
      for (int elapsedMs = 0; elapsedMs < (round == 0 ? 2 : 1) * INTERVAL_MS; elapsedMs += 20) {
        chain.advanceMs(20);
        assertThat(chain.gateway.findResult(VIEW)).isNotNull();
      }
      renewLease(leader, 500);
    }

    assertThat(chain.gateway.getStats().suspendedResultCount()).isOne();
    assertThat(chain.gateway.getStats().resumedResultCount()).isZero();
    assertThat(leader.link.isLate()).isFalse();
  }

  @Test
  void leaderWhoseLeasesKeepLapsingStopsNoUnrelatedHit() {
    assertLapsingLeaderStopsNoUnrelatedHit();
  }

  @Test
  @ExpectedToFail(
      value = "With at most 16 shards, a slow leader stays in R5's minimum",
      withExceptions = AssertionError.class)
  void slowLeaderAmongFewShardsStopsNoUnrelatedHit() {
    chain.service.setShardCount(16);
    assertLapsingLeaderStopsNoUnrelatedHit();
  }

  private void assertLapsingLeaderStopsNoUnrelatedHit() {
    ScriptedLink leader = connectToLeader(1, LEASE_MS);
    saveView(VIEW, leader.installEntry("price", 1, 0, "120"));

    for (int round = 0; round < 20; round++) {
      for (int elapsedMs = 0; elapsedMs < INTERVAL_MS; elapsedMs += 20) {
        chain.advanceMs(20);
        assertThat(chain.gateway.findResult(UNRELATED)).isNotNull();
      }
      renewLease(leader, 200);
      assertThat(chain.gateway.findResult(VIEW)).isNotNull();
    }
  }

  @Test
  void readWaitsForTheNextLateLease() {
    ScriptedLink leader = connectToLateLeader();
    saveView(VIEW, leader.installEntry("price", 1, 0, "120"));
    chain.advanceMs(660);
    List<CachedResponse> renewals = new ArrayList<>();

    assertThat(chain.gateway.awaitRenewal(VIEW, renewals::add)).isTrue();
    renewLease(leader, 300);

    assertThat(renewals).hasSize(1).doesNotContainNull();
  }

  @Test
  void newResultsOfALateLeaderLapseWithItsLeaseAtEveryLevel() {
    ScriptedLink leader = connectToLateLeader();
    assertThat(leader.link.prepareRead()).isEqualTo(RequestKind.READ);
    saveView(VIEW, leader.installEntry("price", 1, 0, "120"));
    chain.advanceMs(500);
    assertThat(chain.gateway.findResult(VIEW)).isNotNull();

    chain.advanceMs(100);

    assertThat(chain.service.findResult(VIEW)).isNull();
    assertThat(chain.gateway.findEntry(VIEW)).isNull();
    assertThat(chain.gateway.findResult(VIEW)).isNull();
    assertThat(chain.gateway.findResult(UNRELATED)).isNotNull();
  }

  @Test
  void newGuardOfALateLeaderLapsesWithItsLease() {
    ScriptedLink leader = connectToLateLeader();
    chain.service.setGuardThreshold(0);
    saveView(VIEW, leader.installEntry("price", 1, 0, "120"));
    assertThat(chain.gateway.findResult(VIEW)).isNotNull();

    chain.advanceMs(600);

    assertThat(chain.gateway.findResult(VIEW)).isNull();
  }

  @Test
  void entryBehindTheSecondaryLimitIsNotSaved() {
    chain.advanceMs(20);
    Outcome price = connectToLeader(1, 200).installEntry("price", 1, 0, "120");

    assertThat(saveAtService(VIEW, price)).isInstanceOf(Outcome.Unsaved.class);
  }

  /** The result would resume under a primary limit that the link does not cover. */
  @Test
  void entryThatItsGrantorHasSuspendedNeedsThePrimaryDeadlineToo() {
    connectToLateLeader();
    var callee = new ScriptedLink(chain.service);
    callee.secondaryLagMs = 0L;
    saveAtService(createKey("higher"), installPromptEntry(2));
    callee.receiveLeaseOfDuration(LEASE_MS, LEASE_MS, 620);
    Outcome price = callee.installEntry("price", 1, 1, "120");
    callee.link.receive(new Frame.Suspend(new long[] {1}));
    chain.runUntilIdle();

    assertThat(saveAtService(VIEW, price)).isInstanceOf(Outcome.Unsaved.class);
  }

  @Test
  void keysMoveToALateLeaderAndStaySuspended() {
    suspendViewOfClosedLink();

    ScriptedLink successor = connectToLeader(2, 200);
    successor.link.receive(new Frame.Reclaimed(new long[] {7}));
    chain.advanceMs(100);
    assertThat(chain.gateway.findResult(VIEW)).isNotNull();

    chain.advanceMs(200);
    assertThat(chain.gateway.findResult(VIEW)).isNull();
    assertThat(chain.gateway.findResult(UNRELATED)).isNotNull();
  }

  @Test
  void scanMovesToALateLeader() {
    suspendViewOfClosedLink();
    ScriptedLink successor = connectToLeader(2, 200);
    successor.link.receive(new Frame.Reclaimed(new long[] {Frame.Reclaimed.RESEND}));
    chain.runUntilIdle();

    resends.getLast().listener().accept(successor.installEntry("price", 7, 0, "120"));
    chain.advanceMs(100);

    assertThat(chain.gateway.findResult(VIEW)).isNotNull();
  }

  @Test
  void invalidatedScanOfALateLeaderReplacesNothing() {
    suspendViewOfClosedLink();
    ScriptedLink successor = connectToLeader(2, 200);
    successor.link.receive(new Frame.Reclaimed(new long[] {Frame.Reclaimed.RESEND}));
    chain.runUntilIdle();
    Outcome scan = successor.installEntry("price", 7, 0, "120");
    saveAtService(createKey("other view"), scan);
    successor.receiveInvalidation(7);
    chain.service.runPendingWork(1);
    assertThat(((CachedResponse) scan).isValid()).isFalse();

    resends.getLast().listener().accept(scan);

    assertThat(chain.service.getStats().migratedEntryCount()).isZero();
  }

  /** The gateway may not have received the suspension, and relies on the old deadline. */
  @Test
  void keysDoNotMoveToALateLeaderWithAnEarlierDeadline() {
    connectToLateLeader();
    ScriptedLink leader = new ScriptedLink(chain.service, new CallKey("shard-1.get", new byte[0]));
    leader.position = new StorePosition(1, 0);
    renewLease(leader, LEASE_MS);
    saveView(VIEW, leader.installEntry("price", 1, 0, "120"));
    leader.link.onClosed();
    chain.advanceMs(900);

    var successor = new ScriptedLink(chain.service, new CallKey("shard-1.get", new byte[0]));
    successor.position = new StorePosition(2, 0);
    renewLease(successor, 100);

    assertThat(chain.service.peekResult(VIEW).isActive()).isFalse();
    assertThat(successor.output.frames).noneMatch(Frame.Reclaim.class::isInstance);
  }

  @Test
  void keysDoNotMoveToALateLeaderBehindTheSecondaryLimit() {
    ScriptedLink leader = connectToLeader(1, 100);
    leader.installEntry("price", 1, 0, "120");
    leader.link.onClosed();

    assertThat(connectToLeader(2, 200).output.frames).noneMatch(Frame.Reclaim.class::isInstance);
  }

  @Test
  void keysMoveToALateLeaderOnlyOnceTheyAreSuspended() {
    ScriptedLink leader = connectToLeader(1, LEASE_MS);
    saveView(VIEW, leader.installEntry("price", 1, 0, "120"));
    chain.advanceMs(600);
    ScriptedLink successor = connectToLeader(2, -100);
    renewLease(successor, 600);

    assertThat(chain.service.peekResult(VIEW).isActive()).isTrue();
    assertThat(successor.output.frames).noneMatch(Frame.Reclaim.class::isInstance);
  }

  @Test
  void fenceCancelsTheSecondaryLeaseAtEveryLevel() {
    ScriptedLink callee = connectToService();
    saveView(VIEW, installSuspendedEntry(callee, 1));
    assertThat(chain.gateway.findResult(VIEW)).isNotNull();

    callee.link.receive(new Frame.Fence(1, 1));
    chain.runUntilIdle();

    assertThat(callee.output.frames).contains(new Frame.FenceAck(1, 1));
    assertThat(chain.service.findResult(VIEW)).isNull();
    assertThat(chain.gateway.findResult(VIEW)).isNull();
  }

  @Test
  void resultThatAFenceHasCancelledGetsNoGrantUnderAnEarlierLease() {
    ScriptedLink callee = connectToService();
    chain.gatewayToService.upstream.respond(
        createRequest(UNRELATED), saveAtService(UNRELATED, installPromptEntry(1)));
    chain.gatewayToService.receiveResponse(UNRELATED);
    Outcome view = saveAtService(VIEW, installSuspendedEntry(callee, 1));
    callee.link.receive(new Frame.Fence(1, 1));
    chain.runUntilIdle();

    chain.gatewayToService.upstream.respond(createRequest(VIEW), view);

    assertThat(chain.gatewayToService.receiveResponse(VIEW)).isInstanceOf(Outcome.Unsaved.class);
  }

  @Test
  void saveAfterAFenceRespectsTheCancelledLimit() {
    ScriptedLink callee = connectToService();
    saveView(VIEW, installSuspendedEntry(callee, 1));
    callee.link.receive(new Frame.Fence(1, 1));

    Outcome outcome = saveAtService(createKey("page"), installSuspendedEntry(callee, 2));

    assertThat(outcome).isInstanceOf(Outcome.Unsaved.class);
  }

  @Test
  void serviceTimePreservesTheSuspension() {
    var response = (Frame.SavedResponse) createSuspendedResponse(1).withServiceTime(5);

    assertThat(response.isSuspended()).isTrue();
  }

  private void suspendViewOfClosedLink() {
    ScriptedLink leader = connectToLeader(1, LEASE_MS);
    saveView(VIEW, leader.installEntry("price", 1, 0, "120"));
    leader.link.onClosed();
    chain.advanceMs(1500);
  }

  private ScriptedLink connectToLeader(long termId, long remainingMs) {
    var leader = new ScriptedLink(chain.service, SHARD);
    leader.position = new StorePosition(termId, 0);
    renewLease(leader, remainingMs);
    return leader;
  }

  /** Returns a suspended link that sets the secondary limits, with 600 ms of its lease left. */
  private ScriptedLink connectToLateLeader() {
    ScriptedLink leader = connectToLeader(1, LEASE_MS);
    saveView(createKey("first view"), leader.installEntry("first", 100, 0, ""));
    chain.advanceMs(1500);
    renewLease(leader, 600);
    return leader;
  }

  private ScriptedLink connectToService() {
    var callee = new ScriptedLink(chain.service);
    callee.secondaryLagMs = 0L;
    callee.receiveLeaseOfDuration(LEASE_MS, LEASE_MS, LEASE_MS);
    chain.runUntilIdle();
    return callee;
  }

  private Outcome installPromptEntry(long grantId) {
    return connectToService().installEntry("stock", grantId, 1, "57");
  }

  private static Outcome installSuspendedEntry(ScriptedLink callee, long grantId) {
    return callee.link.install(createKey("price" + grantId), 0, createSuspendedResponse(grantId));
  }

  private static Frame.SavedResponse createSuspendedResponse(long grantId) {
    return new Frame.SavedResponse(
        0, Status.OK, new byte[1], grantId, 1, null, new long[0], 1, 0, true);
  }

  private void renewLease(ScriptedLink leader, long remainingMs) {
    leader.receiveLeaseOfDuration(LEASE_MS, remainingMs);
    chain.runUntilIdle();
  }

  private void saveView(CallKey key, Outcome input) {
    chain.gatewayToService.upstream.respond(createRequest(key), saveAtService(key, input));
    saveAtGateway(key, chain.gatewayToService.receiveResponse(key));
    chain.runUntilIdle();
  }

  private Outcome saveAtService(CallKey key, Outcome input) {
    return saveResult(chain.service, key, input);
  }

  private void saveAtGateway(CallKey key, Outcome input) {
    assertThat(saveResult(chain.gateway, key, input)).isInstanceOf(CachedResponse.class);
  }

  private static Outcome saveResult(CacheManager manager, CallKey key, Outcome input) {
    ReadSet readSet = manager.newReadSet();
    readSet.add(input);
    return manager.save(key, Status.OK, new byte[1], readSet);
  }
}
