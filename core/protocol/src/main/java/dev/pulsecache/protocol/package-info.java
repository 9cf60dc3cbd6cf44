/**
 * The messages and values of the cache coherence protocol, which every layer shares. Start at
 * {@link dev.pulsecache.protocol.Frame}. The module has no threads, sockets or system clocks. Rule
 * numbers such as R1 refer to {@code docs/internals/protocol.md}. Internal to Pulse Cache.
 *
 * <p>The state machines are in {@link dev.pulsecache.protocol.manager}. It depends on this package
 * and on the other subpackages, and none of them depends on it.
 */
@org.jspecify.annotations.NullMarked
package dev.pulsecache.protocol;
