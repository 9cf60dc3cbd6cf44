package dev.pulsecache.runtime.call;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.pulsecache.api.CallFuture;
import dev.pulsecache.runtime.scheduler.HandlerThread;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Blocks threads until calls of one {@link CallScope} complete. Thread-safe.
 *
 * <p>The handler's own thread parks, and is resumed once, without a hand-off, when the last call
 * that it awaits completes. Other threads wait on a latch, and never take this object's lock: the
 * event loop could wait for it behind them.
 */
final class CallWaiter {
  /** Null for calls that belong to no handler. */
  private final @Nullable HandlerThread handlerThread;

  @GuardedBy("this")
  private int awaitedCallCount;

  CallWaiter(@Nullable HandlerThread handlerThread) {
    this.handlerThread = handlerThread;
  }

  /** Waits uninterruptibly, since the event loop completes every call by its deadline. */
  void awaitAll(List<? extends CallFuture<?>> futures) {
    boolean wasInterrupted =
        (handlerThread != null && handlerThread.isCurrentThread())
            ? parkUntilDone(futures)
            : waitUntilDone(futures);
    if (wasInterrupted) {
      Thread.currentThread().interrupt();
    }
  }

  private boolean parkUntilDone(List<? extends CallFuture<?>> futures) {
    synchronized (this) {
      for (CallFuture<?> future : futures) {
        if (future instanceof Call<?> call && isPending(call) && !call.isAwaited) {
          call.isAwaited = true;
          awaitedCallCount++;
        }
      }
      if (awaitedCallCount == 0) {
        return false;
      }
    }
    boolean wasInterrupted = false;
    do {
      LockSupport.park(handlerThread);
      wasInterrupted |= Thread.interrupted();
    } while (hasAwaitedCalls());
    return wasInterrupted;
  }

  private synchronized boolean hasAwaitedCalls() {
    return awaitedCallCount > 0;
  }

  private boolean waitUntilDone(List<? extends CallFuture<?>> futures) {
    boolean wasInterrupted = false;
    for (CallFuture<?> future : futures) {
      if (future instanceof Call<?> call && isPending(call)) {
        CountDownLatch latch = getCompletionLatch(call);
        while (isPending(call)) {
          try {
            latch.await();
          } catch (InterruptedException e) {
            wasInterrupted = true;
          }
        }
      }
    }
    return wasInterrupted;
  }

  private static CountDownLatch getCompletionLatch(Call<?> call) {
    synchronized (call.scope) {
      if (call.completionLatch == null) {
        call.completionLatch = new CountDownLatch(1);
      }
      return call.completionLatch;
    }
  }

  boolean isPending(Call<?> call) {
    return call.outcome == null && call.scope.waiter.equals(this);
  }

  /** Wakes the threads that wait for {@code call}, whose outcome is set. Event loop only. */
  void handleCompletion(Call<?> call) {
    boolean shouldResume;
    synchronized (this) {
      shouldResume = call.isAwaited && --awaitedCallCount == 0;
    }
    CountDownLatch latch = call.completionLatch;
    if (latch != null) {
      latch.countDown();
    }
    if (shouldResume) {
      resumeHandler();
    }
  }

  void resumeHandler() {
    requireNonNull(handlerThread).resume();
  }
}
