package dev.pulsecache.protocol.manager;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.protocol.Status;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class EarlyCutoffTest {
  private static final byte[] IN_STOCK = {1};

  private final TestChain chain = new TestChain(TestChain.LARGE);
  private final ArrayDeque<Rerun> reruns = new ArrayDeque<>();

  @BeforeEach
  void cacheStatus() {
    chain.service.setRerunExecutor(reruns::add);
    chain.call("status", List.of("level"), IN_STOCK);
  }

  private AtomicBoolean probeLevel() {
    var isReady = new AtomicBoolean();
    chain.origin.beginWrite(
        List.of("level".getBytes(UTF_8)), _ -> () -> new byte[] {56}, () -> isReady.set(true));
    chain.runUntilIdle();
    return isReady;
  }

  private void completeRerun(byte[] output) {
    reruns.remove().complete(Status.OK, output);
    chain.runUntilIdle();
  }

  @Test
  void resultSurvivesUntilItsOutputChanges() {
    for (byte[] output : List.of(IN_STOCK, IN_STOCK, new byte[] {0})) {
      assertThat(chain.isCachedAtGateway("status")).isTrue();
      var isReady = probeLevel();
      assertThat(isReady).isFalse();
      completeRerun(output);
      assertThat(isReady).isTrue();
    }
    assertThat(chain.isCachedAtGateway("status")).isFalse();
  }

  @Test
  void resultWithAnotherDependencyIsRevoked() {
    chain.call("cart", List.of("level", "price"), IN_STOCK);
    var isReady = probeLevel();
    completeRerun(IN_STOCK);
    assertThat(isReady).isTrue();
    assertThat(chain.isCachedAtGateway("cart")).isFalse();
    assertThat(chain.isCachedAtGateway("status")).isTrue();
  }

  @Test
  void stalledRerunBecomesRevocation() {
    var isReady = probeLevel();
    chain.advanceMs(120);
    assertThat(isReady).isTrue();
    completeRerun(IN_STOCK);
    assertThat(chain.isCachedAtGateway("status")).isFalse();
  }
}
