package dev.pulsecache.runtime.call;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ZoneHealthTest {
  private static final long SLOW_ROUND_TRIP_NS = 150_000_000;

  @ParameterizedTest
  @CsvSource({"own, false", "second, true"})
  void callerAvoidsASlowZoneUnlessItIsItsOwn(String slowZone, boolean isExpectedImpaired) {
    var health = new ZoneHealth(Set.of(), "own"::equals);

    for (long nowNs = 0; nowNs < 2_000_000_000L; nowNs += SLOW_ROUND_TRIP_NS) {
      for (String zone : List.of("own", "second", "third")) {
        long roundTripNs = zone.equals(slowZone) ? SLOW_ROUND_TRIP_NS : 0;
        health.getZone(zone).domain.recordRoundTrip("process-" + nowNs, roundTripNs, nowNs);
      }
      health.tick(nowNs);
    }

    assertThat(health.isImpaired(slowZone)).isEqualTo(isExpectedImpaired);
  }
}
