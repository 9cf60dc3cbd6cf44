package dev.pulsecache.postgres.generation;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.pulsecache.api.Batch;
import dev.pulsecache.api.Key;
import dev.pulsecache.api.StoreWriter;
import dev.pulsecache.api.Table;
import dev.pulsecache.postgres.store.StoreAccess;
import dev.pulsecache.store.client.ExternalKeys;
import dev.pulsecache.store.client.ReservedTables;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Tells a store that has kept running from one that has started from disk, and so may be a copy.
 *
 * @param current the value of {@link ExternalKeys#RECOVERY_EPOCHS}, if the store has one
 * @param confirmed the last epoch in which an instance had excluded all other copies, if any
 */
public record RecoveryEpoch(long sourceId, @Nullable Long current, @Nullable Long confirmed) {
  public static final Table<Long> TABLE =
      ReservedTables.declareTable(
          Table.of("pulse.postgres_confirmed_epochs", Long.class).withPartitionParts(1));

  public static RecoveryEpoch fetch(StoreAccess store, long sourceId, long deadlineNs) {
    StoreWriter reader = store.createStore(deadlineNs);
    return new RecoveryEpoch(
        sourceId,
        fetchCurrent(store, ExternalKeys.RECOVERY_EPOCHS.getKey(sourceId), deadlineNs),
        store.runCall(() -> reader.getAsync(TABLE.getKey(sourceId))).orElse(null));
  }

  /** Identifies one run of one store by the epoch of shard 0, which a reshard does not change. */
  public static long fetchIncarnation(StoreAccess store, long deadlineNs) {
    return requireNonNullElse(
        fetchCurrent(store, store.findFirstShardKey(ExternalKeys.RECOVERY_EPOCHS), deadlineNs),
        StoreLease.ANY_INCARNATION);
  }

  private static @Nullable Long fetchCurrent(StoreAccess store, Key<byte[]> key, long deadlineNs) {
    return store
        .runCall(() -> store.createStore(deadlineNs).getAsync(key))
        .map(bytes -> ByteBuffer.wrap(bytes).getLong())
        .orElse(null);
  }

  /** Returns whether no instance of any epoch has begun to advance the generation. */
  boolean isFirst() {
    return confirmed == null && current != null;
  }

  public boolean isConfirmed() {
    return current != null && current.equals(confirmed);
  }

  boolean needsConfirmation() {
    return current != null && !isConfirmed();
  }

  /** Returns whether another store with these rows may have cached results. */
  public boolean mayBeCopy() {
    return confirmed != null && needsConfirmation();
  }

  void confirmEpoch(StoreAccess store, long deadlineNs) {
    storeConfirmed(store, requireNonNull(current), deadlineNs);
  }

  /** Makes the store count as a possible copy again. */
  RecoveryEpoch revokeConfirmation(StoreAccess store, long deadlineNs) {
    long otherEpoch = ~requireNonNull(current);
    storeConfirmed(store, otherEpoch, deadlineNs);
    return new RecoveryEpoch(sourceId, current, otherEpoch);
  }

  private void storeConfirmed(StoreAccess store, long epoch, long deadlineNs) {
    Batch batch = new Batch().put(TABLE.getKey(sourceId), epoch);
    store.runCall(() -> store.createStore(deadlineNs).commitAsync(batch));
  }
}
