package dev.pulsecache.store.client;

import dev.pulsecache.api.Table;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The tables named {@code pulse.*}, which describe transactions and settings of one running
 * cluster. Backups omit them, so no application may store rows there. Thread-safe.
 */
public final class ReservedTables {
  /** Tables are compared by identity, so an application's table with the same name is absent. */
  private static final Set<Table<?>> declaredTables = ConcurrentHashMap.newKeySet();

  private ReservedTables() {}

  /** Allows writes through {@code table}, a constant of Pulse Cache itself, and returns it. */
  public static <V> Table<V> declareTable(Table<V> table) {
    declaredTables.add(table);
    return table;
  }

  public static boolean isReserved(String tableName) {
    return tableName.startsWith("pulse.");
  }

  static void checkWritable(Table<?> table) {
    if (isReserved(table.getName()) && !declaredTables.contains(table)) {
      throw new IllegalArgumentException(
          "the table name %s is reserved, because it starts with 'pulse.'".formatted(table));
    }
  }
}
