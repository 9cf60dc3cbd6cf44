package dev.pulsecache.protocol.manager;

import static dev.pulsecache.protocol.manager.TestChain.createKey;
import static org.assertj.core.api.Assertions.assertThat;
import static org.jetbrains.lincheck.datastructures.ManagedStrategyGuaranteeKt.forClasses;

import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.ManualClock;
import dev.pulsecache.protocol.MemoryLimits;
import dev.pulsecache.protocol.Status;
import java.lang.reflect.Method;
import java.util.List;
import org.jetbrains.kotlinx.lincheck.Actor;
import org.jetbrains.kotlinx.lincheck.execution.ExecutionScenario;
import org.jetbrains.lincheck.datastructures.ModelCheckingOptions;
import org.junit.jupiter.api.Test;

/**
 * Explores the interleavings of a lock-free hit (R8) with the manager's thread, using Lincheck.
 *
 * <p>A lookup may miss spuriously, so it is not linearizable. The property is that a hit was
 * servable at some instant of the lookup. {@link LapsedCache} starts with a valid entry and result
 * whose lease has lapsed, makes them invalid, and then renews the lease. They are never servable,
 * but a lookup that combined the old validity with the new deadline would return them.
 */
class ConcurrentHitTest {
  private static final int MAX_INTERLEAVINGS = Integer.getInteger("lincheck.interleavings", 500);
  private static final CallKey ENTRY_KEY = createKey("row");
  private static final CallKey GUARDED_KEY = createKey("guarded");
  private static final CallKey RESULT_KEY = createKey("result");

  static {
    // Lincheck otherwise warns about every field of a record or a lambda.
    System.setProperty("lincheck.logLevel", "ERROR");
  }

  /** The state of one interleaving. Lincheck calls its methods by reflection. */
  public static final class LapsedCache {
    private final ManualClock clock = new ManualClock();
    private final CacheManager manager =
        new CacheManager(clock, TestChain.SETTINGS, new MemoryLimits(6, 4096), 0);
    private final ScriptedLink callee = new ScriptedLink(manager);
    private final Outcome oldEntry;

    public LapsedCache() {
      callee.receiveLease(2000);
      oldEntry = callee.installEntry("row", 1, 0, "old");
      callee.link.receive(new Frame.Guard(8, 0));
      callee.installEntry("guarded", 9, 0, "", 8);
      ReadSet readSet = manager.newReadSet();
      readSet.add(oldEntry);
      manager.save(RESULT_KEY, Status.OK, new byte[3], readSet);
      manager.runPendingWork();
      clock.nowNs += 3_000_000_000L;
    }

    public boolean hitsOldEntry() {
      return oldEntry.equals(manager.findEntry(ENTRY_KEY));
    }

    public boolean hitsGuardedEntry() {
      return manager.findEntry(GUARDED_KEY) != null;
    }

    public boolean hitsResult() {
      return manager.findResult(RESULT_KEY) != null;
    }

    public void invalidateAndRenew() {
      callee.receiveInvalidation(1, 8);
      renewLease();
    }

    public void evictAndRenew() {
      // Lincheck rejects the VarHandle with which keys of four or more bytes are hashed.
      callee.installEntry("a", 2, 0, "two");
      callee.installEntry("b", 3, 0, "new");
      renewLease();
    }

    public void renewAndReuseSlot() {
      invalidateAndRenew();
      callee.installEntry("row", 2, 0, "new");
    }

    private void renewLease() {
      callee.secondaryLagMs = 0L;
      callee.receiveLease(2000);
      while (manager.runPendingWork(1)) {}
    }
  }

  /** A suspended entry with an active guard, under a lease (R20). */
  public static final class SuspendedEntry {
    private final ManualClock clock = new ManualClock();
    private final CachedResponse entry;

    public SuspendedEntry() {
      var callee =
          new ScriptedLink(
              new CacheManager(clock, TestChain.SETTINGS, new MemoryLimits(6, 4096), 0));
      callee.receiveLease(2000);
      callee.link.receive(new Frame.Guard(8, 0));
      entry = (CachedResponse) callee.installEntry("guarded", 9, 0, "", 8);
      setSuspended(entry, true);
    }

    public boolean hitsEntry() {
      return entry.isServable(clock);
    }

    public void suspendGuardAndResumeEntry() {
      setSuspended(entry.guards[0], true);
      setSuspended(entry, false);
    }

    private static void setSuspended(CachedResponse response, boolean isSuspended) {
      response.table.setSuspended(response.slot, StampedTable.SUSPENDED_BY_INPUT, isSuspended);
    }
  }

  @Test
  void entryAndGuardMustBeActiveAtOneInstant() throws ReflectiveOperationException {
    createOptions()
        .addCustomScenario(
            createScenario(new SuspendedEntry(), "hitsEntry", "suspendGuardAndResumeEntry"))
        .check(SuspendedEntry.class);
  }

  /** One test holds these scenarios, because each check instruments the JDK again. */
  @Test
  void leaseNeverRevivesInvalidResponse() throws ReflectiveOperationException {
    createOptions()
        .addCustomScenario(createScenario(new LapsedCache(), "hitsOldEntry", "invalidateAndRenew"))
        .addCustomScenario(createScenario(new LapsedCache(), "hitsResult", "invalidateAndRenew"))
        .addCustomScenario(createScenario(new LapsedCache(), "hitsOldEntry", "evictAndRenew"))
        .addCustomScenario(createScenario(new LapsedCache(), "hitsOldEntry", "renewAndReuseSlot"))
        .addCustomScenario(
            createScenario(new LapsedCache(), "hitsGuardedEntry", "invalidateAndRenew"))
        .check(LapsedCache.class);
  }

  private static ModelCheckingOptions createOptions() {
    // Hashing is a pure function, whose byte array views Lincheck cannot instrument.
    return new ModelCheckingOptions()
        .addGuarantee(
            forClasses(name -> name.startsWith("com.dynatrace.hash4j.")).allMethods().ignore())
        .iterations(0)
        .invocationsPerIteration(MAX_INTERLEAVINGS);
  }

  private static ExecutionScenario createScenario(
      Object cache, String lookupName, String updateName) throws ReflectiveOperationException {
    Method lookup = cache.getClass().getMethod(lookupName);
    Method update = cache.getClass().getMethod(updateName);
    // Both sequential orders miss, so Lincheck reports any hit as not linearizable.
    assertThat(lookup.invoke(cache)).isEqualTo(false);
    update.invoke(cache);
    assertThat(lookup.invoke(cache)).isEqualTo(false);

    List<List<Actor>> threads =
        List.of(List.of(new Actor(lookup, List.of())), List.of(new Actor(update, List.of())));
    return new ExecutionScenario(List.of(), threads, List.of(), null);
  }
}
