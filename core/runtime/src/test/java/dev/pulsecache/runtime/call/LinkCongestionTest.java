package dev.pulsecache.runtime.call;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LinkCongestionTest {
  private static final long MILLISECOND_NS = 1_000_000;

  private final LinkCongestion congestion = new LinkCongestion();

  @Test
  void congestionLastsFromTheSecondSlowPingToTheNextFastOne() {
    assertThat(recordPings(2, 500)).isFalse();
    assertThat(recordPings(150)).isTrue();
    assertThat(recordPings(50)).isFalse();
    assertThat(congestion.needsPing()).isFalse();
  }

  @Test
  void constantLongRoundTripIsNotCongestion() {
    assertThat(recordPings(200, 210, 220)).isFalse();
  }

  /** Returns whether the link is congested afterwards. */
  private boolean recordPings(long... roundTripsMs) {
    for (long roundTripMs : roundTripsMs) {
      congestion.recordPing(roundTripMs * MILLISECOND_NS);
    }
    return congestion.isCongested();
  }
}
