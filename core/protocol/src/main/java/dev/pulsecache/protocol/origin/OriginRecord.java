package dev.pulsecache.protocol.origin;

import dev.pulsecache.protocol.StorePosition;

/**
 * A change of the {@link OriginState}, as it is logged. One record can also hold the whole state.
 *
 * @param position the start of the proposing term, or the position of a snapshot
 * @param valueVersion identifies the code that supplies the values of keys that were never written
 * @param successorWaitNs the longest time for which a later leader must delay writes (R10)
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record OriginRecord(
    StorePosition position,
    long valueVersion,
    long successorWaitNs,
    long[] addedLinkIds,
    long[] removedLinkIds) {}
