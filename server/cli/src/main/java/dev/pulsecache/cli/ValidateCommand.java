package dev.pulsecache.cli;

import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.ClusterFile;
import dev.pulsecache.config.yaml.YamlFiles;
import dev.pulsecache.config.yaml.YamlNode;
import dev.pulsecache.workload.Overrides;
import dev.pulsecache.workload.Workload;
import dev.pulsecache.workload.WorkloadFile;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "validate", description = "Checks a cluster file, or a workload and its overlays.")
final class ValidateCommand implements Runnable {
  private static final Set<String> WORKLOAD_FIELDS =
      Set.of("endpoints", "tables", "streams", "faults", "objectives", "duration_s");

  @Parameters(arity = "1..*", paramLabel = "FILE", description = "The files to check.")
  private List<Path> files;

  @Override
  public void run() {
    if (Collections.disjoint(WORKLOAD_FIELDS, YamlFiles.read(files, YamlNode::asMap).keySet())) {
      files.forEach(ValidateCommand::validateCluster);
      return;
    }
    Workload workload = WorkloadFile.read(files, Overrides.NONE).workload();
    System.out.printf(
        "Workload %s is valid. Services: %d, endpoints: %d, streams: %d, faults: %d.%n",
        workload.name(),
        workload.services().size(),
        workload.endpoints().size(),
        workload.streams().size(),
        workload.faults().size());
  }

  private static void validateCluster(Path file) {
    ClusterConfig config = ClusterFile.read(file).getConfig();
    System.out.printf(
        "Cluster %s is valid. Services: %d, store shards: %d.%n",
        config.name(), config.services().size(), config.store().shardCount());
  }
}
