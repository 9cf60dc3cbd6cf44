package dev.pulsecache.runtime.call;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.protocol.ManualClock;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RetryBudgetTest {
  private final ManualClock clock = new ManualClock(0);
  private final RetryBudget budget = new RetryBudget(clock);

  @Test
  void retriesLeaveAReserveForProbes() {
    assertThat(acquireAll(budget::tryAcquireRetry)).isEqualTo(500);
    assertThat(acquireAll(budget::tryAcquireProbe)).isEqualTo(300);

    clock.nowNs += 1_005_000_000;
    assertThat(acquireAll(budget::tryAcquireRetry)).isZero();
    assertThat(acquireAll(budget::tryAcquireProbe)).isEqualTo(100);
  }

  @Test
  void twentyCallsPermitOneRetryUpToTheBurstSize() {
    assertThat(acquireAll(budget::tryAcquireRetry)).isEqualTo(500);

    IntStream.range(0, 2005).forEach(_ -> budget.recordCall());
    assertThat(acquireAll(budget::tryAcquireRetry)).isEqualTo(100);

    IntStream.range(0, 100_000).forEach(_ -> budget.recordCall());
    assertThat(acquireAll(budget::tryAcquireRetry)).isEqualTo(500);
  }

  private static long acquireAll(BooleanSupplier acquisition) {
    return IntStream.range(0, 10_000).filter(_ -> acquisition.getAsBoolean()).count();
  }
}
