package dev.pulsecache.cli;

import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.ClusterFile;
import dev.pulsecache.config.Zones;
import dev.pulsecache.launcher.ProcessMain;
import dev.pulsecache.launcher.local.JvmCommand;
import dev.pulsecache.launcher.local.LaunchOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(
    name = "run",
    aliases = "sidecar",
    description = "Runs one instance, sidecar or replica in the foreground. SIGTERM drains it.")
final class RunCommand implements Callable<Integer> {
  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "A cluster file with addresses or DNS names instead of counts.")
  private Path configFile;

  @Option(names = "--id", required = true, paramLabel = "ID", description = "The process to run.")
  private String id;

  @Option(
      names = "--zone",
      paramLabel = "ZONE",
      description =
          "The zone of an instance of a DNS service. Default: the variable " + Zones.VARIABLE + ".")
  private @Nullable String zone;

  @Option(
      names = "--print-command",
      description = "Prints the java command line instead of running it.")
  private boolean printCommand;

  @Option(names = "--command-file", hidden = true)
  private @Nullable Path commandFile;

  @Override
  public Integer call() throws IOException {
    List<String> zoneArguments = zone == null ? List.of() : List.of("--zone", zone);
    if (!printCommand) {
      ProcessMain.main(
          Stream.concat(
                  Stream.of("--config", configFile.toString(), "--id", id), zoneArguments.stream())
              .toArray(String[]::new));
      return ExitCode.OK;
    }
    ClusterConfig config = ClusterFile.readResolved(configFile).getConfig();
    List<String> words =
        JvmCommand.build(
            configFile.toAbsolutePath(),
            config,
            config.getOwnProcess(id, zone),
            LaunchOptions.DEFAULT);
    String command =
        Stream.concat(words.stream(), zoneArguments.stream())
            .map(RunCommand::quoteForShell)
            .collect(Collectors.joining(" "));
    if (commandFile == null) {
      System.out.println(command);
    } else {
      Files.writeString(commandFile, command);
    }
    return ExitCode.OK;
  }

  private static String quoteForShell(String word) {
    return word.matches("[\\w./:=+,-]+") ? word : "'" + word.replace("'", "'\\''") + "'";
  }
}
