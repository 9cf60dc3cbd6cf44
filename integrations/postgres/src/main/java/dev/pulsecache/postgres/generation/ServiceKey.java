package dev.pulsecache.postgres.generation;

import dev.pulsecache.api.Batch;
import dev.pulsecache.api.Key;
import dev.pulsecache.api.StoreWriter;
import dev.pulsecache.api.Table;
import dev.pulsecache.postgres.store.StoreAccess;
import dev.pulsecache.protocol.ClusterVersion;
import dev.pulsecache.store.client.ReservedTables;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.Optional;
import java.util.UUID;

/**
 * A secret in the store, by which the database tells the cluster's services from other roles that
 * read its tables. Each advance of the {@link Generation} leaves the key's hash in the database,
 * which then requires the key.
 */
public final class ServiceKey {
  /** For a cluster that may still have services of a release without keys. */
  public static final ServiceKey NONE = new ServiceKey("");

  private static final Table<String> TABLE =
      ReservedTables.declareTable(
          Table.of("pulse.postgres_service_keys", String.class).withPartitionParts(1));

  private final String secret;

  private ServiceKey(String secret) {
    this.secret = secret;
  }

  /** Creates the key if the cluster's version allows one. */
  public static ServiceKey fetch(StoreAccess store, long sourceId, long deadlineNs) {
    StoreWriter writer = store.createStore(deadlineNs);
    Key<String> key = TABLE.getKey(sourceId);
    while (true) {
      Optional<String> stored = store.runCall(() -> writer.getAsync(key));
      if (stored.isPresent() || !store.getClusterVersion().isAtLeast(ClusterVersion.V3)) {
        return stored.map(ServiceKey::new).orElse(NONE);
      }
      String secret = UUID.randomUUID().toString();
      if (store.runCall(() -> writer.commitAsync(new Batch().expect(key, null).put(key, secret)))) {
        return new ServiceKey(secret);
      }
    }
  }

  /**
   * Runs {@code prefixSql}, sets the key, and runs {@code suffixSql}, in one round trip. The key is
   * a parameter, because {@code pg_stat_activity} shows the text.
   */
  public void executeWithKey(Connection connection, String prefixSql, String suffixSql)
      throws SQLException {
    try (PreparedStatement statement =
        connection.prepareStatement(
            prefixSql + "; SELECT set_config('pulse.service_key', ?, true) IS NULL;" + suffixSql)) {
      statement.setString(1, secret);
      statement.execute();
    }
  }
}
