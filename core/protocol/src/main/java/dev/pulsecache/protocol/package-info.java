/**
 * The cache coherence protocol as deterministic state machines, without threads, sockets or system
 * clocks. Rule numbers (R1 to R19) refer to {@code docs/protocol.md}. Internal to Pulse Cache.
 *
 * <p>The entry points are {@link dev.pulsecache.protocol.CacheManager} in a service instance,
 * {@link dev.pulsecache.protocol.OriginManager} at a store leader and {@link
 * dev.pulsecache.protocol.Coalescer}.
 */
@org.jspecify.annotations.NullMarked
package dev.pulsecache.protocol;
