package dev.pulsecache.spring.tracking;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ThreadStateTest {
  private static final ThreadLocal<int[]> VARIABLE = new ThreadLocal<>();

  @AfterEach
  void finishRequest() {
    ThreadState.finishRequest();
    VARIABLE.remove();
  }

  @ParameterizedTest
  @CsvSource({"false, true", "true, false"})
  void attributesEarlierValueToRequestUnlessValveObservedItsStart(
      boolean isInValve, boolean expected) {
    VARIABLE.set(new int[] {7});
    ThreadState.startRequest(isInValve);

    assertThat(ThreadState.find().mayHaveUsed(VARIABLE)).isEqualTo(expected);
  }
}
