package dev.pulsecache.cli;

import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The {@code --state-dir} option of the commands that act on a local cluster. */
final class StateDirectoryOption {
  @Option(
      names = "--state-dir",
      paramLabel = "DIR",
      description = "Holds the cluster's addresses, logs and data. Default: ${DEFAULT-VALUE}")
  Path path = Path.of(".pulse");
}
