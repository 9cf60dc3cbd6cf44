package dev.pulsecache.protocol.manager;

import static dev.pulsecache.protocol.manager.TestChain.createKey;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.LeaseSettings;
import dev.pulsecache.protocol.ManualClock;
import dev.pulsecache.protocol.Status;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** R9, R20: an instance renews height 0 on time, while the deadline of its results stands still. */
class LaggingGrantorTest {
  private static final long LEASE_NS = LeaseSettings.DEFAULT.leaseDurationNs();

  private final ManualClock clock = new ManualClock();
  private final CacheManager holder =
      new CacheManager(clock, LeaseSettings.DEFAULT, TestChain.LARGE, 0);
  private final HolderLink link = holder.openHolderLink(new TestChain.Pipe(), "grantor", null);
  private long resultDeadlineNs;
  private CachedResponse dependent;

  private enum Renewal {
    NONE,
    HEIGHT_0,
    ALL_HEIGHTS
  }

  @BeforeEach
  void saveDependent() {
    holder.setZoneSource(() -> "zone-0");
    link.requestLease();
    advanceMs(100, Renewal.ALL_HEIGHTS);
    ReadSet readSet = holder.newReadSet();
    readSet.add(
        link.install(
            createKey("entry"),
            0,
            new Frame.SavedResponse(
                0, Status.OK, new byte[1], 1, 1, null, AggregateGrants.NO_IDS, 1)));
    dependent = (CachedResponse) holder.save(createKey("page"), Status.OK, new byte[1], readSet);
  }

  @Test
  void resumedInstanceRejoinsOnlyWhenItHasCaughtUp() {
    link.receive(new Frame.Zone("zone-0"));
    advanceMs(5000, Renewal.NONE);
    advanceMs(3000, Renewal.HEIGHT_0);
    assertThat(canUnrelatedResultsHit()).isTrue();
    advanceMs(1000, Renewal.ALL_HEIGHTS);
    assertThat(dependent.isServable(clock)).isTrue();
  }

  @Test
  void instanceOfAnotherZoneStopsUnrelatedHitsOnlyBriefly() {
    link.receive(new Frame.Zone("zone-1"));
    advanceMs(1300, Renewal.HEIGHT_0);
    for (int step = 0; step < 30; step++) {
      advanceMs(100, Renewal.HEIGHT_0);
      assertThat(canUnrelatedResultsHit()).isTrue();
    }
    assertThat(dependent.isServable(clock)).isFalse();
    advanceMs(1000, Renewal.ALL_HEIGHTS);
    assertThat(dependent.isServable(clock)).isTrue();
  }

  @Test
  void instanceOfTheSameZoneIsAwaited() {
    link.receive(new Frame.Zone("zone-0"));
    advanceMs(1500, Renewal.HEIGHT_0);
    assertThat(link.isLate()).isFalse();
    assertThat(dependent.isActive()).isTrue();
  }

  private boolean canUnrelatedResultsHit() {
    return holder.leaseLimits.getNs(dependent.height) > clock.nowNs;
  }

  private void advanceMs(int durationMs, Renewal renewal) {
    for (long endNs = clock.nowNs + durationMs * 1_000_000L; clock.nowNs < endNs; ) {
      clock.nowNs += Manager.TICK_INTERVAL_NS;
      long deadlineNs = clock.nowNs + LEASE_NS;
      if (renewal == Renewal.ALL_HEIGHTS) {
        resultDeadlineNs = deadlineNs;
      }
      if (renewal != Renewal.NONE) {
        link.receive(
            new Frame.Lease(
                LEASE_NS, 0b11, new long[] {deadlineNs, resultDeadlineNs}, new long[2], null));
      }
      holder.tick();
      while (holder.runPendingWork()) {}
    }
  }
}
