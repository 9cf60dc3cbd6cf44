package dev.pulsecache.protocol.manager;

import static dev.pulsecache.protocol.manager.TestChain.createKey;
import static dev.pulsecache.protocol.manager.TestChain.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.LeaseSettings;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Writes stop waiting for the holders of a slow or silent zone (R21). */
class SlowZoneTest {
  private static final int HOLDERS_PER_ZONE = 4;
  private static final int ROW_COUNT = 100;
  private static final int SLOW_DELAY_MS = 340;
  private static final int SILENT_DELAY_MS = 1_000_000;
  private static final int TICK_MS = 20;

  private final TestChain chain = new TestChain(LeaseSettings.DEFAULT, TestChain.LARGE);
  private final List<DelayedHolder> holders = new ArrayList<>();
  private int nextRow;

  private record SentFrame(long sentNs, Frame frame) {}

  /** A holder whose frames reach the origin after {@link #delayMs}. Its callers never leave. */
  private final class DelayedHolder {
    final CacheManager manager =
        new CacheManager(
            chain.clock, LeaseSettings.DEFAULT, TestChain.LARGE, 1000L * holders.size() + 1000);
    final TestChain.Connection connection = chain.new Connection(manager, chain.origin);
    final Queue<SentFrame> sentFrames = new ArrayDeque<>();
    final CachedResponse unwrittenEntry;
    int delayMs;

    DelayedHolder(String zoneName) {
      manager.setZoneSource(() -> zoneName);
      manager.setIdleTimeout(Long.MAX_VALUE);
      unwrittenEntry = (CachedResponse) readRow("never written");
      for (int row = 0; row < ROW_COUNT; row++) {
        readRow("row-" + row);
      }
      connection.toGrantor.isPaused = true;
    }

    Outcome readRow(String row) {
      CallKey key = createKey(row);
      connection.downstream.prepareRead();
      chain.origin.read(
          connection.upstream, createRequest(key), key.getArgument(), () -> new byte[1]);
      chain.origin.runPendingWork();
      return connection.receiveResponse(key);
    }

    void tick() {
      manager.tick();
      manager.runPendingWork();
      for (Frame frame; (frame = connection.toGrantor.frames.poll()) != null; ) {
        sentFrames.add(
            new SentFrame(
                chain.clock.nowNs,
                frame instanceof Frame.HolderPong ? new Frame.HolderPong(true) : frame));
      }
      while (!sentFrames.isEmpty()
          && sentFrames.element().sentNs + delayMs * 1_000_000L <= chain.clock.nowNs) {
        connection.upstream.receive(sentFrames.remove().frame);
      }
    }

    boolean servesHits() {
      return unwrittenEntry.isServable(chain.clock);
    }
  }

  @BeforeEach
  void createZones() {
    for (int index = 0; index < 3 * HOLDERS_PER_ZONE; index++) {
      holders.add(new DelayedHolder("zone-" + index / HOLDERS_PER_ZONE));
    }
    writeForMs(1000);
  }

  @Test
  void slowZoneDelaysWritesForOneLeaseAndKeepsItsEntries() {
    setDelay(0, HOLDERS_PER_ZONE, SLOW_DELAY_MS);
    writeForMs(2200);
    assertThat(measureWriteMs()).isLessThanOrEqualTo(2 * TICK_MS);
    assertThat(holders.subList(0, HOLDERS_PER_ZONE)).noneMatch(DelayedHolder::servesHits);
    assertThat(holders.subList(HOLDERS_PER_ZONE, holders.size()))
        .allMatch(DelayedHolder::servesHits);

    setDelay(0, HOLDERS_PER_ZONE, 0);
    writeForMs(2000);
    assertThat(holders).allMatch(DelayedHolder::servesHits);
  }

  @Test
  void fastAnswerOfOneHolderRestoresTheLeasesOfItsWholeZone() {
    setDelay(0, HOLDERS_PER_ZONE, SLOW_DELAY_MS);
    writeForMs(2200);
    List<DelayedHolder> slowHolders = List.copyOf(holders.subList(0, HOLDERS_PER_ZONE));
    // The next frame of each holder is then several ticks away.
    for (int tick = 0;
        !slowHolders.stream().allMatch(holder -> holder.sentFrames.isEmpty());
        tick++) {
      assertThat(tick).isLessThan(500);
      advanceTick();
    }
    assertThat(slowHolders).noneMatch(DelayedHolder::servesHits);
    setDelay(0, HOLDERS_PER_ZONE, 0);

    slowHolders.getFirst().connection.upstream.monitor.sendPing(chain.clock.nowNs);
    for (int elapsedMs = 0; elapsedMs < 200; elapsedMs += TICK_MS) {
      advanceTick();
    }

    assertThat(slowHolders).allMatch(DelayedHolder::servesHits);
  }

  @Test
  void slowHostKeepsTheLeasesOfItsZone() {
    setDelay(0, HOLDERS_PER_ZONE - 1, SLOW_DELAY_MS);
    writeForMs(4000);
    assertThat(holders).allMatch(DelayedHolder::servesHits);
  }

  @Test
  void slowZoneKeepsItsLeasesWhileAnotherIsSilent() {
    setDelay(0, HOLDERS_PER_ZONE, SILENT_DELAY_MS);
    writeForMs(6000);
    setDelay(HOLDERS_PER_ZONE, 2 * HOLDERS_PER_ZONE, SLOW_DELAY_MS);
    writeForMs(4000);
    assertThat(holders.subList(HOLDERS_PER_ZONE, holders.size()))
        .allMatch(DelayedHolder::servesHits);
  }

  @Test
  void writeDoesNotProbeASilentHolder() {
    setDelay(0, 1, SILENT_DELAY_MS);
    writeForMs(3000);
    assertThat(measureWriteMs()).isLessThanOrEqualTo(2 * TICK_MS);
  }

  private void setDelay(int startIndex, int endIndex, int delayMs) {
    holders.subList(startIndex, endIndex).forEach(holder -> holder.delayMs = delayMs);
  }

  private void writeForMs(int durationMs) {
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += TICK_MS) {
      if (elapsedMs % 200 == 0) {
        beginWrite();
      }
      advanceTick();
    }
  }

  private int measureWriteMs() {
    int elapsedMs = 0;
    for (AtomicBoolean isReady = beginWrite(); !isReady.get(); elapsedMs += TICK_MS) {
      advanceTick();
    }
    return elapsedMs;
  }

  private AtomicBoolean beginWrite() {
    var isReady = new AtomicBoolean();
    chain.origin.beginWrite(
        List.of(createKey("row-" + nextRow++).getArgument()),
        _ -> () -> new byte[2],
        () -> isReady.set(true));
    chain.runUntilIdle();
    return isReady;
  }

  private void advanceTick() {
    chain.advanceMs(TICK_MS);
    holders.forEach(DelayedHolder::tick);
    chain.runUntilIdle();
  }
}
