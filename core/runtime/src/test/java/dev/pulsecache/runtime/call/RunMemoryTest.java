package dev.pulsecache.runtime.call;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RunMemoryTest {
  private static final int LIMIT_BYTES = 64 << 20;
  private static final byte[] BODY = new byte[4000];

  private final ResponseBudget budget = new ResponseBudget(LIMIT_BYTES);

  private RunMemory startRun() {
    return new RunMemory(budget.new Share().openAccount(), () -> {});
  }

  @Test
  void upperBoundsLeaveMostOfTheBudgetToOtherRuns() {
    for (int runIndex = 0; runIndex < 1000; runIndex++) {
      assertThat(startRun().decodeCharged("leaf", BODY, () -> "small")).isEqualTo("small");
    }

    assertThat(startRun().tryCharge(LIMIT_BYTES / 8 * 5)).isNull();
  }

  @Test
  void upperBoundsLeaveMostOfItsLimitToOneRun() {
    RunMemory run = startRun();
    for (int valueIndex = 0; valueIndex < 1000; valueIndex++) {
      assertThat(run.decodeCharged("leaf", BODY, () -> "small")).isEqualTo("small");
    }

    assertThat(run.tryCharge(LIMIT_BYTES / 100 * 73)).isNull();
  }

  @Test
  void pendingCallsCountAfterTheirRun() {
    RunMemory run = startRun();
    assertThat(run.tryCharge(LIMIT_BYTES / 2)).isNull();

    run.releaseExcept(LIMIT_BYTES / 2);
    assertThat(startRun().tryCharge(LIMIT_BYTES / 2)).isNotNull();

    run.releasePendingCall(LIMIT_BYTES / 2);
    assertThat(startRun().tryCharge(LIMIT_BYTES / 2)).isNull();
  }

  @Test
  void valueThatIsNotMeasuredStillCounts() {
    assertThat(startRun().decodeCharged("leaf", BODY, () -> new byte[200_000])).isNotNull();

    assertThat(startRun().tryCharge(LIMIT_BYTES / 4 * 3 - 190_000)).isNotNull();
  }
}
