package dev.pulsecache.config;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.protocol.MemoryLimits;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MemoryPlanTest {
  private static final long MIB = 1 << 20;

  @Test
  void budgetsDetermineTheHeapWithoutAContainerLimit() {
    MemoryLimits budgets = MemoryPlan.resolveBudgets(null, null, null);

    assertThat(budgets).isEqualTo(new MemoryLimits(64 * MIB, 32 * MIB));
    assertThat(MemoryPlan.computeHeapBytes(budgets)).isEqualTo(400 * MIB);
  }

  @Test
  void defaultBudgetsFillWhatTheContainerAllows() {
    assertThat(MemoryPlan.resolveBudgets(null, null, 900 * MIB))
        .isEqualTo(new MemoryLimits(600 * MIB, 300 * MIB));
  }

  @Test
  void configuredBudgetsThatFitAreKept() {
    assertThat(MemoryPlan.resolveBudgets(10 * MIB, 80 * MIB, 900 * MIB))
        .isEqualTo(new MemoryLimits(10 * MIB, 80 * MIB));
  }

  @Test
  void configuredBudgetsThatDoNotFitShrinkInProportion() {
    assertThat(MemoryPlan.resolveBudgets(100 * MIB, 300 * MIB, 100 * MIB))
        .isEqualTo(new MemoryLimits(25 * MIB, 75 * MIB));
  }

  @ParameterizedTest
  @ValueSource(longs = {256, 512, 1024, 4096, 65_536})
  void heapLeavesNativeMemoryAndBudgetsLeaveHalfOfTheHeap(long limitMib) {
    long heapBytes = MemoryPlan.computeContainerHeapBytes(limitMib * MIB);

    assertThat(heapBytes).isBetween(limitMib * MIB / 4, (limitMib - 170) * MIB);
    assertThat(heapBytes).isLessThan(32_768 * MIB);
    assertThat(MemoryPlan.computeCacheBytes(heapBytes)).isBetween(heapBytes / 4, heapBytes / 2);
  }
}
