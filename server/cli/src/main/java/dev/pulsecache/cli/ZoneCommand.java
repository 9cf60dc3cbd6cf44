package dev.pulsecache.cli;

import static java.util.Objects.requireNonNullElse;

import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.InstanceConfig;
import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.config.ProcessConfig;
import dev.pulsecache.config.ReplicaConfig;
import dev.pulsecache.config.ServiceConfig;
import dev.pulsecache.http.AdminClient;
import dev.pulsecache.http.DrainRoutes;
import dev.pulsecache.http.DrainRoutes.Report;
import dev.pulsecache.launcher.local.ShardMajority;
import dev.pulsecache.runtime.Cordon.Stage;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "zone",
    description = "Takes an availability zone out of service, or back into it.",
    subcommands = {ZoneCommand.DrainCommand.class, ZoneCommand.UndrainCommand.class})
final class ZoneCommand {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  private static final Duration SERVING_CHECK_TIMEOUT = Duration.ofSeconds(10);

  /** Gateways that get no request for this long have left their load balancer. */
  private static final Duration IDLE_DURATION = Duration.ofSeconds(2);

  private ZoneCommand() {}

  /** Changes the processes that the cluster file lists in one zone. */
  abstract static class ZoneChange extends AdminCommand {
    @Parameters(paramLabel = "ZONE", description = "The name of the zone.")
    String zone = "";

    @Option(
        names = "--timeout",
        paramLabel = "SECONDS",
        description = "How long to wait for each step. Default: ${DEFAULT-VALUE}.")
    int timeoutS = 120;

    /** What is unfinished, by process id. */
    private final Map<String, String> failures = new TreeMap<>();

    /** Returns what to print after a success. */
    abstract String changeZone(
        ClusterConfig config, AdminClient client, List<ProcessConfig> processes)
        throws IOException, InterruptedException;

    @Override
    final int execute(ClusterConfig config, AdminClient client)
        throws IOException, InterruptedException {
      if (timeoutS < 1) {
        throw new InvalidInputException("--timeout: expected at least 1, found " + timeoutS);
      }
      List<ProcessConfig> processes =
          config.getProcesses().stream().filter(process -> zone.equals(process.zone())).toList();
      if (processes.isEmpty()) {
        throw new InvalidInputException(
            "cluster %s lists no process in zone \"%s\"; its zones are %s"
                .formatted(config.name(), zone, config.zones().names()));
      }
      config.services().values().stream()
          .filter(service -> service.discovery() != null)
          .forEach(
              service ->
                  System.err.printf(
                      "The instances of service %s are not listed, and are left as they are.%n",
                      service.name()));
      String conclusion = changeZone(config, client, processes);
      if (failures.isEmpty()) {
        System.out.println(conclusion);
        return ExitCode.OK;
      }
      failures.forEach((id, failure) -> System.err.println(id + " " + failure));
      System.err.println("The change is incomplete. Run this command again, or reverse it.");
      return ExitCode.SOFTWARE;
    }

    /** Returns the answers by process id. A process that fails is reported, and not asked again. */
    final <T> Map<String, T> collectAnswers(
        List<ProcessConfig> processes, Function<ProcessConfig, CompletableFuture<T>> sender) {
      Map<String, CompletableFuture<T>> pendingAnswers = new LinkedHashMap<>();
      processes.stream()
          .filter(process -> !failures.containsKey(process.id()))
          .forEach(process -> pendingAnswers.put(process.id(), sender.apply(process)));
      Map<String, T> answers = new LinkedHashMap<>();
      pendingAnswers.forEach(
          (id, answer) -> {
            Throwable failure = answer.handle((_, cause) -> cause).join();
            if (failure == null) {
              answers.put(id, answer.join());
            } else {
              failures.put(
                  id, "did not answer: " + requireNonNullElse(failure.getCause(), failure));
            }
          });
      return answers;
    }

    final void requestStage(AdminClient client, List<ProcessConfig> processes, Stage stage) {
      var _ =
          collectAnswers(
              processes,
              process -> DrainRoutes.requestStage(client, process.adminAddress(), stage));
    }

    /**
     * Waits until {@code check} holds for each process, and reports the others as {@code state}.
     */
    final void waitUntil(
        List<ProcessConfig> processes,
        Function<ProcessConfig, CompletableFuture<Boolean>> check,
        String state)
        throws InterruptedException {
      long deadlineNs = System.nanoTime() + Duration.ofSeconds(timeoutS).toNanos();
      Map<String, Boolean> results = collectAnswers(processes, check);
      while (results.containsValue(false) && System.nanoTime() - deadlineNs < 0) {
        Thread.sleep(POLL_INTERVAL);
        results = collectAnswers(processes, check);
      }
      results.forEach(
          (id, isDone) -> {
            if (!isDone) {
              failures.put(id, "%s after %d s".formatted(state, timeoutS));
            }
          });
    }
  }

  @Command(
      name = "drain",
      description =
          "Moves a zone's clients, calls and store leaders to the other zones, without a failed"
              + " request. Its processes keep running, and may then be stopped or killed.")
  static final class DrainCommand extends ZoneChange {
    @Override
    String changeZone(ClusterConfig config, AdminClient client, List<ProcessConfig> processes)
        throws IOException, InterruptedException {
      try (var _ = lockLocalReplicas()) {
        checkOtherZones(config, client, processes);
        drainProcesses(client, processes);
        checkOtherZonesAgain(config, client, processes);
      }
      return "Zone %s is drained, and its %d processes may be stopped."
          .formatted(zone, processes.size());
    }

