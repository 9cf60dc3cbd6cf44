package dev.pulsecache.bench.report;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Plots read latency against load, from the probes of goodput searches. */
public final class LoadPlot {
  private LoadPlot() {}

  /** Draws one pair of lines per mode. A report without a search contributes its scored period. */
  public static String renderSvg(List<BenchReport> reports) {
    Map<String, List<PeriodReport>> periodsByMode = new LinkedHashMap<>();
    for (BenchReport report : reports) {
      GoodputResult search = report.goodputSearch();
      periodsByMode
          .computeIfAbsent(TextReport.describeMode(report), _ -> new ArrayList<>())
          .addAll(
              search == null
                  ? List.of(report.scored())
                  : search.probes().stream().map(GoodputResult.Probe::figures).toList());
    }
    String workloads =
        reports.stream()
            .map(report -> report.workload() + " on " + report.serverCores() + " cores")
            .distinct()
            .collect(Collectors.joining(", "));
    var chart =
        new SvgChart("Read latency (ms): " + workloads, "offered requests per second", true, 360);
    int colorIndex = 0;
    for (var mode : periodsByMode.entrySet()) {
      String color = SvgChart.COLORS.get(colorIndex++ % SvgChart.COLORS.size());
      chart.addSeries(
          mode.getKey() + " p99",
          color,
          SvgChart.LineStyle.SOLID,
          streamPoints(mode.getValue(), PeriodReport::readP99Ms));
      chart.addSeries(
          mode.getKey() + " p50",
          color,
          SvgChart.LineStyle.DASHED,
          streamPoints(mode.getValue(), PeriodReport::readP50Ms));
    }
    return chart.renderSvg();
  }

  private static Stream<SvgChart.Point> streamPoints(
      List<PeriodReport> periods, ToDoubleFunction<PeriodReport> latency) {
    return periods.stream()
        .sorted(Comparator.comparingDouble(PeriodReport::offeredRps))
        .map(period -> new SvgChart.Point(period.offeredRps(), latency.applyAsDouble(period)));
  }
}
