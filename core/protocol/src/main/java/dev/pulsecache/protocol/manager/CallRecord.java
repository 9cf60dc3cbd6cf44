package dev.pulsecache.protocol.manager;

import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.Revocation;
import org.jspecify.annotations.Nullable;

/**
 * The part of a record that refers to objects. One object is its key, its node in a {@link
 * CallIndex} and its node in an eviction queue. An origin needs no more for a key; a response adds
 * its content.
 */
sealed class CallRecord permits CachedResponse {
  static final byte[] NO_BYTES = new byte[0];

  private static final int MAX_FREQUENCY = 3;

  final ResponseTable<?> table;
  final int slot;
  final int validStamp;
  final String endpoint;
  final byte[] argument;

  // Index state.
  int indexHash;
  volatile @Nullable CallRecord nextInBucket;

  // Eviction state. Hits update the frequency with a benign race.
  @Nullable ResponseQueue queue;
  @Nullable CallRecord previous;
  @Nullable CallRecord next;
  byte frequency;
  boolean mayRepeatProbation = true;

  /** Whether the record is indexed, and its body counts against the budget. */
  boolean isStored;

  /** For statistics: why a result was revoked. One that is removed unrevoked was evicted. */
  Revocation revocation = Revocation.EVICTED;

  CallRecord(ResponseTable<?> table, int slot, CallKey key) {
    this.table = table;
    this.slot = slot;
    this.validStamp = table.getValidStamp(slot);
    this.endpoint = key.getEndpoint();
    this.argument = key.getArgument();
  }

  final CallKey getKey() {
    return new CallKey(endpoint, argument);
  }

  /** R25: returns a hash of the endpoint, as one bit of {@link Grantor#SUMMARY}. */
  final int getEndpointBit() {
    int bitIndex = Math.floorMod(endpoint.hashCode(), Integer.SIZE - Grantor.HEIGHT_BIT_COUNT);
    return 1 << (Grantor.HEIGHT_BIT_COUNT + bitIndex);
  }

  byte[] body() {
    return NO_BYTES;
  }

  /** Returns whether the record has never been invalidated or removed. It may be suspended. */
  boolean isValid() {
    return isAllocated() && table.isValid(slot);
  }

  /** Returns whether the slot still holds this record, in any state. */
  final boolean isAllocated() {
    return table.getValidStamp(slot) == validStamp;
  }

  void recordHit() {
    byte current = frequency;
    if (current < MAX_FREQUENCY) {
      frequency = (byte) (current + 1);
    }
  }

  /** Returns what stands for this record once it is unpublished. */
  CallRecord withoutBody() {
    return this;
  }
}
