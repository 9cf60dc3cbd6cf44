package dev.pulsecache.runtime.health;

import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.Clock;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.manager.Outcome;
import dev.pulsecache.runtime.call.Failures;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Warms a gateway that is not ready yet, by running the live reads of another gateway, the
 * <i>source</i>. A load balancer gives a ready gateway its whole share at once, so the rate rises
 * towards that share while the reads are timely, and halves otherwise. Event loop only. See
 * journal/zone-return.md.
 *
 * <p>No more reads are outstanding than the rate needs if they are timely, so cold callees are not
 * overloaded even at the minimum rate. The latency limit grows with time, so a gateway that is
 * merely slow becomes ready in the end. One that fails more reads than the source never does.
 *
 * <p>A read that this gateway's own admission sheds is late, and no failure. Admission sheds slow
 * reads of cold callees, and at the minimum rate it may not stop.
 */
final class ReadReplay {
  /** Of the source's rate: about what each gateway gets once a third of them have returned. */
  private static final double TARGET_RATE_SHARE = 0.7;

  // The least rate of the replay is that of the source, within these bounds.
  private static final double QUIET_MIN_RATE_PER_S = 4;
  private static final double BUSY_MIN_RATE_PER_S = 100;

  private static final double RATE_GROWTH = 1.3;
  private static final long STEP_DURATION_NS = 250_000_000;

  /** A step lasts longer until it has so many reads, of which chance may fail one. */
  private static final int MIN_STEP_READ_COUNT = 3;

  /** So many timely steps in a row at the target rate complete the warm-up. */
  private static final int PROOF_STEP_COUNT = 6;

  /** The latency limit and the excess late share double in each such interval after the first. */
  private static final double LIMIT_DOUBLING_INTERVAL_NS = 15e9;

  private static final double MAX_LATENCY_LIMIT_NS = 10e9;

  /**
   * From this share of failed reads at the source, the other gateways stay saturated without a
   * third of their clients, so whatever this gateway answers is a gain. Towards that share, the
   * target rate falls to its minimum, and the least latency limit rises to the following.
   */
  private static final double SATURATED_FAILED_SHARE = 1.0 / 3;

  private static final double SATURATED_LATENCY_LIMIT_NS = 500e6;

  /** The late share of a timely step, beyond that of the source's misses. */
  private static final double INITIAL_EXCESS_LATE_SHARE = 0.02;

  /** An overloaded source, half of whose misses are late, would otherwise let any step pass. */
  private static final double MAX_LATE_SHARE = 0.5;

  /** The failed share of a timely step, beyond that of the source's reads. */
  private static final double MAX_EXCESS_FAILED_SHARE = 0.02;

  /** Later samples are no baseline, because the replay itself may slow the source's callees. */
  private static final long BASELINE_DURATION_NS = 1_000_000_000;

  private static final class Read {
    final long startNs;
    double latencyNs = Double.POSITIVE_INFINITY;

    Read(long startNs) {
      this.startNs = startNs;
    }
  }

  private final Clock clock;
  private final BiConsumer<CallKey, Consumer<Outcome>> reader;
  private final ReadSampler.Sample firstSample;
  private final long joinStartNs;

  /** The reads that have been neither late nor timely so far, in order. */
  private final Queue<Read> recentReads = new ArrayDeque<>();

  private List<CallKey> keys = List.of();
  private int nextKeyIndex;
  private long sampledDurationNs;
  private double targetRatePerS;
  private double baselineLateShare;
  private double sourceFailedShare;
  private double latencyLimitNs = ReadSampler.LATE_READ_NS;
  private double minRatePerS = QUIET_MIN_RATE_PER_S;
  private double ratePerS = QUIET_MIN_RATE_PER_S;
  private double dueReadCount;
  private int outstandingCount;
  private long lastTickNs;
  private long stepEndNs;
  private int stepReadCount;
  private int stepLateCount;
  private int stepFailedCount;
  private int stepShedCount;
  private int provenStepCount;

  /**
   * @param reader runs a read as if a client had sent it, and passes on its outcome
   * @param joinStartNs when the gateway began to warm up, perhaps with another source
   */
  ReadReplay(
      Clock clock,
      BiConsumer<CallKey, Consumer<Outcome>> reader,
      ReadSampler.Sample firstSample,
      long joinStartNs) {
    this.joinStartNs = joinStartNs;
    this.clock = clock;
    this.reader = reader;
    this.firstSample = firstSample;
    this.lastTickNs = clock.getMonotonicNs();
    this.stepEndNs = lastTickNs + STEP_DURATION_NS;
  }

  /** Returns the number of the source's reads that lasts for {@code durationNs}. */
  int computeReadCount(long durationNs) {
    return (int) Math.ceil(ratePerS * (double) durationNs / 1e9);
  }

