package dev.pulsecache.runtime.call;

import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.manager.CachedResponse;
import dev.pulsecache.protocol.manager.Outcome;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The reads of one handler run in an audit or in shadow mode. Thread-safe.
 *
 * <p>Without caches a call runs once per path, which is exponential in the depth of diamonds. So
 * above {@link #RUN_BUDGET} handlers, a run audits only a random sample of its reads, and takes the
 * others from the caches. A callee above the budget is chosen by its share of the tree, so a run
 * descends into one on average, and every path can be chosen.
 */
final class AuditReads {
  private static final int RUN_BUDGET = 500;

  /** Run counts saturate, so the shares of a tree's callees can add up to more than one. */
  private static final int MAX_LARGE_CALLEE_COUNT = 2;

  private final AtomicInteger largeCalleeCount = new AtomicInteger();
  private final int runCount;
  private final RandomGenerator random;
  final Map<CallKey, Outcome> firstOutcomes = new ConcurrentHashMap<>();

  AuditReads(int runCount, RandomGenerator random) {
    this.runCount = runCount;
    this.random = random;
  }

  /** Returns whether to execute a read uncached, whose cached response is {@code entry}. */
  boolean shouldAudit(@Nullable CachedResponse entry) {
    int entryRunCount = entry == null ? 0 : entry.getRunCount();
    if (runCount <= RUN_BUDGET) {
      return entryRunCount <= RUN_BUDGET;
    }
    return random.nextInt(runCount) < Math.max(entryRunCount, RUN_BUDGET)
        && (entryRunCount <= RUN_BUDGET
            || largeCalleeCount.incrementAndGet() <= MAX_LARGE_CALLEE_COUNT);
  }

  /**
   * Returns false if an earlier read of {@code key} had another answer. A result survives a write
   * by early cutoff if each value gives its output, which says nothing about a run that saw both.
   */
  boolean recordOutcome(CallKey key, Outcome outcome) {
    Outcome first = firstOutcomes.putIfAbsent(key, outcome);
    return first == null || haveEqualContent(first, outcome);
  }

  static boolean haveEqualContent(Outcome left, Outcome right) {
    return left.status() == right.status() && Arrays.equals(left.body(), right.body());
  }
}
