package dev.pulsecache.cli;

import dev.pulsecache.config.Address;
import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.ClusterFile;
import dev.pulsecache.launcher.local.LaunchOptions;
import dev.pulsecache.launcher.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Extended by the tools, which can start a workload. */
@Command(
    name = "up",
    description =
        "Starts every instance and store replica, and returns when all are ready. Without a file, reopens the state directory.")
public class UpCommand implements Callable<Integer> {
  @Option(names = "--config", paramLabel = "FILE", description = "The cluster file.")
  private @Nullable Path configFile;

  @Option(
      names = "--host",
      paramLabel = "HOST",
      description = "With --config, starts only the processes whose link address has this host.")
  private List<String> hosts = new ArrayList<>();

  @Mixin private StateDirectoryOption stateDirectory;

  @Override
  public final Integer call() throws IOException, InterruptedException {
    try (LocalCluster cluster = startCluster(stateDirectory.path)) {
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

  protected final boolean hasClusterOptions() {
    return configFile != null || !hosts.isEmpty();
  }

  protected LocalCluster startCluster(Path directory) throws IOException, InterruptedException {
    if (configFile != null) {
      return LocalCluster.startDetached(
          directory, ClusterFile.read(configFile), LaunchOptions.DEFAULT.withHosts(hosts));
    }
    LocalCluster cluster = LocalCluster.open(directory);
    cluster.startAll();
    return cluster;
  }
}
