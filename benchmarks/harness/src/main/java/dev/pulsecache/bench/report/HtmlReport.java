package dev.pulsecache.bench.report;

import static dev.pulsecache.bench.report.SvgChart.LineStyle.DASHED;
import static dev.pulsecache.bench.report.SvgChart.LineStyle.SOLID;

import dev.pulsecache.bench.fault.FaultOutcome;
import java.util.Objects;
import java.util.function.ToDoubleFunction;

/** Formats a report as one page that needs no script and no other file. */
public final class HtmlReport {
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
          pre { padding: 1em; background: #f5f6f7; line-height: 1.5; overflow-x: auto }
        </style>
        <h1>%1$s: correctness %2$s</h1>
        <pre>%3$s</pre>
        <p>Each point covers the requests that were due in one second; a line has a gap where none of them succeeded. Shaded intervals are faults;
        their tooltips name the processes.</p>
        %4$s</html>
        """
        .formatted(
            SvgChart.escapeText(report.workload() + ", mode " + TextReport.describeMode(report)),
            report.getVerdict().getName(),
            SvgChart.escapeText(TextReport.formatReport(report, Integer.MAX_VALUE)),
            charts);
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
    return chart.renderSvg();
  }
}
