package dev.pulsecache.workload;

import dev.pulsecache.workload.StreamSpec.RatePoint;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * An application and its traffic, after scaling. The {@code index} of a table, endpoint or stream
 * is its position in the list here. The call graph of the endpoints has no cycle.
 *
 * @param endpoints callees before their callers
 * @param resultLimitBytes each instance's cap on cached values
 * @param dependencyLimitBytes each instance's cap on bookkeeping
 */
public record Workload(
    String name,
    String description,
    long seed,
    int durationS,
    int warmupS,
    double scale,
    Map<String, Long> params,
    long resultLimitBytes,
    long dependencyLimitBytes,
    Client client,
    List<Service> services,
    List<TableSpec> tables,
    List<EndpointSpec> endpoints,
    List<StreamSpec> streams,
    List<Fault> faults,
    List<Objective> objectives) {

  /** The limit of every time in a workload: one week. */
  public static final int MAX_DURATION_S = 604_800;

  /** The timeout applies per attempt. Writes are never retried. */
  public record Client(Duration timeout, int readRetryCount, Duration retryDelay) {}

  /** Clients call only the one entry service. */
  public record Service(String name, int instanceCount, boolean isEntry) {}

  public Workload withStreams(List<StreamSpec> newStreams) {
    return withTraffic(warmupS, durationS, newStreams, faults);
  }

  public Workload withFaults(List<Fault> newFaults) {
    return withTraffic(warmupS, durationS, streams, newFaults);
  }

  public Workload withPeriod(int newWarmupS, int newDurationS) {
    return withTraffic(newWarmupS, newDurationS, streams, faults);
  }

  private Workload withTraffic(
      int newWarmupS, int newDurationS, List<StreamSpec> newStreams, List<Fault> newFaults) {
    return new Workload(
        name,
        description,
        seed,
        newDurationS,
        newWarmupS,
        scale,
        params,
        resultLimitBytes,
        dependencyLimitBytes,
        client,
        services,
        tables,
        endpoints,
        newStreams,
        newFaults,
        objectives);
  }

  public Service getEntryService() {
    return services.stream().filter(Service::isEntry).findFirst().orElseThrow();
  }

  /** Returns the endpoint named {@code service.method}, by linear search. */
  public EndpointSpec getEndpoint(String name) {
    return endpoints.stream()
        .filter(endpoint -> endpoint.getName().equals(name))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("unknown endpoint " + name));
  }

  /** Returns the expected number of arrivals in the whole run. */
  public double countArrivals() {
    double arrivalCount = 0;
    for (StreamSpec stream : streams) {
      for (int index = 1; index < stream.rate().size(); index++) {
        RatePoint from = stream.rate().get(index - 1);
        RatePoint to = stream.rate().get(index);
        double lengthS = Math.min(to.timeS(), durationS) - from.timeS();
        if (lengthS > 0) {
          RatePoint end = from.interpolateTo(to, from.timeS() + lengthS);
          arrivalCount += lengthS * (from.arrivalsPerSecond() + end.arrivalsPerSecond()) / 2;
        }
      }
    }
    return arrivalCount;
  }
}
