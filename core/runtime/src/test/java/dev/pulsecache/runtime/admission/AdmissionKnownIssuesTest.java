package dev.pulsecache.runtime.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.api.Criticality;
import dev.pulsecache.protocol.ManualClock;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.manager.Manager;
import java.util.Comparator;
import java.util.HashSet;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Open bugs of admission control, and similar cases that pass, in simulated time. */
class AdmissionKnownIssuesTest {
  private static final long MILLISECOND_NS = 1_000_000;

  private record Completion(long dueNs, Runnable task) {}

  private final ManualClock clock = new ManualClock(0);
  private final AdmissionController admission = new AdmissionController(clock);
  private final Queue<Completion> completions =
      new PriorityQueue<>(Comparator.comparingLong(Completion::dueNs));
  private final Set<String> refusedEndpoints = new HashSet<>();
  private int startCount;

  @Test
  @ExpectedToFail(
      value = "An overload that no queue reports is shed only once requests time out",
      withExceptions = AssertionError.class)
  void limitsBacklogAtTwiceTheCapacityWithoutCongestionReports() {
    for (int timeMs = 0; timeMs < 4000; timeMs++) {
      advanceOneMillisecond();
      // The callee completes one request per millisecond.
      offerRequest("front.get", completions.size() + 1, /* isQueued= */ false);
      offerRequest("front.get", completions.size() + 1, /* isQueued= */ false);
    }

    assertThat(completions.size()).as("the callee's backlog in milliseconds").isLessThan(2500);
  }

  @Test
  @ExpectedToFail(
      value = "A load above the capacity of new JVMs is refused until they have warmed up",
      withExceptions = AssertionError.class)
  void admitsEveryRequestDuringAColdStart() {
    admission.setCompilerCheck(() -> clock.nowNs < 10_000 * MILLISECOND_NS);
    for (int timeMs = 0; timeMs < 15_000; timeMs++) {
      advanceOneMillisecond();
      // For 10 s, the cluster completes half of the offered rate.
      boolean isCold = timeMs < 10_000;
      offerRequest("front.get", isCold ? 2 * (completions.size() + 1) : 2, isCold);
    }

    assertThat(refusedEndpoints).isEmpty();
  }

  @Test
  void keepsItsLimitIfCompilationResumesDuringASmallOverload() {
    double expectedLimit = new AdmissionKnownIssuesTest().measureLimitInSmallOverload(false);

    assertThat(measureLimitInSmallOverload(true)).isEqualTo(expectedLimit);
  }

  private double measureLimitInSmallOverload(boolean doesCompilationResume) {
    for (int timeMs = 0; timeMs < 9000; timeMs++) {
      if (timeMs == 8000) {
        admission.setCompilerCheck(() -> doesCompilationResume);
      }
      advanceOneMillisecond();
      // The callee completes one request per millisecond, and gets 1.25.
      for (int count = timeMs % 4 == 0 ? 2 : 1; count > 0; count--) {
        offerRequest("front.get", completions.size() + 1, completions.size() > 10);
      }
    }
    return admission.getLimit();
  }

  @Test
  void limitsANewInstanceAmongManyThatOverloadTheCluster() {
    admission.setInstanceCount(455);
    for (int timeMs = 0; timeMs < 8000; timeMs++) {
      advanceOneMillisecond();
      if (timeMs == 4000) {
        startCount = 0;
      }
      for (int index = 0; index < 8; index++) {
        offerRequest(index < 4 ? "front.get" : "front.list", 100, /* isQueued= */ true);
      }
    }

    assertThat(startCount).isBetween(1, 4000 / 100 / 4);
  }

  private void advanceOneMillisecond() {
    clock.nowNs += MILLISECOND_NS;
    while (!completions.isEmpty() && completions.element().dueNs <= clock.nowNs) {
      completions.remove().task.run();
    }
    if (clock.nowNs % Manager.TICK_INTERVAL_NS == 0) {
      admission.tick(clock.nowNs);
    }
  }

  private void offerRequest(String endpoint, int latencyMs, boolean isQueued) {
    var request =
        new AdmissionController.Request() {
          @Override
          public void startWork(Permit permit) {
            startCount++;
            if (isQueued) {
              permit.recordCongestion(CongestionSource.QUEUE);
            }
            completions.add(
                new Completion(
                    clock.nowNs + latencyMs * MILLISECOND_NS,
                    () -> permit.finishRequest(Status.OK)));
          }

          @Override
          public void refuseWork() {
            refusedEndpoints.add(endpoint);
          }
        };
    EndpointQueue queue = admission.getQueue(endpoint, Criticality.NORMAL);
    queue.announceRequest();
    queue.admitRequest(request, clock.nowNs, 5000 * MILLISECOND_NS);
  }
}
