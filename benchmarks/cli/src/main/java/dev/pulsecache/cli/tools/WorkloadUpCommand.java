package dev.pulsecache.cli.tools;

import dev.pulsecache.bench.WorkloadOptions;
import dev.pulsecache.bench.database.DetachedDatabase;
import dev.pulsecache.cli.UpCommand;
import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.launcher.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Adds {@code --workload} to {@code pulse up}. */
@Command(name = "up")
final class WorkloadUpCommand extends UpCommand {
  @Option(
      names = "--workload",
      arity = "1..*",
      paramLabel = "FILE",
      description = "A workload file and its overlays, in place of --config.")
  private List<Path> workloadFiles = new ArrayList<>();

  @ArgGroup(exclusive = false, heading = "With --workload:%n")
  private @Nullable WorkloadOptions workloadOptions;

  @Override
  protected LocalCluster startCluster(Path stateDirectory)
      throws IOException, InterruptedException {
    if (workloadFiles.isEmpty()) {
      if (workloadOptions != null) {
        throw new InvalidInputException(
            "--mode, --scale and the other workload options need --workload");
      }
      new DetachedDatabase(stateDirectory).startServer();
      return super.startCluster(stateDirectory);
    }
    if (hasClusterOptions()) {
      throw new InvalidInputException("--workload excludes --config and --host");
    }
    return Objects.requireNonNullElseGet(workloadOptions, WorkloadOptions::new)
        .startDetached(workloadFiles, stateDirectory);
  }
}
