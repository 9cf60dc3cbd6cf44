package dev.pulsecache.bench;

import dev.pulsecache.bench.report.BenchReport;
import dev.pulsecache.checker.ClockBounds;
import dev.pulsecache.checker.HistoryChecker;
import dev.pulsecache.checker.SampledClockBounds;
import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.workload.Overrides;
import dev.pulsecache.workload.WorkloadFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.function.Consumer;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/**
 * Lists the history files in a run's directory, with everything else that their check needs.
 *
 * @param maxClockDrift the largest relative difference between the rates of two hosts' clocks
 */
public record RunHistories(
    String workloadText, double scale, double maxClockDrift, List<History> histories) {
  public static final String REPORT_FILE = "report.json";

  private static final String INDEX_FILE = "histories.json";

  /** {@code clockExchanges} is empty if the file's times are those of the reference clock. */
  public record History(String fileName, List<SampledClockBounds.Exchange> clockExchanges) {}

  public void writeIndex(Path directory) throws IOException {
    Files.write(directory.resolve(INDEX_FILE), JsonMapper.shared().writeValueAsBytes(this));
  }

  /** Checks the histories in {@code directory}, and adds the results to the report there. */
  public static BenchReport checkRun(Path directory, Consumer<String> progressLog)
      throws IOException {
    RunHistories index = readIndex(directory.resolve(INDEX_FILE));
    BenchReport figures = BenchReport.readJson(directory.resolve(REPORT_FILE));
    List<HistoryChecker.Source> sources = new ArrayList<>();
    for (History history : index.histories) {
      ClockBounds clock = index.createClockBounds(history);
      sources.add(new HistoryChecker.Source(directory.resolve(history.fileName), clock));
      if (!history.clockExchanges.isEmpty()) {
        progressLog.accept(describeUncertainty(history, clock));
      }
    }
    BenchReport report =
        figures.withCheck(
            HistoryChecker.checkHistories(
                WorkloadFile.parse(index.workloadText, new Overrides(index.scale, 1, 1, null, null))
                    .workload(),
                sources,
                Runtime.getRuntime().availableProcessors(),
                progressLog));
    report.writeJson(directory.resolve(REPORT_FILE));
    return report;
  }

  private static String describeUncertainty(History history, ClockBounds clock) {
    LongSummaryStatistics widthsNs =
        history.clockExchanges.stream()
            .mapToLong(
                exchange ->
                    clock.toLatestNs(exchange.sentNs()) - clock.toEarliestNs(exchange.sentNs()))
            .summaryStatistics();
    return String.format(
        Locale.ROOT,
        "%s: clock uncertainty mean %.2f ms, max %.2f ms",
        history.fileName,
        widthsNs.getAverage() / 1e6,
        widthsNs.getMax() / 1e6);
  }

  private static RunHistories readIndex(Path file) {
    try {
      return JsonMapper.shared().readValue(file, RunHistories.class);
    } catch (JacksonException e) {
      throw new InvalidInputException(
          file
              + ": expected the --state-dir of a complete run of pulse bench or pulse multihost coordinate: "
              + e.getOriginalMessage());
    }
  }

  private ClockBounds createClockBounds(History history) throws IOException {
    try {
      return history.clockExchanges.isEmpty()
          ? ClockBounds.EXACT
          : new SampledClockBounds(history.clockExchanges, maxClockDrift);
    } catch (IllegalArgumentException e) {
      throw new IOException(history.fileName + " cannot be checked: " + e.getMessage(), e);
    }
  }
}
