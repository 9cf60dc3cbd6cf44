package dev.pulsecache.dashboard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ScrapeTest {
  private static final Figure HITS = new Figure("a.GET /{id}", "call_hits_total", true);

  @Test
  void computesRateAcrossCounterReset() {
    assertThat(createScrape(2, "1100.0").computeRates(createScrape(0, "1.0E3")))
        .isEqualTo(Map.of(HITS, 50.0));
    assertThat(createScrape(4, "10.0").computeRates(createScrape(2, "1100.0")))
        .isEqualTo(Map.of(HITS, 5.0));
  }

  private static Scrape createScrape(long timeS, String value) {
    String text =
        "# TYPE pulse_call_hits_total counter\npulse_call_hits_total{endpoint=\"a.GET /{id}\"} "
            + value
            + "\n";
    return new Scrape(timeS * 1_000_000_000, Scrape.parseSamples(text, new HashMap<>()), List.of());
  }
}
