/**
 * The state machines of the protocol. The entry points are {@link
 * dev.pulsecache.protocol.manager.CacheManager} in a service instance, {@link
 * dev.pulsecache.protocol.manager.OriginManager} at a store leader and {@link
 * dev.pulsecache.protocol.manager.Coalescer}.
 *
 * <p>The classes form one state machine. A single step, such as an invalidation, changes entries,
 * edges, results and grants, and the invariants span all four tables. They share a package so that
 * those tables stay package-private: no other code can change one outside a step. Read each part
 * from its first class:
 *
 * <ul>
 *   <li>The caller's side: {@code HolderLink}, {@code Holder}, {@code HolderLease}, {@code
 *       RevocationTask}
 *   <li>The callee's side: {@code GrantorLink}, {@code Grantor}, {@code AwaitedResults}
 *   <li>The lock-free hit: {@code CachedResponse}, {@code Deadlines}, {@code StampedTable}
 *   <li>Writes: {@code OriginManager}, {@code WriteBarrier}, {@code BlockedKeys}, {@code
 *       LinkRegistry}
 *   <li>Failures: {@code SuspensionTask}, {@code Migration}, {@code EntryReplacer}, {@code
 *       ExitTracker}
 *   <li>Fan-out: {@code AggregateGrants}, {@code EarlyCutoff}
 *   <li>Memory: {@code MemoryBudget}, {@code Evictor}
 * </ul>
 */
@org.jspecify.annotations.NullMarked
package dev.pulsecache.protocol.manager;
