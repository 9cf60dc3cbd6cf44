package dev.pulsecache.runtime.call;

import dev.pulsecache.protocol.Outcome;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;

/**
 * Times operations out without a timer each: adding one is an array append, and a periodic sweep
 * drops the completed ones. Confined to the event loop.
 */
public final class DeadlineList {
  /** An operation with a deadline. */
  public interface Operation {
    long getDeadlineNs();

    boolean isDone();

    /** Does nothing if the operation is done. */
    void complete(Outcome outcome);
  }

  private final Queue<Operation> operations = new ArrayDeque<>();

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
    for (int remaining = operations.size(); remaining > 0; remaining--) {
      Operation operation = operations.remove();
      if (nowNs >= operation.getDeadlineNs()) {
        operation.complete(Failures.TIMEOUT);
      } else if (!operation.isDone()) {
        operations.add(operation);
      }
    }
  }
}
