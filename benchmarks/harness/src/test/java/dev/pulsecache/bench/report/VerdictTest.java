package dev.pulsecache.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VerdictTest {
  @ParameterizedTest
  @CsvSource({
    "false, 1000, 1000, PASSED",
    "false, 1000, 999, INCONCLUSIVE",
    "false, 0, 0, INCONCLUSIVE",
    "true, 1000, 999, FAILED",
    "true, 1000, 1000, FAILED"
  })
  void passesOnlyIfEveryReplyWasDecided(
      boolean hasFailure, long replyCount, long checkedCount, Verdict expected) {
    assertThat(Verdict.of(hasFailure, replyCount, checkedCount)).isEqualTo(expected);
  }
}
