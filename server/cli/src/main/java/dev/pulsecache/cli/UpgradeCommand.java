package dev.pulsecache.cli;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.pulsecache.config.Address;
import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.config.ProcessConfig;
import dev.pulsecache.http.AdminClient;
import dev.pulsecache.http.VersionRoutes;
import dev.pulsecache.http.VersionRoutes.Report;
import dev.pulsecache.protocol.ClusterVersion;
import dev.pulsecache.runtime.discovery.Discovery;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;

@Command(
    name = "upgrade",
    description = "Shows the progress of a rolling upgrade, or finalizes it.",
    subcommands = {UpgradeCommand.ProgressCommand.class, UpgradeCommand.FinalizeCommand.class})
final class UpgradeCommand {
  private static final int TARGET_VERSION = ClusterVersion.LATEST.getNumber();

  /** A process's report, or else the failure of its request. */
  private record Answer(String id, @Nullable Report report, @Nullable Throwable failure) {
    boolean isFinalized() {
      return report != null && report.clusterVersion() >= TARGET_VERSION;
    }

    /** Returns what prevents finalization, or null. */
    @Nullable String findObstacle() {
      if (report == null) {
        return id
            + " did not answer: "
            + requireNonNullElse(requireNonNull(failure).getCause(), failure);
      }
      return report.supportedVersion() >= TARGET_VERSION
          ? null
          : "%s supports only cluster version %d; upgrade it"
              .formatted(id, report.supportedVersion());
    }
  }

  private UpgradeCommand() {}

  /** Returns the replicas and the instances, including those that DNS lists. */
  private static List<ProcessConfig> listProcesses(ClusterConfig config) {
    List<ProcessConfig> processes = new ArrayList<>();
    config.store().shards().forEach(shard -> processes.addAll(shard.replicas()));
    boolean hasCounts = config.store().shardCount() > config.store().shards().size();
    for (var service : config.services().values()) {
      hasCounts |= service.localInstanceCount() > 0;
      processes.addAll(Discovery.SYSTEM.resolveInstances(service));
    }
    if (hasCounts || processes.isEmpty()) {
      throw new InvalidInputException(
          "cluster %s does not list the address of every process; for a local cluster, pass --state-dir"
              .formatted(config.name()));
    }
    return processes;
  }

  private static List<Answer> collectAnswers(
      List<ProcessConfig> processes, Function<Address, CompletableFuture<Report>> sender) {
    List<CompletableFuture<Answer>> answers =
        processes.stream()
            .map(
                process ->
                    sender
                        .apply(process.adminAddress())
                        .handle((report, failure) -> new Answer(process.id(), report, failure)))
            .toList();
    return answers.stream().map(CompletableFuture::join).toList();
  }

  private static List<String> listObstacles(List<Answer> answers) {
    return answers.stream().map(Answer::findObstacle).filter(obstacle -> obstacle != null).toList();
  }

  @Command(
      name = "status",
      description =
          "Lists each process's commit and cluster version, and what prevents finalization.")
  static final class ProgressCommand extends AdminCommand {
    @Override
    int execute(ClusterConfig config, AdminClient client) {
      List<Answer> answers =
          collectAnswers(
              listProcesses(config), address -> VersionRoutes.fetchReport(client, address));
      printTable(answers);
      List<String> obstacles = listObstacles(answers);
      obstacles.forEach(System.out::println);
      if (answers.stream().anyMatch(Answer::isFinalized)) {
        System.out.printf(
            "The cluster version is %d, so a rollback is not possible.%n", TARGET_VERSION);
      }
      if (obstacles.isEmpty() && !answers.stream().allMatch(Answer::isFinalized)) {
        System.out.printf(
            "Every process supports cluster version %d. Run pulse upgrade finalize to apply it to all.%n",
            TARGET_VERSION);
      }
      return answers.stream().allMatch(answer -> answer.report != null)
          ? ExitCode.OK
          : ExitCode.SOFTWARE;
    }

    private static void printTable(List<Answer> answers) {
      int idWidth = answers.stream().mapToInt(answer -> answer.id.length()).reduce(2, Math::max);
      String format = "%-" + idWidth + "s  %-14s  %-7s  %s%n";
      System.out.printf(format, "ID", "COMMIT", "VERSION", "SUPPORTS");
      for (Answer answer : answers) {
        Report report = answer.report;
        if (report == null) {
          System.out.printf(format, answer.id, "-", "-", "-");
        } else {
          System.out.printf(
              format,
              answer.id,
              requireNonNullElse(report.commit(), "-"),
              report.clusterVersion(),
              report.supportedVersion());
        }
      }
    }
  }

  @Command(
      name = "finalize",
      description =
          "Raises the cluster version to that of this release, if every process supports it."
              + " Earlier releases are refused from then on.")
  static final class FinalizeCommand extends AdminCommand {
    @Override
    int execute(ClusterConfig config, AdminClient client) {
      List<ProcessConfig> processes = listProcesses(config);
      List<String> obstacles =
          listObstacles(
              collectAnswers(processes, address -> VersionRoutes.fetchReport(client, address)));
      if (!obstacles.isEmpty()) {
        return reportFailure(obstacles, "The cluster version was not changed.");
      }
      obstacles =
          listObstacles(
              collectAnswers(
                  processes,
                  address -> VersionRoutes.raiseVersion(client, address, ClusterVersion.LATEST)));
      if (!obstacles.isEmpty()) {
        return reportFailure(
            obstacles, "Finalization is incomplete. Do not roll back; run this command again.");
      }
      System.out.printf("The cluster version is %d.%n", TARGET_VERSION);
      return ExitCode.OK;
    }

    private static int reportFailure(List<String> obstacles, String conclusion) {
      obstacles.forEach(System.err::println);
      System.err.println(conclusion);
      return ExitCode.SOFTWARE;
    }
  }
}
