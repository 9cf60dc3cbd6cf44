package dev.pulsecache.runtime.call;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LinkCongestionTest {
  private static final long MILLISECOND_NS = 1_000_000;

  private final LinkCongestion congestion = new LinkCongestion();

  @Test
  void congestionLastsWhileRoundTripsGrow() {
    assertThat(recordPings(2, 150, 300)).isFalse();
    assertThat(recordPings(500)).isTrue();
    assertThat(recordPings(450)).isFalse();
    assertThat(congestion.needsPing()).isFalse();
  }

  @Test
  void constantLongRoundTripIsNotCongestion() {
    assertThat(recordPings(2, 200, 210, 220, 205)).isFalse();
  }

  /** Returns whether the link is congested afterwards. */
  private boolean recordPings(long... roundTripsMs) {
    for (long roundTripMs : roundTripsMs) {
      congestion.recordPing(roundTripMs * MILLISECOND_NS);
    }
    return congestion.isCongested();
  }
}
