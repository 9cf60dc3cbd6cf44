package dev.pulsecache.runtime.call;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Cancels shared work once nothing awaits it. It polls at each tick, so work that nobody can cancel
 * costs nothing, and a request needs no reference to the work that it shares. See journal/grpc.md.
 */
public final class CancellationMonitor {
  /** An exchange or a handler run that may become abandoned. */
  public interface Candidate {
    /** Returns whether the work has ended or is now cancelled. Runs on the event loop. */
    boolean tryCancel();
  }

  private final Queue<Candidate> candidates = new ConcurrentLinkedQueue<>();

  /** Thread-safe. */
  public void addCandidate(Candidate candidate) {
    candidates.add(candidate);
  }

  void tick() {
    candidates.removeIf(Candidate::tryCancel);
  }
}
