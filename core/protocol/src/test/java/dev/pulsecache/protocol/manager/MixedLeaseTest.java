package dev.pulsecache.protocol.manager;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.LeaseSettings;
import dev.pulsecache.protocol.Status;
import java.util.ArrayList;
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

  @Test
  void shortLeaseDoesNotLapseAboveManyLevelsWithLongLeases() {
    var chain = new TestChain(TestChain.LARGE);
    var shortLink = new ScriptedLink(chain.service);
    shortLink.receiveLeaseOfDuration(400, 400);
    Outcome input = shortLink.installEntry("row", 1, 0, "value");
    CallKey page = TestChain.createKey("page");
    List<CacheManager> levels = new ArrayList<>(List.of(chain.service));
    while (levels.size() < 12) {
      CacheManager callee = levels.getLast();
      levels.add(new CacheManager(chain.clock, TestChain.SETTINGS, TestChain.LARGE, 0));
      TestChain.Connection connection = chain.new Connection(levels.getLast(), callee);
      ReadSet readSet = callee.newReadSet();
      readSet.add(input);
      connection.upstream.respond(
          TestChain.createRequest(page), callee.save(page, Status.OK, new byte[1], readSet));
      input = connection.receiveResponse(page);
    }

    for (int tick = 0; tick < 150; tick++) {
      chain.advanceMs(20);
      assertThat(levels.getLast().findEntry(page)).as("at tick %d", tick).isNotNull();
      if (tick % 5 == 0) {
        shortLink.receiveLeaseOfDuration(400, 400);
      }
      for (CacheManager level : levels) {
        level.tick();
        level.runPendingWork();
        chain.runUntilIdle();
      }
    }
  }
}
