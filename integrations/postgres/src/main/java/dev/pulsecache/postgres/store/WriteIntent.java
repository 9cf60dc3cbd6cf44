package dev.pulsecache.postgres.store;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pulsecache.api.Batch;
import dev.pulsecache.api.Key;
import dev.pulsecache.api.StoreWriter;
import dev.pulsecache.api.Table;
import dev.pulsecache.store.client.BlockValue;
import dev.pulsecache.store.client.ExternalKeys;
import dev.pulsecache.store.client.ReservedTables;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;

/**
 * The store's record of a block: transactions that have passed the barrier and may still commit.
 *
 * @param sourceId identifies the installation of the schema {@code pulse}
 * @param blockId random, because PostgreSQL may assign a transaction id again after a crash
 * @param systemId identifies the start of the server that assigned {@code transactionId}
 * @param transactionId {@link #SHARED} if the block covers any transaction that joins it in time
 */
public record WriteIntent(long sourceId, String blockId, long systemId, long transactionId) {
  public static final long SHARED = 0;

  /** The {@code systemId} of a block that covers no transaction. */
  public static final long NO_SERVER = 0;

  /** The key on which every result depends. */
  public static final long SCHEMA_KEY = 0;

  /** Lists the blocks without their keys, which keeps a scan small. */
  public static final Table<WriteIntent> INDEX =
      ReservedTables.declareTable(
          Table.of("pulse.postgres_transactions", WriteIntent.class).withPartitionParts(1));

  /**
   * By source and {@code systemId}, the last block that was deleted without an answer from its
   * server. If that server still runs, its transactions may still commit.
   */
  static final Table<WriteIntent> UNRESOLVED =
      ReservedTables.declareTable(
          Table.of("pulse.postgres_unresolved", WriteIntent.class).withPartitionParts(1));

  private static final byte[] OPEN_GROUP = BlockValue.OPEN_GROUP.encode();

  public static WriteIntent create(long sourceId, long systemId, long transactionId) {
    return new WriteIntent(sourceId, UUID.randomUUID().toString(), systemId, transactionId);
  }

  /** Returns the 32-bit ids of the transactions that the blocks of a database name. */
  public static Set<Long> listTransactionIds(StoreWriter store, long sourceId) {
    return store.scan(INDEX.getKey(sourceId)).stream()
        .map(row -> row.value().transactionId() & 0xFFFF_FFFFL)
        .collect(Collectors.toSet());
  }

  @CanIgnoreReturnValue
  public Batch addInsertion(Batch batch, List<Long> keys) {
    return addPut(batch, BlockValue.createBlock(encodeKeys(keys)).encode());
  }

  public Batch createGroupOpening() {
    return addPut(new Batch(), OPEN_GROUP);
  }

  private Batch addPut(Batch batch, byte[] value) {
    return batch.put(getRowKey(), value).put(INDEX.getKey(sourceId, blockId), this);
  }

  public Batch createMemberInsertion(int memberId, List<Long> keys) {
    return expectOpenGroup()
        .put(
            ExternalKeys.MEMBERS.getKey(sourceId, memberId),
            BlockValue.createBlock(encodeKeys(keys)).encode());
  }

  public Batch createMemberDeletion(int memberId) {
    return expectOpenGroup().delete(ExternalKeys.MEMBERS.getKey(sourceId, memberId));
  }

  public Batch createGroupClosing(Collection<Long> blockedKeys, Collection<Long> changedKeys) {
    var value =
        new BlockValue(
            BlockValue.Kind.CLOSED_GROUP, encodeKeys(blockedKeys), encodeKeys(changedKeys));
    return expectOpenGroup().put(getRowKey(), value.encode());
  }

  private Batch expectOpenGroup() {
    return new Batch().expect(getRowKey(), OPEN_GROUP);
  }

  private Key<byte[]> getRowKey() {
    return ExternalKeys.BLOCKS.getKey(sourceId, blockId);
  }

  private List<byte[]> encodeKeys(Collection<Long> keys) {
    return keys.stream().map(key -> ExternalKeys.KEYS.getKey(sourceId, key).toBytes()).toList();
  }

  public Batch createDeletion() {
    return new Batch().delete(getRowKey()).delete(INDEX.getKey(sourceId, blockId));
  }

  /** Applies only while {@code record}, which must name another server, is current. */
  public Batch createUnresolvedDeletion(SourceRecord record) {
    return createDeletion()
        .put(UNRESOLVED.getKey(sourceId, systemId), this)
        .expect(SourceRecord.TABLE.getKey(sourceId), record);
  }
}
