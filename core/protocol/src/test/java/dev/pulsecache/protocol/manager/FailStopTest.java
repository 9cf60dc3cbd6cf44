package dev.pulsecache.protocol.manager;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class FailStopTest {
  private final TestChain chain = new TestChain(TestChain.LARGE);

  @Test
  void writeWaitsForTheLeaseOfAManagerThatThrewWhileRevoking() {
    chain.call("page", List.of("price"), new byte[1]);
    List<Throwable> failures = new ArrayList<>();
    chain.service.setFailureListener(failures::add);
    Diagnostics.setTransitionListener(
        chain.service,
        (_, next) -> {
          if (next == ResultState.REVOKING && failures.isEmpty()) {
            throw new OutOfMemoryError();
          }
        });

    AtomicBoolean isReady = chain.beginWrite("price");
    assertThatThrownBy(chain::runUntilIdle).isInstanceOf(OutOfMemoryError.class);
    assertThat(chain.service.findResult(TestChain.createKey("page"))).isNull();
    for (int step = 0; step < 120 && !isReady.get(); step++) {
      chain.advanceMs(20);
    }

    assertThat(isReady).isTrue();
    assertThat(chain.isCachedAtGateway("page")).isFalse();
    assertThat(failures).hasSize(1);
  }

  @Test
  void illegalTransitionNamesBothStates() {
    var entry = (CachedResponse) chain.readRow("price");
    assertThatThrownBy(() -> chain.service.holder.entries.transitionTo(entry.slot, EntryState.KEPT))
        .hasMessageContaining("cannot change from VALID to KEPT");
  }
}
