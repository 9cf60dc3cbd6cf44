package dev.pulsecache.postgres;

import dev.pulsecache.postgres.jdbc.SqlAction;
import java.sql.SQLException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The write barrier that one transaction has passed: nothing derived from its changed rows is
 * cached, or will be until the barrier is released. A barrier that is never released is removed
 * about two seconds after its transaction ends. Thread-safe.
 */
public final class CommitBarrier {

  private static final Logger logger = LoggerFactory.getLogger(CommitBarrier.class);

  private final String receipt;
  private final SqlAction<Boolean> endCheck;
  private final Runnable releaseAction;
  private final AtomicBoolean isReleased = new AtomicBoolean();

  /** Internal. Applications get a barrier from {@link PostgresTracker}. */
  public CommitBarrier(String receipt, SqlAction<Boolean> endCheck, Runnable releaseAction) {
    this.receipt = receipt;
    this.endCheck = endCheck;
    this.releaseAction = releaseAction;
  }

  /** Returns the argument of {@code pulse.confirm_barrier}, without which the commit is refused. */
  public String getReceipt() {
    return receipt;
  }

  /**
   * Lets the rows be cached again, without blocking or throwing. Call it only after {@code COMMIT}
   * or {@code ROLLBACK} has <em>succeeded</em>: after an exception, the commit may still be in
   * progress.
   */
  public void release() {
    if (!isReleased.getAndSet(true)) {
      try {
        releaseAction.run();
      } catch (RuntimeException e) {
        // The commit has applied, and any instance deletes the block later.
        logger.debug("Cannot release a write barrier", e);
      }
    }
  }

  /** Releases the barrier if PostgreSQL says that the transaction has ended. Always safe. */
  public void releaseIfEnded() throws SQLException {
    if (endCheck.run()) {
      release();
    }
  }
}
