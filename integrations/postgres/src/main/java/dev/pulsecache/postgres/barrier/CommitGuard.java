package dev.pulsecache.postgres.barrier;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.pulsecache.api.ServiceException;
import dev.pulsecache.postgres.SqlFunction;
import dev.pulsecache.postgres.generation.Generation;
import dev.pulsecache.postgres.generation.GenerationGuard;
import dev.pulsecache.postgres.generation.GenerationRenewer;
import dev.pulsecache.postgres.generation.GenerationSequence;
import dev.pulsecache.postgres.generation.RecoveryEpoch;
import dev.pulsecache.postgres.generation.ServiceKey;
import dev.pulsecache.postgres.jdbc.Connections;
import dev.pulsecache.postgres.store.StoreAccess;
import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;

/** Refuses the commits through a store of which another copy uses the database. Thread-safe. */
public final class CommitGuard {
  private record Check(long sourceId, Generation recorded) {}

  private final DataSource dataSource;
  private final StoreAccess store;
  private final GenerationGuard guard;
  private final GenerationRenewer renewer;
  private volatile @Nullable Check lastCheck;

  /** The epoch in which a commit of this process has advanced the generation. */
  @GuardedBy("this")
  private @Nullable RecoveryEpoch advancedEpoch;

  @GuardedBy("this")
  private long failedAtNs = Long.MIN_VALUE;

  public CommitGuard(
      DataSource dataSource, StoreAccess store, GenerationGuard guard, GenerationRenewer renewer) {
    this.dataSource = dataSource;
    this.store = store;
    this.guard = guard;
    this.renewer = renewer;
  }

  /**
   * Throws {@link ServiceException} unless a transaction that has read {@code recorded} may commit.
   */
  public void checkCommit(
      BlockWriter.Target target, @Nullable Generation recorded, long deadlineNs) {
    long sourceId = target.sourceId();
    if (renewer.isRefused(sourceId)) {
      throw new ServiceException(ServiceException.Kind.UNAVAILABLE, GenerationGuard.COPY_MESSAGE);
    }
    if (recorded == null) {
      return;
    }
    guard.checkCovered(sourceId, recorded, deadlineNs);
    var check = new Check(sourceId, recorded);
    if (!check.equals(lastCheck)) {
      RecoveryEpoch epoch = RecoveryEpoch.fetch(store, sourceId, deadlineNs);
      if (epoch.mayBeCopy()) {
        var sequence = new GenerationSequence(sourceId, target.clusterId());
        excludeCopies(sequence, recorded, epoch, store.getMonotonicNs(), deadlineNs);
      }
      lastCheck = check;
    }
  }

  /**
   * The advance waits for the {@code StoreLease} of the original, and then keeps it from caching.
   */
  private synchronized void excludeCopies(
      GenerationSequence sequence,
      Generation recorded,
      RecoveryEpoch epoch,
      long startNs,
      long deadlineNs) {
    if (epoch.equals(advancedEpoch)) {
      return;
    }
    if (failedAtNs > startNs) { // The waiting commits must not time out one after another.
      throw new ServiceException(
          ServiceException.Kind.UNAVAILABLE,
          "cannot advance pulse.generation after a restart of the store");
    }
    try {
      overtakeCopies(sequence, recorded, deadlineNs);
      advancedEpoch = epoch;
    } catch (ServiceException e) {
      failedAtNs = store.getMonotonicNs();
      throw e;
    }
  }

  private void overtakeCopies(GenerationSequence sequence, Generation recorded, long deadlineNs) {
    Generation next = guard.overtakeCopies(sequence.sourceId(), recorded, deadlineNs);
    ServiceKey key = ServiceKey.fetch(store, sequence.sourceId(), deadlineNs);
    for (Generation current = recorded; ; ) {
      guard.checkCovered(sequence.sourceId(), current, deadlineNs);
      if (current.number() >= next.number()) {
        return;
      }
      Generation expected = current;
      long incarnation = RecoveryEpoch.fetchIncarnation(store, deadlineNs);
      GenerationSequence.Advance advance =
          updateSequence(
              connection ->
                  sequence.advanceGeneration(connection, key, incarnation, expected, next),
              deadlineNs);
      current = advance.recorded();
      if (current.equals(expected)) {
        if (advance.delayMs() == 0) {
          return; // The database is no longer attached to this cluster.
        }
        awaitLeaseEnd(advance.delayMs(), deadlineNs);
      }
    }
  }

  private void awaitLeaseEnd(long delayMs, long deadlineNs) {
    long delayNs = TimeUnit.MILLISECONDS.toNanos(delayMs);
    if (store.getMonotonicNs() + delayNs >= deadlineNs) {
      throw new ServiceException(
          ServiceException.Kind.UNAVAILABLE,
          "an earlier run or another copy of this store may have cached results of the database; retry when its lease has ended, in "
              + delayMs
              + " ms");
    }
    StoreAccess.awaitCompletion(new CompletableFuture<>(), delayNs);
  }

  /** Another advance holds its lock until the server's disk has its commit. */
  private <T> T updateSequence(SqlFunction<T> update, long deadlineNs) {
    while (true) {
      try {
        return Connections.useSecondConnection(dataSource, update);
      } catch (SQLException e) {
        if (!Connections.LOCK_TIMEOUT_STATE.equals(e.getSQLState())
            || store.getMonotonicNs() >= deadlineNs) {
          throw new ServiceException(
              ServiceException.Kind.UNAVAILABLE,
              "cannot check whether another copy of this store uses the database: "
                  + e.getMessage());
        }
      }
    }
  }
}
