package dev.pulsecache.protocol.manager;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.protocol.Frame;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A holder that has fallen silent, but still receives and serves its last lease (R7, R10). */
class SilenceRaceTest {
  private final TestChain chain = new TestChain(TestChain.LARGE);

  @BeforeEach
  void silenceHolder() {
    chain.call("page", List.of("price"), new byte[1]);
    chain.serviceToOrigin.toGrantor.isPaused = true;
    while (chain.serviceToOrigin.upstream.isLeased()) {
      chain.advanceMs(20);
    }
    chain.advanceMs(200);
    chain.serviceToOrigin.toHolder.isPaused = true;
    assertThat(chain.isCachedAtGateway("page")).isTrue();
  }

  @Test
  void writeWaitsForTheLastLease() {
    var isReady = chain.beginWrite("price");
    chain.runUntilIdle();

    assertThat(isReady).isFalse();
  }

  @Test
  void linkStaysRegisteredDuringTheLastLease() {
    assertThat(chain.log.state.exportRecord().addedLinkIds()).hasSize(1);
  }

  @Test
  void linkThatIsRemovedAndAddedInOneRecordIsRegistered() {
    // The pending record of another link makes both changes wait for the next record.
    chain.log.isQueueing = true;
    GrantorLink otherLink = chain.origin.openGrantorLink(new TestChain.Pipe(), "other");
    otherLink.receive(new Frame.Identify(77));
    chain.origin.runWhenRegistered(otherLink, () -> {});
    chain.advanceMs(2500);
    assertThat(chain.serviceToOrigin.upstream.isRegistered).isFalse();

    chain.serviceToOrigin.setPaused(false);
    chain.runUntilIdle();
    while (!chain.log.quorumAnswers.isEmpty()) {
      chain.log.quorumAnswers.remove().run();
    }

    assertThat(chain.serviceToOrigin.upstream.isRegistered).isTrue();
    assertThat(chain.log.state.exportRecord().addedLinkIds()).hasSize(2);
  }
}
