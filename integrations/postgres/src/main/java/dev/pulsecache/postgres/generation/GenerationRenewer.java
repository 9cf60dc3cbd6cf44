package dev.pulsecache.postgres.generation;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.pulsecache.postgres.SqlFunction;
import dev.pulsecache.postgres.jdbc.Connections;
import dev.pulsecache.postgres.store.StoreAccess;
import dev.pulsecache.postgres.store.WriteIntent;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;

/**
 * Advances the {@link Generation} of one instance's database: before the instance caches anything,
 * and then so often that a copy of the running store is outdated before it has started. Each
 * advance renews the {@link StoreLease}. Thread-safe.
 */
public final class GenerationRenewer {
  /** For the instance that advanced last. The others wait twice as long, and so rarely compete. */
  private static final long INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

  private record Observation(long sourceId, long clusterId, Generation recorded) {
    GenerationSequence getSequence() {
      return new GenerationSequence(sourceId, clusterId);
    }
  }

  private record HighestNumber(long value, long observedAtNs) {}

  private final DataSource dataSource;
  private final StoreAccess store;
  private final GenerationGuard guard;
  private final StoreLease lease;
  private final BooleanSupplier isPoolExhausted;
  private final AtomicReference<@Nullable Observation> pendingObservation = new AtomicReference<>();

  private final AtomicBoolean isAdvanceRequested = new AtomicBoolean();

  /** The database whose generation this instance has advanced, or 0. */
  private volatile long advancedSourceId;

  /** The database whose generation the store does not cover, or 0. */
  private volatile long refusedSourceId;

  private volatile boolean hasCheckFailed;
  private volatile HighestNumber highestNumber = new HighestNumber(0, 0);

  /** The open transactions that may have passed the barrier of a copy before the first advance. */
  private volatile List<Long> earlierTransactionIds = List.of();

  @GuardedBy("this")
  private Generation lastRecorded = Generation.INITIAL;

  @GuardedBy("this")
  private long dueAtNs;

  public GenerationRenewer(
      DataSource dataSource,
      StoreAccess store,
      GenerationGuard guard,
      StoreLease lease,
      BooleanSupplier isPoolExhausted) {
    this.lease = lease;
    this.isPoolExhausted = isPoolExhausted;
    this.dataSource = dataSource;
    this.store = store;
    this.guard = guard;
  }

  /**
   * Records the generation of a database that is attached to this cluster, or about to be.
   *
   * @param startNs an instant before {@code recorded} was fetched
   */
  public void observeGeneration(long sourceId, long clusterId, Generation recorded, long startNs) {
    HighestNumber highest = highestNumber;
    // The database has lost commits, so a copy may match it again.
    if (advancedSourceId == sourceId
        && recorded.number() < highest.value
        && startNs > highest.observedAtNs) {
      advancedSourceId = 0;
    }
    pendingObservation.set(new Observation(sourceId, clusterId, recorded));
  }

  /**
   * Makes an advance due at the next observation, since the instance that advanced may have failed.
   */
  public void requestAdvance() {
    isAdvanceRequested.set(true);
  }

  /** Returns whether no transaction can commit through a copy of the store any more. */
  public boolean hasExcludedCopies(long sourceId) {
    return advancedSourceId == sourceId && earlierTransactionIds.isEmpty();
  }

  public boolean isRefused(long sourceId) {
    return refusedSourceId == sourceId;
  }

  /** Returns whether the store has not answered about the last observation. */
  public boolean hasCheckFailed() {
    return hasCheckFailed;
  }

