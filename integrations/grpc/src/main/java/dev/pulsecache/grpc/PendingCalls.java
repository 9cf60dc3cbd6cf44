package dev.pulsecache.grpc;

import io.grpc.Status;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** The calls of one channel that wait for a response on a link. Thread-safe. */
final class PendingCalls {
  private final Set<CachedClientCall<?, ?>> calls = new HashSet<>();

  synchronized void addCall(CachedClientCall<?, ?> call) {
    calls.add(call);
  }

  synchronized void removeCall(CachedClientCall<?, ?> call) {
    if (calls.remove(call) && calls.isEmpty()) {
      notifyAll();
    }
  }

  synchronized boolean isEmpty() {
    return calls.isEmpty();
  }

  /** Ends every call with the status that grpc-java uses for {@code shutdownNow}. */
  void failCalls() {
    List<CachedClientCall<?, ?>> copy;
    synchronized (this) {
      copy = List.copyOf(calls);
    }
    copy.forEach(
        call -> call.failCall(Status.UNAVAILABLE.withDescription("Channel shutdownNow invoked")));
  }

  /** Returns whether the last call has ended within {@code timeoutNs}. */
  synchronized boolean awaitEmpty(long timeoutNs) throws InterruptedException {
    long startNs = System.nanoTime();
    while (!calls.isEmpty() && System.nanoTime() - startNs < timeoutNs) {
      TimeUnit.NANOSECONDS.timedWait(this, timeoutNs - (System.nanoTime() - startNs));
    }
    return calls.isEmpty();
  }
}
