package dev.pulsecache.runtime.scheduler;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class WorkerQueueTest {
  @Test
  void runsSliceOfHigherRankBeforeBacklog() {
    List<Runnable> workers = new ArrayList<>();
    List<Integer> ranks = new ArrayList<>();
    var queue = new WorkerQueue(new EndpointSchedule().profile, workers::add);
    List.of(0, 0, 1).forEach(rank -> queue.addSlice(() -> ranks.add(rank), rank));
    assertThat(queue.getDelayNs(2)).isZero();

    workers.getFirst().run();

    assertThat(ranks).containsExactly(1, 0, 0);
  }

  @Test
  void runsSlicesAfterThreadLimitEnds() {
    var isAtLimit = new AtomicBoolean(true);
    var runCount = new AtomicInteger();
    var queue =
        new WorkerQueue(
            new EndpointSchedule().profile,
            worker -> {
              if (isAtLimit.get()) {
                throw new OutOfMemoryError("unable to create native thread");
              }
              worker.run();
            });
    for (int index = 0; index < 1000; index++) {
      assertThatNoException().isThrownBy(() -> queue.addSlice(runCount::incrementAndGet, 0));
    }

    isAtLimit.set(false);
    queue.checkDelayNs();

    assertThat(runCount).hasValue(1000);
  }
}
