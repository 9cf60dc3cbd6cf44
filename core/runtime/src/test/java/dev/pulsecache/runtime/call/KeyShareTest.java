package dev.pulsecache.runtime.call;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.protocol.ManualClock;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.UnsavedReason;
import dev.pulsecache.protocol.manager.Outcome;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class KeyShareTest {
  private static final int KEY_COUNT = 1000;
  private static final long ORIGINAL_LATENCY_NS = 5_000_000;
  private static final Outcome ANSWER =
      new Outcome.Unsaved(Status.OK, new byte[0], UnsavedReason.NOT_REQUESTED);

  private final ManualClock clock = new ManualClock(0);
  private final KeyShare share = new KeyShare(clock);

  @Test
  void returningInstanceGetsKeysOnlyOnceItsCopiesAreTimely() {
    share.beginWarmUp();

    answerCopies(200, 20_000, ANSWER);
    assertThat(countKeys()).isZero();
    answerCopies(10, 2000, Failures.SHED);
    assertThat(countKeys()).isZero();
    answerCopies(10, 6000, ANSWER);
    assertThat(countKeys()).isBetween(KEY_COUNT * 4L / 10, KEY_COUNT * 6L / 10);
  }

  @Test
  void unansweredCopyKeepsTheShareFromRising() {
    share.beginWarmUp();
    startCopy();

    for (int step = 0; step < 50; step++) {
      clock.nowNs += 100_000_000;
      share.checkOutstandingCopy(clock.nowNs);
    }

    assertThat(countKeys()).isZero();
  }

  @Test
  void returningInstanceGetsKeysIfItsLatencyVariesLikeThatOfOthers() {
    share.beginWarmUp();
    var random = new Random(1);
    while (clock.nowNs < 60_000_000_000L && !share.containsAllKeys()) {
      long originalLatencyNs = random.nextLong(200_000_000);
      var _ =
          LongStream.range(0, KEY_COUNT)
              .anyMatch(key -> share.tryStartCopy(key, originalLatencyNs, clock.nowNs));
      clock.nowNs += random.nextLong(200_000_000);
      share.finishCopy(ANSWER);
    }
    assertThat(countKeys()).isEqualTo(KEY_COUNT);
  }

  @Test
  void returningInstanceGetsKeysInTheEndIfItIsMerelySlow() {
    share.beginWarmUp();

    answerCopies(200, 56_000, ANSWER);

    assertThat(countKeys()).isGreaterThan(KEY_COUNT / 4);
  }

  @Test
  void warmInstanceGetsNoCopies() {
    assertThat(share.tryStartCopy(1, ORIGINAL_LATENCY_NS, clock.nowNs)).isFalse();
  }

  private void answerCopies(int latencyMs, int durationMs, Outcome outcome) {
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += latencyMs) {
      startCopy();
      clock.nowNs += latencyMs * 1_000_000L;
      share.finishCopy(outcome);
    }
  }

  private void startCopy() {
    assertThat(LongStream.range(0, KEY_COUNT).boxed().toList())
        .anyMatch(
            key ->
                !share.containsKey(key)
                    && share.tryStartCopy(key, ORIGINAL_LATENCY_NS, clock.nowNs));
  }

  private long countKeys() {
    return LongStream.range(0, KEY_COUNT).filter(share::containsKey).count();
  }
}
