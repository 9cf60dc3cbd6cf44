package dev.pulsecache.workload;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Counts the groups of writes that requests make in sequence. The writes of one {@code parallel}
 * step are one group, and a loop counts as one round.
 */
final class WriteGroups {
  private final Map<EndpointSpec, Integer> countsByEndpoint = new HashMap<>();
  private final int maxCount;

  /** Counts stop at {@code maxCount}. {@code endpoints} has callees before their callers. */
  WriteGroups(Collection<EndpointSpec> endpoints, int maxCount) {
    this.maxCount = maxCount;
    for (EndpointSpec endpoint : endpoints) {
      countsByEndpoint.put(
          endpoint,
          Math.min(maxCount, endpoint.steps().stream().mapToInt(this::countGroups).sum()));
    }
  }

  int countGroups(List<StreamSpec.Request> requests) {
    return Math.min(
        maxCount, requests.stream().mapToInt(request -> countGroups(request.endpoint())).sum());
  }

  private int countGroups(EndpointSpec endpoint) {
    return countsByEndpoint.getOrDefault(endpoint, 0);
  }

  private int countGroups(Step step) {
    return switch (step.action()) {
      case Step.Put _ -> 1;
      case Step.Call call -> countGroups(call.endpoint());
      case Step.Parallel(List<Step> steps) ->
          steps.stream().mapToInt(this::countGroups).max().orElse(0);
      case Step.Get _, Step.Let _ -> 0;
    };
  }
}
