package dev.pulsecache.runtime.call;

import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.Outcome;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the protocol with a cache at each caller that nothing invalidates. It serves stale
 * results, and exists only so that benchmarks can compare against it; no configuration file can
 * select one. The runtime still coalesces misses and shares decoded values, and offers no error or
 * nondeterministic result. The HTTP gateway counts as a caller. Implementations are thread-safe.
 */
public interface UntrackedCache {
  @Nullable Entry find(CallKey key);

  void put(CallKey key, Entry entry);

  /** A cached response. */
  final class Entry {
    final Outcome outcome;
    volatile @Nullable Object attachment;

    Entry(Outcome outcome) {
      this.outcome = outcome;
    }

    public int getBodyBytes() {
      return outcome.body().length;
    }
  }
}
