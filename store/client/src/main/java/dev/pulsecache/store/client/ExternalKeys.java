package dev.pulsecache.store.client;

import dev.pulsecache.api.Codec;
import dev.pulsecache.api.Table;

/**
 * The reserved tables through which the store tracks data that another database holds. The first
 * part of each key identifies that database, so all of its keys are on one shard.
 */
public final class ExternalKeys {
  /** Keys without values. Reading one obtains a grant, unless it is blocked. */
  public static final Table<byte[]> KEYS =
      Table.of("pulse.keys", Codec.bytes()).withPartitionParts(1);

  /**
   * Each row is a {@link BlockValue}, which lists some {@link #KEYS}. Writing the row passes their
   * barrier, and every leader blocks them until the row is deleted.
   */
  public static final Table<byte[]> BLOCKS =
      ReservedTables.declareTable(Table.of("pulse.blocks", Codec.bytes()).withPartitionParts(1));

  /**
   * Never stored. A batch that expects an open group in {@link #BLOCKS}, and then writes or deletes
   * a row here, blocks or unblocks the keys of that row's {@link BlockValue} in the leader's memory
   * (R22). The expectation fails at any leader but the one that opened the group.
   */
  public static final Table<byte[]> MEMBERS =
      ReservedTables.declareTable(
          Table.of("pulse.block_members", Codec.bytes()).withPartitionParts(1));

  /**
   * Never stored, and only for uncached reads. Each key has a random number that changes when a
   * majority of its shard's replicas start together, as those of a copy do. Earlier releases have
   * none.
   */
  public static final Table<byte[]> RECOVERY_EPOCHS =
      Table.of("pulse.recovery_epochs", Codec.bytes()).withPartitionParts(1);

  private ExternalKeys() {}
}
