package dev.pulsecache.cli;

import dev.pulsecache.launcher.local.LocalCluster;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "start", description = "Starts one process again at its old addresses.")
final class StartCommand extends ClusterCommand {
  @Parameters(paramLabel = "ID", description = "A process id from pulse status.")
  private String id;

  @Override
  void execute(LocalCluster cluster) throws IOException, InterruptedException {
    System.out.println(describeStart(id, cluster.startProcess(id)));
  }

  static String describeStart(String id, List<String> stoppedPeerIds) {
    return stoppedPeerIds.isEmpty()
        ? id + " is ready."
        : "%s is running, but not ready yet. It may need %s; see its log."
            .formatted(id, String.join(" and ", stoppedPeerIds));
  }
}
