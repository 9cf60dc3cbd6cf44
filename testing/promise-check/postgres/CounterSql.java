import com.zaxxer.hikari.HikariDataSource;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;

/** The SQL of the Java and sidecar applications, by endpoint name. */
final class CounterSql {
  /** The only parameter of each query is the counter's key. */
  static final Map<String, String> QUERIES = Map.of(
      "get_row", "SELECT base FROM accounts WHERE id = ?",
      "get_level", "SELECT base FROM levels WHERE shop = 1 AND item = ?",
      "get_total", "SELECT a.base + w.amount + count(e.id) FROM accounts a"
          + " JOIN wallets w ON w.id = a.wallet_id LEFT JOIN entries e ON e.account_id = a.id"
          + " WHERE a.id = ? GROUP BY a.base, w.amount",
      "get_view", "SELECT total FROM totals WHERE id = ?",
      "get_range", "SELECT total FROM totals WHERE id >= ? ORDER BY id LIMIT 1");

  /** The statements are format strings of the counter's key and the write's id. */
  static final Map<String, List<String>> WRITES = Map.of(
      "update_account", List.of("UPDATE accounts SET base = base + 1 WHERE id = %1$d"),
      "update_wallet", List.of(
          "UPDATE wallets SET amount = amount + 1 WHERE id = (SELECT wallet_id FROM accounts WHERE id = %1$d)"),
      "replace_wallet", List.of(
          "INSERT INTO wallets SELECT %2$d, amount + 1 FROM wallets"
              + " WHERE id = (SELECT wallet_id FROM accounts WHERE id = %1$d)",
          "UPDATE accounts SET wallet_id = %2$d WHERE id = %1$d"),
      "insert_entry", List.of("INSERT INTO entries VALUES (%2$d, %1$d)"));

  static HikariDataSource createDataSource(String url) {
    var dataSource = new HikariDataSource();
    dataSource.setJdbcUrl(url);
    dataSource.setMaximumPoolSize(20);
    dataSource.setConnectionTimeout(2000);
    return dataSource;
  }

  static long selectCounter(Connection connection, String endpoint, int key) throws SQLException {
    try (var statement = connection.prepareStatement(QUERIES.get(endpoint))) {
      statement.setInt(1, key);
      try (var rows = statement.executeQuery()) {
        rows.next();
        return rows.getLong(1);
      }
    }
  }

  static void incrementCounter(Connection connection, String endpoint, int key, long id) throws SQLException {
    try (var statement = connection.createStatement()) {
      statement.execute("SELECT FROM accounts WHERE id = " + key + " FOR UPDATE");
      for (String sql : WRITES.get(endpoint)) {
        statement.execute(sql.formatted(key, id));
      }
      statement.execute("INSERT INTO applied_writes VALUES (" + id + ")");
    }
  }
}
