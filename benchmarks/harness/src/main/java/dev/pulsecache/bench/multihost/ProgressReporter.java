package dev.pulsecache.bench.multihost;

import dev.pulsecache.bench.cluster.Sample;
import dev.pulsecache.bench.load.LoadStatistics;
import dev.pulsecache.bench.load.RunClock;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends a participant's samples to the coordinator, in order and on its own thread. A congested
 * network therefore delays samples but loses none. Thread-safe.
 */
final class ProgressReporter implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(ProgressReporter.class);

  /** Spreads the requests of the participants, which all sample at the same time. */
  private final Duration sendOffset = Duration.ofMillis(ThreadLocalRandom.current().nextInt(700));

  private final CoordinatorClient coordinator;
  private final RunClock clock;
  private final int endS;
  private final HostCounters counters;
  private final BlockingQueue<CoordinatorMessages.Progress> queue = new LinkedBlockingQueue<>();
  private final CountDownLatch endSent = new CountDownLatch(1);
  private final Thread thread;

  /** {@code endS} is the end of the traffic. */
  ProgressReporter(CoordinatorClient coordinator, RunClock clock, int endS) throws IOException {
    this.coordinator = coordinator;
    this.clock = clock;
    this.endS = endS;
    counters = new HostCounters(coordinator.address);
    thread = Thread.ofPlatform().name("progress").daemon().start(this::sendQueuedProgress);
  }

  /** Samples the host, and queues the sample with the others. */
  void addSamples(List<Sample> processes, LoadStatistics.@Nullable Snapshot requests) {
    try {
      var host =
          new Sample(
              coordinator.sender.name(),
              coordinator.sender.nonce(),
              clock.getTimeNs(),
              counters.readValues());
      queue.add(new CoordinatorMessages.Progress(coordinator.sender, host, processes, requests));
    } catch (IOException e) {
      logger.warn("Cannot read the counters of this host", e);
    }
  }

  /** Waits until the samples up to the end of the traffic have been sent, or cannot be. */
  void waitUntilTrafficReported() throws InterruptedException {
    endSent.await();
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void sendQueuedProgress() {
    try {
      while (true) {
        CoordinatorMessages.Progress progress = queue.take();
        long timeNs = progress.host().timeNs();
        TimeUnit.NANOSECONDS.sleep(timeNs + sendOffset.toNanos() - clock.getTimeNs());
        coordinator.sendProgress(progress);
        if (timeNs >= (endS + 1L) * RunClock.SECOND_NS) {
          endSent.countDown();
        }
      }
    } catch (IOException e) {
      logger.warn("Samples are no longer sent: {}", e.getMessage());
    } catch (InterruptedException _) {
      // Closed.
    } finally {
      endSent.countDown();
    }
  }
}
