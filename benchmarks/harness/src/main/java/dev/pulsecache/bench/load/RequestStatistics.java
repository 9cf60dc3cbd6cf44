package dev.pulsecache.bench.load;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import java.util.zip.DataFormatException;
import org.HdrHistogram.AtomicHistogram;
import org.HdrHistogram.Histogram;

/** The outcomes of a set of requests. Latencies are precise to 1%. Thread-safe and lock-free. */
public final class RequestStatistics {
  private static final long MAX_LATENCY_US = 1_000_000_000;

  private final LongAdder offeredCount = new LongAdder();
  private final LongAccumulator maxInFlightCount = new LongAccumulator(Math::max, 0);
  private final Map<Failure, LongAdder> failureCounts = new ConcurrentSkipListMap<>();
  private final Histogram readLatenciesUs = new AtomicHistogram(MAX_LATENCY_US, 2);
  private final Histogram writeLatenciesUs = new AtomicHistogram(MAX_LATENCY_US, 2);
  private final Histogram sendDelaysUs = new AtomicHistogram(MAX_LATENCY_US, 1);

  void recordOffer(int inFlightCount) {
    offeredCount.increment();
    maxInFlightCount.accumulate(inFlightCount);
  }

  void recordSuccess(boolean isWrite, long latencyNs) {
    (isWrite ? writeLatenciesUs : readLatenciesUs).recordValue(toMicroseconds(latencyNs));
  }

  void recordSendDelay(long delayNs) {
    sendDelaysUs.recordValue(toMicroseconds(delayNs));
  }

  void recordFailures(Failure failure, long count) {
    failureCounts.computeIfAbsent(failure, _ -> new LongAdder()).add(count);
  }

  /** Adds {@code other}, which may be in use, to this object, which must not be. */
  void addAll(RequestStatistics other) {
    readLatenciesUs.add(other.readLatenciesUs);
    writeLatenciesUs.add(other.writeLatenciesUs);
    sendDelaysUs.add(other.sendDelaysUs);
    other.getFailureCounts().forEach(this::recordFailures);
    offeredCount.add(other.getOfferedCount());
    maxInFlightCount.accumulate(other.getMaxInFlightCount());
  }

  public long getOfferedCount() {
    return offeredCount.sum();
  }

  public long getSuccessCount() {
    return readLatenciesUs.getTotalCount() + writeLatenciesUs.getTotalCount();
  }

  public Map<Failure, Long> getFailureCounts() {
    Map<Failure, Long> counts = new EnumMap<>(Failure.class);
    failureCounts.forEach((failure, count) -> counts.put(failure, count.sum()));
    return counts;
  }

  public double getErrorShare() {
    return failureCounts.values().stream().mapToDouble(LongAdder::sum).sum()
        / Math.max(1, getOfferedCount());
  }

  /** Returns the most requests of the whole run that were incomplete when one of these was due. */
  public long getMaxInFlightCount() {
    return maxInFlightCount.get();
  }

  /** Returns a percentile (0 to 100) of the successful reads, or 0 if there are none. */
  public double getReadLatencyMs(double percentile) {
    return readLatenciesUs.getValueAtPercentile(percentile) / 1e3;
  }

  /** Returns a percentile (0 to 100) of the successful writes, or 0 if there are none. */
  public double getWriteLatencyMs(double percentile) {
    return writeLatenciesUs.getValueAtPercentile(percentile) / 1e3;
  }

  /** Returns a percentile of the part of the latency before the successful attempt was sent. */
  public double getSendDelayMs(double percentile) {
    return sendDelaysUs.getValueAtPercentile(percentile) / 1e3;
  }

  private static long toMicroseconds(long durationNs) {
    return Math.clamp(durationNs / 1000, 1, MAX_LATENCY_US);
  }

  /** The statistics of one generator. The histograms are compressed and in Base64. */
  public record Snapshot(
      long offeredCount,
      long maxInFlightCount,
      Map<Failure, Long> failureCounts,
      String readLatenciesUs,
      String writeLatenciesUs,
      String sendDelaysUs) {}

  Snapshot createSnapshot() {
    return new Snapshot(
        getOfferedCount(),
        getMaxInFlightCount(),
        getFailureCounts(),
        encodeHistogram(readLatenciesUs),
        encodeHistogram(writeLatenciesUs),
        encodeHistogram(sendDelaysUs));
  }

  /** Adds the requests of another generator in the same period. */
  void addSnapshot(Snapshot snapshot) {
    offeredCount.add(snapshot.offeredCount);
    maxInFlightCount.accumulate(getMaxInFlightCount() + snapshot.maxInFlightCount);
    snapshot.failureCounts.forEach(this::recordFailures);
    try {
      readLatenciesUs.add(Histogram.fromString(snapshot.readLatenciesUs));
      writeLatenciesUs.add(Histogram.fromString(snapshot.writeLatenciesUs));
      sendDelaysUs.add(Histogram.fromString(snapshot.sendDelaysUs));
    } catch (DataFormatException e) {
      throw new IllegalArgumentException("a histogram of the snapshot is corrupt", e);
    }
  }

  private static String encodeHistogram(Histogram histogram) {
    var buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
    int size = histogram.encodeIntoCompressedByteBuffer(buffer);
    return Base64.getEncoder().encodeToString(Arrays.copyOf(buffer.array(), size));
  }
}
