package dev.pulsecache.bench.load;

import dev.pulsecache.workload.EndpointSpec;
import dev.pulsecache.workload.Objective;
import dev.pulsecache.workload.StreamSpec;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * The outcomes of all requests, by the second in which they were due and by objective. Thread-safe.
 */
public final class LoadStatistics {
  private final Map<Integer, RequestStatistics> seconds = new ConcurrentHashMap<>();
  private final List<ObjectiveStatistics> objectives;
  private final AtomicInteger inFlightCount = new AtomicInteger();

  public LoadStatistics(List<Objective> objectives) {
    this.objectives = objectives.stream().map(ObjectiveStatistics::new).toList();
  }

  /** Returns a snapshot of the requests that were due in {@code [startS, endS)}. */
  public RequestStatistics getWindow(int startS, int endS) {
    var window = new RequestStatistics();
    seconds.forEach(
        (second, requests) -> {
          if (second >= startS && second < endS) {
            window.addAll(requests);
          }
        });
    return window;
  }

  public List<ObjectiveStatistics> getObjectives() {
    return objectives;
  }

  /** The measurement of one request, from its due time across its attempts. */
  public final class Measurement {
    private final EndpointSpec endpoint;
    private final long dueNs;
    private final RequestStatistics second;
    private final List<ObjectiveStatistics> coveringObjectives = new ArrayList<>(1);

    private final @Nullable Checkout checkout;

    private Measurement(
        int streamIndex, EndpointSpec endpoint, long dueNs, @Nullable Checkout checkout) {
      int dueS = (int) (dueNs / RunClock.SECOND_NS);
      int count = inFlightCount.incrementAndGet();
      this.endpoint = endpoint;
      this.dueNs = dueNs;
      this.checkout = checkout;
      second = seconds.computeIfAbsent(dueS, _ -> new RequestStatistics());
      second.recordOffer(endpoint, count);
      for (ObjectiveStatistics objective : objectives) {
        if (objective.coversRequest(streamIndex, endpoint, dueS)) {
          objective.getRequests().recordOffer(endpoint, count);
          coveringObjectives.add(objective);
        }
      }
    }

    public void recordSuccess(long sentNs, long receivedNs) {
      if (checkout != null) {
        checkout.addLatency(receivedNs - dueNs);
      }
      second.recordSendDelay(sentNs - dueNs);
      inFlightCount.decrementAndGet();
      second.recordSuccess(endpoint.isWrite(), receivedNs - dueNs);
      coveringObjectives.forEach(
          objective -> objective.recordSuccess(endpoint.isWrite(), dueNs, receivedNs));
    }

    public void recordFailure(Failure failure) {
      inFlightCount.decrementAndGet();
      if (checkout != null) {
        checkout.recordLoss();
      }
      second.recordFailure(endpoint, failure);
      coveringObjectives.forEach(
          objective -> objective.getRequests().recordFailure(endpoint, failure));
    }
  }

  /** {@code checkout} is that of the request's arrival, if it is one. */
  public Measurement startMeasurement(
      int streamIndex, EndpointSpec endpoint, long dueNs, @Nullable Checkout checkout) {
    return new Measurement(streamIndex, endpoint, dueNs, checkout);
  }

  /** Returns null unless {@code entry} is a checkout. It counts where its first request does. */
  public @Nullable Checkout startCheckout(int streamIndex, StreamSpec.MixEntry entry, long dueNs) {
    if (!entry.isCheckout()) {
      return null;
    }
    int dueS = (int) (dueNs / RunClock.SECOND_NS);
    List<RequestStatistics> windows = new ArrayList<>();
    windows.add(seconds.computeIfAbsent(dueS, _ -> new RequestStatistics()));
    for (ObjectiveStatistics objective : objectives) {
      if (objective.coversRequest(streamIndex, entry.requests().getFirst().endpoint(), dueS)) {
        windows.add(objective.getRequests());
      }
    }
    return new Checkout(windows);
  }

  /** The statistics of one generator, in a form that can be encoded as JSON. */
  public record Snapshot(
      Map<Integer, RequestStatistics.Snapshot> seconds,
      List<ObjectiveStatistics.Snapshot> objectives) {}

  public Snapshot createSnapshot() {
    Map<Integer, RequestStatistics.Snapshot> snapshots = new HashMap<>();
    seconds.forEach((second, requests) -> snapshots.put(second, requests.createSnapshot()));
    return new Snapshot(
        snapshots, objectives.stream().map(ObjectiveStatistics::createSnapshot).toList());
  }

  /**
   * Returns the requests of {@code [startS, endS)} as those of {@code startS}, without objectives.
   */
  public Snapshot createSnapshot(int startS, int endS) {
    return new Snapshot(Map.of(startS, getWindow(startS, endS).createSnapshot()), List.of());
  }

  /** Adds the statistics of another generator of the same run. */
  public void addSnapshot(Snapshot snapshot) {
    snapshot.seconds.forEach(
        (second, requests) ->
            seconds.computeIfAbsent(second, _ -> new RequestStatistics()).addSnapshot(requests));
    for (int index = 0; index < objectives.size(); index++) {
      objectives.get(index).addSnapshot(snapshot.objectives.get(index));
    }
  }
}
