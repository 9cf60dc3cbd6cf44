package dev.pulsecache.protocol.manager;

import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.work.WorkQueue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Makes a barrier wait for the revocation of each matching result of an origin, and then satisfies
 * one of its preconditions. No matching result may be added meanwhile.
 */
final class RevocationScan implements WorkQueue.Task {
  private static final int STEPS_PER_RESULT = 16;

  private final OriginManager manager;
  private final Predicate<CallKey> filter;
  private final WriteBarrier barrier;
  private WorkQueue.@Nullable Task scan;

  RevocationScan(OriginManager manager, Predicate<CallKey> filter, WriteBarrier barrier) {
    this.manager = manager;
    this.filter = filter;
    this.barrier = barrier;
  }

  @Override
  public int run(int stepLimit) {
    if (scan == null) {
      if (manager.reclaimedGrants.attachOldestGrants(Math.ceilDiv(stepLimit, STEPS_PER_RESULT))) {
        return stepLimit; // Some reclaimed grants have no result yet.
      }
      scan = WorkQueue.createScan(manager.grantor.results.getSlotLimit(), this::visitResult);
    }
    int stepCount = scan.run(stepLimit);
    if (stepCount < stepLimit) {
      barrier.satisfyPrecondition();
    }
    return stepCount;
  }

  private void visitResult(int result) {
    Grantor grantor = manager.grantor;
    if (grantor.results.getState(result) != ResultState.FREE
        && filter.test(grantor.results.getRecord(result).getKey())) {
      barrier.addPrecondition();
      grantor.awaitedResults.revoke(result, barrier::satisfyPrecondition);
    }
  }
}
