package dev.pulsecache.protocol.manager;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A link whose lease has ended does not make a new leader wait (R10, R19). */
class IdleRegistrationTest {
  private final TestChain chain = new TestChain(TestChain.LARGE);

  @BeforeEach
  void endStoreLease() {
    chain.call("page", List.of("price"), new byte[1]);
    chain.beginWrite("price");
    chain.advanceMs(1000);
    long leaseCount;
    do {
      leaseCount = countLeases();
      chain.advanceMs(700);
    } while (countLeases() > leaseCount);
  }

  @Test
  void linkIsUnregisteredOnceItsLastLeaseHasPassed() {
    assertThat(listRegisteredIds()).hasSize(1);

    chain.advanceMs(4000);

    assertThat(listRegisteredIds()).isEmpty();
  }

  @Test
  void linkGetsNoLeaseUntilItIsRegisteredAgain() {
    chain.advanceMs(4000);
    long leaseCount = countLeases();
    chain.log.isQueueing = true;

    chain.service.restartLeases();
    chain.serviceToOrigin.downstream.requestLease();
    chain.advanceMs(200);
    assertThat(countLeases()).isEqualTo(leaseCount);

    List.copyOf(chain.log.quorumAnswers).forEach(Runnable::run);
    chain.runUntilIdle();
    assertThat(listRegisteredIds()).hasSize(1);
    assertThat(countLeases()).isGreaterThan(leaseCount);
  }

  private long countLeases() {
    return chain.origin.getStats().leaseFrameCount();
  }

  private long[] listRegisteredIds() {
    return chain.log.state.exportRecord().addedLinkIds();
  }
}
