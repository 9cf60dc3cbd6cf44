package dev.pulsecache.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.protocol.ManualClock;
import dev.pulsecache.protocol.manager.Manager;
import dev.pulsecache.runtime.NodeOptions;
import dev.pulsecache.store.term.FunctionRunner;
import dev.pulsecache.transport.EpollLoop;
import dev.pulsecache.transport.IoLoop;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A pause of the whole process is no fault of the event loop or of a function. */
final class ProcessPauseTest implements FunctionRunner.Task {
  private static final Duration FUNCTION_TIMEOUT = Duration.ofSeconds(5);
  private static final long PAUSE_NS = SECONDS.toNanos(10);

  @AutoClose private final IoLoop loop = new EpollLoop("replica");
  private final ManualClock clock = new ManualClock(0);
  private final PrintStream standardError = System.err;
  private final CompletableFuture<Boolean> functionRelease = new CompletableFuture<>();
  private volatile boolean hasTimedOut;

  @AfterEach
  void restoreEnvironment() {
    System.setErr(standardError);
    functionRelease.complete(true);
  }

  @Test
  void stallIsLoggedOnlyIfItOutlastsItsDetection() {
    var log = new ByteArrayOutputStream();
    System.setErr(new PrintStream(log, true, UTF_8));
    var detector = new StallDetector(clock);
    for (int pauseCount = 0; pauseCount < 2; pauseCount++) {
      detector.recordTick();
      clock.nowNs += PAUSE_NS;
      assertThat(detector.isStalled()).isTrue();
    }
    assertThat(log.toString(UTF_8)).doesNotContain("is stalled");

    clock.nowNs += SECONDS.toNanos(1);

    assertThat(detector.isStalled()).isTrue();
    assertThat(log.toString(UTF_8)).containsOnlyOnce("is stalled");
  }

  @Test
  void pauseDoesNotCountTowardsTheTimeoutOfAFunction() {
    var runner = new FunctionRunner(loop, NodeOptions.DEFAULT.withClock(clock), FUNCTION_TIMEOUT);
    loop.runUnlessStopped(() -> runner.startTask(this));

    runTicks(runner, 1, PAUSE_NS);
    assertThat(hasTimedOut).isFalse();

    runTicks(
        runner, FUNCTION_TIMEOUT.toNanos() / Manager.TICK_INTERVAL_NS, Manager.TICK_INTERVAL_NS);
    assertThat(hasTimedOut).isTrue();
  }

  private void runTicks(FunctionRunner runner, long tickCount, long intervalNs) {
    loop.runUnlessStopped(
        () -> {
          for (long tick = 0; tick < tickCount; tick++) {
            clock.nowNs += intervalNs;
            runner.tick();
          }
        });
  }

  @Override
  public void run() {
    functionRelease.join();
  }

  @Override
  public String getFunctionName() {
    return "blocked";
  }

  @Override
  public void handleReturn() {}

  @Override
  public void handleTimeout() {
    hasTimedOut = true;
  }
}
