package dev.pulsecache.runtime.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.protocol.manager.Manager;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QueuePolicyTest {
  @ParameterizedTest
  @CsvSource({
    "2501,  0, true,  false, false",
    "2501, -2, true,  false, false",
    "30,   10, true,  false, false",
    "31,   10, true,  true,  false",
    "2500, 10, true,  true,  false",
    "2501, 10, true,  true,  true",
    "2501, 10, false, false, false"
  })
  void shedsOnlyALongQueueThatGrowsDuringCongestion(
      long waitMs,
      int growthPerTick,
      boolean isCongested,
      boolean isNewestFirst,
      boolean isShedding) {
    var policy = new QueuePolicy(0);
    for (int tick = 0; tick <= 200; tick++) {
      int demandCount = 1000 + tick * growthPerTick;
      policy.tick(
          tick == 0 ? 0 : waitMs * 1_000_000,
          demandCount,
          demandCount,
          isCongested,
          /* hasRefused= */ false,
          tick * Manager.TICK_INTERVAL_NS);
      if (!isShedding) {
        assertThat(policy.isShedding()).as("tick %d", tick).isFalse();
      }
    }

    assertThat(policy.isNewestFirst()).isEqualTo(isNewestFirst);
    assertThat(policy.isShedding()).isEqualTo(isShedding);
  }
}
