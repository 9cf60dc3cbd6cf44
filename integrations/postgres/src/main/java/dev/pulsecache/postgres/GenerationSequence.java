package dev.pulsecache.postgres;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;

/** Writes the {@link Generation} of one database, while it is attached to one cluster. */
record GenerationSequence(long sourceId, long clusterId) {
  /** Returns the database's generation afterwards, or {@code expected} if it is not attached. */
  Generation advanceGeneration(Connection connection, Generation expected, Generation next)
      throws SQLException {
    connection.setAutoCommit(false);
    // The pool's sessions may be read-only or serializable, and a synchronous standby may be down.
    Connections.executeSql(
        connection,
        "SET TRANSACTION ISOLATION LEVEL READ COMMITTED, READ WRITE; SET LOCAL synchronous_commit = local; SET LOCAL lock_timeout = '1s'");
    try (Statement statement = connection.createStatement()) {
      // One round trip, so that a pause of this process cannot keep the lock of the advance.
      statement.execute(
          "SELECT pulse.advance_generation('%d', '%d') FROM pulse.installation WHERE source_id = '%d' AND cluster_id = '%d';COMMIT"
              .formatted(expected.encode(), next.encode(), sourceId, clusterId));
      ResultSet row = statement.getResultSet();
      return row.next() ? Generation.decode(row.getLong(1)) : expected;
    }
  }
}
