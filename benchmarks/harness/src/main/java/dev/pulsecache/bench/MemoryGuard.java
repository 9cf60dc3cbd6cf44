package dev.pulsecache.bench;

import dev.pulsecache.transport.GuardedTask;
import java.io.IOException;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Interrupts a run before it exhausts the machine's memory. No check at the start could do that,
 * because only the run shows how much of its budgets a workload fills.
 */
final class MemoryGuard {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** Ends its processes when it is interrupted. */
  interface Run {
    void execute() throws IOException, InterruptedException;
  }

  private final LongSupplier availableBytes;
  private final long minAvailableBytes;
  private final Thread runThread = Thread.currentThread();
  private volatile boolean isFinished;
  private boolean isExhausted;

  private MemoryGuard(LongSupplier availableBytes, long minAvailableBytes) {
    this.availableBytes = availableBytes;
    this.minAvailableBytes = minAvailableBytes;
  }

  /** Throws if {@code availableBytes} falls below {@code minAvailableBytes} during {@code run}. */
  static void runGuarded(LongSupplier availableBytes, long minAvailableBytes, Run run)
      throws IOException, InterruptedException {
    var guard = new MemoryGuard(availableBytes, minAvailableBytes);
    var _ =
        GuardedTask.startPolling(
            "pulse-memory-guard", guard::checkMemory, POLL_INTERVAL, () -> guard.isFinished);
    try {
      run.execute();
    } finally {
      guard.finishRun();
    }
  }

  private synchronized void checkMemory() {
    if (!isFinished && availableBytes.getAsLong() < minAvailableBytes) {
      isFinished = true;
      isExhausted = true;
      runThread.interrupt();
    }
  }

  /** The exception replaces whichever one the interrupt has caused. */
  private synchronized void finishRun() throws IOException {
    isFinished = true;
    if (isExhausted) {
      var _ = Thread.interrupted();
      throw new IOException(
          "the run was stopped, because less than %d MiB of memory were available; lower --scale or --min-instances"
              .formatted(minAvailableBytes >> 20));
    }
  }
}
