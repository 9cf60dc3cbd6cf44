package dev.pulsecache.store.term;

import dev.pulsecache.runtime.Meters;
import io.micrometer.core.instrument.DistributionSummary;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.binder.MeterBinder;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The request meters of a replica. The event loop writes them; any thread may read them. */
public final class StoreMetrics implements MeterBinder {
  private volatile @Nullable Timer barrierTimer;
  private volatile @Nullable Timer commitTimer;
  private volatile @Nullable DistributionSummary fanOutSummary;
  private long readCount;
  private long shedReadCount;
  private long writeCount;
  private long unchangedWriteCount;
  private long refusedWriteCount;

  public void recordRead() {
    readCount++;
  }

  public void recordShedRead() {
    shedReadCount++;
  }

  public void recordRefusedWrite() {
    refusedWriteCount++;
  }

  public void recordBatch(int batchWriteCount, boolean hasChanges) {
    writeCount += batchWriteCount;
    unchangedWriteCount += hasChanges ? 0 : batchWriteCount;
  }

  public void recordBarrier(long durationNs) {
    recordDuration(barrierTimer, durationNs);
  }

  public void recordFanOut(long grantCount) {
    DistributionSummary summary = fanOutSummary;
    if (summary != null) {
      summary.record((double) grantCount);
    }
  }

  public void recordCommit(long durationNs) {
    recordDuration(commitTimer, durationNs);
  }

  @Override
  public void bindTo(MeterRegistry registry) {
    var meters = new Meters(registry);
    meters.addCounter("store.reads", () -> readCount);
    meters.addCounter("store.shed.reads", () -> shedReadCount);
    meters.addCounter("store.writes", () -> writeCount);
    meters.addCounter("store.unchanged.writes", () -> unchangedWriteCount);
    meters.addCounter("store.refused.writes", () -> refusedWriteCount);
    barrierTimer = createTimer(registry, "pulse.store.barrier");
    commitTimer = createTimer(registry, "pulse.store.commit");
    fanOutSummary =
        DistributionSummary.builder("pulse.store.fan.out")
            .serviceLevelObjectives(1, 4, 16, 64, 256, 1024, 4096)
            .register(registry);
  }

  private static Timer createTimer(MeterRegistry registry, String name) {
    Duration[] bucketLimits =
        LongStream.of(1, 2, 5, 10, 25, 50, 100, 500, 1000, 2500)
            .mapToObj(Duration::ofMillis)
            .toArray(Duration[]::new);
    return Timer.builder(name).serviceLevelObjectives(bucketLimits).register(registry);
  }

  private static void recordDuration(@Nullable Timer timer, long durationNs) {
    if (timer != null) {
      timer.record(durationNs, TimeUnit.NANOSECONDS);
    }
  }
}
