package dev.pulsecache.protocol.manager;

import static dev.pulsecache.protocol.manager.TestChain.createKey;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.UnsavedReason;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A link outlasts a stall, without delaying writes (R9, R10, R18). */
class SilentLinkTest {
  private final TestChain chain = new TestChain(TestChain.LARGE);

  @BeforeEach
  void stallStoreLink() {
    chain.gateway.setIdleTimeout(Long.MAX_VALUE);
    chain.call("page", List.of("price"), new byte[1]);
    chain.call("other", List.of("stock"), new byte[1]);
    chain.serviceToOrigin.setPaused(true);
    chain.advanceMs(15_000);
  }

  @Test
  void writeDoesNotWaitAndOnlyItsResultsAreLost() {
    var isReady = chain.beginWrite("price");
    chain.runUntilIdle();
    assertThat(isReady).isTrue();

    chain.serviceToOrigin.setPaused(false);
    chain.advanceMs(1000);
    assertThat(chain.isCachedAtGateway("page")).isFalse();
    assertThat(chain.isCachedAtGateway("other")).isTrue();
  }

  @Test
  void linkIsUnregisteredAndGetsNoLeaseUntilItIsRegisteredAgain() {
    assertThat(chain.log.state.exportRecord().addedLinkIds()).isEmpty();
    long leaseCount = chain.origin.getStats().leaseFrameCount();

    chain.log.isQueueing = true;
    chain.serviceToOrigin.setPaused(false);
    chain.advanceMs(200);
    assertThat(chain.origin.getStats().leaseFrameCount()).isEqualTo(leaseCount);

    List.copyOf(chain.log.quorumAnswers).forEach(Runnable::run);
    chain.runUntilIdle();
    assertThat(chain.log.state.exportRecord().addedLinkIds()).hasSize(1);
    assertThat(chain.origin.getStats().leaseFrameCount()).isGreaterThan(leaseCount);
  }

  @Test
  void unansweredLeaseRequestIsRepeatedEveryClockInterval() {
    var grantor = new ScriptedLink(chain.gateway);
    for (int expectedCount = 1; expectedCount <= 3; expectedCount++) {
      assertThat(grantor.output.frames)
          .filteredOn(Frame.ClockSample.class::isInstance)
          .hasSize(expectedCount);
      chain.advanceMs(2200);
    }
  }

  @Test
  void bothEndsCloseAfterTheRetentionTime() {
    assertThat(chain.serviceToOrigin.toGrantor.closeReason).isNull();
    assertThat(chain.serviceToOrigin.toHolder.closeReason).isNull();
    chain.advanceMs(16_000);
    assertThat(chain.serviceToOrigin.toGrantor.closeReason).contains("no control frame");
    assertThat(chain.serviceToOrigin.toHolder.closeReason).contains("no control frame");
  }

  @Test
  void searchForTheLeaderIsRepeatedUntilALinkIsCurrent() {
    List<Resend> searches = new ArrayList<>();
    chain.gateway.setResender(searches::add);
    var oldLeader = new ScriptedLink(chain.gateway, createKey("leader"));
    oldLeader.receiveLease(2000);
    oldLeader.link.onClosed();
    var failure = new Outcome.Unsaved(Status.NOT_LEADER, new byte[0], UnsavedReason.ERROR);
    for (int expectedCount = 1; expectedCount <= 3; expectedCount++) {
      chain.advanceMs(400);
      assertThat(searches).hasSize(expectedCount);
      searches.getLast().listener().accept(failure);
    }

    new ScriptedLink(chain.gateway, createKey("leader")).receiveLease(2000);
    chain.advanceMs(400);
    assertThat(searches).hasSize(3);
  }
}
