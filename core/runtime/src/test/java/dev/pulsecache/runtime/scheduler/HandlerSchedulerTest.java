package dev.pulsecache.runtime.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.protocol.manager.Manager;
import dev.pulsecache.transport.EpollLoop;
import dev.pulsecache.transport.IoLoop;
import dev.pulsecache.transport.PreemptibleTask;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class HandlerSchedulerTest {
  @AutoClose private final IoLoop loop = new EpollLoop("test-loop");
  private final HandlerScheduler scheduler = new HandlerScheduler(loop, null);
  private final EndpointSchedule schedule = new EndpointSchedule();
  private final SliceProfile profile = schedule.profile;

  @BeforeEach
  void renewBudgetInEachIteration() {
    loop.addIterationHook(scheduler::finishIteration);
  }

  /** Runs {@code body} as a handler and returns whether the loop carried its last slice. */
  private boolean endsOnLoop(Runnable body) {
    var description = new CompletableFuture<String>();
    Runnable task =
        () -> {
          body.run();
          description.complete(Thread.currentThread().toString());
        };
    loop.execute(() -> new HandlerThread(scheduler, schedule, 0, "handler", task).start());
    return description.join().endsWith("@test-loop");
  }

  private void runUntilInline() {
    while (!endsOnLoop(() -> {})) {
      Thread.onSpinWait();
    }
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void movesHandlerToLoopOnlyAfterShortSlices() {
    assertThat(endsOnLoop(() -> {})).isFalse();

    runUntilInline();
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  @SuppressWarnings("ThreadPriorityCheck") // A yield is the simplest wake-up that is not ours.
  void resumesOnWorkerAfterForeignWakeUp() {
    runUntilInline();

    assertThat(endsOnLoop(Thread::yield)).isFalse();
  }

  @Test
  void measuresTheWaitOfSlicesWhileOthersAreQueued() {
    var delayNs = new CompletableFuture<Long>();
    var lastRun = new CompletableFuture<Boolean>();
    loop.execute(
        () -> {
          new HandlerThread(scheduler, schedule, 0, "first", () -> {}).start();
          loop.executePreemptibly(new DelayProbe(scheduler, delayNs));
          new HandlerThread(scheduler, schedule, 0, "last", () -> lastRun.complete(true)).start();
          for (long startNs = System.nanoTime(); System.nanoTime() - startNs < 50_000_000; ) {
            Thread.onSpinWait();
          }
        });

    assertThat(delayNs.join()).isGreaterThanOrEqualTo(50_000_000);
    lastRun.join();
    assertThat(loop.submit(scheduler::getLoopDelayNs).join()).isZero();
  }

  private record DelayProbe(HandlerScheduler scheduler, CompletableFuture<Long> delayNs)
      implements PreemptibleTask {
    @Override
    public Runnable prepareRun() {
      delayNs.complete(scheduler.getLoopDelayNs());
      return null;
    }

    @Override
    public void finishRun() {}

    @Override
    public void handlePreemption() {}
  }

  @Test
  void waitsForCoreDoNotMoveHandlerOffLoop() {
    IntStream.range(0, 200).forEach(_ -> profile.recordSlice(10_000, 10_000));
    IntStream.range(0, 200).forEach(_ -> profile.recordElapsedTime(20_000_000));

    assertThat(profile.isShort(0)).isTrue();
    assertThat(profile.needsActiveTime()).isTrue();
  }

  @Test
  void usesStopwatchOnlyWhileLongSlicesAreFrequent() {
    IntStream.range(0, 200).forEach(_ -> profile.recordElapsedTime(100_000));
    for (int index = 0; index < 1000; index++) {
      var _ = profile.recordElapsedTime(index % 20 == 0 ? 3_000_000 : 100_000);
      assertThat(profile.needsActiveTime()).isFalse();
    }

    IntStream.range(0, 4).forEach(_ -> profile.recordElapsedTime(3_000_000));
    assertThat(profile.needsActiveTime()).isTrue();
  }

  @Test
  void blockedTimeCountsAsActive() throws InterruptedException {
    var stopwatch = new ThreadStopwatch();
    Thread.sleep(50);

    assertThat(stopwatch.measureActiveNs()).isGreaterThanOrEqualTo(50_000_000);
  }

  @Test
  void longOrStallingSlicesKeepHandlerOffLoop() {
    IntStream.range(0, 200).forEach(_ -> profile.recordSlice(10_000, 10_000));
    assertThat(profile.isShort(0)).isTrue();

    IntStream.range(0, 5).forEach(_ -> profile.recordPreemption(0));
    assertThat(profile.isShort(2_000_000_000)).isFalse();
    assertThat(profile.isShort(Long.MAX_VALUE)).isTrue();

    IntStream.range(0, 100).forEach(_ -> profile.recordSlice(5_000_000, 5_000_000));
    assertThat(profile.isShort(Long.MAX_VALUE)).isFalse();
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void keepsLoopAndEndpointRunningWhileSlicesNeverYield() {
    var isReleased = new AtomicBoolean();
    int sliceCount = Runtime.getRuntime().availableProcessors() + 2;
    var startedCount = new AtomicInteger();
    Runnable spin =
        () -> {
          startedCount.incrementAndGet();
          while (!isReleased.get()) {
            Thread.onSpinWait();
          }
        };
    loop.scheduleWithFixedDelay(schedule::checkWorkerDelayNs, Manager.TICK_INTERVAL_NS);
    runUntilInline();
    try {
      for (int index = 1; index <= sliceCount; index++) {
        loop.execute(() -> new HandlerThread(scheduler, schedule, 0, "spin", spin).start());
      }
      Awaitility.await().forever().until(() -> startedCount.get() == sliceCount);
      assertThat(loop.submit(scheduler::getPreemptedSliceCount).join()).isPositive();
      var _ = endsOnLoop(Thread::yield);
    } finally {
      isReleased.set(true);
    }
    runUntilInline();
  }
}