  /** {@code filter} accepts the reads that this instance may run. */
  void addSample(ReadSampler.Sample sample, Predicate<CallKey> filter) {
    keys = sample.reads().stream().filter(filter).toList();
    nextKeyIndex = 0;
    if (sampledDurationNs < BASELINE_DURATION_NS) {
      baselineLateShare =
          (double) (sample.lateMissCount() - firstSample.lateMissCount())
              / (double) Math.max(1, sample.missCount() - firstSample.missCount());
    }
    sampledDurationNs = sample.timeNs() - firstSample.timeNs();
    long readCount = sample.readCount() - firstSample.readCount();
    sourceFailedShare =
        (double) Math.max(0, sample.unansweredCount() - firstSample.unansweredCount())
            / (double) Math.max(1, readCount);
    double fullRatePerS =
        TARGET_RATE_SHARE * (double) readCount * 1e9 / (double) Math.max(1, sampledDurationNs);
    minRatePerS = Math.clamp(fullRatePerS, QUIET_MIN_RATE_PER_S, BUSY_MIN_RATE_PER_S);
    targetRatePerS = fullRatePerS * (1 - getSourceSaturation());
    ratePerS = Math.max(ratePerS, minRatePerS);
  }

  private double getSourceSaturation() {
    return Math.min(1, sourceFailedShare / SATURATED_FAILED_SHARE);
  }

  /** Returns whether the gateway has proved itself, or the source has no reads to prove it with. */
  boolean isComplete() {
    return provenStepCount >= PROOF_STEP_COUNT
        || (keys.isEmpty() && sampledDurationNs >= STEP_DURATION_NS);
  }

  void tick(long nowNs) {
    double doublingCount =
        Math.max(0, (double) (nowNs - joinStartNs) / LIMIT_DOUBLING_INTERVAL_NS - 1);
    latencyLimitNs =
        Math.clamp(
            ReadSampler.LATE_READ_NS * Math.pow(2, doublingCount),
            SATURATED_LATENCY_LIMIT_NS * getSourceSaturation(),
            MAX_LATENCY_LIMIT_NS);
    while (!recentReads.isEmpty()
        && (recentReads.element().latencyNs < latencyLimitNs
            || (double) (nowNs - recentReads.element().startNs) >= latencyLimitNs)) {
      countRead(recentReads.remove().latencyNs < latencyLimitNs);
    }
    if (nowNs >= stepEndNs) {
      stepEndNs = nowNs + STEP_DURATION_NS;
      finishStep();
    }
    if (!keys.isEmpty()) {
      sendDueReads(nowNs);
    }
    lastTickNs = nowNs;
  }

  private void sendDueReads(long nowNs) {
    // A client's read would have waited for as long as this process was busy.
    long elapsedNs = nowNs - lastTickNs;
    dueReadCount += ratePerS * (double) Math.min(elapsedNs, STEP_DURATION_NS) / 1e9;
    double maxOutstandingCount = Math.max(1, ratePerS * latencyLimitNs / 1e9);
    double lateCount = dueReadCount - maxOutstandingCount;
    for (; dueReadCount >= 1; dueReadCount--, lateCount--) {
      if (lateCount >= 1 || outstandingCount >= maxOutstandingCount) {
        countRead(/* isTimely= */ false);
      } else {
        sendRead(keys.get(nextKeyIndex++ % keys.size()), nowNs);
      }
    }
  }

  private void sendRead(CallKey key, long nowNs) {
    var read = new Read(nowNs);
    recentReads.add(read);
    outstandingCount++;
    reader.accept(
        key,
        outcome -> {
          outstandingCount--;
          read.latencyNs = (double) (clock.getMonotonicNs() - nowNs);
          if (Failures.isShed(outcome.status(), outcome.body())) {
            // Above the latency limit, tick counts the read as late.
            stepShedCount += read.latencyNs < latencyLimitNs ? 1 : 0;
          } else if (!Failures.isAnswer(outcome.status())
              // The source has encoded the request, perhaps with another version of its type.
              && outcome.status() != Status.INVALID_REQUEST) {
            stepFailedCount++;
          }
        });
  }

  private void countRead(boolean isTimely) {
    stepReadCount++;
    stepLateCount += isTimely ? 0 : 1;
  }

  private void finishStep() {
    if (stepReadCount < MIN_STEP_READ_COUNT) {
      return;
    }
    double excessLateShare = INITIAL_EXCESS_LATE_SHARE * latencyLimitNs / ReadSampler.LATE_READ_NS;
    double maxLateShare = Math.min(MAX_LATE_SHARE, 2 * baselineLateShare + excessLateShare);
    // The one extra read keeps chance from failing a small step.
    double maxLateCount = 1 + stepReadCount * maxLateShare;
    double maxFailedCount = 1 + stepReadCount * (sourceFailedShare + MAX_EXCESS_FAILED_SHARE);
    // Only reads that the source would have answered are late if shed, and they count as a share of
    // those. Otherwise an overloaded source would let a gateway pass that sheds every read.
    double excessShedCount = stepShedCount + stepFailedCount - maxFailedCount;
    double lateShedCount = excessShedCount > 0 ? excessShedCount / (1 - sourceFailedShare) : 0;
    if (stepLateCount + lateShedCount > maxLateCount || stepFailedCount > maxFailedCount) {
      ratePerS = Math.max(minRatePerS, ratePerS / 2);
      provenStepCount = 0;
    } else {
      provenStepCount += ratePerS * RATE_GROWTH > targetRatePerS ? 1 : 0;
      ratePerS = Math.max(minRatePerS, Math.min(ratePerS * RATE_GROWTH, targetRatePerS));
    }
    stepReadCount = 0;
    stepLateCount = 0;
    stepFailedCount = 0;
    stepShedCount = 0;
  }
}
