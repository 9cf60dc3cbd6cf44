package dev.pulsecache.protocol.manager;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class GuardSelectionTest {
  private static final int THRESHOLD = 8;
  private static final int BASKET_COUNT = 1000;
  private static final int OTHER_ROW_COUNT = 2 * AggregateGrants.MAX_PER_RESULT;

  /** Every row exceeds the threshold, but one has ten times the dependents of the others. */
  @ParameterizedTest
  @ValueSource(ints = {0, OTHER_ROW_COUNT / 2, OTHER_ROW_COUNT})
  void hottestInputGetsAGuardInAnyReadOrder(int hottestIndex) {
    var chain = new TestChain(TestChain.LARGE);
    chain.service.setGuardThreshold(THRESHOLD);
    for (int basket = 0; basket < BASKET_COUNT; basket++) {
      List<String> rows = new ArrayList<>();
      for (int index = 0; index < OTHER_ROW_COUNT; index++) {
        rows.add("price-" + index + "-" + basket % 10);
      }
      rows.add(hottestIndex, "milk");
      chain.call("basket-" + basket, rows, new byte[1]);
    }

    AtomicBoolean isReady = chain.beginWrite("milk");
    chain.runUntilIdle();

    assertThat(isReady).isTrue();
    assertThat(chain.service.getStats().revokedResultCount()).isEqualTo(THRESHOLD + 1);
    for (int basket = 0; basket < BASKET_COUNT; basket++) {
      assertThat(chain.isCachedAtGateway("basket-" + basket)).isFalse();
    }
  }
}
