package dev.pulsecache.protocol.manager;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.LeaseSettings;
import dev.pulsecache.protocol.ManualClock;
import dev.pulsecache.protocol.StorePosition;
import dev.pulsecache.protocol.origin.OriginRecord;
import dev.pulsecache.protocol.origin.UnloggedBarriers;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The leader's side of R25. Without an extension, its write would wait for 500 ms. */
class ExtensionBarrierTest {
  private static final StorePosition POSITION = new StorePosition(1, 0);
  private static final long LINK_ID = 7;
  private static final long OTHER_LINK_ID = 8;

  private final ManualClock clock = new ManualClock();
  private final ScriptedLog log = new ScriptedLog();
  private final TestChain.Pipe toHolder = new TestChain.Pipe();
  private OriginManager origin;
  private GrantorLink holder;
  private boolean isWriteReady;

  private void startTerm() {
    long[] linkIds = {LINK_ID, OTHER_LINK_ID};
    log.state.applyRecord(
        new OriginRecord(POSITION, 0, MILLISECONDS.toNanos(1100), linkIds, new long[0]));
    log.termId = 2;
    log.predecessorSilenceNs = MILLISECONDS.toNanos(600);
    origin = new OriginManager(clock, LeaseSettings.DEFAULT, TestChain.LARGE, log);
    holder = origin.openGrantorLink(toHolder, "holder");
    holder.receive(new Frame.Identify(100));
    holder.receive(new Frame.ClockSample(clock.nowNs));
    origin.beginWrite(List.of(new byte[1]), () -> isWriteReady = true);
  }

  @Test
  void writeWaitsUntilTheExtensionHasPassed() {
    startTerm();
    assertThat(requestExtension(LINK_ID, POSITION))
        .isEqualTo(new Frame.Extended(true, log.predecessorSilenceNs));

    advanceMs(1100);
    assertThat(isWriteReady).isFalse();
    assertThat(log.state.exportRecord().addedLinkIds()).contains(LINK_ID);

    advanceMs(20);
    assertThat(isWriteReady).isTrue();
    assertThat(requestExtension(LINK_ID, POSITION).isGranted()).isFalse();
  }

  @Test
  void retirementEndsTheExtension() {
    startTerm();
    requestExtension(LINK_ID, POSITION);
    advanceMs(700);
    assertThat(requestExtension(OTHER_LINK_ID, POSITION).isGranted()).isTrue();

    holder.receive(new Frame.Retire(new long[] {LINK_ID, OTHER_LINK_ID}));
    advanceMs(20);

    assertThat(isWriteReady).isTrue();
  }

  @Test
  void holderThatNeverFinishesDelaysWritesForABoundedTime() {
    startTerm();

    for (int elapsedMs = 0; elapsedMs <= 2500; elapsedMs += 100) {
      requestExtension(LINK_ID, POSITION);
      advanceMs(100);
      assertThat(isWriteReady && elapsedMs < 2000).isFalse();
    }

    assertThat(isWriteReady).isTrue();
  }

  @Test
  void unregisteredLinkAndUnknownPositionAreRefused() {
    startTerm();

    assertThat(requestExtension(9, POSITION).isGranted()).isFalse();
    assertThat(requestExtension(LINK_ID, new StorePosition(1, 1)).isGranted()).isFalse();
  }

  @Test
  void leaderWithOtherInitialValuesRefuses() {
    log.valueVersion = 1;
    startTerm();

    assertThat(requestExtension(LINK_ID, POSITION).isGranted()).isFalse();
  }

  @Test
  void leaderWithInheritedBarriersRefuses() {
    startTerm();
    origin.setUnloggedBarriers(
        new UnloggedBarriers() {
          @Override
          public boolean hasInheritedBarriers() {
            return true;
          }
        });

    assertThat(requestExtension(LINK_ID, POSITION).isGranted()).isFalse();
  }

  private Frame.Extended requestExtension(long linkId, StorePosition position) {
    holder.receive(new Frame.Extend(linkId, position));
    return (Frame.Extended) toHolder.frames.getLast();
  }

  private void advanceMs(int durationMs) {
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 20) {
      clock.nowNs += Manager.TICK_INTERVAL_NS;
      holder.receive(new Frame.ClockSample(clock.nowNs));
      origin.tick();
      origin.runPendingWork();
    }
  }
}
