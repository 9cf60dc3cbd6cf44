package dev.pulsecache.bench.multihost;

import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The options of every command that takes part in a planned run. */
final class ParticipantOptions {
  @Option(
      names = "--plan",
      required = true,
      paramLabel = "DIR",
      description = "The output of the place command.")
  Path planDirectory = Path.of("");

  @Option(
      names = "--state-dir",
      required = true,
      paramLabel = "DIR",
      description = "The directory for this command's logs or histories.")
  Path stateDirectory = Path.of("");
}
