package dev.pulsecache.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VerdictTest {
  @ParameterizedTest
  @CsvSource({
    "3, 100, 3 of 100 checked replies were stale",
    "0, 100, None of the 100",
    "0, 0, No reply was checked"
  })
  void saysWhetherRepliesWereStale(long staleCount, long checkedCount, String expectedPrefix) {
    var check =
        new CheckSummary(
            0,
            100,
            checkedCount,
            Map.of("freshness", staleCount, "memory", 1L),
            List.of(),
            List.of());

    assertThat(check.describeStaleness()).startsWith(expectedPrefix);
  }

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
