package dev.pulsecache.bench.report;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.annotation.Nulls;
import dev.pulsecache.bench.cluster.StoreKind;
import dev.pulsecache.bench.fault.FaultOutcome;
import dev.pulsecache.bench.process.BenchmarkMode;
import dev.pulsecache.bench.service.WorkloadCodec;
import dev.pulsecache.checker.CheckReport;
import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.workload.Objective;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.json.JsonMapper;

/**
 * The result of a run. Its JSON form is described in docs/reference/benchmarking.md.
 *
 * @param scored the scored period, whose figures are top-level fields in JSON
 * @param failures what failed the run besides violations
 * @param hosts empty on one machine
 * @param timeline one element per second
 */
public record BenchReport(
    String workload,
    String mode,
    String codec,
    String store,
    String balancer,
    double scale,
    int processCount,
    int serverCores,
    double roundTripMs,
    double zoneRoundTripMs,
    @JsonUnwrapped PeriodReport scored,
    @JsonUnwrapped CheckSummary check,
    List<String> failures,
    List<ObjectiveOutcome> objectives,
    List<FaultOutcome> faults,
    @Nullable GoodputResult goodputSearch,
    Map<String, Double> successShareByEndpoint,
    Map<String, Double> cpuCoresByProcess,
    Map<String, Double> maxCollectorPauseMsByProcess,
    List<HostReport> hosts,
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

  /** Reports of earlier versions lack {@code codec} and {@code store}. */
  public BenchReport {
    codec = Objects.requireNonNullElse(codec, WorkloadCodec.PADDING.toString());
    store = Objects.requireNonNullElse(store, StoreKind.BUILTIN.toString());
  }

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

  /** Returns this report with the results of a check, which replace those of any earlier one. */
  public BenchReport withCheck(CheckReport result) {
    return withResults(
        CheckSummary.of(result, getCallsSaved(result, scored.startS(), scored.endS())),
        objectives.stream().map(objective -> scoreCallsSaved(objective, result)).toList(),
        goodputSearch);
  }

  /** Adds the last of the overload experiments. */
  public BenchReport withColdStart(OverloadResult.ColdStart coldStart) {
    GoodputResult search = Objects.requireNonNull(goodputSearch);
    return withResults(
        check,
        objectives,
        search.withOverload(Objects.requireNonNull(search.overload()).withColdStart(coldStart)));
  }

  @JsonProperty(access = JsonProperty.Access.READ_ONLY)
  public Verdict getVerdict() {
    Verdict verdict =
        Verdict.of(
            !failures.isEmpty() || check.hasViolation(),
            check.repliesReceived(),
            check.repliesChecked());
    return verdict != Verdict.PASSED
        ? verdict
        : Optional.ofNullable(goodputSearch)
            .map(GoodputResult::overload)
            .map(OverloadResult::coldStart)
            .map(OverloadResult.ColdStart::verdict)
            .orElse(verdict);
  }

  public boolean hasPassed() {
    return getVerdict() == Verdict.PASSED;
  }

  /** Returns null without a confirmed rate, or if a violation voids it. */
  public GoodputResult.@Nullable Capacity findGoodput() {
    return findCapacity(GoodputResult::goodput).orElse(null);
  }

  @JsonProperty(access = JsonProperty.Access.READ_ONLY)
  public @Nullable Double getGoodputRps() {
    return findCapacity(GoodputResult::goodput).map(GoodputResult.Capacity::getRate).orElse(null);
  }

  @JsonProperty(access = JsonProperty.Access.READ_ONLY)
  public @Nullable Double getErrorLimitRps() {
    return findCapacity(GoodputResult::errorLimit)
        .map(GoodputResult.Capacity::getRate)
        .orElse(null);
  }

  /** The unsafe modes are compared at their rate within the other limits. */
  private Optional<GoodputResult.Capacity> findCapacity(
      Function<GoodputResult, GoodputResult.@Nullable Capacity> selector) {
    return Optional.ofNullable(goodputSearch)
        .filter(
            _ ->
                !check.hasViolation()
                    || BenchmarkMode.valueOf(mode.toUpperCase(Locale.ROOT)).isUnsafe())
        .flatMap(search -> Optional.ofNullable(selector.apply(search)));
  }

  private ObjectiveOutcome scoreCallsSaved(ObjectiveOutcome objective, CheckReport result) {
    int startS = objective.windowS().getFirst();
    int endS = Math.min(objective.windowS().getLast(), timeline.size());
    Objective.Metric metric = Objective.Metric.MIN_CALLS_SAVED;
    if (!objective.name().equals(metric.getFieldName())
        || result.countUncachedHandlerRuns(startS, endS) == 0) {
      return objective;
    }
    double value = getCallsSaved(result, startS, endS);
    return new ObjectiveOutcome(
        objective.stream(),
        objective.name(),
        objective.limit(),
        value,
        metric.isMet(value, objective.limit()),
        objective.windowS());
  }

  private double getCallsSaved(CheckReport result, int startS, int endS) {
    long uncachedCount = result.countUncachedHandlerRuns(startS, endS);
    double runCount =
        timeline.subList(startS, endS).stream().mapToDouble(PeriodReport::countHandlerRuns).sum();
    return uncachedCount == 0 ? 0 : 1 - runCount / (double) uncachedCount;
  }

  private BenchReport withResults(
      CheckSummary newCheck,
      List<ObjectiveOutcome> newObjectives,
      @Nullable GoodputResult newSearch) {
    return new BenchReport(
        workload,
        mode,
        codec,
        store,
        balancer,
        scale,
        processCount,
        serverCores,
        roundTripMs,
        zoneRoundTripMs,
        scored,
        newCheck,
        failures,
        newObjectives,
        faults,
        newSearch,
        successShareByEndpoint,
        cpuCoresByProcess,
        maxCollectorPauseMsByProcess,
        hosts,
        timeline);
  }
}
