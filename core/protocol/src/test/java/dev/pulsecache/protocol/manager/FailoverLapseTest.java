package dev.pulsecache.protocol.manager;

import static dev.pulsecache.protocol.manager.TestChain.createKey;
import static dev.pulsecache.protocol.manager.TestChain.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.LeaseSettings;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.StorePosition;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A holder with many entries of a late shard lets its leases lapse, and suspends nothing (R9). */
class FailoverLapseTest {
  private static final CallKey VIEW = createKey("view");
  private static final CallKey UNRELATED = createKey("unrelated");
  private static final CallKey SHARD = new CallKey("shard-0.get", new byte[0]);

  private final TestChain chain = new TestChain(LeaseSettings.DEFAULT, TestChain.LARGE);
  private final List<CachedResponse> renewals = new ArrayList<>();
  private ScriptedLink leader;

  @BeforeEach
  void cacheResults() {
    chain.service.setMinLapseEntryCount(2);
    leader = connectToLeader(SHARD, 1);
    ReadSet readSet = chain.service.newReadSet();
    readSet.add(leader.installEntry("price", 1, 0, "120"));
    readSet.add(leader.installEntry("stock", 2, 0, "57"));
    Outcome view = chain.service.save(VIEW, Status.OK, new byte[1], readSet);
    chain.gatewayToService.upstream.respond(createRequest(VIEW), view);
    saveAtGateway(VIEW, chain.gatewayToService.receiveResponse(VIEW));
    saveAtGateway(UNRELATED, chain.call("other", List.of("row"), new byte[1]));
  }

  @Test
  void readsWaitForTheNextLeaderAndNothingIsSuspended() {
    leader.link.onClosed();
    chain.advanceMs(2500);
    assertThat(chain.gateway.findResult(VIEW)).isNull();
    assertThat(chain.gateway.awaitRenewal(VIEW, renewals::add)).isTrue();
    assertThat(chain.gateway.awaitEntry(VIEW, renewals::add)).isTrue();

    connectToLeader(SHARD, 2).link.receive(new Frame.Reclaimed(new long[] {7, 8}));
    chain.advanceMs(40);

    assertThat(renewals).hasSize(2).doesNotContainNull();
    assertThat(chain.service.getStats().resumedResultCount()).isZero();
    assertThat(chain.gateway.getStats().resumedResultCount()).isZero();
  }

  @Test
  void lapseEndsAsSoonAsTheNextLeaderHasAnsweredAScan() {
    List<Resend> resends = new ArrayList<>();
    chain.service.setResender(resends::add);
    leader.link.onClosed();
    chain.advanceMs(1500);
    assertThat(chain.gateway.findResult(UNRELATED)).isNull();

    ScriptedLink successor = connectToLeader(SHARD, 2);
    // "stock" has the later slot, and stands for a scan.
    successor.link.receive(new Frame.Reclaimed(new long[] {7, Frame.Reclaimed.RESEND}));
    chain.runUntilIdle();
    resends.getLast().listener().accept(successor.installEntry("stock", 8, 0, "57"));
    chain.advanceMs(40);

    assertThat(chain.gateway.findResult(UNRELATED)).isNotNull();
    assertThat(chain.gateway.findResult(VIEW)).isNotNull();
  }

  @Test
  void unrelatedReadsHitOnceALongOutageHasBeenSuspended() {
    chain.advanceMs(2000);
    assertThat(chain.gateway.awaitRenewal(UNRELATED, renewals::add)).isTrue();

    chain.advanceMs(1800);

    assertThat(renewals).hasSize(1).doesNotContainNull();
    assertThat(chain.gateway.getStats().suspendedResultCount()).isOne();
  }

  @Test
  void fewEntriesAreSuspendedAtOnce() {
    chain.service.setMinLapseEntryCount(3);

    chain.advanceMs(1200);

    assertThat(chain.gateway.findResult(UNRELATED)).isNotNull();
  }

  @Test
  void holderThatReachesNoShardSuspendsAtOnce() {
    connectToLeader(new CallKey("shard-1.get", new byte[0]), 1);

    chain.advanceMs(1200);

    assertThat(chain.gateway.findResult(UNRELATED)).isNotNull();
  }

  @Test
  void outageOfOneAmongManyShardsDelaysOnlyTheCallsForItsKeys() {
    chain.service.setShardCount(17);

    for (int elapsedMs = 0; elapsedMs < 2000; elapsedMs += 20) {
      chain.advanceMs(20);
      assertThat(chain.gateway.findResult(UNRELATED)).isNotNull();
      assertThat(chain.gateway.hasShardOutage()).isFalse();
    }

    assertThat(chain.gateway.findResult(VIEW)).isNull();
    assertThat(chain.gateway.awaitRenewal(VIEW, renewals::add)).isFalse();
    assertThat(chain.service.awaitEntry(createKey("price"), renewals::add)).isTrue();
  }

  @Test
  void outageStaysWideUntilItsLastShardHasRecovered() {
    chain.service.setShardCount(32);
    ScriptedLink second = connectToLeader(new CallKey("shard-1.get", new byte[0]), 1);
    second.installEntry("rating", 1, 0, "5");
    ScriptedLink healthy = connectToLeader(new CallKey("shard-2.get", new byte[0]), 1);

    for (int elapsedMs = 0; elapsedMs < 2400; elapsedMs += 200) {
      healthy.receiveLeaseOfDuration(1100, 1100);
      if (elapsedMs >= 1400) {
        second.receiveLeaseOfDuration(1100, 1100);
      }
      chain.advanceMs(200);
    }

    assertThat(second.link.isLate()).isFalse();
    assertThat(chain.gateway.hasShardOutage()).isTrue();
    assertThat(chain.gateway.getStats().suspendedResultCount()).isZero();
  }

  @Test
  void lateRenewalOfAServiceDuringTheLapseSuspendsNothing() {
    chain.advanceMs(1500);
    chain.gatewayToService.toHolder.isPaused = true;
    while (!chain.gatewayToService.downstream.isLate()) {
      chain.advanceMs(20);
    }

    chain.advanceMs(100);

    assertThat(chain.gateway.getStats().suspendedResultCount()).isZero();
    assertThat(chain.gateway.awaitRenewal(VIEW, renewals::add)).isTrue();
  }

  /** A link without a lease gets no updates, so its holder would keep the announcement. */
  @Test
  void announcementEndsWithTheLeaseAndReturnsWithTheNext() {
    chain.advanceMs(1500);
    assertThat(chain.gateway.hasShardOutage()).isTrue();

    chain.gatewayToService.upstream.receive(new Frame.EndLease());
    chain.runUntilIdle();
    assertThat(chain.gateway.hasShardOutage()).isFalse();

    chain.gatewayToService.upstream.receive(new Frame.ClockSample(chain.clock.nowNs));
    chain.advanceMs(40);
    assertThat(chain.gateway.hasShardOutage()).isTrue();
  }

  private ScriptedLink connectToLeader(CallKey shard, long termId) {
    var link = new ScriptedLink(chain.service, shard);
    link.position = new StorePosition(termId, 0);
    link.receiveLeaseOfDuration(1100, 1100);
    chain.runUntilIdle();
    return link;
  }

  private void saveAtGateway(CallKey key, Outcome input) {
    ReadSet readSet = chain.gateway.newReadSet();
    readSet.add(input);
    chain.gateway.save(key, Status.OK, new byte[1], readSet);
  }
}
