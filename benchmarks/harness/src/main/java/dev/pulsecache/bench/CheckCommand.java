package dev.pulsecache.bench;

import dev.pulsecache.bench.report.BenchReport;
import dev.pulsecache.bench.report.TextReport;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Parameters;

/** {@code pulse check}. */
@Command(
    name = "check",
    description = "Checks the recorded replies of an earlier benchmark. Needs no running server.")
public final class CheckCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "DIR",
      description =
          "The --state-dir of pulse bench or pulse multihost coordinate. Its report.json is updated.")
  Path stateDirectory = Path.of("");

  @Override
  public Integer call() throws IOException {
    return checkAndPrint(stateDirectory);
  }

  /** Returns the exit status. */
  public static int checkAndPrint(Path directory) throws IOException {
    BenchReport report = RunHistories.checkRun(directory, System.err::println);
    System.out.print(TextReport.formatReport(report));
    return report.hasPassed() ? ExitCode.OK : ExitCode.SOFTWARE;
  }
}
