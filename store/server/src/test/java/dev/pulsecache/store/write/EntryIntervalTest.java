package dev.pulsecache.store.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EntryIntervalTest {
  @ParameterizedTest
  @CsvSource({
    "1000, 1, 500",
    "1000, 10, 2000",
    "3000, 1, 2000",
    "3000, 3, 6000",
    "3000, 10, 8000",
    "500000, 10, 12000",
    "500000, 64, 2000"
  })
  void followsCommitTimeAndEntrySize(long commitUs, int writeCount, long expectedIntervalUs) {
    var interval = new EntryInterval();
    for (int index = 0; index < 200; index++) {
      interval.recordCommit(1000 * commitUs);
    }

    assertThat(interval.computeIntervalNs(writeCount))
        .isCloseTo(1000 * expectedIntervalUs, within(100L));
  }
}
