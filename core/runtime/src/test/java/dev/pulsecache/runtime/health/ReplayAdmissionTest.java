package dev.pulsecache.runtime.health;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.api.Criticality;
import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.ManualClock;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.UnsavedReason;
import dev.pulsecache.protocol.manager.Manager;
import dev.pulsecache.protocol.manager.Outcome;
import dev.pulsecache.runtime.admission.AdmissionController;
import dev.pulsecache.runtime.admission.CongestionSource;
import dev.pulsecache.runtime.admission.EndpointQueue;
import dev.pulsecache.runtime.admission.Permit;
import dev.pulsecache.runtime.call.Failures;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Replays through the real admission control of one of 90 gateways, in simulated time. The callees
 * answer every read, and their latency does not depend on this gateway's load. One read in five is
 * a page, which is slow because the caches are cold, and for which a busy cluster reports
 * congestion.
 */
class ReplayAdmissionTest {
  private static final long MILLISECOND_NS = 1_000_000;
  private static final CallKey PAGE = new CallKey("shop.get_page", new byte[0]);
  private static final CallKey ITEM = new CallKey("shop.get_item", new byte[0]);
  private static final Outcome ANSWER =
      new Outcome.Unsaved(Status.OK, new byte[0], UnsavedReason.NOT_REQUESTED);

  private record Completion(long dueNs, Runnable task) {}

  private final ManualClock clock = new ManualClock(0);
  private final AdmissionController admission = new AdmissionController(clock);
  private final Queue<Completion> completions =
      new PriorityQueue<>(Comparator.comparingLong(Completion::dueNs));
  private final Random random = new Random(1);
  private int refusedCount;
  private int meanPageLatencyMs;

  @ParameterizedTest
  @CsvSource({"30, 300", "30, 600", "0, 300", "0, 600"})
  void completesAlthoughAdmissionRefusesSlowPages(int sourceLatePercent, int meanPageLatencyMs) {
    this.meanPageLatencyMs = meanPageLatencyMs;
    admission.setInstanceCount(90);
    var replay = new ReadReplay(clock, this::admitRead, takeSample(sourceLatePercent), 0);
    while (!replay.isComplete() && clock.nowNs < 90_000 * MILLISECOND_NS) {
      clock.nowNs += MILLISECOND_NS;
      while (!completions.isEmpty() && completions.element().dueNs <= clock.nowNs) {
        completions.remove().task.run();
      }
      if (clock.nowNs % Manager.TICK_INTERVAL_NS == 0) {
        admission.tick(clock.nowNs);
        replay.addSample(takeSample(sourceLatePercent), _ -> true);
        replay.tick(clock.nowNs);
      }
    }
    assertThat(refusedCount).isGreaterThan(100);
    assertThat(replay.isComplete()).isTrue();
  }

  /** The source gets 1,000 reads a second, which all miss and succeed. */
  private ReadSampler.Sample takeSample(int latePercent) {
    long readCount = clock.nowNs / MILLISECOND_NS;
    List<CallKey> reads =
        Stream.generate(() -> random.nextInt(5) == 0 ? PAGE : ITEM).limit(20).toList();
    return new ReadSampler.Sample(
        clock.nowNs, readCount, readCount, readCount * latePercent / 100, 0, reads);
  }

  private void admitRead(CallKey key, Consumer<Outcome> responder) {
    var request =
        new AdmissionController.Request() {
          @Override
          public void startWork(Permit permit) {
            long latencyMs = 10;
            if (key.equals(PAGE)) {
              permit.recordCongestion(CongestionSource.QUEUE);
              latencyMs += (long) (random.nextExponential() * meanPageLatencyMs);
            }
            Runnable task =
                () -> {
                  responder.accept(ANSWER);
                  permit.finishRequest(Status.OK);
                };
            completions.add(new Completion(clock.nowNs + latencyMs * MILLISECOND_NS, task));
          }

          @Override
          public void refuseWork() {
            refusedCount++;
            responder.accept(Failures.SHED);
          }
        };
    EndpointQueue queue = admission.getQueue(key.getEndpoint(), Criticality.NORMAL);
    queue.announceRequest();
    queue.admitRequest(request, clock.nowNs, 5000 * MILLISECOND_NS);
  }
}
