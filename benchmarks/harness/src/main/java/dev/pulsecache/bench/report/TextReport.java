package dev.pulsecache.bench.report;

import com.google.errorprone.annotations.FormatMethod;
import com.google.errorprone.annotations.FormatString;
import dev.pulsecache.bench.cluster.StoreKind;
import dev.pulsecache.bench.fault.FaultOutcome;
import dev.pulsecache.bench.load.Balancing;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Formats a report for a terminal. */
public final class TextReport {
  private static final int MAX_LISTED_FAULT_COUNT = 30;
  private static final int MAX_LISTED_PROCESS_COUNT = 4;
  private static final double MEBIBYTE = 1 << 20;

  record Row(String label, String text) {}

  private final List<Row> rows = new ArrayList<>();

  private final int maxListedFaultCount;

  private TextReport(int maxListedFaultCount) {
    this.maxListedFaultCount = maxListedFaultCount;
  }

  public static String formatReport(BenchReport report) {
    return listRows(report, MAX_LISTED_FAULT_COUNT).stream()
        .map(row -> "%-13s%s".formatted(row.label, row.text).stripTrailing() + "\n")
        .collect(Collectors.joining());
  }

  static List<Row> listRows(BenchReport report, int maxListedFaultCount) {
    var output = new TextReport(maxListedFaultCount);
    output.appendFigures(report);
    output.appendZones(report);
    output.appendHosts(report);
    report.objectives().forEach(output::appendObjective);
    output.appendFaults(report.faults(), report.timeline().size());
    output.appendGoodput(report);
    output.appendVerdict(report);
    return output.rows;
  }

