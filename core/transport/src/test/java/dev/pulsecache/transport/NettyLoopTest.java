package dev.pulsecache.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class NettyLoopTest {
  private record RankedTask(int rank, Runnable code) implements PreemptibleTask {
    @Override
    public int getRank() {
      return rank;
    }

    @Override
    public @Nullable Runnable prepareRun() {
      code.run();
      return null;
    }

    @Override
    public void finishRun() {}

    @Override
    public void handlePreemption() {}
  }

  @Test
  void runsHigherRankAndItsOrdinaryTasksBeforeBacklog() {
    var backlogRunCount = new AtomicInteger();
    var precedingRunCount = new CompletableFuture<Integer>();
    try (var loop = new EpollLoop("test")) {
      Runnable call = () -> precedingRunCount.complete(backlogRunCount.get());
      loop.execute(
          () -> {
            for (int index = 0; index < 1000; index++) {
              loop.executePreemptibly(new RankedTask(0, backlogRunCount::incrementAndGet));
            }
            loop.executePreemptibly(new RankedTask(1, () -> loop.execute(call)));
          });

      assertThat(precedingRunCount).succeedsWithin(Duration.ofSeconds(30)).isEqualTo(0);
    }
  }

  @Test
  void continuesAfterOwnerThreadFailsToStart() {
    var startCount = new AtomicInteger();
    ThreadFactory factory =
        task ->
            new Thread(task) {
              @Override
              public void start() {
                if (startCount.incrementAndGet() == 2) {
                  throw new OutOfMemoryError("unable to create native thread");
                }
                super.start();
              }
            };
    var loop = new NettyLoop("test", factory, () -> {}, Runnable::run);
    var hasRun = new CompletableFuture<Boolean>();
    var task =
        new PreemptibleTask() {
          @Override
          public Runnable prepareRun() {
            return () -> hasRun.complete(true);
          }

          @Override
          public void finishRun() {}

          @Override
          public void handlePreemption() {}
        };
    try {
      loop.execute(() -> loop.addPreemptibleTask(task));

      assertThat(hasRun).succeedsWithin(Duration.ofSeconds(30));
    } finally {
      var _ = loop.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }
  }
}
