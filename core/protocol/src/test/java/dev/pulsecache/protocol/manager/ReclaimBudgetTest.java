package dev.pulsecache.protocol.manager;

import static dev.pulsecache.protocol.manager.TestChain.createKey;
import static dev.pulsecache.protocol.manager.TestChain.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.ManualClock;
import dev.pulsecache.protocol.MemoryLimits;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Keys that fit a leader's budget before a failure are all reclaimed after it (R17). */
class ReclaimBudgetTest {
  private static final List<CallKey> KEYS =
      IntStream.range(1000, 2000).mapToObj(index -> createKey("row" + index)).toList();

  private final ScriptedLog log = new ScriptedLog();
  private final OriginManager origin =
      new OriginManager(new ManualClock(), TestChain.SETTINGS, new MemoryLimits(0, 350_000), log);
  private final TestChain.Pipe toHolders = new TestChain.Pipe();

  @Test
  void keyOfSeveralHoldersCountsOnce() {
    for (int linkId = 0; linkId < 3; linkId++) {
      assertAllReclaimed(openLink(linkId));
    }
  }

  @Test
  void barrierInvalidatesTheReclaimedGrantsOfEveryHolder() {
    assertAllReclaimed(openLink(0));
    assertAllReclaimed(openLink(1));

    origin.beginWrite(KEYS.stream().map(CallKey::getArgument).toList(), () -> {});

    assertThat(origin.getStats().invalidatedGrantCount()).isEqualTo(2L * KEYS.size());
  }

  @Test
  void keyThatIsStillGrantedOnTheOldLinkCountsOnce() {
    GrantorLink oldLink = openLink(0);
    for (CallKey key : KEYS) {
      origin.read(oldLink, createRequest(key), key.getArgument(), () -> new byte[0]);
      origin.runPendingWork();
    }
    oldLink.onClosed();

    assertAllReclaimed(openLink(1));
  }

  @Test
  void barrierWaitsForAGrantWhoseResultDoesNotFit() {
    GrantorLink link = openLink(0);
    List<CallKey> keys = IntStream.range(0, 6000).mapToObj(row -> createKey("row" + row)).toList();
    origin.reclaim(link, new Frame.Reclaim(log.state.getPosition(), keys), _ -> true);
    while (origin.runPendingWork()) {}
    long[] grantIds = ((Frame.Reclaimed) toHolders.frames.getLast()).grantIds();
    assertThat(grantIds).doesNotContain(Frame.Reclaimed.REFUSED);

    var isReady = new AtomicBoolean();
    origin.beginWrite(keys.stream().map(CallKey::getArgument).toList(), () -> isReady.set(true));
    assertThat(origin.getStats().dependencyBytes()).isLessThanOrEqualTo(350_000);
    link.receive(new Frame.Release(Arrays.copyOf(grantIds, grantIds.length - 1)));
    while (origin.runPendingWork()) {}
    assertThat(isReady).isFalse();

    link.receive(new Frame.Release(grantIds));
    while (origin.runPendingWork()) {}
    assertThat(isReady).isTrue();
    TableInvariants.checkTables(origin);
  }

  private GrantorLink openLink(long linkId) {
    GrantorLink link = origin.openGrantorLink(toHolders, "holder");
    link.receive(new Frame.Identify(linkId));
    link.receive(new Frame.ClockSample(0));
    return link;
  }

  private void assertAllReclaimed(GrantorLink link) {
    toHolders.frames.clear();
    origin.reclaim(link, new Frame.Reclaim(log.state.getPosition(), KEYS), _ -> true);
    while (toHolders.frames.stream().noneMatch(Frame.Reclaimed.class::isInstance)) {
      origin.runPendingWork(1);
    }
    toHolders.frames.removeIf(Frame.Lease.class::isInstance);

    assertThat(((Frame.Reclaimed) toHolders.frames.getLast()).grantIds())
        .doesNotContain(Frame.Reclaimed.REFUSED);
    TableInvariants.checkTables(origin);
  }
}
