package dev.pulsecache.bench;

import dev.pulsecache.bench.report.BenchReport;
import dev.pulsecache.bench.report.HtmlReport;
import dev.pulsecache.bench.report.LoadPlot;
import dev.pulsecache.bench.report.TextReport;
import dev.pulsecache.config.InvalidInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code pulse report}. */
@Command(name = "report", description = "Prints and plots the JSON reports of earlier benchmarks.")
public final class ReportCommand implements Callable<Integer> {
  @Parameters(arity = "1..*", paramLabel = "FILE", description = "Reports from pulse bench --json.")
  List<Path> reportFiles = new ArrayList<>();

  @Option(
      names = "--html",
      paramLabel = "FILE",
      description = "Writes one report as a page with charts over time.")
  @Nullable Path htmlFile;

  @Option(
      names = "--svg",
      paramLabel = "FILE",
      description = "Plots the reports' read latency against load, by mode.")
  @Nullable Path svgFile;

  @Override
  public Integer call() throws IOException {
    if (htmlFile != null && reportFiles.size() > 1) {
      throw new InvalidInputException("--html: expected one report, found " + reportFiles.size());
    }
    List<BenchReport> reports = reportFiles.stream().map(BenchReport::readJson).toList();
    reports.forEach(report -> System.out.println(TextReport.formatReport(report)));
    if (htmlFile != null) {
      Files.writeString(htmlFile, HtmlReport.formatReport(reports.getFirst()));
    }
    if (svgFile != null) {
      Files.writeString(svgFile, LoadPlot.renderSvg(reports));
    }
    return ExitCode.OK;
  }
}
