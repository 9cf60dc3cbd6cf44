package dev.pulsecache.cli;

import dev.pulsecache.bench.WorkloadOptions;
import dev.pulsecache.config.Address;
import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.ClusterFile;
import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.launcher.local.LaunchOptions;
import dev.pulsecache.launcher.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "up",
    description =
        "Starts every instance and store replica, and returns when all are ready. Without --config or --workload, reopens the state directory.")
final class UpCommand implements Callable<Integer> {
  @Option(names = "--config", paramLabel = "FILE", description = "The cluster file.")
  private @Nullable Path configFile;

  @Option(
      names = "--host",
      paramLabel = "HOST",
      description = "With --config, starts only the processes whose link address has this host.")
  private List<String> hosts = new ArrayList<>();

  @Option(
      names = "--workload",
      arity = "1..*",
      paramLabel = "FILE",
      description = "A workload file and its overlays, in place of --config.")
  private List<Path> workloadFiles = new ArrayList<>();

  @ArgGroup(exclusive = false, heading = "With --workload:%n")
  private @Nullable WorkloadOptions workloadOptions;

  @Mixin private StateDirectoryOption stateDirectory;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (LocalCluster cluster = startCluster()) {
      cluster.getNotices().forEach(System.err::println);
      ClusterConfig config = cluster.getConfig();
      System.out.printf(
          "Cluster %s is ready. Logs and data: %s%n", config.name(), cluster.getStateDirectory());
      for (Address address : config.getHttpAddresses()) {
        System.out.println("  " + config.security().getGatewayScheme() + "://" + address);
      }
    }
    return ExitCode.OK;
  }

  private LocalCluster startCluster() throws IOException, InterruptedException {
    if (!workloadFiles.isEmpty()) {
      if (configFile != null || !hosts.isEmpty()) {
        throw new InvalidInputException("--workload excludes --config and --host");
      }
      return Objects.requireNonNullElseGet(workloadOptions, WorkloadOptions::new)
          .startDetached(workloadFiles, stateDirectory.path);
    }
    if (workloadOptions != null) {
      throw new InvalidInputException(
          "--mode, --scale and the other workload options need --workload");
    }
    if (configFile != null) {
      return LocalCluster.startDetached(
          stateDirectory.path,
          ClusterFile.read(configFile),
          LaunchOptions.DEFAULT.withHosts(hosts));
    }
    LocalCluster cluster = LocalCluster.open(stateDirectory.path);
    cluster.startAll();
    return cluster;
  }
}
