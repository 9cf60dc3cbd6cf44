package dev.pulsecache.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class IoLoopTest {
  @AutoClose private final IoLoop loop = new EpollLoop("test-loop");

  @Test
  void runsHooksThenBeforeFlushTasksThenFlushesDespiteAFailure() {
    List<String> events = new ArrayList<>();
    var eventsAtFlush = new CompletableFuture<List<String>>();
    loop.execute(
        () -> {
          loop.requestFlush(() -> eventsAtFlush.complete(List.copyOf(events)));
          loop.executeBeforeFlush(
              () -> {
                loop.executeBeforeFlush(() -> events.add("nested task"));
                throw new IllegalStateException("expected by the test");
              });
          loop.addIterationHook(() -> events.add("hook"));
        });
    assertThat(eventsAtFlush)
        .succeedsWithin(Duration.ofSeconds(30))
        .isEqualTo(List.of("hook", "nested task"));
  }

  @Test
  void flushesAlthoughTheTaskQueueNeverEmpties() {
    var flushed = new CompletableFuture<Void>();
    loop.execute(
        () -> {
          resubmitUntilDone(flushed);
          loop.requestFlush(() -> flushed.complete(null));
        });
    assertThat(flushed).succeedsWithin(Duration.ofSeconds(30));
  }

  @Test
  void refusesConfinedCallsFromOtherThreads() {
    assertThatIllegalStateException().isThrownBy(() -> loop.executeBeforeFlush(() -> {}));
  }

  @Test
  void systemClockAdvancesWithNanoTimeOnAndOffTheLoop() throws Exception {
    long referenceStartNs = System.nanoTime();
    long startNs = loop.submit(SystemClock.INSTANCE::getMonotonicNs).join();
    Thread.sleep(20);
    long elapsedNs = SystemClock.INSTANCE.getMonotonicNs() - startNs;
    assertThat(elapsedNs).isBetween(20_000_000L, System.nanoTime() - referenceStartNs);
  }

  private void resubmitUntilDone(CompletableFuture<?> future) {
    if (!future.isDone()) {
      loop.execute(() -> resubmitUntilDone(future));
    }
  }
}
