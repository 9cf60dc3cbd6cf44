package dev.pulsecache.protocol.manager;

import static java.util.Objects.requireNonNull;

import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.Clock;
import dev.pulsecache.protocol.HeapBytes;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The records of all entries, or of all results, with their handles and an index by call. */
final class ResponseTable<S extends Enum<S> & RecordState<S>> extends StampedTable<S> {

  // The heap bytes of a record besides its argument, with compact object headers: its fields, its
  // handle, the headers and padding of its arrays, and its share of the indexes.
  static final int KEY_OVERHEAD_BYTES = 112;
  static final int RESULT_OVERHEAD_BYTES = 176;
  static final int ENTRY_OVERHEAD_BYTES = 216;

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
  private final List<@Nullable CallRecord> handles = new ArrayList<>();
  private final CallIndex index;
  private final int overheadBytes;

  ResponseTable(int width, int overheadBytes, Owner owner, Manager manager, S[] states) {
    super(width, manager, states);
    this.overheadBytes = overheadBytes;
    this.index = new CallIndex(manager.budget.limits.dependencyBytes());
    this.owner = owner;
    this.clock = manager.clock;
    this.budget = manager.budget;
    this.evictor = manager.evictor;
  }

  int getRecordBytes(byte[] argument) {
    return overheadBytes + (int) HeapBytes.getArrayBytes(argument.length);
  }

  @Override
  void setStamp(int slot, int stamp) {
    CachedResponse.STAMPS.setVolatile(getPage(slot), getOffset(slot), stamp);
  }

  /** Returns the newest handle for {@code key}, in any state. Thread-safe. */
  @Nullable CallRecord findRecord(CallKey key) {
    return index.find(key);
  }

  /** Like {@link #findRecord}, except at an origin, whose records are no responses. */
  @Nullable CachedResponse find(CallKey key) {
    return (CachedResponse) index.find(key);
  }

  /** Returns a servable handle for {@code key} and counts the hit. Thread-safe. */
  @Nullable CachedResponse findServable(CallKey key, Clock clock) {
    CachedResponse response = find(key);
    if (response == null || !response.isServable(clock)) {
      return null;
    }
    response.recordHit();
    return response;
  }

  /** Like {@link #getRecord}, except at an origin. */
  CachedResponse getHandle(int slot) {
    return (CachedResponse) getRecord(slot);
  }

  CallRecord getRecord(int slot) {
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
  void publish(CallRecord record) {
    if (record.slot == handles.size()) {
      handles.add(record);
    } else {
      handles.set(record.slot, record);
    }
    record.isStored = true;
    budget.resultBytes += HeapBytes.getArrayBytes(record.body().length);
    budget.dependencyBytes += getRecordBytes(record.argument);
    CallRecord displaced = index.put(record);
    if (displaced != null) {
      dropBody(displaced);
    }
    evictor.add(record);
  }

  void dropBody(CallRecord record) {
    unpublish(record);
    handles.set(record.slot, record.withoutBody());
    owner.onBodyDropped(record.slot, record.body());
  }

  @Override
  public void free(int slot) {
    CallRecord record = getRecord(slot);
    unpublish(record);
    budget.dependencyBytes -= getRecordBytes(record.argument);
    handles.set(slot, null);
    suspendedCount -= isSuspended(slot) ? 1 : 0;
    super.free(slot);
  }

  private void unpublish(CallRecord record) {
    evictor.remove(record);
    if (!record.isStored) {
      return;
    }
    record.isStored = false;
    index.remove(record);
    budget.resultBytes -= HeapBytes.getArrayBytes(record.body().length);
    if (record instanceof CachedResponse response) {
      ReuseObserver observer = response.reuseObserver;
      // A suspended response had no hit because of a fault, which says nothing about its reuse.
      if (observer != null && !isSuspended(response.slot)) {
        observer.recordUnusedRemoval();
      }
      owner.onUnpublished(response);
    }
  }
}
