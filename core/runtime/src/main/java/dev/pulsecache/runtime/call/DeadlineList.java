package dev.pulsecache.runtime.call;

import dev.pulsecache.protocol.manager.Outcome;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/**
 * Times operations out without a timer each. Adding one is an array append. The next tick drops it
 * if it is done; older ones are swept in amortized constant time. Confined to the event loop.
 */
public final class DeadlineList {
  /** An operation with a deadline. */
  public interface Operation {
    /** May become later, but not earlier. */
    long getDeadlineNs();

    boolean isDone();

    /** Does nothing if the operation is done. */
    void complete(Outcome outcome);
  }

  /** A full sweep is due after this long per operation, which bounds its share of the CPU. */
  private static final long SWEEP_INTERVAL_PER_OPERATION_NS = 10_000;

  private final List<Operation> operations = new ArrayList<>();
  private final Queue<Operation> overdueOperations = new ArrayDeque<>();

  /** The operations before this index have survived a sweep. */
  private int oldCount;

  private long earliestOldDeadlineNs = Long.MAX_VALUE;
  private int fullSweepOldCount;
  private long fullSweepDueNs = Long.MIN_VALUE;

  /** Returns the latest deadline of the operations that share one execution. */
  public static long getLatestDeadlineNs(List<? extends Operation> sharers) {
    long deadlineNs = Long.MIN_VALUE;
    for (int index = 0; index < sharers.size(); index++) {
      deadlineNs = Math.max(deadlineNs, sharers.get(index).getDeadlineNs());
    }
    return deadlineNs;
  }

  public void add(Operation operation) {
    operations.add(operation);
  }

  /** Completes each operation whose deadline is not after {@code nowNs} with a timeout. */
  public void expireOverdue(long nowNs) {
    if (oldCount >= fullSweepOldCount
        || nowNs >= fullSweepDueNs
        || nowNs >= earliestOldDeadlineNs) {
      oldCount = 0;
      earliestOldDeadlineNs = Long.MAX_VALUE;
      sweepNewOperations(nowNs);
      // Bounds the completed operations, and thus the responses, that the list retains.
      fullSweepOldCount = oldCount + oldCount / 4;
      fullSweepDueNs = nowNs + oldCount * SWEEP_INTERVAL_PER_OPERATION_NS;
    } else {
      sweepNewOperations(nowNs);
    }
  }

  private void sweepNewOperations(long nowNs) {
    for (int index = oldCount; index < operations.size(); index++) {
      Operation operation = operations.get(index);
      if (operation.isDone()) {
        continue;
      }
      long deadlineNs = operation.getDeadlineNs();
      if (nowNs >= deadlineNs) {
        overdueOperations.add(operation);
      } else {
        earliestOldDeadlineNs = Math.min(earliestOldDeadlineNs, deadlineNs);
        operations.set(oldCount++, operation);
      }
    }
    operations.subList(oldCount, operations.size()).clear();
    while (!overdueOperations.isEmpty()) {
      overdueOperations.remove().complete(Failures.TIMEOUT);
    }
  }
}
