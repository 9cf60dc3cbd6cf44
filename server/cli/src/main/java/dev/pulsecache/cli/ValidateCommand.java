package dev.pulsecache.cli;

import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.ClusterFile;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** Extended by the tools, which know workload files. */
@Command(name = "validate", description = "Checks cluster files.")
public class ValidateCommand implements Runnable {
  @Parameters(arity = "1..*", paramLabel = "FILE", description = "The files to check.")
  private List<Path> files;

  @Override
  public final void run() {
    validateFiles(files);
  }

  protected void validateFiles(List<Path> files) {
    files.forEach(ValidateCommand::validateCluster);
  }

  private static void validateCluster(Path file) {
    ClusterConfig config = ClusterFile.read(file).getConfig();
    System.out.printf(
        "Cluster %s is valid. Services: %d, store shards: %d.%n",
        config.name(), config.services().size(), config.store().shardCount());
  }
}
