package dev.pulsecache.protocol.manager;

import org.jspecify.annotations.Nullable;

/**
 * Keeps entries and results within both budgets, with the S3-FIFO policy (Yang et al., SOSP 2023).
 *
 * <p>New responses enter a probation queue, and move to the main queue only after two hits or when
 * they are requested again after eviction. A scan therefore evicts only its own responses. The
 * second condition matters at a grantor, which never sees the hits at its holders.
 *
 * <p>Responses skip probation until the bookkeeping budget is first half full. The earliest ones
 * are the most popular, yet their hits occur at holders, and probation would evict them first and
 * all at once.
 *
 * <p>An entry precedes its dependents in the queue, and cannot be evicted before them. It therefore
 * repeats its probation once. If it went to the main queue, that would turn over as fast as the
 * probation queue, and lose the results that hit only at holders. See journal/holiday-capacity.md.
 */
final class Evictor {
  private static final int PROMOTION_FREQUENCY = 2;
  private static final int MAIN_TO_PROBATION_RATIO = 9;
  private static final int BUDGET_BYTES_PER_GHOST = 512;
  private static final int MAX_GHOST_COUNT = 1 << 20;

  private final MemoryBudget budget;
  private final ResponseQueue probation = new ResponseQueue();
  private final ResponseQueue main = new ResponseQueue();

  /** Results that have grants but no body. */
  private final ResponseQueue metadataOnly = new ResponseQueue();

  /** A direct-mapped table of the key hashes of recently evicted responses. */
  private final int[] ghosts;

  private long evictionCount;

  Evictor(MemoryBudget budget) {
    this.budget = budget;
    long ghostCount = budget.limits.dependencyBytes() / BUDGET_BYTES_PER_GHOST;
    this.ghosts = new int[Integer.highestOneBit(Math.clamp(ghostCount, 1, MAX_GHOST_COUNT))];
    budget.dependencyBytes += getGhostBytes();
  }

  long getGhostBytes() {
    return (long) Integer.BYTES * ghosts.length;
  }

  long getEvictionCount() {
    return evictionCount;
  }

  void add(CallRecord response) {
    int hash = response.getKey().hashCode();
    boolean wasEvicted = evictionCount > 0 && ghosts[hash & (ghosts.length - 1)] == hash;
    if (wasEvicted || isWarmingUp()) {
      addToMain(response);
    } else {
      probation.add(response);
    }
  }

  /** Dropping a body revokes nothing, so only a shortage of bookkeeping needs this exception. */
  private boolean isWarmingUp() {
    double dependencyShare =
        (double) budget.dependencyBytes / (double) budget.limits.dependencyBytes();
    return evictionCount == 0
        && dependencyShare < 0.5
        && (double) budget.resultBytes <= dependencyShare * (double) budget.limits.resultBytes();
  }

  private void addToMain(CallRecord response) {
    response.mayRepeatProbation = false;
    main.add(response);
  }

  void addMetadataOnly(CallRecord result) {
    metadataOnly.add(result);
  }

  void remove(CallRecord response) {
    if (main.equals(response.queue)) {
      addGhost(response); // The successor of an invalidated response skips probation.
    }
    ResponseQueue.unlink(response);
  }

  /** Drops bodies until {@code byteCount} more fit. Refuses a body above half of the budget. */
  boolean evictBodiesFor(long byteCount) {
    long limit = budget.limits.resultBytes();
    if (byteCount > limit / 2) {
      return false;
    }
    while (budget.resultBytes + byteCount > limit) {
      CallRecord victim = pollVictim();
      if (victim != null) {
        recordEviction(victim);
        victim.table.dropBody(victim);
      }
    }
    return true;
  }

  /** Examines up to {@code stepLimit} records. Returns whether calling again would evict more. */
  boolean evictRecords(int stepLimit) {
    long initialCount = evictionCount;
    for (int step = 0; step < stepLimit && budget.needsEviction(); step++) {
      // Metadata-only results are examined in proportion to their share of all records.
      int recordCount = metadataOnly.size() + probation.size() + main.size();
      CallRecord victim =
          (long) step * recordCount < (long) stepLimit * metadataOnly.size()
              ? metadataOnly.peek()
              : pollVictim();
      if (victim == null) {
        continue;
      }
      ResponseQueue.unlink(victim);
      if (victim.table.owner.tryEvict(victim.slot)) {
        recordEviction(victim);
        if (victim.body().length > 0) {
          victim.table.dropBody(victim);
        }
      } else if (victim.mayRepeatProbation) {
        victim.mayRepeatProbation = false;
        probation.add(victim);
      } else {
        main.add(victim);
      }
    }
    return evictionCount > initialCount && budget.needsEviction();
  }

  /** Takes one step of the policy, and returns a dequeued victim if the step found one. */
  private @Nullable CallRecord pollVictim() {
    boolean isProbation = (long) probation.size() * MAIN_TO_PROBATION_RATIO > main.size();
    CallRecord oldest = (isProbation ? probation : main).peek();
    if (oldest == null) {
      return null;
    }
    ResponseQueue.unlink(oldest);
    if (oldest.frequency < (isProbation ? PROMOTION_FREQUENCY : 1) || !oldest.isValid()) {
      return oldest;
    }
    oldest.frequency = (byte) (isProbation ? 0 : oldest.frequency - 1);
    addToMain(oldest);
    return null;
  }

  private void recordEviction(CallRecord victim) {
    evictionCount++;
    addGhost(victim);
  }

  private void addGhost(CallRecord response) {
    int hash = response.getKey().hashCode();
    ghosts[hash & (ghosts.length - 1)] = hash;
  }
}
