package dev.pulsecache.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ZoneRampTest {
  private final ZoneRamp ramp = new ZoneRamp();

  @ParameterizedTest
  @CsvSource({
    "0, 1, 15, 0.5",
    "0, 1, 30, 1",
    "-0.1, 1, 10, 1",
    "0.01, 1, 60, 0",
    "0, 0.1, 60, 0.2"
  })
  void followsTheFailuresAndTheReadyGateways(
      double excessFailureShare, double readyShare, int durationS, double expectedUserShare) {
    ramp.recordReadiness(/* hasReadyGateway= */ false, 3 * RunClock.SECOND_NS);

    updateLevel(excessFailureShare, readyShare, durationS);

    assertThat(ramp.getUserShare()).isEqualTo(expectedUserShare);
  }

  @Test
  void movesNoUserOfAZoneThatHasNotBeenAway() {
    ramp.recordReadiness(/* hasReadyGateway= */ false, 2 * RunClock.SECOND_NS);

    updateLevel(0.5, 0.1, 60);

    assertThat(ramp.getUserShare()).isEqualTo(1);
  }

  private void updateLevel(double excessFailureShare, double readyShare, int durationS) {
    for (int second = 0; second < durationS; second++) {
      ramp.updateLevel(excessFailureShare, readyShare);
    }
  }
}
