package dev.pulsecache.inmemory;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs the hosts of one window on the calling thread and on workers. Each thread starts with the
 * same hosts in every window, whose data is in its processor's cache, and then steals the others.
 * So a worker that the operating system has not scheduled delays nothing.
 */
final class WindowRunner implements AutoCloseable {
  /** A window takes about a millisecond, too little to park and wake a thread for each. */
  private static final long MAX_SPIN_NS = 200_000;

  private final int threadCount;
  private final List<Thread> workers;
  private volatile @Nullable Window currentWindow;
  private volatile boolean isClosed;

  private final class Window {
    final List<SimulatedHost> hosts;
    final int hostCount;
    final long endNs;
    final Thread driver = Thread.currentThread();
    final AtomicInteger unfinishedCount;

    /** By thread, the index of the next of its hosts. */
    final List<AtomicInteger> nextIndexes =
        IntStream.range(0, threadCount).mapToObj(AtomicInteger::new).toList();

    Window(List<SimulatedHost> hosts, long endNs) {
      this.hosts = hosts;
      this.hostCount = hosts.size();
      this.endNs = endNs;
      this.unfinishedCount = new AtomicInteger(hostCount);
    }

    void runHosts(int threadIndex) {
      for (int offset = 0; offset < threadCount; offset++) {
        AtomicInteger nextIndex = nextIndexes.get((threadIndex + offset) % threadCount);
        for (int index; (index = nextIndex.getAndAdd(threadCount)) < hostCount; ) {
          try {
            hosts.get(index).runUntil(endNs);
          } finally {
            if (unfinishedCount.decrementAndGet() == 0 && threadIndex > 0) {
              LockSupport.unpark(driver);
            }
          }
        }
      }
    }
  }

  WindowRunner(int threadCount) {
    this.threadCount = threadCount;
    this.workers =
        IntStream.range(1, threadCount)
            .mapToObj(
                index ->
                    Thread.ofPlatform()
                        .daemon()
                        .name("simulation-" + index)
                        .start(() -> runWorker(index)))
            .toList();
  }

  void runHosts(List<SimulatedHost> hosts, long endNs) {
    var window = new Window(hosts, endNs);
    currentWindow = window;
    workers.forEach(LockSupport::unpark);
    window.runHosts(0);
    waitUntil(() -> window.unfinishedCount.get() == 0);
    if (Thread.currentThread().isInterrupted()) {
      throw new IllegalStateException("interrupted in the window that ends at " + endNs + " ns");
    }
  }

  private void runWorker(int threadIndex) {
    while (!isClosed) {
      Window window = currentWindow;
      if (window != null) {
        window.runHosts(threadIndex);
      }
      waitUntil(() -> isClosed || !Objects.equals(currentWindow, window));
    }
  }

  private static void waitUntil(BooleanSupplier condition) {
    long startNs = System.nanoTime();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - startNs < MAX_SPIN_NS) {
        Thread.onSpinWait();
      } else {
        LockSupport.park();
      }
    }
  }

  @Override
  public void close() {
    isClosed = true;
    workers.forEach(LockSupport::unpark);
  }
}
