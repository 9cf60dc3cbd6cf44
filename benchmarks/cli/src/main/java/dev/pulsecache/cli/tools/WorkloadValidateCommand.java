package dev.pulsecache.cli.tools;

import dev.pulsecache.cli.ValidateCommand;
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

/** Adds workload files to {@code pulse validate}. */
@Command(name = "validate", description = "Checks a cluster file, or a workload and its overlays.")
final class WorkloadValidateCommand extends ValidateCommand {
  private static final Set<String> WORKLOAD_FIELDS =
      Set.of("endpoints", "tables", "streams", "faults", "objectives", "duration_s");

  @Override
  protected void validateFiles(List<Path> files) {
    if (Collections.disjoint(WORKLOAD_FIELDS, YamlFiles.read(files, YamlNode::asMap).keySet())) {
      super.validateFiles(files);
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
}
