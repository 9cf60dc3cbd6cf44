package dev.pulsecache.bench.process;

import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.runtime.call.UntrackedCache;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps each response for one second, within the same byte budget as the product's values. Hits are
 * lock-free. With one lifetime for all entries, insertion order is expiry order, so a queue is the
 * whole eviction policy.
 */
final class TtlCache implements UntrackedCache {
  private static final long LIFETIME_NS = 1_000_000_000;

  private record TimedEntry(CallKey key, Entry entry, long expiryNs) {}

  private final Map<CallKey, TimedEntry> entries = new ConcurrentHashMap<>();
  private final Queue<TimedEntry> expiryQueue = new ArrayDeque<>();
  private final long budgetBytes;
  private long usedBytes;

  TtlCache(long budgetBytes) {
    this.budgetBytes = budgetBytes;
  }

  @Override
  public @Nullable Entry find(CallKey key) {
    TimedEntry timed = entries.get(key);
    return timed != null && timed.expiryNs - System.nanoTime() > 0 ? timed.entry : null;
  }

  @Override
  public synchronized void put(CallKey key, Entry entry) {
    long nowNs = System.nanoTime();
    var added = new TimedEntry(key, entry, nowNs + LIFETIME_NS);
    entries.put(key, added);
    expiryQueue.add(added);
    usedBytes += entry.getBodyBytes();
    while (!expiryQueue.isEmpty()
        && (usedBytes > budgetBytes || expiryQueue.element().expiryNs - nowNs <= 0)) {
      TimedEntry oldest = expiryQueue.remove();
      entries.remove(oldest.key, oldest);
      usedBytes -= oldest.entry.getBodyBytes();
    }
  }

  synchronized long getUsedBytes() {
    return usedBytes;
  }

  synchronized void clear() {
    entries.clear();
    expiryQueue.clear();
    usedBytes = 0;
  }
}
