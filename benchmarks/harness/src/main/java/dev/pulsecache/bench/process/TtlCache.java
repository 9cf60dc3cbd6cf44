package dev.pulsecache.bench.process;

import static java.util.Objects.requireNonNull;

import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.Outcome;
import dev.pulsecache.protocol.UnsavedReason;
import dev.pulsecache.runtime.call.ReadInterceptor;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps each response for one second, within the same byte budget as the product's values. Hits are
 * lock-free. With one lifetime for all entries, insertion order is expiry order, so a queue is the
 * whole eviction policy. Concurrent misses of one key share a read, and errors and nondeterministic
 * results are not kept.
 */
final class TtlCache implements ReadInterceptor {
  private static final long LIFETIME_NS = 1_000_000_000;

  private record TimedEntry(CallKey key, Answer answer, long expiryNs) {}

  private final Map<CallKey, TimedEntry> entries = new ConcurrentHashMap<>();
  private final Queue<TimedEntry> expiryQueue = new ArrayDeque<>();

  /**
   * For each read in progress, what the later identical reads do with its answer. Event loop only.
   */
  private final Map<CallKey, List<Consumer<@Nullable Answer>>> followersByKey = new HashMap<>();

  private final long budgetBytes;
  private long usedBytes;

  TtlCache(long budgetBytes) {
    this.budgetBytes = budgetBytes;
  }

  @Override
  public @Nullable Answer findAnswer(CallKey key) {
    TimedEntry timed = entries.get(key);
    return timed != null && timed.expiryNs - System.nanoTime() > 0 ? timed.answer : null;
  }

  @Override
  public void interceptRead(
      CallKey key, Consumer<Consumer<Outcome>> sender, Consumer<Outcome> responder) {
    Consumer<@Nullable Answer> follower =
        answer -> {
          if (answer == null) {
            sender.accept(responder);
          } else {
            responder.accept(answer.getOutcome());
          }
        };
    Answer cached = findAnswer(key);
    List<Consumer<@Nullable Answer>> followers = followersByKey.get(key);
    if (cached != null) {
      follower.accept(cached);
    } else if (followers != null) {
      followers.add(follower);
    } else {
      followersByKey.put(key, new ArrayList<>());
      sender.accept(
          outcome -> {
            Answer answer = saveOutcome(key, outcome);
            requireNonNull(followersByKey.remove(key)).forEach(next -> next.accept(answer));
            responder.accept(outcome);
          });
    }
  }

  private synchronized @Nullable Answer saveOutcome(CallKey key, Outcome outcome) {
    if (!(outcome instanceof Outcome.Unsaved unsaved)
        || !unsaved.status().isCacheable()
        || !unsaved.reason().isShareable()
        || unsaved.reason() == UnsavedReason.ERROR) {
      return null;
    }
    var answer = new Answer(unsaved);
    long nowNs = System.nanoTime();
    var added = new TimedEntry(key, answer, nowNs + LIFETIME_NS);
    entries.put(key, added);
    expiryQueue.add(added);
    usedBytes += outcome.body().length;
    while (!expiryQueue.isEmpty()
        && (usedBytes > budgetBytes || expiryQueue.element().expiryNs - nowNs <= 0)) {
      TimedEntry oldest = expiryQueue.remove();
      entries.remove(oldest.key, oldest);
      usedBytes -= oldest.answer.getOutcome().body().length;
    }
    return answer;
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
