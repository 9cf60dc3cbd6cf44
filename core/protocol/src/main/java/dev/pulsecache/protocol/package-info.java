/**
 * The cache coherence protocol as deterministic state machines, without threads, sockets or system
 * clocks. Rule numbers such as R1 refer to {@code docs/internals/protocol.md}. Internal to Pulse
 * Cache.
 *
 * <p>The entry points are {@link dev.pulsecache.protocol.CacheManager} in a service instance,
 * {@link dev.pulsecache.protocol.OriginManager} at a store leader and {@link
 * dev.pulsecache.protocol.Coalescer}. The parts share their tables, so they share a package. Read
 * each from its first class:
 *
 * <ul>
 *   <li>Messages: {@code Frame}, {@code CallKey}, {@code Outcome}
 *   <li>The caller's side: {@code HolderLink}, {@code Holder}, {@code HolderLease}, {@code
 *       RevocationTask}
 *   <li>The callee's side: {@code GrantorLink}, {@code Grantor}, {@code AwaitedResults}
 *   <li>The lock-free hit: {@code CachedResponse}, {@code Deadlines}, {@code StampedTable}
 *   <li>Writes: {@code OriginManager}, {@code WriteBarrier}, {@code BlockedKeys}, {@code
 *       LinkRegistry}
 *   <li>Failures: {@code SuspensionTask}, {@code Migration}, {@code EntryReplacer}
 *   <li>Fan-out: {@code Guards}, {@code EarlyCutoff}
 *   <li>Memory: {@code MemoryBudget}, {@code Evictor}, {@code RecordTable}
 * </ul>
 */
@org.jspecify.annotations.NullMarked
package dev.pulsecache.protocol;
