package dev.pulsecache.cli;

import dev.pulsecache.config.CacheMode;
import dev.pulsecache.config.CacheModes;
import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.InstanceConfig;
import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.http.AdminClient;
import dev.pulsecache.http.CacheRoutes;
import dev.pulsecache.http.CacheRoutes.ChangeResult;
import dev.pulsecache.http.CacheRoutes.EndpointStates;
import dev.pulsecache.http.CacheStateReplicator;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Parameters;

@Command(
    name = "cache",
    description = "Shows or overrides the cache mode of a running cluster, service or endpoint.")
final class CacheCommand extends AdminCommand {
  private enum Action {
    STATUS,
    ON,
    SHADOW,
    OFF,
    RESET
  }

  @Parameters(
      index = "0",
      paramLabel = "ACTION",
      description =
          "status; on, shadow or off, which outlast restarts; or reset, which returns to the"
              + " cluster file's modes and clears audit failures.")
  private Action action = Action.STATUS;

  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "TARGET",
      description = "SERVICE or SERVICE.ENDPOINT. Default: the whole cluster.")
  private String target = CacheModes.CLUSTER;

  @Override
  int execute(ClusterConfig config, AdminClient client) throws IOException {
    List<InstanceConfig> instances = resolveInstances(config, CacheModes.getService(target));
    if (action != Action.STATUS) {
      // A backup that misses the change gives the earlier state to instances that restart.
      instances.addAll(
          CacheStateReplicator.listBackups(config).stream()
              .filter(backup -> !instances.contains(backup))
              .toList());
    }
    long timeMs = System.currentTimeMillis();
    var responses = sendRequests(client, instances, timeMs);
    long previousTimeMs =
        listResults(responses).stream().mapToLong(ChangeResult::previousTimeMs).max().orElse(0);
    if (previousTimeMs >= timeMs) {
      // A clock that is ahead of this one has stamped an earlier change.
      responses = sendRequests(client, instances, previousTimeMs + 1);
    }
    Map<String, Integer> instanceCountsByState = new TreeMap<>();
    int exitStatus = ExitCode.OK;
    for (int index = 0; index < instances.size(); index++) {
      try {
        countStates(responses.get(index).join(), instanceCountsByState);
      } catch (CompletionException e) {
        System.err.println(instances.get(index).id() + " did not answer: " + e.getCause());
        exitStatus = ExitCode.SOFTWARE;
      }
    }
    if (instanceCountsByState.isEmpty() && exitStatus == ExitCode.OK) {
      throw new InvalidInputException("no instance serves the endpoint \"" + target + "\"");
    }
    instanceCountsByState.forEach(
        (state, count) -> System.out.printf("%s (instances: %d)%n", state, count));
    List<ChangeResult> results = listResults(responses);
    if (!results.isEmpty() && results.stream().noneMatch(ChangeResult::isSaved)) {
      System.err.println(
          "The change applies, but no instance could save it beside its cluster file, so it ends"
              + " when all of them stop. Make that directory writable, or set the mode in the file.");
      return ExitCode.SOFTWARE;
    }
    return exitStatus;
  }

  private List<CompletableFuture<EndpointStates>> sendRequests(
      AdminClient client, List<InstanceConfig> instances, long timeMs) {
    return instances.stream().map(instance -> sendRequest(client, instance, timeMs)).toList();
  }

  /** Waits for the responses. An instance of an earlier release reports no result. */
  private static List<ChangeResult> listResults(List<CompletableFuture<EndpointStates>> responses) {
    return responses.stream()
        .map(
            response ->
                response.thenApply(EndpointStates::changeResult).exceptionally(_ -> null).join())
        .filter(Objects::nonNull)
        .toList();
  }

  private CompletableFuture<EndpointStates> sendRequest(
      AdminClient client, InstanceConfig instance, long timeMs) {
    if (action == Action.STATUS) {
      return client.getJson(instance.adminAddress(), CacheRoutes.MODES_PATH, EndpointStates.class);
    }
    var change =
        new CacheRoutes.ModeChange(
            target, action == Action.RESET ? null : CacheMode.valueOf(action.name()), timeMs);
    return client.postJson(
        instance.adminAddress(), CacheRoutes.MODES_PATH, change, EndpointStates.class);
  }

  private void countStates(EndpointStates states, Map<String, Integer> instanceCountsByState) {
    states
        .endpoints()
        .forEach(
            (name, state) -> {
              if (CacheModes.covers(target, name)) {
                String mode = state.mode().name().toLowerCase(Locale.ROOT);
                instanceCountsByState.merge(
                    name + ": " + (state.auditFailed() ? "audit failed" : mode), 1, Integer::sum);
              }
            });
  }
}
