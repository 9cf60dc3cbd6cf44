package dev.pulsecache.store;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.OptionalInt;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A tick lasts 100 ms. */
final class SaturationDetectorTest {
  private final SaturationDetector detector = new SaturationDetector(0);

  @Test
  void handsOverAfterSixSecondsAndThenRefusesTransfersForTenMinutes() {
    assertThat(findHandoverTick(_ -> true, _ -> true)).hasValue(60);

    assertThat(detector.isRefusingTransfers(MINUTES.toNanos(10))).isTrue();
    assertThat(detector.isRefusingTransfers(MINUTES.toNanos(11))).isFalse();
  }

  @Test
  void queueThatAdmissionEmptiesHalfOfTheTimeCounts() {
    assertThat(findHandoverTick(tick -> tick % 2 == 0, _ -> true)).isPresent();
  }

  @Test
  void occasionalBacklogsDoNotAddUp() {
    assertThat(findHandoverTick(tick -> tick % 200 < 50, _ -> true)).isEmpty();
  }

  @Test
  void staysWhileNoSuccessorIsPermitted() {
    assertThat(findHandoverTick(_ -> true, tick -> tick >= 500)).hasValue(500);
  }

  @Test
  void pauseIsNoSaturation() {
    assertThat(detector.pollHandover(true, true, MINUTES.toNanos(1))).isFalse();
  }

  private OptionalInt findHandoverTick(IntPredicate isQueueing, IntPredicate canHandOver) {
    return IntStream.range(0, 1000)
        .filter(
            tick ->
                detector.pollHandover(
                    isQueueing.test(tick),
                    canHandOver.test(tick),
                    MILLISECONDS.toNanos(100L * tick)))
        .findFirst();
  }
}
