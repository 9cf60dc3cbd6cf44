package dev.pulsecache.protocol.manager;

import static dev.pulsecache.protocol.manager.TestChain.createKey;
import static dev.pulsecache.protocol.manager.TestChain.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.ClusterVersion;
import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.LeaseSettings;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.StorePosition;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** With the default settings, failures delay writes briefly and cost no result (R9, R10, R23). */
class ShortLeaseTest {
  private static final CallKey VIEW = createKey("view");

  private final TestChain chain = new TestChain(LeaseSettings.DEFAULT, TestChain.LARGE);
  private final List<CachedResponse> renewals = new ArrayList<>();

  @BeforeEach
  void cachePages() {
    chain.call("first", List.of("price"), new byte[1]);
    chain.call("second", List.of("stock"), new byte[1]);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 100, 200, 300, 380, 400})
  void silentHolderDelaysSuccessiveWritesForOneLeaseInAll(int phaseMs) {
    chain.advanceMs(phaseMs);
    chain.gatewayToService.setPaused(true);

    long firstWaitMs = measureWaitMs(chain.beginWrite("price"));
    long secondWaitMs = measureWaitMs(chain.beginWrite("stock"));

    assertThat(firstWaitMs).isBetween(600L, 1200L);
    assertThat(firstWaitMs + secondWaitMs).isLessThan(1600);
  }

  @Test
  void failureOfOneHolderEndsTheLeasesOfOtherSilentHolders() {
    var holder = new CacheManager(chain.clock, LeaseSettings.DEFAULT, TestChain.LARGE, 100);
    TestChain.Connection connection = chain.new Connection(holder, chain.service);
    connection.upstream.respond(createRequest(VIEW), chain.service.findResult(createKey("second")));
    chain.gatewayToService.setPaused(true);
    connection.setPaused(true);

    chain.beginWrite("price");
    chain.advanceMs(1900);

    assertThat(measureWaitMs(chain.beginWrite("stock"))).isLessThan(100);
  }

  @Test
  void readWaitsForAResultThatALateShardHasSuspended() {
    ScriptedLink shard = suspendView(createKey("leader"));
    assertThat(chain.gateway.findResult(createKey("unrelated"))).isNotNull();
    assertThat(chain.gateway.awaitRenewal(VIEW, renewals::add)).isTrue();
    chain.advanceMs(500);
    assertThat(renewals).isEmpty();

    shard.receiveLeaseOfDuration(1100, 1100);
    chain.advanceMs(40);

    assertThat(renewals).containsExactly(chain.gateway.findResult(VIEW)).doesNotContainNull();
  }

  @Test
  void readsStopWaitingForAShardThatStaysDown() {
    suspendView(createKey("leader"));
    chain.gateway.awaitRenewal(VIEW, renewals::add);

    chain.advanceMs(3300);
    assertThat(renewals).isEmpty();
    chain.advanceMs(400);

    assertThat(renewals).hasSize(1).containsOnlyNulls();
    assertThat(chain.gateway.awaitRenewal(VIEW, renewals::add)).isFalse();
  }

  @Test
  void readWaitsOnlyBrieflyForALateService() {
    suspendView(null);
    assertThat(chain.gateway.awaitRenewal(VIEW, renewals::add)).isTrue();
    chain.advanceMs(240);

    assertThat(renewals).hasSize(1).containsOnlyNulls();
    assertThat(chain.gateway.awaitRenewal(VIEW, renewals::add)).isFalse();
    assertThat(chain.gateway.awaitEntry(VIEW, renewals::add)).isFalse();
  }

  @Test
  void callsWaitForEntriesThatALateShardHasSuspended() {
    ScriptedLink shard = suspendView(createKey("leader"));
    assertThat(chain.service.awaitEntry(createKey("row"), renewals::add)).isTrue();
    assertThat(chain.gateway.awaitEntry(VIEW, renewals::add)).isTrue();
    chain.advanceMs(500);
    assertThat(renewals).isEmpty();

    shard.receiveLeaseOfDuration(1100, 1100);
    chain.advanceMs(40);

    assertThat(renewals)
        .containsExactly(chain.service.findEntry(createKey("row")), chain.gateway.findEntry(VIEW))
        .doesNotContainNull();
  }

  @Test
  void outageEndsOnlyWhenItsResultsHaveResumed() {
    ScriptedLink shard = suspendView(createKey("leader"));
    chain.service.awaitRenewal(VIEW, renewals::add);
    chain.gateway.awaitRenewal(VIEW, renewals::add);
    // Earlier work delays the resumption by one slice.
    chain.service.work.addAction(1 << 20, () -> {});

    shard.receiveLeaseOfDuration(1100, 1100);
    chain.advanceMs(40);

    assertThat(renewals).hasSize(2).doesNotContainNull();
  }

  @Test
  void holderOfVersion1GetsNoNewFrame() {
    chain.gatewayToService.toHolder.wireVersion = ClusterVersion.V1.getWireVersion();
    suspendView(createKey("leader"));

    assertThat(chain.gateway.getShardOutageDistance()).isEqualTo(Frame.ShardOutage.NONE);
  }

  /** That holder counts a link as late when less than three quarters of the duration remain. */
  @Test
  void linkOfVersion1IsOnTimeBetweenRenewals() {
    var toHolder = new TestChain.Pipe();
    toHolder.wireVersion = ClusterVersion.V1.getWireVersion();
    chain
        .origin
        .openGrantorLink(toHolder, "holder")
        .receive(new Frame.ClockSample(chain.clock.nowNs));

    for (int step = 0; step < 50; step++) {
      chain.advanceMs(20);
      var lease = (Frame.Lease) toHolder.frames.getLast();
      assertThat(lease.deadlinesNs()[0] - chain.clock.nowNs)
          .isGreaterThan(lease.leaseDurationNs() / 4 * 3);
    }
  }

  @Test
  void holderWithALongLeaseCountsAShortOneAsOnTime() {
    var holder =
        new CacheManager(chain.clock, LeaseSettings.VERSION_1_DEFAULT, TestChain.LARGE, 100);
    TestChain.Connection connection = chain.new Connection(holder, chain.origin);

    for (int step = 0; step < 80; step++) {
      chain.advanceMs(20);
      holder.tick();
      holder.runPendingWork();
      assertThat(connection.downstream.isLate()).isFalse();
    }
  }

  @Test
  void successorWaitsForTheRestOfItsPredecessorsLease() {
    chain.log.predecessorSilenceNs = 700_000_000;

    assertThat(measureSuccessorWaitMs()).isBetween(411L, 440L);
  }

  @Test
  void leaderThatMayHaveLostEntriesWaitsForAVersion1Lease() {
    chain.log.predecessorSilenceNs = 700_000_000;
    chain.log.mayHaveLostEntries = true;

    assertThat(measureSuccessorWaitMs()).isGreaterThan(4040);
  }

  /**
   * Saves a result at the gateway that depends on a new link of the service, which then is late.
   */
  private ScriptedLink suspendView(CallKey leaderRead) {
    var link = new ScriptedLink(chain.service, leaderRead);
    link.position = leaderRead == null ? null : new StorePosition(1, 0);
    link.receiveLeaseOfDuration(1100, 1100);
    chain.runUntilIdle();
    ReadSet readSet = chain.service.newReadSet();
    readSet.add(link.installEntry("row", 1, 0, "120"));
    Outcome result = chain.service.save(VIEW, Status.OK, new byte[1], readSet);
    chain.gatewayToService.upstream.respond(createRequest(VIEW), result);
    saveAtGateway(VIEW, chain.gatewayToService.receiveResponse(VIEW));
    saveAtGateway(createKey("unrelated"), chain.gateway.findEntry(createKey("first")));
    chain.advanceMs(1200);
    assertThat(chain.gateway.getStats().suspendedResultCount()).isOne();
    return link;
  }

  private void saveAtGateway(CallKey key, Outcome input) {
    ReadSet readSet = chain.gateway.newReadSet();
    readSet.add(input);
    chain.gateway.save(key, Status.OK, new byte[1], readSet);
  }

  private long measureWaitMs(AtomicBoolean isReady) {
    long startNs = chain.clock.nowNs;
    chain.runUntilIdle();
    while (!isReady.get()) {
      chain.advanceMs(20);
    }
    return (chain.clock.nowNs - startNs) / 1_000_000;
  }

  private long measureSuccessorWaitMs() {
    chain.log.termId++;
    var successor =
        new OriginManager(chain.clock, LeaseSettings.DEFAULT, TestChain.LARGE, chain.log);
    var isReady = new AtomicBoolean();
    successor.beginWrite(List.of(new byte[1]), () -> isReady.set(true));
    long waitMs = 0;
    for (; !isReady.get(); waitMs += 20) {
      chain.clock.nowNs += Manager.TICK_INTERVAL_NS;
      successor.tick();
      successor.runPendingWork();
    }
    return waitMs;
  }
}
