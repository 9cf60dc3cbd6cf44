package dev.pulsecache.bench.report;

import dev.pulsecache.checker.CheckReport;
import dev.pulsecache.checker.Invariant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;

/** The part of a report that comes from the check of the histories. */
public record CheckSummary(
    double callsSaved,
    long repliesReceived,
    long repliesChecked,
    Map<String, Long> violations,
    List<String> violationExamples,
    List<String> undecidedExamples) {

  static CheckSummary ofUnchecked(long replyCount) {
    return new CheckSummary(0, replyCount, 0, Map.of(), List.of(), List.of());
  }

  static CheckSummary of(CheckReport check, double callsSaved) {
    Map<String, Long> violations = new LinkedHashMap<>();
    for (Invariant invariant : Invariant.values()) {
      violations.put(invariant.getName(), check.violationCounts().getOrDefault(invariant, 0L));
    }
    return new CheckSummary(
        callsSaved,
        check.replyCount(),
        check.checkedCount(),
        violations,
        check.examples(),
        check.undecidedExamples());
  }

  boolean hasRun() {
    return !violations.isEmpty();
  }

  /** Says in a sentence whether replies were stale. */
  String describeStaleness() {
    long staleCount =
        Stream.of(Invariant.FRESHNESS, Invariant.STEP_ORDER, Invariant.QUIESCENCE)
            .mapToLong(invariant -> violations.getOrDefault(invariant.getName(), 0L))
            .sum();
    if (staleCount > 0) {
      return String.format(
          Locale.ROOT,
          "%,d of %,d checked replies were stale or otherwise wrong.",
          staleCount,
          repliesChecked);
    }
    return repliesChecked == 0
        ? "No reply was checked for stale data."
        : String.format(Locale.ROOT, "None of the %,d checked replies was stale.", repliesChecked);
  }

  boolean hasViolation() {
    return violations.values().stream().anyMatch(count -> count > 0);
  }
}
