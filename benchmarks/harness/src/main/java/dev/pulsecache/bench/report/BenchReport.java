package dev.pulsecache.bench.report;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.annotation.Nulls;
import dev.pulsecache.bench.fault.FaultOutcome;
import dev.pulsecache.config.InvalidInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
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
    List<String> undecidedExamples,
    List<String> failures,
    List<ObjectiveOutcome> objectives,
    List<FaultOutcome> faults,
    @Nullable Double goodputRps,
    @Nullable GoodputResult goodputSearch,
    Map<String, Double> cpuCoresByProcess,
    List<PeriodReport> timeline) {

  private static final JsonSetter.Value ABSENT_AS_EMPTY =
      JsonSetter.Value.forValueNulls(Nulls.AS_EMPTY);
  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          // Reports of earlier versions lack some fields.
          .disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
          .withConfigOverride(List.class, type -> type.setNullHandling(ABSENT_AS_EMPTY))
          .withConfigOverride(Map.class, type -> type.setNullHandling(ABSENT_AS_EMPTY))
          .enable(SerializationFeature.INDENT_OUTPUT)
          .build();

  public static BenchReport readJson(Path file) {
    try {
      BenchReport report = MAPPER.readValue(file, BenchReport.class);
      if (report == null || report.timeline.isEmpty()) {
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

  @JsonProperty(access = JsonProperty.Access.READ_ONLY)
  public Verdict getVerdict() {
    return Verdict.of(
        !failures.isEmpty() || violations.values().stream().anyMatch(count -> count > 0),
        repliesReceived,
        repliesChecked);
  }

  public boolean hasPassed() {
    return getVerdict() == Verdict.PASSED;
  }
}
