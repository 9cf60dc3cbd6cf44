package dev.pulsecache.protocol.manager;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/**
 * Blocks the saves of some store keys for one write or batch (R4). Obtain it from {@link
 * OriginManager#beginWrite}; once it is ready, call {@link #markProposed}, propose the write, and
 * call {@link #release} when the outcome is known.
 */
public final class WriteBarrier {
  enum State {
    REVOKING,
    READY,
    PROPOSED,
    RELEASED
  }

  final List<byte[]> keys;

  State state = State.REVOKING;

  private final OriginManager manager;
  private final Runnable onReady;
  private final List<Runnable> waitingReads = new ArrayList<>();
  private int unsatisfiedCount;

  WriteBarrier(OriginManager manager, List<byte[]> keys, Runnable onReady) {
    this.manager = manager;
    this.keys = keys;
    this.onReady = onReady;
  }

  /** Makes later reads of the keys wait for the outcome. Call it before the write is proposed. */
  public void markProposed() {
    if (state != State.READY) {
      throw new IllegalStateException("barrier state is " + state + ", expected READY");
    }
    state = State.PROPOSED;
  }

  /**
   * Unblocks the keys and answers the waiting reads. Call it after the write was applied, or if it
   * is certain that it never will be. A timeout is no such certainty. Idempotent.
   */
  public void release() {
    if (state != State.RELEASED) {
      state = State.RELEASED;
      manager.runStep(
          () -> {
            manager.blockedKeys.remove(this);
            waitingReads.forEach(Runnable::run);
          });
    }
  }

  /** Waits for one of the {@code barriers} at a time, so the stack does not grow with them. */
  static void runWhenReleased(Iterator<WriteBarrier> barriers, Runnable read) {
    while (barriers.hasNext()) {
      WriteBarrier barrier = barriers.next();
      if (barrier.state != State.RELEASED) {
        barrier.waitingReads.add(() -> runWhenReleased(barriers, read));
        return;
      }
    }
    read.run();
  }

  void addPrecondition() {
    unsatisfiedCount++;
  }

  void satisfyPrecondition() {
    if (--unsatisfiedCount == 0) {
      manager.runBeforeFlush(this::notifyReady);
    }
  }

  private void notifyReady() {
    if (state == State.REVOKING && !manager.isClosed()) {
      state = State.READY;
      onReady.run();
    }
  }
}
