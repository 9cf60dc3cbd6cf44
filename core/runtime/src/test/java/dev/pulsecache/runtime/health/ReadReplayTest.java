package dev.pulsecache.runtime.health;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.Clock;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.UnsavedReason;
import dev.pulsecache.protocol.manager.Outcome;
import dev.pulsecache.runtime.call.Failures;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The source gets 1,000 reads a second, and is so overloaded that 60% of its misses are late. */
class ReadReplayTest implements Clock {
  private static final List<CallKey> READS = List.of(new CallKey("shop.get_page", new byte[0]));
  private static final Outcome ANSWER = createOutcome(Status.OK);

  private record RunningRead(long endMs, Outcome outcome, Consumer<Outcome> responder) {}

  private final Queue<RunningRead> runningReads = new ArrayDeque<>();
  private long nowMs;
  private long sourceReadIntervalMs = 1;
  private int readCount;
  private int maxRunningCount;

  @ParameterizedTest
  @CsvSource({
    "OK, 0, 0, true",
    "INVALID_REQUEST, 100, 0, true",
    "OVERLOADED, 20, 0, false",
    "OVERLOADED, 20, 30, true",
    "UNAVAILABLE, 30, 0, false",
    "UNAVAILABLE, 90, 30, false",
    "UNAVAILABLE, 100, 100, true"
  })
  void completesOnlyIfTheGatewayFailsNoMoreThanTheSource(
      Status status, int failedPercent, int sourceFailedPercent, boolean isExpectedToComplete) {
    assertThat(runReplay(createOutcome(status), failedPercent, sourceFailedPercent, 0, 300_000))
        .isEqualTo(isExpectedToComplete);
  }

  @ParameterizedTest
  @CsvSource({
    "30, 0, true",
    "70, 0, false",
    "100, 30, false",
    "70, 70, true",
    "70, 60, true",
    "100, 60, false"
  })
  void countsReadsThatTheGatewayShedsAsLate(
      int shedPercent, int sourceFailedPercent, boolean isExpectedToComplete) {
    assertThat(runReplay(Failures.SHED, shedPercent, sourceFailedPercent, 0, 300_000))
        .isEqualTo(isExpectedToComplete);
  }

  @Test
  void keepsFewReadsOutstandingAtColdCallees() {
    assertThat(runReplay(ANSWER, 0, 0, 1000, 15_000)).isFalse();
    assertThat(maxRunningCount).isEqualTo(5);
  }

  @ParameterizedTest
  @CsvSource({"0, false", "2, false", "20, true", "40, true"})
  void slowGatewayIsReadySoonOnlyIfTheSourceFailsManyReads(
      int sourceFailedPercent, boolean isExpectedToComplete) {
    assertThat(runReplay(ANSWER, 0, sourceFailedPercent, 200, 5000))
        .isEqualTo(isExpectedToComplete);
  }

  @Test
  void completesInTheEndIfTheGatewayIsMerelySlow() {
    assertThat(runReplay(ANSWER, 0, 0, 1000, 120_000)).isTrue();
    assertThat(nowMs).isGreaterThan(60_000);
  }

  @Test
  void replaysNoFasterThanAQuietSource() {
    sourceReadIntervalMs = 200;

    var _ = runReplay(ANSWER, 0, 0, 0, 10_000);

    assertThat(readCount).isLessThanOrEqualTo((int) (nowMs / sourceReadIntervalMs) + 1);
  }

  @ParameterizedTest
  @CsvSource({"0, true", "100, false"})
  void quietSourceProvesOnlyAGatewayThatAnswers(int failedPercent, boolean isExpectedToComplete) {
    sourceReadIntervalMs = 1000;

    assertThat(runReplay(createOutcome(Status.UNAVAILABLE), failedPercent, 0, 0, 10_000))
        .isEqualTo(isExpectedToComplete);
  }

  /** Returns whether the replay completes within {@code durationMs}. */
  private boolean runReplay(
      Outcome failure,
      int failedPercent,
      int sourceFailedPercent,
      long latencyMs,
      long durationMs) {
    var replay =
        new ReadReplay(
            this,
            (_, responder) -> {
              Outcome outcome = readCount++ % 10 * 10 < failedPercent ? failure : ANSWER;
              runningReads.add(new RunningRead(nowMs + latencyMs, outcome, responder));
            },
            takeSample(sourceFailedPercent),
            0);
    for (; nowMs < durationMs && !replay.isComplete(); nowMs += 20) {
      replay.addSample(takeSample(sourceFailedPercent), _ -> true);
      replay.tick(getMonotonicNs());
      maxRunningCount = Math.max(maxRunningCount, runningReads.size());
      while (!runningReads.isEmpty() && runningReads.element().endMs <= nowMs) {
        RunningRead read = runningReads.remove();
        read.responder.accept(read.outcome);
      }
    }
    return replay.isComplete();
  }

  private ReadSampler.Sample takeSample(int failedPercent) {
    long count = nowMs / sourceReadIntervalMs;
    return new ReadSampler.Sample(
        getMonotonicNs(), count, count / 2, count * 3 / 10, count * failedPercent / 100, READS);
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
