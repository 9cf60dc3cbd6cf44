package dev.pulsecache.cli;

import dev.pulsecache.launcher.local.LocalCluster;
import java.io.IOException;
import picocli.CommandLine.Command;

@Command(name = "down", description = "Drains and stops every process. The data stays.")
final class DownCommand extends ClusterCommand {

  @Override
  void execute(LocalCluster cluster) throws IOException, InterruptedException {
    cluster.stopAll();
    System.out.println("Stopped. The data is in " + cluster.getStateDirectory());
  }
}
