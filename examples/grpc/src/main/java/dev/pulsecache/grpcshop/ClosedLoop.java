package dev.pulsecache.grpcshop;

import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;

/** Repeats a call on several threads, and measures its rate and the CPU time that it takes. */
record ClosedLoop(double callsPerSecond, double cpuUsPerCall, long errorCount) {
  static ClosedLoop measureCalls(
      int threadCount, Duration duration, LongSupplier cpuTimeNs, Runnable call) {
    var callCount = new LongAdder();
    var errorCount = new LongAdder();
    long startCpuNs = cpuTimeNs.getAsLong();
    long startNs = System.nanoTime();
    Runnable loop =
        () -> {
          while (System.nanoTime() - startNs < duration.toNanos()) {
            try {
              call.run();
              callCount.increment();
            } catch (StatusRuntimeException _) {
              errorCount.increment();
            }
          }
        };
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      for (int index = 0; index < threadCount; index++) {
        threads.execute(loop);
      }
    }
    return new ClosedLoop(
        callCount.sum() * 1e9 / (double) (System.nanoTime() - startNs),
        (double) (cpuTimeNs.getAsLong() - startCpuNs) / 1e3 / (double) callCount.sum(),
        errorCount.sum());
  }

  static long getCpuTimeNs(ProcessHandle process) {
    return process.info().totalCpuDuration().orElse(Duration.ZERO).toNanos();
  }

  @Override
  public String toString() {
    return "%8.0f calls/s %8.1f us of CPU per call %d errors"
        .formatted(callsPerSecond, cpuUsPerCall, errorCount);
  }
}
