package dev.pulsecache.runtime.handler;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StallCounterTest {
  @Test
  void countsOnlyOperationsThatLastAWholePeriod() {
    var counter = new StallCounter();
    counter.tick(0);
    long slow = counter.recordStart();
    long fast = counter.recordStart();
    counter.tick(StallCounter.PERIOD_NS);
    counter.recordEnd(counter.recordStart());
    counter.recordEnd(fast);
    assertThat(counter.getStalledCount()).isZero();

    for (int period = 2; period < 5; period++) {
      counter.tick(period * StallCounter.PERIOD_NS);
      assertThat(counter.getStalledCount()).isOne();
    }

    counter.recordEnd(slow);
    assertThat(counter.getStalledCount()).isZero();
  }
}
