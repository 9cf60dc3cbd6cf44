package dev.pulsecache.protocol.manager;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.protocol.Frame;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class WriteBarrierTest {
  private static final byte[] BODY = {1};

  private final TestChain chain = new TestChain(TestChain.LARGE);

  @Test
  void guardedFanOutSendsFewInvalidationsAndDoesNotAccumulate() {
    long previousCount = 0;
    for (int round = 0; round < 5; round++) {
      for (int user = 0; user < 10_000; user++) {
        chain.call("cart" + user, List.of("hot" + round), BODY);
        assertThat(chain.isCachedAtGateway("cart" + user)).isTrue();
      }
      assertThat(chain.service.getStats().resultCount()).isLessThan(11_000);

      var isReady = chain.beginWrite("hot" + round);
      chain.runUntilIdle();

      assertThat(isReady).isTrue();
      for (int user = 0; user < 10_000; user++) {
        assertThat(chain.isCachedAtGateway("cart" + user)).isFalse();
      }
      long count = chain.service.getStats().invalidatedGrantCount();
      assertThat(count - previousCount).isLessThan(1000);
      previousCount = count;
    }
  }

  @Test
  void smallWriteOvertakesLargeFanOut() {
    chain.service.setGuardThreshold(Integer.MAX_VALUE);
    for (int user = 0; user < 100_000; user++) {
      chain.call("cart" + user, List.of("hot"), BODY);
    }
    chain.call("other", List.of("cold"), BODY);

    var isHotReady = chain.beginWrite("hot");
    chain.runSlice();
    var isColdReady = chain.beginWrite("cold");
    while (!isColdReady.get()) {
      chain.runSlice();
    }

    assertThat(isHotReady).isFalse();
    chain.runUntilIdle();
    assertThat(isHotReady).isTrue();
    assertThat(chain.gateway.getStats().entryCount()).isZero();
  }

  @Test
  void closedLinkDelaysOnlyItsKeysAndOnlyForOneLease() {
    chain.call("cart", List.of("held"), BODY);
    chain.readRow("unrelated");
    chain.gatewayToService.toHolder.isPaused = true;
    chain.gatewayToService.upstream.onClosed();

    var isHeldReady = chain.beginWrite("held");
    var isUnrelatedReady = chain.beginWrite("unrelated");
    chain.advanceMs(1000);
    assertThat(isUnrelatedReady).isTrue();
    assertThat(isHeldReady).isFalse();
    assertThat(chain.isCachedAtGateway("cart")).isTrue();
    assertThat(Diagnostics.listPendingInvalidations(chain.service))
        .containsExactly(
            new Diagnostics.PendingInvalidations(
                "holder", false, 1, List.of(TestChain.createKey("cart"))));

    chain.advanceMs(1040);
    assertThat(isHeldReady).isTrue();
    assertThat(chain.isCachedAtGateway("cart")).isFalse();
  }

  @Test
  void drainedInstanceDelaysNoWrite() {
    chain.call("cart", List.of("row"), BODY);
    var isDrained = new AtomicBoolean();
    chain.service.drain(() -> isDrained.set(true));
    chain.runUntilIdle();
    assertThat(isDrained).isTrue();
    chain.serviceToOrigin.upstream.onClosed();

    var isReady = chain.beginWrite("row");
    chain.runUntilIdle();

    assertThat(isReady).isTrue();
    assertThat(chain.isCachedAtGateway("cart")).isFalse();
  }

  @Test
  void misdirectedFrameClosesTheLink() {
    chain.call("cart", List.of("row"), BODY);
    chain.gatewayToService.downstream.receive(new Frame.Ack(new long[] {0}));
    chain.runUntilIdle();
    assertThat(chain.gatewayToService.toGrantor.closeReason).contains("Ack");
    assertThat(chain.isCachedAtGateway("cart")).isFalse();
  }
}
