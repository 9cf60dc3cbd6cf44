package dev.pulsecache.protocol.manager;

import static dev.pulsecache.protocol.manager.TestChain.createKey;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.ManualClock;
import dev.pulsecache.protocol.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Leases that nothing uses end, and come back on the next use (R19). */
class IdleLeaseTest {
  private static final long IDLE_MS = 25_000;

  private final TestChain chain = new TestChain(TestChain.LARGE);
  private final List<CachedResponse> renewals = new ArrayList<>();

  @Test
  void idleChainSendsNoLeaseAndKeepsItsResult() {
    chain.call("page", List.of("price"), new byte[1]);
    chain.advanceMs(IDLE_MS);
    long frameCount = countLeaseFrames();
    chain.advanceMs(IDLE_MS);
    assertThat(countLeaseFrames()).isEqualTo(frameCount);
    assertThat(chain.service.findResult(createKey("page"))).isNull();

    assertThat(chain.service.awaitRenewal(createKey("page"), renewals::add)).isTrue();
    chain.runUntilIdle();
    assertThat(renewals)
        .containsExactly(chain.service.findResult(createKey("page")))
        .doesNotContainNull();
  }

  @Test
  void writeWhileIdleIsSeenAfterwards() {
    chain.call("page", List.of("price"), new byte[1]);
    chain.advanceMs(IDLE_MS);
    chain.serviceToOrigin.toHolder.isPaused = true;
    var isReady = chain.beginWrite("price");
    chain.advanceMs(100);
    assertThat(isReady).isTrue();

    assertThat(chain.service.awaitRenewal(createKey("page"), renewals::add)).isTrue();
    chain.serviceToOrigin.toHolder.isPaused = false;
    chain.advanceMs(20);
    assertThat(renewals).containsOnlyNulls().hasSize(1);
  }

  @Test
  void hitsAloneKeepEveryLease() {
    chain.call("page", List.of("price"), new byte[1]);
    for (int second = 0; second < 60; second += 3) {
      chain.advanceMs(3000);
      assertThat(chain.isCachedAtGateway("page")).isTrue();
    }
  }

  @Test
  void waitForARenewalIsBounded() {
    chain.call("page", List.of("price"), new byte[1]);
    chain.advanceMs(IDLE_MS);
    chain.serviceToOrigin.toHolder.isPaused = true;
    chain.service.awaitRenewal(createKey("page"), renewals::add);
    chain.advanceMs(300);
    assertThat(renewals).containsOnlyNulls().hasSize(1);
    assertThat(chain.service.awaitRenewal(createKey("page"), renewals::add)).isFalse();
  }

  private long countLeaseFrames() {
    return List.of(chain.origin, chain.service, chain.gateway).stream()
        .map(Manager::getStats)
        .mapToLong(stats -> stats.leaseFrameCount() + stats.clockFrameCount())
        .sum();
  }

  @Test
  void guardThatGainsADependentWhileAnIdleLeaseEndsIsNotDetached() {
    var clock = new ManualClock();
    var manager = new CacheManager(clock, TestChain.SETTINGS, TestChain.LARGE, 0);
    var callee = new ScriptedLink(manager);
    callee.receiveLease(2000, 2000);
    long guardId = 1;
    callee.link.receive(new Frame.Guard(guardId, 1));
    LongStream.range(2, 100).forEach(id -> callee.installEntry("unused" + id, id, 1, ""));
    while (callee.link.lease.getState() == HolderLease.State.CURRENT) {
      while (manager.runPendingWork()) {}
      clock.nowNs += 100_000_000;
      callee.receiveInvalidation(1000);
      callee.receiveLease(2000, 2000); // It waits for the invalidation.
      manager.tick();
    }
    callee.link.prepareRead();
    while (callee.link.lease.getState() != HolderLease.State.CURRENT) {
      manager.runPendingWork(1);
    }
    ReadSet readSet = manager.newReadSet();
    readSet.add(callee.installEntry("price", 100, 1, "120", guardId));
    assertThat(manager.save(createKey("page"), Status.OK, new byte[1], readSet))
        .isInstanceOf(CachedResponse.class);
    while (manager.runPendingWork()) {}

    callee.receiveInvalidation(guardId);
    while (manager.runPendingWork()) {}
    assertThat(manager.findResult(createKey("page"))).isNull();
  }
}
