package dev.pulsecache.bench.load;

import dev.pulsecache.workload.EndpointSpec;
import dev.pulsecache.workload.Objective;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAccumulator;
import org.jspecify.annotations.Nullable;

/** The outcomes of the requests that one objective covers. Thread-safe. */
public final class ObjectiveStatistics {
  private final Objective objective;
  private final RequestStatistics requests = new RequestStatistics();
  private final LongAccumulator maxGapNs = new LongAccumulator(Math::max, 0);
  private final AtomicLong lastSuccessNs;
  private final List<Snapshot> otherGenerators = new CopyOnWriteArrayList<>();

  ObjectiveStatistics(Objective objective) {
    this.objective = objective;
    lastSuccessNs = new AtomicLong(objective.startS() * RunClock.SECOND_NS);
  }

  public Objective getObjective() {
    return objective;
  }

  public RequestStatistics getRequests() {
    return requests;
  }

  /**
   * Returns the longest time without a success, in a window that ended at {@code endS}. With
   * several generators it is an upper bound: the shortest of their longest times.
   */
  public double getMaxGapS(int endS) {
    long endNs = endS * RunClock.SECOND_NS;
    long gapNs = Math.max(maxGapNs.get(), endNs - lastSuccessNs.get());
    for (Snapshot other : otherGenerators) {
      gapNs = Math.min(gapNs, Math.max(other.maxGapNs, endNs - other.lastSuccessNs));
    }
    return gapNs / 1e9;
  }

  /**
   * Returns {@code metric} for a window that ended at {@code endS}, or null if clients cannot tell.
   */
  public @Nullable Double measureMetric(Objective.Metric metric, int endS) {
    return switch (metric) {
      case READ_P50_MS -> omitZero(requests.getReadLatencyMs(50));
      case READ_P99_MS -> omitZero(requests.getReadLatencyMs(99));
      case WRITE_P50_MS -> omitZero(requests.getWriteLatencyMs(50));
      case WRITE_P99_MS -> omitZero(requests.getWriteLatencyMs(99));
      case WRITE_MAX_MS -> omitZero(requests.getWriteLatencyMs(100));
      case MAX_ERROR_SHARE -> requests.getErrorShare();
      case MAX_GAP_S -> getMaxGapS(endS);
      case MAX_LOST_CHECKOUT_SECONDS -> requests.getLostCheckoutSeconds(endS - objective.startS());
      case MIN_CALLS_SAVED, MAX_CPU_VS_UNCACHED -> null;
    };
  }

  /** A latency of zero means that no such request succeeded. */
  private static @Nullable Double omitZero(double latencyMs) {
    return latencyMs == 0 ? null : latencyMs;
  }

  boolean coversRequest(int streamIndex, EndpointSpec endpoint, int dueS) {
    return streamIndex == objective.streamIndex()
        && dueS >= objective.startS()
        && dueS < objective.endS()
        && (objective.endpoints().isEmpty() || objective.endpoints().contains(endpoint));
  }

  void recordSuccess(boolean isWrite, long dueNs, long receivedNs) {
    requests.recordSuccess(isWrite, receivedNs - dueNs);
    maxGapNs.accumulate(receivedNs - lastSuccessNs.getAndAccumulate(receivedNs, Math::max));
  }

  /** The statistics of one generator. */
  public record Snapshot(RequestStatistics.Snapshot requests, long maxGapNs, long lastSuccessNs) {}

  Snapshot createSnapshot() {
    return new Snapshot(requests.createSnapshot(), maxGapNs.get(), lastSuccessNs.get());
  }

  void addSnapshot(Snapshot snapshot) {
    requests.addSnapshot(snapshot.requests);
    otherGenerators.add(snapshot);
  }
}
