package dev.pulsecache.protocol.manager;

import static dev.pulsecache.protocol.manager.TestChain.createKey;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.ManualClock;
import dev.pulsecache.protocol.MemoryLimits;
import dev.pulsecache.protocol.Status;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Orders of events around guards (R15) that random schedules rarely produce. */
class GuardRaceTest {
  private final ManualClock clock = new ManualClock();
  private final CacheManager manager =
      new CacheManager(clock, TestChain.SETTINGS, TestChain.LARGE, 0);
  private final ScriptedLink callee = new ScriptedLink(manager);

  @Test
  void entryLapsesWithItsGuard() {
    callee.receiveLease(2000, 1500, 2000);
    callee.link.receive(new Frame.Guard(1, 1));
    callee.installEntry("page", 2, 2, "value", 1);
    assertThat(manager.findEntry(createKey("page"))).isNotNull();

    clock.nowNs += 1_500_000_000;

    assertThat(manager.findEntry(createKey("page"))).isNull();
  }

  @Test
  void guardsOfGuardedEntriesStayWithinEveryBudget() {
    int maxGuardCount = 0;
    for (int budgetBytes = 5000; budgetBytes < 8000; budgetBytes += 10) {
      var holder =
          new CacheManager(clock, TestChain.SETTINGS, new MemoryLimits(1000, budgetBytes), 0);
      holder.setGuardThreshold(2);
      var grantor = new ScriptedLink(holder);
      grantor.receiveLease(2000, 2000, 2000);
      ReadSet readSet = holder.newReadSet();
      for (long id = 0; id < 20; id += 5) {
        long[] guardIds = {id + 1, id + 2, id + 3, id + 4};
        for (long guardId : guardIds) {
          grantor.link.receive(new Frame.Guard(guardId, 1));
        }
        readSet.add(grantor.installEntry("price" + id, id, 2, "value", guardIds));
      }
      // Only the prices become hot, so each new guard needs five edges.
      for (String name : List.of("first", "second")) {
        ReadSet prices = holder.newReadSet();
        readSet.entries.forEach(prices::add);
        prices.entries.removeIf(entry -> AggregateGrants.isGuard(entry.endpoint));
        holder.save(createKey(name), Status.OK, new byte[1], prices);
      }

      if (holder.save(createKey("page"), Status.OK, new byte[1], readSet)
          instanceof CachedResponse result) {
        maxGuardCount = Math.max(maxGuardCount, result.guards.length);
      }

      assertThat(holder.getStats().dependencyBytes()).isLessThanOrEqualTo(budgetBytes);
    }
    assertThat(maxGuardCount).isEqualTo(AggregateGrants.MAX_PER_RESULT);
  }

  @Test
  void responseWhoseGuardWasRemovedIsNotInstalled() {
    callee.receiveLease(2000, 2000);
    callee.link.receive(new Frame.Guard(1, 1));
    manager.clear(_ -> true, () -> {});
    manager.runPendingWork();

    assertThat(callee.installEntry("page", 2, 1, "value", 1)).isInstanceOf(Outcome.Unsaved.class);
  }

  @Test
  void neitherGuardNorGuardedResultIsRerun() {
    List<Rerun> reruns = new ArrayList<>();
    manager.setRerunExecutor(reruns::add);
    manager.setGuardThreshold(1);
    callee.receiveLease(2000);
    Outcome hotEntry = callee.installEntry("hot", 1, 0, "value");
    saveResult("plain", hotEntry);
    saveResult("guarded", hotEntry, callee.installEntry("cold", 2, 0, "value"));

    callee.link.receive(new Frame.Probe(2, Status.OK, new byte[1]));
    callee.link.receive(new Frame.Probe(1, Status.OK, new byte[1]));
    manager.runPendingWork();

    assertThat(reruns).map(Rerun::getKey).containsExactly(createKey("plain"));
  }

  private void saveResult(String name, Outcome... inputs) {
    ReadSet readSet = manager.newReadSet();
    List.of(inputs).forEach(readSet::add);
    assertThat(manager.save(createKey(name), Status.OK, new byte[1], readSet))
        .isInstanceOf(CachedResponse.class);
  }
}
