package dev.pulsecache.postgres;

import dev.pulsecache.api.ServiceException;
import java.sql.SQLException;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;

/** Refuses the commits through a store of which another copy uses the database. Thread-safe. */
final class CommitGuard {
  private final DataSource dataSource;
  private final GenerationGuard guard;
  private final GenerationRenewer renewer;

  CommitGuard(DataSource dataSource, GenerationGuard guard, GenerationRenewer renewer) {
    this.dataSource = dataSource;
    this.guard = guard;
    this.renewer = renewer;
  }

  /**
   * Throws {@link ServiceException} unless a transaction that has read {@code recorded} may commit.
   */
  void checkCommit(BlockWriter.Target target, @Nullable Generation recorded, long deadlineNs) {
    long sourceId = target.sourceId();
    if (renewer.isRefusedAfterRepair(sourceId)) {
      throw new ServiceException(ServiceException.Kind.UNAVAILABLE, GenerationGuard.COPY_MESSAGE);
    }
    if (recorded == null) {
      return;
    }
    var sequence = new GenerationSequence(sourceId, target.clusterId());
    if (!guard.isCovered(sourceId, recorded, deadlineNs)) {
      guard.checkCovered(
          sourceId,
          updateSequence(connection -> sequence.repairGeneration(connection, recorded)),
          deadlineNs);
    }
  }

  private Generation updateSequence(SqlFunction<Generation> update) {
    try {
      return Connections.useSecondConnection(dataSource, update);
    } catch (SQLException e) {
      throw new ServiceException(
          ServiceException.Kind.UNAVAILABLE,
          "cannot check whether another copy of this store uses the database: " + e.getMessage());
    }
  }
}
