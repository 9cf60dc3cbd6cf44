package dev.pulsecache.transport;

import dev.pulsecache.protocol.Frame;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * A queue of work that is ordered by {@link Frame.Request#criticalityRank}, and by arrival within a
 * rank. The wait of an element is therefore independent of the backlog of lower ranks. Not
 * thread-safe. See journal/critical-work-first.md.
 */
public final class RankedQueue<T> {
  /** After this many turns of one rank, the lower ranks get one, so that they cannot starve. */
  static final int MAX_TURN_COUNT = 16;

  private final List<Queue<T>> queues = new ArrayList<>();

  /** By rank, the turns that it has taken since a waiting lower rank had one. */
  private final int[] turnCounts = new int[Frame.Request.MAX_CRITICALITY_RANK + 1];

  private int size;

  public RankedQueue() {
    while (queues.size() < turnCounts.length) {
      queues.add(new ArrayDeque<>());
    }
  }

  public int size() {
    return size;
  }

  public boolean isEmpty() {
    return size == 0;
  }

  public void add(T element, int rank) {
    queues.get(rank).add(element);
    size++;
  }

  /** Returns the oldest element of {@code rank}, or null. */
  public @Nullable T peek(int rank) {
    return queues.get(rank).peek();
  }

  /** Removes the next element. The queue must not be empty. */
  public T remove() {
    int lowerCount = size;
    for (int rank = turnCounts.length - 1; ; rank--) {
      Queue<T> queue = queues.get(rank);
      lowerCount -= queue.size();
      if (lowerCount == 0 || (!queue.isEmpty() && turnCounts[rank]++ < MAX_TURN_COUNT)) {
        T element = queue.remove();
        size--;
        return element;
      }
      turnCounts[rank] = 0;
    }
  }
}
