package dev.pulsecache.bench.multihost;

import dev.pulsecache.bench.CheckCommand;
import dev.pulsecache.bench.RunDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "coordinate",
    description =
        "Starts the run, shows its progress, writes the figures, collects the histories and checks every reply.")
final class CoordinateCommand implements Callable<Integer> {
  @Mixin ParticipantOptions options = new ParticipantOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    Plan plan = Plan.readPlan(options.planDirectory);
    Path directory = RunDirectory.createEmptyDirectory(options.stateDirectory);
    new CoordinatedRun(
            plan,
            Plan.readClusterFile(options.planDirectory).getConfig(),
            directory,
            System.err::println)
        .recordRun();
    System.err.println(
        "no other host is needed any more; to repeat the check: pulse check " + directory);
    return CheckCommand.checkAndPrint(directory);
  }
}
