package dev.pulsecache.bench.multihost;

import dev.pulsecache.launcher.local.LaunchOptions;
import dev.pulsecache.launcher.local.LocalCluster;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "launch",
    description =
        "Starts those processes of one host that are not running, and returns when they are ready. pulse down stops them.")
final class LaunchCommand implements Callable<Integer> {
  @Mixin ParticipantOptions options = new ParticipantOptions();

  @Option(
      names = "--host",
      required = true,
      paramLabel = "HOST",
      description = "This host's name in the plan.")
  String host = "";

  @Override
  public Integer call() throws IOException, InterruptedException {
    LaunchOptions launchOptions =
        Plan.readPlan(options.planDirectory)
            .launchOptions()
            .withHosts(List.of(host.toLowerCase(Locale.ROOT)));
    LocalCluster.startDetached(
            options.stateDirectory, Plan.readClusterFile(options.planDirectory), launchOptions)
        .close();
    return ExitCode.OK;
  }
}
