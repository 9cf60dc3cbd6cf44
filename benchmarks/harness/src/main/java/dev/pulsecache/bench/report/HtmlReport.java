package dev.pulsecache.bench.report;

import static dev.pulsecache.bench.report.SvgChart.LineStyle.DASHED;
import static dev.pulsecache.bench.report.SvgChart.LineStyle.SOLID;

import dev.pulsecache.bench.fault.FaultOutcome;
import java.util.Objects;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/** Formats a report as one page that needs no script and no other file. */
public final class HtmlReport {
  private static final int NARROW_CHART_WIDTH = 380;

  private record Line(
      String name,
      int colorIndex,
      SvgChart.LineStyle style,
      ToDoubleFunction<PeriodReport> figure) {}

  private HtmlReport() {}

  public static String formatReport(BenchReport report) {
    String charts =
        renderTimeline(
                report,
                "Latency (ms)",
                true,
                new Line("write p99", 1, SOLID, PeriodReport::writeP99Ms),
                new Line("write p50", 1, DASHED, PeriodReport::writeP50Ms),
                new Line("read p99", 0, SOLID, PeriodReport::readP99Ms),
                new Line("read p50", 0, DASHED, PeriodReport::readP50Ms))
            + renderTimeline(
                report,
                "Requests per second",
                false,
                new Line("offered", 0, DASHED, PeriodReport::offeredRps),
                new Line("succeeded", 2, SOLID, PeriodReport::achievedRps),
                new Line("failed", 1, SOLID, second -> second.offeredRps() * second.errorShare()))
            + renderTimeline(
                report,
                "Handler runs per successful request",
                true,
                new Line(
                    "all services",
                    0,
                    SOLID,
                    second -> second.achievedRps() == 0 ? 0 : second.handlerRunsPerRequest()))
            + renderTimeline(
                report,
                "Server CPU (cores)",
                false,
                new Line("all processes", 0, SOLID, PeriodReport::serverCpuCores))
            + renderTimeline(
                report,
                "Longest collector pause (ms)",
                false,
                new Line("any process", 0, SOLID, PeriodReport::maxCollectorPauseMs));
    return """
        <!doctype html>
        <html lang="en">
        <meta charset="utf-8">
        <meta name="viewport" content="width=device-width">
        <title>%1$s</title>
        <style>
          body { max-width: 1100px; margin: 2em auto; padding: 0 1em; font-family: sans-serif; color: #222 }
          h1 { font-size: 1.5em; overflow-wrap: anywhere }
          dl { display: grid; grid-template-columns: 8em minmax(0, 1fr); gap: .3em; padding: 1em; background: #f5f6f7 }
          dt { font-weight: bold; white-space: pre }
          dd { margin: 0; white-space: pre-wrap; overflow-wrap: anywhere }
          .narrow { display: none }
          @media (max-width: 700px) {
            dl, .narrow { display: block }
            dd { margin-bottom: .6em }
            .wide { display: none }
          }
        </style>
        <h1>%1$s: correctness %2$s</h1>
        <p><strong>%5$s</strong></p>
        <dl>%3$s</dl>
        <p>Each point covers the requests that were due in one second; a line has a gap where none of them succeeded. Shaded intervals are the
        faults listed above.</p>
        %4$s</html>
        """
        .formatted(
            SvgChart.escapeText(report.workload() + ", mode " + TextReport.describeMode(report)),
            report.getVerdict().getName(),
            TextReport.listRows(report, Integer.MAX_VALUE).stream()
                .map(
                    row ->
                        "<dt>%s<dd>%s\n"
                            .formatted(
                                SvgChart.escapeText(row.label()), SvgChart.escapeText(row.text())))
                .collect(Collectors.joining()),
            charts,
            report.check().describeStaleness());
  }

  private static String renderTimeline(
      BenchReport report, String title, boolean isLogarithmic, Line... lines) {
    var chart = new SvgChart(title, "time (s)", isLogarithmic, 110 + 40 * lines.length);
    for (Line line : lines) {
      chart.addSeries(
          line.name,
          SvgChart.COLORS.get(line.colorIndex),
          line.style,
          report.timeline().stream()
              .map(
                  second ->
                      new SvgChart.Point(
                          second.startS() + 0.5, line.figure.applyAsDouble(second))));
    }
    for (FaultOutcome fault : report.faults()) {
      Double startS = fault.startS();
      if (fault.injected() && startS != null) {
        chart.addInterval(
            startS,
            Objects.requireNonNullElse(fault.endS(), Double.MAX_VALUE),
            fault.describeAction(),
            fault.describeFault());
      }
    }
    return "<div class=wide>%s</div><div class=narrow>%s</div>"
        .formatted(chart.renderSvg(), chart.renderSvg(NARROW_CHART_WIDTH));
  }
}
