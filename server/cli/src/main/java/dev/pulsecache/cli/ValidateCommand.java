package dev.pulsecache.cli;

import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.ClusterFile;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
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
    Map<String, List<Integer>> shardsByZone = new TreeMap<>();
    for (int shard = 0; shard < config.store().shardCount(); shard++) {
      Optional<String> zone = config.zones().findMajorityZone(config.store(), shard);
      if (zone.isPresent()) {
        shardsByZone.computeIfAbsent(zone.get(), _ -> new ArrayList<>()).add(shard);
      }
    }
    shardsByZone.forEach(
        (zone, shards) ->
            System.err.printf(
                "Warning: %s: the zone %s has a majority of the replicas of the shards %s, so its loss stops them. Spread the replicas of each shard over at least three zones.%n",
                file, zone, shards));
  }
}
