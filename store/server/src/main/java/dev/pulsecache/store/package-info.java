/**
 * One replica of the sharded key-value store. {@link dev.pulsecache.store.StoreNode} is the entry
 * point. Every class is confined to the process's event loop unless it says otherwise. Read each
 * part from its first class:
 *
 * <ul>
 *   <li>Leadership: {@code Replica}, {@code LeaderTerm}, {@code ClientLink}, {@code Relays}
 *   <li>Reads: {@code ReadPipeline}, {@code ReadQueue}, {@code RangeScan}
 *   <li>Writes: {@code WritePipeline}, {@code BatchEvaluator}, {@code TermLog}
 *   <li>Replicated state: {@code ShardState}, {@code Command}, {@code RowTable}, {@code
 *       SnapshotFormat}
 *   <li>Resharding: {@code Reshard}, {@code RangeMove}, {@code OwnershipCheck}
 *   <li>Backups: {@code Backup}, {@code BackupViews}, {@code Restore}
 * </ul>
 */
@NullMarked
package dev.pulsecache.store;

import org.jspecify.annotations.NullMarked;
