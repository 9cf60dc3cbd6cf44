package dev.pulsecache.runtime.health;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.Clock;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.UnsavedReason;
import dev.pulsecache.protocol.manager.Outcome;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The source gets 1,000 reads a second, and is so overloaded that 60% of its misses are late. */
class ReadReplayTest implements Clock {
  private static final List<CallKey> READS = List.of(new CallKey("shop.get_page", new byte[0]));

  private long nowMs;
  private int readCount;

  @ParameterizedTest
  @CsvSource({"0, 0, true", "0, 30, true", "20, 0, false", "0, 90, false"})
  void completesOnlyIfTheGatewayServesItsShare(
      int refusedPercent, int unavailablePercent, boolean isExpectedToComplete) {
    var replay =
        new ReadReplay(
            this,
            (_, responder) -> {
              int percentile = readCount++ % 10 * 10;
              if (percentile < unavailablePercent) {
                responder.accept(createOutcome(Status.UNAVAILABLE));
              } else {
                responder.accept(
                    createOutcome(percentile < refusedPercent ? Status.OVERLOADED : Status.OK));
              }
            },
            takeSample());

    for (; nowMs < 20_000 && !replay.isComplete(); nowMs += 20) {
      replay.addSample(takeSample(), _ -> true);
      replay.tick(getMonotonicNs());
    }

    assertThat(replay.isComplete()).isEqualTo(isExpectedToComplete);
  }

  private ReadSampler.Sample takeSample() {
    return new ReadSampler.Sample(getMonotonicNs(), nowMs, nowMs / 2, nowMs * 3 / 10, READS);
  }

  private static Outcome createOutcome(Status status) {
    return new Outcome.Unsaved(status, new byte[0], UnsavedReason.NOT_REQUESTED);
  }

  @Override
  public long getMonotonicNs() {
    return nowMs * 1_000_000;
  }

  @Override
  public long getEpochMs() {
    return nowMs;
  }
}
