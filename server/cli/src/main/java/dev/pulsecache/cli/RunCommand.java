package dev.pulsecache.cli;

import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.ClusterFile;
import dev.pulsecache.launcher.ProcessMain;
import dev.pulsecache.launcher.local.JvmCommand;
import dev.pulsecache.launcher.local.LaunchOptions;
import java.nio.file.Path;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "run",
    aliases = "sidecar",
    description = "Runs one instance, sidecar or replica in the foreground. SIGTERM drains it.")
final class RunCommand implements Runnable {
  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "A cluster file with addresses or DNS names instead of counts.")
  private Path configFile;

  @Option(names = "--id", required = true, paramLabel = "ID", description = "The process to run.")
  private String id;

  @Option(
      names = "--print-command",
      description = "Prints the java command line instead of running it.")
  private boolean printCommand;

  @Override
  public void run() {
    if (!printCommand) {
      ProcessMain.main(new String[] {"--config", configFile.toString(), "--id", id});
      return;
    }
    ClusterConfig config = ClusterFile.readResolved(configFile).getConfig();
    System.out.println(
        JvmCommand.build(
                configFile.toAbsolutePath(), config, config.getProcess(id), LaunchOptions.DEFAULT)
            .stream()
            .map(RunCommand::quoteForShell)
            .collect(Collectors.joining(" ")));
  }

  private static String quoteForShell(String word) {
    return word.matches("[\\w./:=+,-]+") ? word : "'" + word.replace("'", "'\\''") + "'";
  }
}
