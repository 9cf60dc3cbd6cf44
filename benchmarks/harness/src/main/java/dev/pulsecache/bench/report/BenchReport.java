package dev.pulsecache.bench.report;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.pulsecache.bench.fault.FaultOutcome;
import dev.pulsecache.config.InvalidInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.json.JsonMapper;

/**
 * The result of a run. Its JSON form is described in docs/benchmarking.md.
 *
 * @param scored the scored period, whose figures are top-level fields in JSON
 * @param failures what failed the run besides violations
 * @param timeline one element per second
 */
public record BenchReport(
    String workload,
    String mode,
    double scale,
    int processCount,
    int serverCores,
    double roundTripMs,
    @JsonUnwrapped PeriodReport scored,
    double callsSaved,
    long repliesReceived,
    long repliesChecked,
    Map<String, Long> violations,
    List<String> violationExamples,
    List<String> failures,
    List<ObjectiveOutcome> objectives,
    List<FaultOutcome> faults,
    @Nullable Double goodputRps,
    @Nullable GoodputResult goodputSearch,
    Map<String, Double> cpuCoresByProcess,
    List<PeriodReport> timeline) {

  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(SerializationFeature.INDENT_OUTPUT)
          .build();

  public static BenchReport readJson(Path file) {
    try {
      BenchReport report = MAPPER.readValue(file, BenchReport.class);
      if (report == null || report.timeline == null) {
        throw new InvalidInputException(
            file + ": expected a report of pulse bench --json, found no timeline");
      }
      return report;
    } catch (JacksonException e) {
      throw new InvalidInputException(
          file + ": expected a report of pulse bench --json: " + e.getOriginalMessage());
    }
  }

  public void writeJson(Path file) throws IOException {
    Files.writeString(file, MAPPER.writeValueAsString(this) + "\n");
  }

  /** A run without replies has shown nothing, so it does not pass. */
  public boolean hasPassed() {
    return repliesReceived > 0
        && failures.isEmpty()
        && violations.values().stream().allMatch(count -> count == 0);
  }
}