  private void appendFigures(BenchReport report) {
    PeriodReport scored = report.scored();
    appendRow(
        "Workload",
        "%s, mode %s, scale %s, scored from %d s to %d s",
        report.workload(),
        describeMode(report),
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
    appendLatencies("Reads", scored.readP50Ms(), scored.readP99Ms(), scored.readMaxMs());
    appendLatencies("Writes", scored.writeP50Ms(), scored.writeP99Ms(), scored.writeMaxMs());
    appendRow(
        "Send delay",
        "p99 %.2f ms (in the generator; part of the latency)",
        scored.sendDelayP99Ms());
    appendRow(
        "Server CPU",
        "%,.0f us per request, %.1f cores; busiest: %s",
        scored.serverCpuUsPerRequest(),
        scored.serverCpuCores(),
        formatHighest(report.cpuCoresByProcess()));
    appendRow(
        "GC pauses", "longest, in ms: %s", formatHighest(report.maxCollectorPauseMsByProcess()));
    appendRow(
        "Handlers",
        "%.2f runs per request%s",
        scored.handlerRunsPerRequest(),
        report.check().hasRun()
            ? String.format(
                Locale.ROOT, ", %.1f%% of calls saved", 100 * report.check().callsSaved())
            : "");
    // Servers of other builds may not report these.
    if (scored.framesPerRequest() > 0) {
      appendRow(
          "Links",
          "%,d; per request %.2f remote calls, %.2f frames (%.2f for leases and clocks), %.2f socket writes",
          scored.linkCount(),
          scored.remoteCallsPerRequest(),
          scored.framesPerRequest(),
          scored.leaseFramesPerRequest(),
          scored.socketWritesPerRequest());
    }
    appendRow(
        "Manager",
        "peaks of %,d edges, %.1f MiB bookkeeping, %.1f MiB results; %,d revoked/s in all",
        scored.maxDependencyEdges(),
        scored.maxDependencyBytes() / MEBIBYTE,
        scored.maxResultBytes() / MEBIBYTE,
        scored.maxResultsRevokedPerSecond());
  }

  private void appendLatencies(String label, double p50Ms, double p99Ms, double maxMs) {
    if (maxMs == 0) {
      appendRow(label, "no successful request");
    } else {
      appendRow(label, "p50 %.2f ms, p99 %.2f ms, max %.1f ms", p50Ms, p99Ms, maxMs);
    }
  }

  private void appendZones(BenchReport report) {
    PeriodReport scored = report.scored();
    if (!scored.cpuCoresByZone().isEmpty()) {
      appendRow(
          "Zones",
          "%s; %s ms added between them",
          formatZones(scored.cpuCoresByZone(), scored.crossZoneByteShare()),
          formatNumber(report.zoneRoundTripMs()));
    }
  }

  /** Returns the CPU use of each zone, and the share of the bytes that cross zones. */
  public static String formatZones(
      Map<String, Double> coresByZone, @Nullable Double crossZoneByteShare) {
    return coresByZone.entrySet().stream()
            .map(zone -> String.format(Locale.ROOT, "%s %.1f", zone.getKey(), zone.getValue()))
            .collect(Collectors.joining(", ", "cores of ", ""))
        + (crossZoneByteShare == null
            ? ""
            : String.format(
                Locale.ROOT,
                "; %.1f%% of the bytes between services cross zones",
                100 * crossZoneByteShare));
  }

  private void appendHosts(BenchReport report) {
    List<HostReport> servers =
        report.hosts().stream().filter(host -> host.processCount() > 0).toList();
    if (servers.isEmpty()) {
      return;
    }
    appendRow(
        "Hosts",
        "%d with servers, %.1f cores busy in all; all hosts send %.2f packets per request",
        servers.size(),
        servers.stream().mapToDouble(HostReport::cpuCores).sum(),
        report.hosts().stream().mapToDouble(HostReport::sentPacketsPerS).sum()
            / Math.max(1, report.scored().achievedRps()));
    appendDistribution("  cores", servers, HostReport::cpuCores);
    appendDistribution("  packets/s", servers, HostReport::sentPacketsPerS);
    appendDistribution("  resent/s", servers, HostReport::retransmitsPerS);
    appendDistribution("  links", servers, HostReport::linkCount);
    appendDistribution("  MiB", servers, host -> host.maxUsedMemoryBytes() / MEBIBYTE);
    List<HostReport> generators =
        report.hosts().stream().filter(host -> host.processCount() == 0).toList();
    if (!generators.isEmpty()) {
      appendRow("Generators", "%d", generators.size());
      appendDistribution("  cores", generators, HostReport::cpuCores);
      appendDistribution("  packets/s", generators, HostReport::sentPacketsPerS);
    }
  }

  private void appendDistribution(
      String label, List<HostReport> hosts, ToDoubleFunction<HostReport> figure) {
    double[] sorted = hosts.stream().mapToDouble(figure).sorted().toArray();
    appendRow(
        label,
        "median %s; highest: %s",
        formatNumber(sorted[sorted.length / 2]),
        formatHighest(
            hosts.stream().collect(Collectors.toMap(HostReport::name, figure::applyAsDouble))));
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

  private void appendFaults(List<FaultOutcome> faults, int trafficEndS) {
    for (FaultOutcome fault : faults) {
      FaultOutcome.Impact impact = fault.impact();
      if (!fault.injected()) {
        appendRow(
            "Fault",
            "%s planned at %.1f s NOT RUN: %s",
            fault.action(),
            fault.atS(),
            fault.error());
      } else if (faults.size() <= maxListedFaultCount) {
        appendRow(
            "Fault",
            "%.1f s to %s: %s%s",
            fault.startS(),
            fault.endS() == null ? "the end" : String.format(Locale.ROOT, "%.1f s", fault.endS()),
            fault.describeFault(),
            impact == null
                ? ""
                : String.format(
                    Locale.ROOT,
                    "; %,d requests and %.3f%% of reads failed in [%d, %d]%s%s",
                    impact.failedRequests(),
                    100 * impact.readErrorShare(),
                    impact.startS(),
                    impact.endS(),
                    overlapsOtherFault(impact, faults) ? ", with other faults" : "",
                    describeRecovery(fault, impact, trafficEndS)));
        if (fault.cost() != null) {
          fault.cost().formatLines().forEach(line -> appendRow("", "%s", line));
        }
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

  private static String describeRecovery(
      FaultOutcome fault, FaultOutcome.Impact impact, int trafficEndS) {
    Integer errorsEndS = impact.errorsEndS();
    if (errorsEndS == null || fault.startS() == null) {
      return "";
    }
    return errorsEndS >= trafficEndS
        ? "; NOT RECOVERED when the traffic ended"
        : "; recovered within "
            + Math.max(1, (int) Math.ceil(errorsEndS - fault.startS()))
            + " s of its start";
  }

  private static boolean overlapsOtherFault(FaultOutcome.Impact impact, List<FaultOutcome> faults) {
    return faults.stream()
            .flatMap(fault -> Stream.ofNullable(fault.impact()))
            .filter(other -> other.startS() < impact.endS() && impact.startS() < other.endS())
            .count()
        > 1;
  }

  private void appendGoodput(BenchReport report) {
    GoodputResult search = report.goodputSearch();
    if (search == null) {
      return;
    }
    if (report.getGoodputRps() == null) {
      appendRow("Goodput", "none: no rate was confirmed without a violation");
    } else if (search.latencyLimitsApplied()) {
      appendCapacity("Goodput", search.goodput());
    } else {
      appendRow(
          "Goodput",
          "%,.0f requests/s; no rate met the latency limits, so only the error limit applies",
          report.getGoodputRps());
    }
    if (report.getErrorLimitRps() != null) {
      appendCapacity("Error limit", search.errorLimit());
    }
    OverloadResult overload = search.overload();
    if (overload != null) {
      appendOverload(overload);
    }
  }

  private void appendCapacity(String label, GoodputResult.@Nullable Capacity capacity) {
    if (capacity != null) {
      appendRow(
          label,
          "%,.0f requests/s (rate factor %s)",
          capacity.getRate(),
          formatNumber(capacity.confirmation().rateFactor()));
      appendRow("  limited by", "%s", capacity.limitedBy());
    }
  }

  private void appendOverload(OverloadResult overload) {
    appendRow(
        "Cache drop",
        "at 70%% of the goodput, %s",
        overload.recoveryS() == null
            ? "no recovery within 30 s"
            : "within the limits again after " + overload.recoveryS() + " s");
    appendRow(
        "Overload",
        "%.0f%% of the goodput delivered at %s",
        100 * overload.deliveredShare(),
        overload.doubleLoad().formatLine().strip());
    appendSuccessShares(overload.doubleLoad(), overload.successShareByEndpoint());
    OverloadResult.ColdStart coldStart = overload.coldStart();
    if (coldStart != null) {
      appendRow(
          "Cold start",
          "at 70%% of the goodput, %s; correctness %s",
          coldStart.recoveryS() == null
              ? "fewer than 90% of requests succeeded after " + coldStart.figures().endS() + " s"
              : "90% of requests succeeded from second " + coldStart.recoveryS(),
          coldStart.verdict());
      appendSuccessShares(coldStart.figures(), coldStart.successShareByEndpoint());
    }
  }

  private void appendSuccessShares(PeriodReport figures, Map<String, Double> sharesByEndpoint) {
    sharesByEndpoint.entrySet().stream()
        .min(Map.Entry.comparingByValue())
        .ifPresent(
            lowest ->
                appendRow(
                    "  succeeded",
                    "%.1f%% in all; lowest endpoint: %s %.1f%%",
                    100 * (1 - figures.errorShare()),
                    lowest.getKey(),
                    100 * lowest.getValue()));
  }

  private void appendVerdict(BenchReport report) {
    CheckSummary check = report.check();
    appendRow(
        "Replies", "%,d received, %,d checked", check.repliesReceived(), check.repliesChecked());
    appendRow(
        "Violations",
        "%s",
        check.hasRun()
            ? check.violations().entrySet().stream()
                .map(entry -> entry.getKey() + " " + entry.getValue())
                .collect(Collectors.joining(", "))
            : "unknown until the check has run");
    appendRow("Staleness", "%s", check.describeStaleness());
    check.violationExamples().forEach(example -> appendRow("Example", "%s", example));
    check.undecidedExamples().forEach(example -> appendRow("Undecided", "%s", example));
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
    rows.add(new Row(label, String.format(Locale.ROOT, format, arguments)));
  }

  /** Returns the mode, the codec, and the balancer and the store unless they are the defaults. */
  static String describeMode(BenchReport report) {
    return report.mode()
        + (report.balancer() == null || Balancing.RANDOM.toString().equals(report.balancer())
            ? ""
            : " with " + report.balancer())
        + ", codec "
        + report.codec()
        + (StoreKind.BUILTIN.toString().equals(report.store()) ? "" : ", store " + report.store());
  }

  private static String formatHighest(Map<String, Double> values) {
    return values.entrySet().stream()
        .sorted(Map.Entry.<String, Double>comparingByValue().reversed())
        .limit(MAX_LISTED_PROCESS_COUNT)
        .map(
            entry ->
                String.format(
                    Locale.ROOT,
                    entry.getValue() < 100 ? "%s %.2f" : "%s %,.0f",
                    entry.getKey(),
                    entry.getValue()))
        .collect(Collectors.joining(", "));
  }

  private static String formatNumber(double number) {
    return BigDecimal.valueOf(number)
        .round(new MathContext(4))
        .stripTrailingZeros()
        .toPlainString();
  }
}
