package dev.pulsecache.store.write;

import static java.util.Objects.requireNonNull;

import dev.pulsecache.config.HeapShare;
import dev.pulsecache.store.state.RowKey;
import dev.pulsecache.store.term.PendingWrite;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * A bounded FIFO queue and an exclusive lock per key. A write leaves the queues when it is first
 * for all of its keys and no other batch has locked one. Arrival order is one total order, so there
 * is no deadlock and no starvation.
 */
public final class WriteQueues {
  /** Large queued values occupy up to twice their length. The minimum admits the largest write. */
  public static final long MAX_TOTAL_BYTES =
      Math.clamp(HeapShare.STORE_WRITES.getBytes(), 16 << 20, 64 << 20);

  /** A key whose barrier is stalled leaves capacity for the others. */
  static final long MAX_KEY_BYTES = MAX_TOTAL_BYTES / 4;

  private final Map<RowKey, KeyQueue> queues = new HashMap<>();

  /** The queues whose first write may have become runnable. */
  private final Queue<KeyQueue> candidates = new ArrayDeque<>();

  /** Includes the writes of batches that still hold their locks. */
  private long totalBytes;

  private static final class KeyQueue {
    final RowKey key;
    final Queue<PendingWrite> writes = new ArrayDeque<>(1);
    long queuedBytes;
    @Nullable LockSet owner;

    KeyQueue(RowKey key) {
      this.key = key;
    }
  }

  /** Enqueues {@code write}, or returns false if that would exceed a limit. */
  boolean offerWrite(PendingWrite write) {
    if (totalBytes + write.sizeBytes > MAX_TOTAL_BYTES) {
      return false;
    }
    for (RowKey key : write.keys) {
      KeyQueue queue = queues.get(key);
      if (queue != null && queue.queuedBytes + write.sizeBytes > MAX_KEY_BYTES) {
        return false;
      }
    }
    totalBytes += write.sizeBytes;
    for (RowKey key : write.keys) {
      KeyQueue queue = queues.computeIfAbsent(key, KeyQueue::new);
      queue.writes.add(write);
      queue.queuedBytes += write.sizeBytes;
    }
    candidates.add(getQueue(write.keys.getFirst()));
    return true;
  }

  /** Returns the locks of a new batch whose first {@link LockSet#pollWrite} succeeds, or null. */
  @Nullable LockSet openBatch() {
    PendingWrite blocked = null;
    while (!candidates.isEmpty()) {
      KeyQueue queue = candidates.remove();
      PendingWrite write = queue.writes.peek();
      // A write with many keys is first in many queues; checking it for each would be quadratic.
      if (write != null && !write.equals(blocked)) {
        if (isRunnable(write, null)) {
          return new LockSet(queue);
        }
        blocked = write;
      }
    }
    return null;
  }

  long getTotalBytes() {
    return totalBytes;
  }

  /** Returns the writes that are in no batch. */
  List<PendingWrite> getQueuedWrites() {
    return queues.values().stream().flatMap(queue -> queue.writes.stream()).distinct().toList();
  }

  private boolean isRunnable(PendingWrite write, @Nullable LockSet locks) {
    for (RowKey key : write.keys) {
      KeyQueue queue = getQueue(key);
      if (!write.equals(queue.writes.peek())
          || (queue.owner != null && !queue.owner.equals(locks))) {
        return false;
      }
    }
    return true;
  }

  private KeyQueue getQueue(RowKey key) {
    return requireNonNull(queues.get(key));
  }

  /** The locks of one batch, which takes consecutive writes from the queue of one key. */
  final class LockSet {
    private final KeyQueue source;
    private final List<KeyQueue> lockedQueues = new ArrayList<>(1);
    private long sizeBytes;

    private LockSet(KeyQueue source) {
      this.source = source;
    }

    /** Dequeues the next write and locks its keys, or returns null if it is not runnable. */
    @Nullable PendingWrite pollWrite() {
      PendingWrite write = source.writes.peek();
      if (write == null || !isRunnable(write, this)) {
        return null;
      }
      write.isInBatch = true;
      sizeBytes += write.sizeBytes;
      for (RowKey key : write.keys) {
        KeyQueue queue = getQueue(key);
        queue.writes.remove();
        queue.queuedBytes -= write.sizeBytes;
        if (queue.owner == null) {
          queue.owner = this;
          lockedQueues.add(queue);
        }
      }
      return write;
    }

    void unlockKeys() {
      totalBytes -= sizeBytes;
      for (KeyQueue queue : lockedQueues) {
        queue.owner = null;
        if (queue.writes.isEmpty()) {
          queues.remove(queue.key);
        } else {
          candidates.add(queue);
        }
      }
    }
  }
}
