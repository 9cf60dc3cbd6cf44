package dev.pulsecache.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class MixedLeaseTest {
  @Test
  void holderWithShortLeaseKeepsItsLinkToGrantorWithLongLease() {
    var chain = new TestChain(TestChain.LARGE);
    var shortLease = new LeaseSettings(200_000_000, 50_000_000, 100_000_000, 100_000_000, 0.01);
    var holder = new CacheManager(chain.clock, shortLease, TestChain.LARGE, 0);
    TestChain.Connection connection = chain.new Connection(holder, chain.origin);

    for (int tick = 0; tick < 200; tick++) {
      chain.advanceMs(20);
      holder.tick();
      holder.runPendingWork();
    }

    assertThat(connection.toGrantor.closeReason).isNull();
    assertThat(connection.downstream.isLate()).isFalse();
  }

  @Test
  void shortLeaseOfCalleeIsRenewedAtCallerBeforeItLapses() {
    var chain = new TestChain(TestChain.LARGE);
    var shortLink = new ScriptedLink(chain.service);
    shortLink.receiveLeaseOfDuration(400, 400);
    shortLink.installEntry("other", 1, 0, "value");
    chain.call("page", List.of("row"), new byte[1]);

    for (int renewal = 0; renewal < 30; renewal++) {
      chain.advanceMs(100);
      assertThat(chain.isCachedAtGateway("page")).as("before renewal %d", renewal).isTrue();
      shortLink.receiveLeaseOfDuration(400, 400);
    }
  }
}
