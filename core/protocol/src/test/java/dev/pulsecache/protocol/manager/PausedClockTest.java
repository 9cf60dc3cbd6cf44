package dev.pulsecache.protocol.manager;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.ManualClock;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A holder that is paused, as in a virtual machine, while a write completes. */
class PausedClockTest {
  private static final CallKey PRICE = TestChain.createKey("price");

  private final TestChain chain = new TestChain(TestChain.LARGE);
  private final ManualClock guestClock = new ManualClock();
  private final CacheManager guest =
      new CacheManager(guestClock, TestChain.SETTINGS, TestChain.LARGE, 1L << 32);

  @BeforeEach
  void writeWhileTheGuestIsPaused() {
    TestChain.Connection link = chain.new Connection(guest, chain.origin);
    chain.origin.read(
        link.upstream, TestChain.createRequest(PRICE), PRICE.getArgument(), () -> new byte[1]);
    chain.runUntilIdle();
    link.receiveResponse(PRICE);
    while (guest.runPendingWork()) {}
    assertThat(guest.findEntry(PRICE)).isNotNull();

    link.setPaused(true);
    var isReady = chain.beginWrite("price");
    chain.advanceMs(5000);
    assertThat(isReady).isTrue();
  }

  @Test
  void servesNoEntryAfterAPauseThatItsClockCounts() {
    guestClock.nowNs += 5_000_000_000L;

    assertThat(guest.findEntry(PRICE)).isNull();
  }

  @Test
  @ExpectedToFail(
      value = "A pause that the guest's clock does not count extends its leases",
      withExceptions = AssertionError.class)
  void servesNoEntryAfterAPauseThatItsClockOmits() {
    assertThat(guest.findEntry(PRICE)).isNull();
  }

  /**
   * No clock or message shows such a pause, so only the rest of the lease bounds the stale hits.
   */
  @Test
  void servesNoEntryOneLeaseAfterAPauseThatItsClockOmits() {
    guestClock.nowNs += TestChain.SETTINGS.leaseDurationNs();

    assertThat(guest.findEntry(PRICE)).isNull();
  }
}
