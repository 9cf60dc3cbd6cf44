package dev.pulsecache.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class MixedLeaseTest {
  @Test
  void holderWithShortLeaseKeepsItsLinkToGrantorWithLongLease() {
    var chain = new TestChain(TestChain.LARGE);
    var shortLease = new LeaseSettings(200_000_000, 50_000_000, 100_000_000, 100_000_000, 0.01);
    var holder = new CacheManager(chain.clock, shortLease, TestChain.LARGE);
    TestChain.Connection connection = chain.new Connection(holder, chain.origin);

    for (int tick = 0; tick < 200; tick++) {
      chain.advanceMs(20);
      holder.tick();
      holder.runPendingWork();
    }

    assertThat(connection.toGrantor.closeReason).isNull();
    assertThat(connection.downstream.isLate()).isFalse();
  }
}
