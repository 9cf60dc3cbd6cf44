package dev.pulsecache.runtime.call;

import dev.pulsecache.runtime.integration.ExternalOperation;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The writes of one {@link CallScope} and its operations on outside systems, which decide whether a
 * failed run may have had an effect. Thread-safe: the scope's lock guards every field, so each
 * change is atomic with {@link CallScope#close}.
 */
public final class RunEffects {
  private final CallScope scope;
  private @Nullable List<Runnable> deferredCalls;
  private int openOperationCount;
  private int openWriteCount;
  private boolean hasExternalEffects;

  RunEffects(CallScope scope) {
    this.scope = scope;
  }

  /** Counts an operation on an outside system as unfinished until the result is closed. */
  public ExternalOperation startExternalOperation(boolean isWrite) {
    synchronized (scope) {
      scope.checkOpen();
      countExternalOperations(isWrite, 1);
    }
    return () -> countExternalOperations(isWrite, -1);
  }

  private void countExternalOperations(boolean isWrite, int difference) {
    synchronized (scope) {
      if (!scope.isClosed) {
        openOperationCount += difference;
        openWriteCount += isWrite ? difference : 0;
      }
    }
  }

  /** The caller holds the scope's lock. */
  boolean hasOpenOperation() {
    return openOperationCount > 0;
  }

  /** Returns whether a write to an outside system was in progress when the scope was closed. */
  public boolean hasUnfinishedExternalWrite() {
    synchronized (scope) {
      return openWriteCount > 0;
    }
  }

  /** The caller holds the scope's lock. */
  void recordExternalEffect() {
    hasExternalEffects = true;
  }

  /** Returns whether the handler may have had effects besides its calls. */
  public boolean hasExternalEffects() {
    synchronized (scope) {
      return hasExternalEffects;
    }
  }

  /** Adds a task that completes a write of several calls, in case the handler does not join it. */
  public void addDeferredCall(Runnable task) {
    synchronized (scope) {
      if (deferredCalls == null) {
        deferredCalls = new ArrayList<>();
      }
      deferredCalls.add(task);
    }
  }

  /**
   * Runs the tasks of {@link #addDeferredCall} on the handler's thread, before the scope is closed.
   * Returns their failures.
   */
  public List<RuntimeException> runDeferredCalls() {
    List<Runnable> tasks;
    synchronized (scope) {
      tasks = deferredCalls == null ? List.of() : List.copyOf(deferredCalls);
    }
    List<RuntimeException> failures = new ArrayList<>();
    for (Runnable task : tasks) {
      collectFailure(task, failures);
    }
    return failures;
  }

  /** The caller holds the scope's lock. */
  void clearDeferredCalls() {
    deferredCalls = null;
  }

  /** Waits for every write of the closed scope, and returns whether any may have taken effect. */
  public boolean awaitWrites() {
    List<Call<?>> writes = getWrites();
    scope.waiter.awaitAll(writes);
    for (Call<?> write : writes) {
      if (write.mayHaveEffect()) {
        return true;
      }
    }
    return false;
  }

  /**
   * After {@link #awaitWrites}, returns the failures of the writes that the handler did not join.
   */
  public List<RuntimeException> listUnjoinedFailures() {
    List<RuntimeException> failures = new ArrayList<>();
    for (Call<?> write : getWrites()) {
      if (!write.isJoined) {
        collectFailure(write::decodeOutcome, failures);
      }
    }
    return failures;
  }

  private static void collectFailure(Runnable task, List<RuntimeException> failures) {
    try {
      task.run();
    } catch (RuntimeException e) {
      failures.add(e);
    }
  }

  private List<Call<?>> getWrites() {
    synchronized (scope) {
      return scope.calls.retainWrites();
    }
  }
}
