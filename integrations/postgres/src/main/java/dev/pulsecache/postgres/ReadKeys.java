package dev.pulsecache.postgres;

import dev.pulsecache.api.Key;
import dev.pulsecache.runtime.store.ExternalKeys;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The store keys of some dependencies. The database computes them, as it does for changes, so names
 * and values are interpreted exactly as in a query on the same connection.
 *
 * @param uncacheableReason why grants would not protect the next query, or null
 */
record ReadKeys(long sourceId, List<Key<byte[]>> keys, @Nullable String uncacheableReason) {
  private static final String SQL = "SELECT * FROM pulse.get_read_keys(?::regclass, ?, ?, ?)";

  /** Makes one round trip. {@code dependencies} must not be empty. */
  static ReadKeys queryKeys(Connection connection, List<Dependency> dependencies)
      throws SQLException {
    String sql = String.join(" UNION ALL ", Collections.nCopies(dependencies.size(), SQL));
    try (PreparedStatement query = connection.prepareStatement(sql)) {
      int index = 0;
      for (Dependency dependency : dependencies) {
        query.setString(++index, dependency.table());
        query.setString(++index, dependency.column());
        query.setArray(++index, connection.createArrayOf("text", dependency.values().toArray()));
        query.setBoolean(++index, connection.getAutoCommit());
      }
      try (ResultSet rows = query.executeQuery()) {
        return decodeRows(rows);
      }
    }
  }

  private static ReadKeys decodeRows(ResultSet rows) throws SQLException {
    long sourceId = 0;
    List<Key<byte[]>> keys = new ArrayList<>();
    String uncacheableReason = null;
    while (rows.next()) {
      sourceId = rows.getLong("source_id");
      for (Object key : (Object[]) rows.getArray("keys").getArray()) {
        keys.add(ExternalKeys.KEYS.getKey(sourceId, key));
      }
      if (uncacheableReason == null) {
        uncacheableReason = rows.getString("uncacheable_reason");
      }
    }
    return new ReadKeys(sourceId, keys, uncacheableReason);
  }
}
