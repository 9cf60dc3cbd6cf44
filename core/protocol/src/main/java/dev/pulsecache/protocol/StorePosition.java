package dev.pulsecache.protocol;

/**
 * A point in the history of a shard (R17).
 *
 * @param termId increases from term to term, and differs between the histories of a restored store
 * @param changeCount the keys that have been changed in that term
 */
public record StorePosition(long termId, long changeCount) {}
