package dev.pulsecache.protocol;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The records of all entries, or of all results, with their handles and an index by call. */
final class ResponseTable<S extends Enum<S> & RecordState<S>> extends StampedTable<S> {

  /** Heap bytes of a record, its handle, its key, two array headers and its index nodes. */
  private static final int OVERHEAD_BYTES = 240;

  /** The protocol role whose records a table holds. */
  interface Owner {
    void onBodyDropped(int slot, byte[] body);

    /** Reports that no lookup finds {@code response} any more. */
    default void onUnpublished(CachedResponse response) {}

    /** Starts removing the record, or returns false if others depend on it. */
    boolean tryEvict(int slot);
  }

  final Owner owner;

  /** Incremented before each record resumes, so that a hit can detect a resumption (R8). */
  final AtomicLong resumedCount = new AtomicLong();

  volatile long lastResumedNs = Long.MIN_VALUE;
  int suspendedCount;

  private final Clock clock;
  private final MemoryBudget budget;
  private final Evictor evictor;
  private final List<@Nullable CachedResponse> handles = new ArrayList<>();
  private final ConcurrentHashMap<CallKey, CachedResponse> index = new ConcurrentHashMap<>();

  ResponseTable(int width, Owner owner, Manager manager, S[] states) {
    super(width, manager, states);
    this.owner = owner;
    this.clock = manager.clock;
    this.budget = manager.budget;
    this.evictor = manager.evictor;
  }

  static int getRecordBytes(CallKey key) {
    return getRecordBytes(key.getArgument());
  }

  static int getRecordBytes(byte[] argument) {
    return OVERHEAD_BYTES + argument.length;
  }

  @Override
  void setStamp(int slot, int stamp) {
    CachedResponse.STAMPS.setVolatile(getPage(slot), getOffset(slot), stamp);
  }

  /** Returns the newest handle for {@code key}, in any state. Thread-safe. */
  @Nullable CachedResponse find(CallKey key) {
    return index.get(key);
  }

  /** Returns a servable handle for {@code key} and counts the hit. Thread-safe. */
  @Nullable CachedResponse findServable(CallKey key, Clock clock) {
    CachedResponse response = index.get(key);
    if (response == null || !response.isServable(clock)) {
      return null;
    }
    response.recordHit();
    return response;
  }

  CachedResponse getHandle(int slot) {
    return requireNonNull(handles.get(slot));
  }

  boolean isSuspended(int slot) {
    return getSuspensionFlags(slot) != 0;
  }

  /** Sets or clears one suspension flag. Returns whether that changes {@link #isSuspended}. */
  boolean setSuspended(int slot, int flag, boolean isSet) {
    boolean wasSuspended = isSuspended(slot);
    int flags = isSet ? getSuspensionFlags(slot) | flag : getSuspensionFlags(slot) & ~flag;
    if (wasSuspended && flags == 0) {
      suspendedCount--;
      lastResumedNs = clock.getMonotonicNs();
      resumedCount.incrementAndGet();
    } else if (!wasSuspended && isSet) {
      suspendedCount++;
    }
    setSuspensionFlags(slot, flags);
    return isSuspended(slot) != wasSuspended;
  }

  /** Publishes the handle of a new record. A displaced record stays tracked without its body. */
  void publish(CachedResponse response) {
    if (response.slot == handles.size()) {
      handles.add(response);
    } else {
      handles.set(response.slot, response);
    }
    response.isStored = true;
    budget.resultBytes += response.body().length;
    budget.dependencyBytes += getRecordBytes(response.key);
    CachedResponse displaced = index.put(response.key, response);
    if (displaced != null) {
      dropBody(displaced);
    }
    evictor.add(response);
  }

  void dropBody(CachedResponse response) {
    unpublish(response);
    handles.set(response.slot, response.withContent(response.status(), CachedResponse.NO_BYTES));
    owner.onBodyDropped(response.slot, response.body());
  }

  @Override
  void free(int slot) {
    CachedResponse response = getHandle(slot);
    unpublish(response);
    budget.dependencyBytes -= getRecordBytes(response.key);
    handles.set(slot, null);
    suspendedCount -= isSuspended(slot) ? 1 : 0;
    super.free(slot);
  }

  private void unpublish(CachedResponse response) {
    evictor.remove(response);
    if (response.isStored) {
      response.isStored = false;
      ReuseObserver observer = response.reuseObserver;
      // A suspended response had no hit because of a fault, which says nothing about its reuse.
      if (observer != null && !isSuspended(response.slot)) {
        observer.recordUnusedRemoval();
      }
      index.remove(response.key, response);
      owner.onUnpublished(response);
      budget.resultBytes -= response.body().length;
    }
  }
}
