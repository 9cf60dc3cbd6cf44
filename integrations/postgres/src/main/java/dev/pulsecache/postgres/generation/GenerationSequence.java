package dev.pulsecache.postgres.generation;

import dev.pulsecache.postgres.jdbc.Connections;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;

/** Writes the {@link Generation} of one database, while it is attached to one cluster. */
public record GenerationSequence(long sourceId, long clusterId) {
  /**
   * The outcome of an attempt to advance.
   *
   * @param recorded the database's generation afterwards
   * @param delayMs the time until the lease of another incarnation permits an advance, or 0
   */
  public record Advance(Generation recorded, long delayMs) {}

  /** Reports {@code expected} if the database is not attached. */
  public Advance advanceGeneration(
      Connection connection, ServiceKey key, long incarnation, Generation expected, Generation next)
      throws SQLException {
    // Services also commit on a schema without leases, on which they cache nothing.
    String call =
        Connections.queryBoolean(connection, "to_regproc('pulse.renew_lease') IS NOT NULL")
            ? "pulse.renew_lease('%d', '%d', '%d') AS advance"
                .formatted(incarnation, expected.encode(), next.encode())
            : "(SELECT pulse.advance_generation('%d', '%d'), 0) AS advance"
                .formatted(expected.encode(), next.encode());
    connection.setAutoCommit(false);
    // The pool's sessions may be read-only or serializable, and a synchronous standby may be down.
    key.executeWithKey(
        connection,
        "SET TRANSACTION ISOLATION LEVEL READ COMMITTED, READ WRITE",
        "SET LOCAL synchronous_commit = local; SET LOCAL lock_timeout = '1s'");
    try (Statement statement = connection.createStatement()) {
      // One round trip, so that a pause of this process cannot keep the lock of the advance.
      statement.execute(
          "SELECT * FROM %s WHERE EXISTS (SELECT FROM pulse.installation WHERE source_id = '%d' AND cluster_id = '%d');COMMIT"
              .formatted(call, sourceId, clusterId));
      ResultSet row = statement.getResultSet();
      return row.next()
          ? new Advance(Generation.decode(row.getLong(1)), row.getLong(2))
          : new Advance(expected, 0);
    }
  }
}
