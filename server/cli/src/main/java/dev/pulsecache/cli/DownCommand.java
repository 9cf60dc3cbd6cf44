package dev.pulsecache.cli;

import dev.pulsecache.launcher.local.LocalCluster;
import java.io.IOException;
import picocli.CommandLine.Command;

/** Extended by the tools, which can start a database beside the cluster. */
@Command(name = "down", description = "Drains and stops every process. The data stays.")
public class DownCommand extends ClusterCommand {

  @Override
  void execute(LocalCluster cluster) throws IOException, InterruptedException {
    stopCluster(cluster);
    System.out.println("Stopped. The data is in " + cluster.getStateDirectory());
  }

  protected void stopCluster(LocalCluster cluster) throws IOException, InterruptedException {
    cluster.stopAll();
  }
}
