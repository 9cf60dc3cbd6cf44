package dev.pulsecache.bench.report;

import com.google.errorprone.annotations.FormatMethod;
import com.google.errorprone.annotations.FormatString;
import dev.pulsecache.bench.fault.FaultOutcome;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Formats a report for a terminal. */
public final class TextReport {
  private static final int MAX_LISTED_FAULT_COUNT = 30;
  private static final int MAX_LISTED_PROCESS_COUNT = 4;
  private static final double MEBIBYTE = 1 << 20;

  private final StringBuilder text = new StringBuilder();

  private TextReport() {}

  public static String formatReport(BenchReport report) {
    var output = new TextReport();
    output.appendFigures(report);
    report.objectives().forEach(output::appendObjective);
    output.appendFaults(report.faults());
    output.appendGoodput(report);
    output.appendVerdict(report);
    return output.text.toString();
  }

  private void appendFigures(BenchReport report) {
    PeriodReport scored = report.scored();
    appendRow(
        "Workload",
        "%s, mode %s, scale %s, scored from %d s to %d s",
        report.workload(),
        report.mode(),
        formatNumber(report.scale()),
        scored.startS(),
        scored.endS());
    appendRow(
        "Cluster",
        "%d processes on %d cores, round trip %.2f ms",
        report.processCount(),
        report.serverCores(),
        report.roundTripMs());
    appendRow(
        "Requests",
        "%,.0f/s offered, %,.0f/s achieved, at most %,d in flight",
        scored.offeredRps(),
        scored.achievedRps(),
        scored.maxInFlight());
    appendRow(
        "Errors",
        "%.4f%% %s",
        100 * scored.errorShare(),
        scored.errors().isEmpty() ? "" : scored.errors());
    appendRow(
        "Reads",
        "p50 %.2f ms, p99 %.2f ms, max %.1f ms",
        scored.readP50Ms(),
        scored.readP99Ms(),
        scored.readMaxMs());
    appendRow(
        "Writes",
        "p50 %.2f ms, p99 %.2f ms, max %.1f ms",
        scored.writeP50Ms(),
        scored.writeP99Ms(),
        scored.writeMaxMs());
    appendRow(
        "Send delay",
        "p99 %.2f ms (in the generator; part of the latency)",
        scored.sendDelayP99Ms());
    appendRow(
        "Server CPU",
        "%,.0f us per request, %.1f cores; busiest: %s",
        scored.serverCpuUsPerRequest(),
        scored.serverCpuCores(),
        report.cpuCoresByProcess().entrySet().stream()
            .sorted(Map.Entry.<String, Double>comparingByValue().reversed())
            .limit(MAX_LISTED_PROCESS_COUNT)
            .map(entry -> String.format(Locale.ROOT, "%s %.2f", entry.getKey(), entry.getValue()))
            .collect(Collectors.joining(", ")));
    appendRow(
        "Handlers",
        "%.2f runs per request, %.1f%% of calls saved",
        scored.handlerRunsPerRequest(),
        100 * report.callsSaved());
    appendRow(
        "Manager",
        "peaks of %,d edges, %.1f MiB bookkeeping, %.1f MiB results; %,d revoked/s in all",
        scored.maxDependencyEdges(),
        scored.maxDependencyBytes() / MEBIBYTE,
        scored.maxResultBytes() / MEBIBYTE,
        scored.maxResultsRevokedPerSecond());
  }

  private void appendObjective(ObjectiveOutcome objective) {
    Double value = objective.value();
    appendRow(
        "Objective",
        "%-6s %s %s %s: %s, limit %s",
        objective.met() ? "met" : value == null ? "-" : "MISSED",
        objective.stream(),
        objective.windowS(),
        objective.name(),
        value == null ? "not measured" : formatNumber(value),
        formatNumber(objective.limit()));
  }

  private void appendFaults(List<FaultOutcome> faults) {
    for (FaultOutcome fault : faults) {
      List<String> targets = fault.targets();
      if (!fault.injected()) {
        appendRow("Fault", "%s at %.1f s NOT RUN: %s", fault.action(), fault.atS(), fault.error());
      } else if (faults.size() <= MAX_LISTED_FAULT_COUNT) {
        appendRow(
            "Fault",
            "%s at %.1f s: %s",
            fault.action(),
            fault.atS(),
            targets.size() > MAX_LISTED_PROCESS_COUNT
                ? targets.size() + " processes"
                : String.join(", ", targets));
      }
    }
    if (!faults.isEmpty()) {
      appendRow(
          "Faults",
          "%d of %d injected",
          faults.stream().filter(FaultOutcome::injected).count(),
          faults.size());
    }
  }

  private void appendGoodput(BenchReport report) {
    GoodputResult search = report.goodputSearch();
    if (search == null) {
      return;
    }
    for (GoodputResult.Probe probe : search.probes()) {
      appendRow("Probe", "%s %s", probe.passed() ? "pass" : "fail", probe.figures().formatLine());
    }
    if (report.goodputRps() == null) {
      appendRow("Goodput", "none: no rate was confirmed without a violation");
    } else {
      appendRow(
          "Goodput",
          "%,.0f requests/s%s%s",
          report.goodputRps(),
          search.latencyLimitsApplied()
              ? ""
              : "; no rate met the latency limits, so only the error limit applies",
          report.hasPassed() ? "" : "; the check did not pass");
    }
    OverloadResult overload = search.overload();
    if (overload != null) {
      appendRow(
          "Cold cache",
          "at 70%% of the goodput, %s",
          overload.recoveryS() == null
              ? "no recovery within 30 s"
              : "within the limits again after " + overload.recoveryS() + " s");
      appendRow(
          "Overload",
          "%.0f%% of the goodput delivered at %s",
          100 * overload.deliveredShare(),
          overload.doubleLoad().formatLine().strip());
    }
  }

  private void appendVerdict(BenchReport report) {
    appendRow(
        "Replies", "%,d received, %,d checked", report.repliesReceived(), report.repliesChecked());
    appendRow(
        "Violations",
        "%s",
        report.violations().entrySet().stream()
            .map(entry -> entry.getKey() + " " + entry.getValue())
            .collect(Collectors.joining(", ")));
    report.violationExamples().forEach(example -> appendRow("Example", "%s", example));
    report.undecidedExamples().forEach(example -> appendRow("Undecided", "%s", example));
    report.failures().forEach(failure -> appendRow("Failure", "%s", failure));
    long metCount = report.objectives().stream().filter(ObjectiveOutcome::met).count();
    appendRow(
        "Result",
        "correctness %s%s",
        report.getVerdict(),
        report.objectives().isEmpty()
            ? ""
            : "; " + metCount + " of " + report.objectives().size() + " objectives met");
  }

  @FormatMethod
  private void appendRow(String label, @FormatString String format, @Nullable Object... arguments) {
    text.append(
            "%-12s%s"
                .formatted(label, String.format(Locale.ROOT, format, arguments))
                .stripTrailing())
        .append('\n');
  }

  private static String formatNumber(double number) {
    return BigDecimal.valueOf(number)
        .round(new MathContext(4))
        .stripTrailingZeros()
        .toPlainString();
  }
}
