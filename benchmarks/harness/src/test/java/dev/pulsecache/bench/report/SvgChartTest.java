package dev.pulsecache.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SvgChartTest {
  @Test
  void drawsNoLatencyWhereNothingSucceeded() {
    var chart = new SvgChart("latency", "time", true, 100);
    chart.addSeries(
        "p99",
        "red",
        SvgChart.LineStyle.SOLID,
        IntStream.range(0, 5).mapToObj(second -> new SvgChart.Point(second, second == 2 ? 0 : 5)));

    assertThat(chart.renderSvg()).containsPattern("<path d='(M[\\d. ]+L[\\d. ]+){2}'/>");
  }
}
