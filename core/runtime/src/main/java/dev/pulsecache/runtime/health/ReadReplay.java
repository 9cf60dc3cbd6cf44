package dev.pulsecache.runtime.health;

import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.Clock;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.manager.Outcome;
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
 * journal/harmless-return.md.
 */
final class ReadReplay {
  /** Of the source's rate: about what each gateway gets once a third of them have returned. */
  private static final double TARGET_RATE_SHARE = 0.7;

  private static final double MIN_RATE_PER_S = 100;
  private static final double RATE_GROWTH = 1.3;
  private static final long STEP_DURATION_NS = 250_000_000;

  /** So many timely steps in a row at the target rate complete the warm-up. */
  private static final int PROOF_STEP_COUNT = 6;

  private static final int MAX_OUTSTANDING_COUNT = 256;

  /** The late share of a timely step, beyond that of the source's misses. */
  private static final double MAX_EXCESS_LATE_SHARE = 0.02;

  /** An overloaded source, half of whose misses are late, would otherwise let any step pass. */
  private static final double MAX_LATE_SHARE = 0.5;

  /** A client would have got an error, whatever the source's latency. */
  private static final double MAX_REFUSED_SHARE = 0.02;

  /** Later samples are no baseline, because the replay itself may slow the source's callees. */
  private static final long BASELINE_DURATION_NS = 1_000_000_000;

  private static final class Read {
    final long startNs;
    boolean isTimely;

    Read(long startNs) {
      this.startNs = startNs;
    }
  }

  private final Clock clock;
  private final BiConsumer<CallKey, Consumer<Outcome>> reader;
  private final ReadSampler.Sample firstSample;

  /** The reads that are too young to be late. */
  private final Queue<Read> recentReads = new ArrayDeque<>();

  private List<CallKey> keys = List.of();
  private int nextKeyIndex;
  private long sampledDurationNs;
  private double targetRatePerS;
  private double baselineLateShare;
  private double ratePerS = MIN_RATE_PER_S;
  private double dueReadCount;
  private int outstandingCount;
  private long lastTickNs;
  private long stepEndNs;
  private int stepReadCount;
  private int stepLateCount;
  private int stepRefusedCount;
  private int provenStepCount;

  /** {@code reader} runs a read as if a client had sent it, and passes on its outcome. */
  ReadReplay(
      Clock clock, BiConsumer<CallKey, Consumer<Outcome>> reader, ReadSampler.Sample firstSample) {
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
    targetRatePerS =
        TARGET_RATE_SHARE * (double) readCount * 1e9 / (double) Math.max(1, sampledDurationNs);
  }

  /** Returns whether the gateway has proved itself, or the source has no reads to prove it with. */
  boolean isComplete() {
    return provenStepCount >= PROOF_STEP_COUNT
        || (keys.isEmpty() && sampledDurationNs >= STEP_DURATION_NS);
  }

  void tick(long nowNs) {
    while (!recentReads.isEmpty()
        && nowNs - recentReads.element().startNs >= ReadSampler.LATE_READ_NS) {
      countRead(recentReads.remove().isTimely);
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
    double lateCount = dueReadCount - ratePerS * ReadSampler.LATE_READ_NS / 1e9;
    for (; dueReadCount >= 1; dueReadCount--, lateCount--) {
      if (lateCount >= 1 || outstandingCount >= MAX_OUTSTANDING_COUNT) {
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
          stepRefusedCount += outcome.status() == Status.OVERLOADED ? 1 : 0;
          read.isTimely = ReadSampler.isTimely(outcome, clock.getMonotonicNs() - nowNs);
        });
  }

  private void countRead(boolean isTimely) {
    stepReadCount++;
    stepLateCount += isTimely ? 0 : 1;
  }

  private void finishStep() {
    if (stepReadCount == 0) {
      return;
    }
    double maxLateShare = Math.min(MAX_LATE_SHARE, 2 * baselineLateShare + MAX_EXCESS_LATE_SHARE);
    // The one extra read keeps chance from failing a small step.
    if (stepLateCount > 1 + stepReadCount * maxLateShare
        || stepRefusedCount > 1 + stepReadCount * MAX_REFUSED_SHARE) {
      ratePerS = Math.max(MIN_RATE_PER_S, ratePerS / 2);
      provenStepCount = 0;
    } else {
      provenStepCount += ratePerS * RATE_GROWTH > targetRatePerS ? 1 : 0;
      ratePerS = Math.max(MIN_RATE_PER_S, Math.min(ratePerS * RATE_GROWTH, targetRatePerS));
    }
    stepReadCount = 0;
    stepLateCount = 0;
    stepRefusedCount = 0;
  }
}
