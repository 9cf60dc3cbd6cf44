package dev.pulsecache.bench.report;

import dev.pulsecache.checker.CheckReport;
import dev.pulsecache.checker.Invariant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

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

  boolean hasViolation() {
    return violations.values().stream().anyMatch(count -> count > 0);
  }
}
