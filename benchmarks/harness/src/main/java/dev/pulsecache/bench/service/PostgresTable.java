package dev.pulsecache.bench.service;

import dev.pulsecache.checker.history.Event;
import dev.pulsecache.checker.history.RowId;
import dev.pulsecache.workload.TableSpec;
import dev.pulsecache.workload.expression.ListValue;
import dev.pulsecache.workload.expression.Value;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The SQL of one table of a workload. Each part of the key is a column of the primary key: a {@code
 * bigint}, or JSON {@code text} if the part can be a list. The column {@code row_content} has the
 * bytes that the built-in store would hold, so both stores have the same cost of encoding. A row
 * that is absent has its initial value.
 */
public final class PostgresTable {
  private static final int ROWS_PER_FETCH = 2000;

  private final TableSpec spec;
  private final WorkloadTable<?> format;
  private final List<Boolean> isIntegerByPart;
  private final String name;
  private final List<String> keyColumns;
  private final String selectSql;
  private final String lockSql;
  private final String updateSql;
  private final String insertSql;

  private PostgresTable(TableSpec spec, WorkloadTable<?> format, ValueShapes shapes) {
    this.spec = spec;
    this.format = format;
    isIntegerByPart =
        IntStream.range(0, spec.keyNames().size())
            .mapToObj(index -> shapes.hasIntegerKeyPart(spec, index))
            .toList();
    name = quoteName(spec.name());
    keyColumns = spec.keyNames().stream().map(PostgresTable::quoteName).toList();
    String condition =
        keyColumns.stream().map(column -> column + " = ?").collect(Collectors.joining(" AND "));
    selectSql = "SELECT row_content FROM %s WHERE %s".formatted(name, condition);
    lockSql = selectSql + " FOR UPDATE";
    updateSql =
        "UPDATE %s SET row_version = ?, row_content = ? WHERE %s".formatted(name, condition);
    insertSql =
        "INSERT INTO %s (row_version, row_content, %s) VALUES (?, ?%s) ON CONFLICT DO NOTHING"
            .formatted(name, String.join(", ", keyColumns), ", ?".repeat(keyColumns.size()));
  }

  /** Returns the tables in the order of their indexes. */
  public static List<PostgresTable> listTables(WorkloadSchema schema) {
    var shapes = new ValueShapes(schema.getWorkload());
    return schema.getWorkload().tables().stream()
        .map(spec -> new PostgresTable(spec, schema.getTable(spec), shapes))
        .toList();
  }

  public TableSpec getSpec() {
    return spec;
  }

  public String getQuotedName() {
    return name;
  }

  public String formatDefinition() {
    String columns =
        IntStream.range(0, keyColumns.size())
            .mapToObj(
                index -> keyColumns.get(index) + (isIntegerByPart.get(index) ? " bigint" : " text"))
            .collect(Collectors.joining(", "));
    return "CREATE TABLE %s (%s, row_version bigint NOT NULL, row_content bytea NOT NULL, PRIMARY KEY (%s))"
        .formatted(name, columns, String.join(", ", keyColumns));
  }

  Value selectValue(Connection connection, ListValue key) throws SQLException {
    StoredRow row = selectRow(connection, selectSql, key);
    return row == null ? spec.computeInitialValue(key) : row.value();
  }

  /** Replaces the row's value by {@code update} of it, in the connection's transaction. */
  PutFunction.Change updateRow(Connection connection, ListValue key, UnaryOperator<Value> update)
      throws SQLException {
    // An insert that loses a race has no effect, and the next round locks the winner's row.
    while (true) {
      StoredRow lockedRow = selectRow(connection, lockSql, key);
      StoredRow oldRow = lockedRow == null ? createInitialRow(key) : lockedRow;
      Value newValue = update.apply(oldRow.value());
      try (PreparedStatement statement =
          connection.prepareStatement(lockedRow == null ? insertSql : updateSql)) {
        bindRow(statement, key, oldRow.withValue(newValue));
        if (statement.executeUpdate() == 1) {
          return new PutFunction.Change(oldRow, newValue);
        }
      }
    }
  }

  /** Inserts the stored keys from {@code startIndex} to {@code endIndex - 1}. */
  public void insertInitialRows(Connection connection, long startIndex, long endIndex)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(insertSql)) {
      for (long index = startIndex; index < endIndex; index++) {
        ListValue key = spec.storedKeys().getKey(index);
        bindRow(statement, key, createInitialRow(key));
        statement.addBatch();
      }
      statement.executeBatch();
    }
  }

  /** Passes every row to {@code consumer}. It streams them unless auto-commit is on. */
  public void scanRows(Connection connection, Consumer<Event.FinalRow> consumer)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement("SELECT * FROM " + name)) {
      statement.setFetchSize(ROWS_PER_FETCH);
      try (ResultSet rows = statement.executeQuery()) {
        while (rows.next()) {
          var parts = new Value[keyColumns.size()];
          for (int index = 0; index < parts.length; index++) {
            parts[index] = ValueJson.parse(rows.getString(index + 1));
          }
          consumer.accept(
              new Event.FinalRow(
                  new RowId(spec.index(), ListValue.of(parts)),
                  rows.getLong("row_version"),
                  format.decodeRow(rows.getBytes("row_content")).value()));
        }
      }
    }
  }

  private @Nullable StoredRow selectRow(Connection connection, String sql, ListValue key)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      bindKey(statement, 1, key);
      try (ResultSet rows = statement.executeQuery()) {
        return rows.next() ? format.decodeRow(rows.getBytes(1)) : null;
      }
    }
  }

  private StoredRow createInitialRow(ListValue key) {
    return new StoredRow(0, spec.computeInitialValue(key));
  }

  private void bindRow(PreparedStatement statement, ListValue key, StoredRow row)
      throws SQLException {
    statement.setLong(1, row.version());
    statement.setBytes(2, format.encodeRow(row));
    bindKey(statement, 3, key);
  }

  private void bindKey(PreparedStatement statement, int firstParameterIndex, ListValue key)
      throws SQLException {
    for (int index = 0; index < key.size(); index++) {
      if (isIntegerByPart.get(index)) {
        statement.setLong(firstParameterIndex + index, key.get(index).asLong());
      } else {
        statement.setString(firstParameterIndex + index, key.get(index).toString());
      }
    }
  }

  /** A workload's names have no quotes, but may be SQL keywords such as {@code user}. */
  private static String quoteName(String name) {
    return '"' + name + '"';
  }
}
