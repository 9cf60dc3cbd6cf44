package dev.pulsecache.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class IoLoopTest {
  @AutoClose private final IoLoop loop = new EpollLoop("test-loop");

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
