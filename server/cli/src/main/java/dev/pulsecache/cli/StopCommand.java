package dev.pulsecache.cli;

import dev.pulsecache.config.ReplicaConfig;
import dev.pulsecache.launcher.local.LaunchException;
import dev.pulsecache.launcher.local.LocalCluster;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "stop", description = "Drains one process and stops it.")
final class StopCommand extends ClusterCommand {
  @Parameters(paramLabel = "ID", description = "A process id from pulse status.")
  private String id;

  @Option(names = "--force", description = "Stop a replica even if its shard then has no majority.")
  private boolean isForced;

  @Override
  void execute(LocalCluster cluster) throws IOException, InterruptedException {
    boolean isReplica =
        cluster.getConfig().getProcesses().stream()
            .anyMatch(process -> process instanceof ReplicaConfig && process.id().equals(id));
    try (var lock = isReplica && !isForced ? cluster.lockReplicas() : null) {
      if (lock != null) {
        checkStop(cluster);
      }
      cluster.stopProcess(id);
    }
    System.out.println(id + " is stopped.");
  }

  private void checkStop(LocalCluster cluster) throws IOException, InterruptedException {
    try {
      cluster.checkStop(List.of(id));
    } catch (LaunchException e) {
      throw new IOException(e.getMessage() + ". Start the others first, or pass --force", e);
    }
  }
}
