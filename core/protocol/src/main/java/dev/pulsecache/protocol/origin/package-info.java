/**
 * What the origin manager and a store shard exchange: reads, key ranges, write statistics, and the
 * replicated state that one leader passes on to the next.
 */
@org.jspecify.annotations.NullMarked
package dev.pulsecache.protocol.origin;
