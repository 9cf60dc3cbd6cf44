package dev.pulsecache.cli;

import dev.pulsecache.launcher.local.LocalCluster;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;

/** A command that acts on the cluster in an existing state directory. */
abstract class ClusterCommand implements Callable<Integer> {
  @Mixin private StateDirectoryOption stateDirectory;

  abstract void execute(LocalCluster cluster) throws IOException, InterruptedException;

  @Override
  public final Integer call() throws IOException, InterruptedException {
    try (LocalCluster cluster = LocalCluster.open(stateDirectory.path)) {
      execute(cluster);
      cluster.getNotices().forEach(System.err::println);
    }
    return ExitCode.OK;
  }
}
