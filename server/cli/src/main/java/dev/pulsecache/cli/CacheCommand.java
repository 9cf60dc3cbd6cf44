package dev.pulsecache.cli;

import dev.pulsecache.config.CacheMode;
import dev.pulsecache.config.CacheModes;
import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.InstanceConfig;
import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.http.AdminClient;
import dev.pulsecache.http.CacheRoutes;
import dev.pulsecache.http.CacheRoutes.EndpointStates;
import dev.pulsecache.http.CacheStateReplicator;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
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
    var responses = instances.stream().map(instance -> sendRequest(client, instance)).toList();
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
    return exitStatus;
  }

  private CompletableFuture<EndpointStates> sendRequest(
      AdminClient client, InstanceConfig instance) {
    if (action == Action.STATUS) {
      return client.getJson(instance.adminAddress(), CacheRoutes.MODES_PATH, EndpointStates.class);
    }
    var change =
        new CacheRoutes.ModeChange(
            target, action == Action.RESET ? null : CacheMode.valueOf(action.name()));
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
