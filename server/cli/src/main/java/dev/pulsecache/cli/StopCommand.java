package dev.pulsecache.cli;

import dev.pulsecache.launcher.local.LocalCluster;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "stop", description = "Drains one process and stops it.")
final class StopCommand extends ClusterCommand {
  @Parameters(paramLabel = "ID", description = "A process id from pulse status.")
  private String id;

  @Override
  void execute(LocalCluster cluster) throws IOException, InterruptedException {
    cluster.stopProcess(id);
    System.out.println(id + " is stopped.");
  }
}
