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
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Parameters;

@Command(
    name = "cache",
    description = "Shows or overrides the cache mode of a running cluster, service or endpoint.")
final class CacheCommand extends AdminCommand {
  private static final int FALLBACK_WRITER_COUNT = 3;
  private static final int MAX_ATTEMPT_COUNT = 3;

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
          "status; on, shadow or off, which the store keeps across restarts; or reset, which returns to the"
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
    Map<InstanceConfig, CompletableFuture<EndpointStates>> responses = new LinkedHashMap<>();
    boolean isDurable = true;
    if (action == Action.STATUS) {
      for (InstanceConfig instance : instances) {
        responses.put(
            instance,
            client.getJson(instance.adminAddress(), CacheRoutes.MODES_PATH, EndpointStates.class));
      }
    } else {
      List<InstanceConfig> recipients =
          Stream.concat(instances.stream(), listFallbackWriters(config)).distinct().toList();
      isDurable = sendChange(client, recipients, responses);
    }
    Map<String, Integer> instanceCountsByState = new TreeMap<>();
    int exitStatus = ExitCode.OK;
    for (InstanceConfig instance : instances) {
      try {
        countStates(Objects.requireNonNull(responses.get(instance)).join(), instanceCountsByState);
      } catch (CompletionException e) {
        System.err.println(instance.id() + " did not answer: " + e.getCause());
        exitStatus = ExitCode.SOFTWARE;
      }
    }
    if (instanceCountsByState.isEmpty() && exitStatus == ExitCode.OK) {
      throw new InvalidInputException("no instance serves the endpoint \"" + target + "\"");
    }
    instanceCountsByState.forEach(
        (state, count) -> System.out.printf("%s (instances: %d)%n", state, count));
    boolean hasStore = config.store().shardCount() > 0;
    // Without a store, a restart returns to the cluster file, as a reset does.
    if (isDurable || (!hasStore && action == Action.RESET)) {
      return exitStatus;
    }
    System.err.println(
        hasStore
            ? "The change applies at the instances that answered, but is not durable yet: the store"
                + " has not confirmed it. They keep trying to save it; repeat the command to check."
            : "The change applies at the instances that answered, but is not durable: without a"
                + " store, an instance that starts uses the cluster file. Set caching or"
                + " cache_modes there.");
    return ExitCode.SOFTWARE;
  }

  /**
   * Returns instances that can save a change while all those of the target are down. The previous
   * release keeps its backups of the overrides at the same ones.
   */
  private static Stream<InstanceConfig> listFallbackWriters(ClusterConfig config) {
    return config.services().values().stream()
        .flatMap(service -> service.instances().stream().limit(1))
        .sorted(Comparator.comparing(InstanceConfig::id))
        .limit(FALLBACK_WRITER_COUNT);
  }

  /**
   * Applies the change at all {@code recipients}, which needs no store, and then has one of them
   * save it. Fills {@code responses}, and returns whether the change is durable.
   */
  private boolean sendChange(
      AdminClient client,
      List<InstanceConfig> recipients,
      Map<InstanceConfig, CompletableFuture<EndpointStates>> responses) {
    long timeMs = System.currentTimeMillis();
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
      for (InstanceConfig instance : recipients) {
        responses.put(instance, postChange(client, instance, timeMs, /* defersSave= */ true));
      }
      List<ChangeResult> results = new ArrayList<>();
      InstanceConfig writer = null;
      for (var entry : responses.entrySet()) {
        ChangeResult result = awaitResult(entry.getValue());
        if (result != null) {
          results.add(result);
          if (writer == null && result.savesInStore() != null) {
            writer = entry.getKey();
          }
        }
      }
      boolean isDurable = results.stream().anyMatch(ChangeResult::isSaved);
      if (writer != null && getPreviousTimeMs(results) < timeMs) {
        ChangeResult result =
            awaitResult(postChange(client, writer, timeMs, /* defersSave= */ false));
        isDurable = result != null && result.isSaved();
        if (result != null) {
          results.add(result);
        }
      }
      if (getPreviousTimeMs(results) < timeMs) {
        return isDurable;
      }
      // A clock that is ahead of this one has stamped an earlier change.
      timeMs = Math.max(getPreviousTimeMs(results) + 1, System.currentTimeMillis());
    }
    return false;
  }

  private static long getPreviousTimeMs(List<ChangeResult> results) {
    return results.stream().mapToLong(ChangeResult::previousTimeMs).max().orElse(0);
  }

  private static @Nullable ChangeResult awaitResult(CompletableFuture<EndpointStates> response) {
    return response.thenApply(EndpointStates::changeResult).exceptionally(_ -> null).join();
  }

  private CompletableFuture<EndpointStates> postChange(
      AdminClient client, InstanceConfig instance, long timeMs, boolean defersSave) {
    CacheMode mode = action == Action.RESET ? null : CacheMode.valueOf(action.name());
    return client.postJson(
        instance.adminAddress(),
        CacheRoutes.MODES_PATH,
        new CacheRoutes.ModeChange(target, mode, timeMs, defersSave),
        EndpointStates.class);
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
