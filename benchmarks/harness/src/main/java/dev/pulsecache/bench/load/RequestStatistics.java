package dev.pulsecache.bench.load;

import dev.pulsecache.workload.EndpointSpec;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import java.util.zip.DataFormatException;
import org.HdrHistogram.AtomicHistogram;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** The outcomes of a set of requests. Latencies are precise to 1%. Thread-safe and lock-free. */
public final class RequestStatistics {
  private static final long MAX_LATENCY_US = 1_000_000_000;

  /** The requests of one endpoint. */
  private record Counters(boolean isWrite, LongAdder offered, LongAdder failed) {}

  /** The requests of one endpoint, in a {@link Snapshot}. */
  public record EndpointCounts(boolean isWrite, long offeredCount, long failedCount) {}

  /** By the endpoint's method name. */
  private final Map<String, Counters> endpoints = new ConcurrentHashMap<>();

  private final LongAccumulator maxInFlightCount = new LongAccumulator(Math::max, 0);
  private final Map<Failure, LongAdder> failureCounts = new ConcurrentSkipListMap<>();
  private final LongAdder checkoutCount = new LongAdder();
  private final LongAdder lostCheckoutCount = new LongAdder();
  private final Histogram readLatenciesUs = new AtomicHistogram(MAX_LATENCY_US, 2);
  private final Histogram writeLatenciesUs = new AtomicHistogram(MAX_LATENCY_US, 2);
  private final Histogram sendDelaysUs = new AtomicHistogram(MAX_LATENCY_US, 1);

  void recordOffer(EndpointSpec endpoint, int inFlightCount) {
    getCounters(endpoint.method(), endpoint.isWrite()).offered.increment();
    maxInFlightCount.accumulate(inFlightCount);
  }

  void recordSuccess(boolean isWrite, long latencyNs) {
    (isWrite ? writeLatenciesUs : readLatenciesUs).recordValue(toMicroseconds(latencyNs));
  }

  void recordSendDelay(long delayNs) {
    sendDelaysUs.recordValue(toMicroseconds(delayNs));
  }

  void recordFailure(EndpointSpec endpoint, Failure failure) {
    getCounters(endpoint.method(), endpoint.isWrite()).failed.increment();
    recordFailures(failure, 1);
  }

  void addCheckouts(long offeredCount, long lostCount) {
    checkoutCount.add(offeredCount);
    lostCheckoutCount.add(lostCount);
  }

  public long getCheckoutCount() {
    return checkoutCount.sum();
  }

  public long getLostCheckoutCount() {
    return lostCheckoutCount.sum();
  }

  /** Returns the lost checkouts divided by those offered per second, or null without checkouts. */
  public @Nullable Double getLostCheckoutSeconds(int durationS) {
    return getCheckoutCount() == 0
        ? null
        : (double) getLostCheckoutCount() * durationS / (double) getCheckoutCount();
  }

  private Counters getCounters(String method, boolean isWrite) {
    Counters counters = endpoints.get(method);
    return counters != null
        ? counters
        : endpoints.computeIfAbsent(
            method, _ -> new Counters(isWrite, new LongAdder(), new LongAdder()));
  }

  private void addCounts(String method, EndpointCounts counts) {
    Counters counters = getCounters(method, counts.isWrite);
    counters.offered.add(counts.offeredCount);
    counters.failed.add(counts.failedCount);
  }

  private Map<String, EndpointCounts> getCountsByEndpoint() {
    Map<String, EndpointCounts> counts = new TreeMap<>();
    endpoints.forEach(
        (method, counters) ->
            counts.put(
                method,
                new EndpointCounts(
                    counters.isWrite, counters.offered.sum(), counters.failed.sum())));
    return counts;
  }

  private void recordFailures(Failure failure, long count) {
    failureCounts.computeIfAbsent(failure, _ -> new LongAdder()).add(count);
  }

  /** Adds {@code other}, which may be in use, to this object, which must not be. */
  void addAll(RequestStatistics other) {
    readLatenciesUs.add(other.readLatenciesUs);
    writeLatenciesUs.add(other.writeLatenciesUs);
    sendDelaysUs.add(other.sendDelaysUs);
    addCheckouts(other.getCheckoutCount(), other.getLostCheckoutCount());
    other.getFailureCounts().forEach(this::recordFailures);
    other.getCountsByEndpoint().forEach(this::addCounts);
    maxInFlightCount.accumulate(other.getMaxInFlightCount());
  }

  public long getOfferedCount() {
    return endpoints.values().stream().mapToLong(counters -> counters.offered.sum()).sum();
  }

  public long getSuccessCount() {
    return readLatenciesUs.getTotalCount() + writeLatenciesUs.getTotalCount();
  }

  public Map<Failure, Long> getFailureCounts() {
    Map<Failure, Long> counts = new EnumMap<>(Failure.class);
    failureCounts.forEach((failure, count) -> counts.put(failure, count.sum()));
    return counts;
  }

  public long getFailureCount() {
    return failureCounts.values().stream().mapToLong(LongAdder::sum).sum();
  }

  public double getErrorShare() {
    return (double) getFailureCount() / (double) Math.max(1, getOfferedCount());
  }

  public double getReadErrorShare() {
    List<EndpointCounts> reads =
        getCountsByEndpoint().values().stream().filter(counts -> !counts.isWrite).toList();
    return reads.stream().mapToDouble(EndpointCounts::failedCount).sum()
        / Math.max(1, reads.stream().mapToDouble(EndpointCounts::offeredCount).sum());
  }

  /** Returns the share of each endpoint's requests that did not fail, by method name. */
  public Map<String, Double> getSuccessShareByEndpoint() {
    Map<String, Double> shares = new TreeMap<>();
    getCountsByEndpoint()
        .forEach(
            (method, counts) ->
                shares.put(
                    method,
                    1 - (double) counts.failedCount / (double) Math.max(1, counts.offeredCount)));
    return shares;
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
      Map<String, EndpointCounts> endpoints,
      long maxInFlightCount,
      Map<Failure, Long> failureCounts,
      long checkoutCount,
      long lostCheckoutCount,
      String readLatenciesUs,
      String writeLatenciesUs,
      String sendDelaysUs) {}

  Snapshot createSnapshot() {
    return new Snapshot(
        getCountsByEndpoint(),
        getMaxInFlightCount(),
        getFailureCounts(),
        getCheckoutCount(),
        getLostCheckoutCount(),
        encodeHistogram(readLatenciesUs),
        encodeHistogram(writeLatenciesUs),
        encodeHistogram(sendDelaysUs));
  }

  /** Adds the requests of another generator in the same period. */
  void addSnapshot(Snapshot snapshot) {
    snapshot.endpoints.forEach(this::addCounts);
    maxInFlightCount.accumulate(getMaxInFlightCount() + snapshot.maxInFlightCount);
    addCheckouts(snapshot.checkoutCount, snapshot.lostCheckoutCount);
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
