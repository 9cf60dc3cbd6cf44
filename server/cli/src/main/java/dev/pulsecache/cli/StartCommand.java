package dev.pulsecache.cli;

import dev.pulsecache.launcher.local.LocalCluster;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "start", description = "Starts one process again at its old addresses.")
final class StartCommand extends ClusterCommand {
  @Parameters(paramLabel = "ID", description = "A process id from pulse status.")
  private String id;

  @Override
  void execute(LocalCluster cluster) throws IOException, InterruptedException {
    cluster.startProcess(id);
    System.out.println(id + " is ready.");
  }
}
