package dev.pulsecache.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.bench.fault.FaultOutcome;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FaultComparisonTest {
  @ParameterizedTest
  @CsvSource({
    "store-0-0, 0.0024, 0.0015, NO_WORSE",
    "store-0-0, 0.0026, 0.0015, WORSE",
    "all_caches, 0.5, 0, EXEMPT",
    "store-0-0, 0, , NOT_RUN"
  })
  void toleratesOneTenthOfOnePercentOfReads(
      String target, Double cachedShare, Double uncachedShare, FaultComparison.Outcome expected) {
    assertThat(
            FaultComparison.compareFault(
                createFault(target, cachedShare), createFault(target, uncachedShare)))
        .isEqualTo(expected);
  }

  @Test
  void countsALongerOutageAsWorse() {
    FaultOutcome shorter = createFault("store-0-0", 0.5);
    FaultOutcome longer = shorter.withImpact(new FaultOutcome.Impact(1, 41, 36, 0, 0.4));

    assertThat(FaultComparison.compareFault(longer, shorter))
        .isEqualTo(FaultComparison.Outcome.WORSE);
  }

  private static FaultOutcome createFault(String target, Double readErrorShare) {
    FaultOutcome.Impact impact =
        readErrorShare == null ? null : new FaultOutcome.Impact(1, 11, null, 0, readErrorShare);
    return new FaultOutcome(
        "crash", 1, 0, impact != null, List.of(target), 1.0, 2.0, null, impact, null);
  }
}
