package dev.pulsecache.dashboard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ScrapeTest {
  private static final MetricSeries HITS =
      new MetricSeries("call_hits_total", Map.of("endpoint", "a.GET /{id}"));

  @Test
  void computesRateAcrossCounterReset() {
    assertThat(createScrape(0, "1.0E3").getValueOrRate(HITS, null)).isZero();
    assertThat(createScrape(2, "1100.0").getValueOrRate(HITS, createScrape(0, "1.0E3")))
        .isEqualTo(50);
    assertThat(createScrape(4, "10.0").getValueOrRate(HITS, createScrape(2, "1100.0")))
        .isEqualTo(5);
  }

  private static Scrape createScrape(long timeS, String value) {
    String text =
        "# TYPE pulse_call_hits_total counter\npulse_call_hits_total{endpoint=\"a.GET /{id}\"} "
            + value
            + "\n";
    return new Scrape(timeS * 1_000_000_000, MetricSeries.parseSamples(text), List.of());
  }
}