    /** A command on another machine may have drained a second zone meanwhile. */
    private void checkOtherZonesAgain(
        ClusterConfig config, AdminClient client, List<ProcessConfig> processes)
        throws IOException, InterruptedException {
      try {
        checkOtherZones(config, client, processes);
      } catch (IOException e) {
        throw new IOException(
            "Zone %1$s is drained, but must not be stopped; run pulse zone undrain %1$s. %2$s"
                .formatted(zone, e.getMessage()),
            e);
      }
    }

    private void drainProcesses(AdminClient client, List<ProcessConfig> processes)
        throws InterruptedException {
      List<ProcessConfig> gateways = processes.stream().filter(ZoneCommand::isGateway).toList();
      requestStage(client, gateways, Stage.UNREADY);
      waitUntilIdle(client, gateways);
      for (boolean isStore : new boolean[] {false, true}) {
        List<ProcessConfig> group =
            processes.stream()
                .filter(process -> (process instanceof ReplicaConfig) == isStore)
                .toList();
        requestStage(client, group, Stage.EMPTY);
        waitUntil(
            group,
            process ->
                DrainRoutes.fetchReport(client, process.adminAddress())
                    .thenApply(report -> report.stage() == Stage.EMPTY),
            isStore ? "still leads its shard" : "still has callers or running requests");
        if (!isStore) { // The clients of an application's own server are all that can remain.
          waitUntilIdle(client, group.stream().filter(process -> !isGateway(process)).toList());
        }
      }
    }

    /** A process of another drained zone may be stopped at any time, so it does not count. */
    private void checkOtherZones(
        ClusterConfig config, AdminClient client, List<ProcessConfig> processes)
        throws IOException, InterruptedException {
      Set<String> drainedIds =
          processes.stream().map(ProcessConfig::id).collect(Collectors.toSet());
      Set<String> remainingIds =
          collectServingIds(
              client,
              config.getProcesses().stream()
                  .filter(process -> !drainedIds.contains(process.id()))
                  .toList());
      ShardMajority.checkRemainder(
          config, drainedIds, id -> remainingIds.contains(id) || drainedIds.contains(id));
      for (ServiceConfig service : config.services().values()) {
        List<String> ids = service.instances().stream().map(InstanceConfig::id).toList();
        if (ids.stream().anyMatch(drainedIds::contains)
            && ids.stream().noneMatch(remainingIds::contains)) {
          throw new IOException(
              "Service %s has no ready instance outside zone %s".formatted(service.name(), zone));
        }
      }
    }

    /** One probe is not enough, because an election makes all replicas of a shard unready. */
    private Set<String> collectServingIds(AdminClient client, List<ProcessConfig> processes)
        throws InterruptedException {
      long deadlineNs = System.nanoTime() + SERVING_CHECK_TIMEOUT.toNanos();
      Set<String> servingIds = new HashSet<>();
      while (true) {
        collectAnswers(
                processes.stream().filter(process -> !servingIds.contains(process.id())).toList(),
                process -> checkServing(client, process))
            .forEach(
                (id, isServing) -> {
                  if (isServing) {
                    servingIds.add(id);
                  }
                });
        if (servingIds.size() == processes.size() || System.nanoTime() - deadlineNs >= 0) {
          return servingIds;
        }
        Thread.sleep(POLL_INTERVAL);
      }
    }

    private static CompletableFuture<Boolean> checkServing(
        AdminClient client, ProcessConfig process) {
      return DrainRoutes.isDrained(client, process.adminAddress())
          .thenCombine(
              client.isReady(process.adminAddress()),
              (isDrained, isReady) -> isReady && !isDrained);
    }

    private void waitUntilIdle(AdminClient client, List<ProcessConfig> gateways)
        throws InterruptedException {
      Function<ProcessConfig, CompletableFuture<Long>> counter =
          gateway ->
              DrainRoutes.fetchReport(client, gateway.adminAddress())
                  .thenApply(Report::requestCount);
      waitUntil(
          gateways,
          gateway ->
              counter
                  .apply(gateway)
                  .thenCompose(
                      before ->
                          new CompletableFuture<ProcessConfig>()
                              .completeOnTimeout(
                                  gateway, IDLE_DURATION.toMillis(), TimeUnit.MILLISECONDS)
                              .thenCompose(counter)
                              .thenApply(before::equals)),
          "is not ready, but still gets requests from its load balancer");
    }
  }

  @Command(
      name = "undrain",
      description = "Returns a drained zone to service, and waits until its processes are ready.")
  static final class UndrainCommand extends ZoneChange {
    @Override
    String changeZone(ClusterConfig config, AdminClient client, List<ProcessConfig> processes)
        throws InterruptedException {
      // The gateways' warm-up must reach the services that will get their calls.
      requestStage(
          client,
          processes.stream().filter(process -> !isGateway(process)).toList(),
          Stage.SERVING);
      requestStage(client, processes, Stage.SERVING);
      waitUntil(processes, process -> client.isReady(process.adminAddress()), "is not ready");
      return "Zone %s serves again.".formatted(zone);
    }
  }

  private static boolean isGateway(ProcessConfig process) {
    return process instanceof InstanceConfig instance && instance.httpAddress() != null;
  }
}