  /** Checks the last observation against the store, and advances the generation if that is due. */
  public synchronized void renewGeneration() throws SQLException {
    Observation observation = pendingObservation.getAndSet(null);
    if (observation == null || !checkRecorded(observation.sourceId, observation.recorded)) {
      return;
    }
    long nowNs = store.getMonotonicNs();
    if (!observation.recorded.equals(lastRecorded)) {
      lastRecorded = observation.recorded;
      if (lastRecorded.number() > highestNumber.value) {
        highestNumber = new HighestNumber(lastRecorded.number(), nowNs);
      }
      dueAtNs = nowNs + 2 * INTERVAL_NS;
    }
    if (isAdvanceRequested.getAndSet(false)) {
      dueAtNs = nowNs;
    }
    if (lease.hasOtherHolder()) {
      var _ = lease.fetchIncarnation(getDeadlineNs());
    }
    long sourceId = observation.sourceId;
    if (hasExcludedCopies(sourceId) && nowNs < dueAtNs) {
      return;
    }
    RecoveryEpoch epoch = RecoveryEpoch.fetch(store, sourceId, getDeadlineNs());
    if (advancedSourceId != sourceId) {
      // From here on, a copy must get the lease before it commits.
      if (epoch.isConfirmed() ? hasDatabaseLostGenerations(sourceId) : epoch.isFirst()) {
        epoch = epoch.revokeConfirmation(store, getDeadlineNs());
      }
      // A copy that was made during an advance also has the next generation.
      for (int count = 0; count < 2; count++) {
        if (!advanceGeneration(observation, /* replacesToken= */ true)) {
          return;
        }
      }
      // With a confirmed epoch, any copy would have had to advance before its first commit.
      earlierTransactionIds =
          epoch.isConfirmed() ? List.of() : listTransactionsWithoutBlock(sourceId);
      advancedSourceId = sourceId;
    } else {
      List<Long> earlierIds = earlierTransactionIds;
      earlierTransactionIds =
          earlierIds.isEmpty() || epoch.isConfirmed()
              ? List.of()
              : listTransactionsWithoutBlock(sourceId).stream()
                  .filter(earlierIds::contains)
                  .toList();
      boolean replacesToken = epoch.needsConfirmation() && hasExcludedCopies(sourceId);
      if (nowNs < dueAtNs || !advanceGeneration(observation, replacesToken)) {
        return;
      }
    }
    if (epoch.needsConfirmation() && hasExcludedCopies(sourceId)) {
      epoch.confirmEpoch(store, getDeadlineNs());
    }
  }

  /** Returns whether the database now has a later generation that the store covers. */
  @GuardedBy("this")
  private boolean advanceGeneration(Observation observation, boolean replacesToken)
      throws SQLException {
    Generation stored =
        guard.advanceStore(observation.sourceId, lastRecorded, replacesToken, getDeadlineNs());
    Generation expected = lastRecorded;
    if (!checkRecorded(observation.sourceId, expected)) {
      return false;
    }
    long incarnation = lease.fetchIncarnation(getDeadlineNs());
    ServiceKey key = ServiceKey.fetch(store, observation.sourceId, getDeadlineNs());
    Generation recorded =
        useConnection(
                connection ->
                    observation
                        .getSequence()
                        .advanceGeneration(connection, key, incarnation, expected, stored))
            .recorded();
    if (recorded.number() <= lastRecorded.number()
        || !checkRecorded(observation.sourceId, recorded)) {
      return false;
    }
    long nowNs = store.getMonotonicNs();
    highestNumber = new HighestNumber(recorded.number(), nowNs);
    lastRecorded = recorded;
    dueAtNs = nowNs + INTERVAL_NS;
    return true;
  }

  private boolean hasDatabaseLostGenerations(long sourceId) throws SQLException {
    Generation stored = guard.fetchStored(sourceId, store.createStore(getDeadlineNs()));
    Generation recorded = useConnection(Generation::fetch);
    return stored != null && recorded.number() < stored.number() - 1;
  }

  /** Returns the 32-bit ids of the committing transactions that no block of this store names. */
  private List<Long> listTransactionsWithoutBlock(long sourceId) throws SQLException {
    List<String> ids =
        useConnection(
            connection ->
                Connections.queryColumn(connection, "SELECT pulse.list_committing_transactions()"));
    if (ids.isEmpty()) {
      return List.of();
    }
    Set<Long> blockedIds =
        WriteIntent.listTransactionIds(store.createStore(getDeadlineNs()), sourceId);
    return ids.stream().map(Long::valueOf).filter(id -> !blockedIds.contains(id)).toList();
  }

  private boolean checkRecorded(long sourceId, Generation recorded) {
    boolean hasAnswer = false;
    try {
      boolean isCovered = guard.isCovered(sourceId, recorded, getDeadlineNs());
      hasAnswer = true;
      refusedSourceId = isCovered ? 0 : sourceId;
      return isCovered;
    } finally {
      hasCheckFailed = !hasAnswer;
    }
  }

  /** The pool's own timeout may exceed the lease, and the pool can run out after the check. */
  private <T> T useConnection(SqlFunction<T> function) throws SQLException {
    return isPoolExhausted.getAsBoolean()
        ? Connections.useSecondConnection(dataSource, function)
        : Connections.usePoolWithTimeout(dataSource, Connections.QUERY_TIMEOUT, function);
  }

  private long getDeadlineNs() {
    return store.getMonotonicNs() + StoreAccess.READ_TIMEOUT_NS;
  }
}
