package dev.pulsecache.cli;

import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.http.BuildInfo;
import dev.pulsecache.protocol.ClusterVersion;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.util.Arrays;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.UnmatchedArgumentException;

/** The entry point: lists the subcommands and maps their exceptions to exit statuses. */
@Command(
    name = "pulse",
    description = "A call-graph result cache for microservices that never serves a stale result.",
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    versionProvider = PulseCommand.ManifestVersion.class,
    usageHelpWidth = 100,
    footer = "%nExit status: 0 success, 1 failure, 2 invalid usage or input.")
public final class PulseCommand {
  private static final List<Class<?>> SUBCOMMANDS =
      List.of(
          StatusCommand.class,
          StartCommand.class,
          StopCommand.class,
          ZoneCommand.class,
          RunCommand.class,
          CacheCommand.class,
          ExplainCommand.class,
          DashboardCommand.class,
          StoreCommand.class,
          UpgradeCommand.class,
          PostgresCommand.class,
          CertificatesCommand.class);

  private PulseCommand() {}

  public static void main(String[] arguments) {
    runMain(arguments, new UpCommand(), new DownCommand(), new ValidateCommand());
  }

  /** Runs the command with further subcommands, and exits the JVM. */
  public static void runMain(
      String[] arguments,
      UpCommand up,
      DownCommand down,
      ValidateCommand validate,
      Object... others) {
    var commandLine = new CommandLine(new PulseCommand()).addSubcommand(up).addSubcommand(down);
    SUBCOMMANDS.forEach(commandLine::addSubcommand);
    commandLine.addSubcommand(validate);
    Arrays.stream(others).forEach(commandLine::addSubcommand);
    commandLine.addSubcommand(CommandLine.HelpCommand.class);
    System.exit(
        commandLine
            .setCaseInsensitiveEnumValuesAllowed(true)
            .setParameterExceptionHandler((error, _) -> reportUsageError(error))
            .setExecutionExceptionHandler((error, command, _) -> reportFailure(error, command))
            .execute(arguments));
  }

  private static int reportUsageError(ParameterException error) {
    PrintWriter output = error.getCommandLine().getErr();
    output.println(error.getMessage());
    UnmatchedArgumentException.printSuggestions(error, output);
    output.println("See '" + error.getCommandLine().getCommandSpec().qualifiedName() + " --help'.");
    return ExitCode.USAGE;
  }

  /** Prints an expected failure without a stack trace. Any other exception is a bug. */
  private static int reportFailure(Exception error, CommandLine command) throws Exception {
    String message =
        switch (error) {
          case FileSystemException _ -> error.toString(); // Its message can be only a path.
          case InvalidInputException _, IOException _, UncheckedIOException _ -> error.getMessage();
          default -> throw error;
        };
    command.getErr().println(message == null ? error : message);
    return error instanceof InvalidInputException ? ExitCode.USAGE : ExitCode.SOFTWARE;
  }

  static final class ManifestVersion implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {
        "pulse %s (commit %s, cluster version %d)"
            .formatted(
                PulseCommand.class.getPackage().getImplementationVersion(),
                BuildInfo.readCommit(),
                ClusterVersion.LATEST.getNumber())
      };
    }
  }
}
