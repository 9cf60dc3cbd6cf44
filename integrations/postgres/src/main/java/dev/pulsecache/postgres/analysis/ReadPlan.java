package dev.pulsecache.postgres.analysis;

import dev.pulsecache.postgres.jdbc.Parameter;
import dev.pulsecache.postgres.jdbc.UncacheableException;
import dev.pulsecache.postgres.sql.QueryText;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** How to find the keys on which the executions of one query template depend. Immutable. */
public sealed interface ReadPlan {
  /** A table with more values than this depends on all its rows. */
  int MAX_VALUE_COUNT = 1000;

  record Uncacheable(UncacheableException cause) implements ReadPlan {}

  /**
   * The keys of a query whose inputs are all tracked.
   *
   * @param wholeTables the tables of which every row matters
   * @param rowSets in an order in which each follows its driver
   * @param keyQueries by stage
   * @param hasTimeConstant whether a constant has a type that might accept {@code 'now'}
   * @param timeParameterIndexes the parameters of such types
   * @param roleDependence how a change of roles could change the rows or make the query fail, or
   *     null
   */
  record Tracked(
      Set<TableKey> wholeTables,
      List<RowSet> rowSets,
      List<Fragment> keyQueries,
      boolean hasTimeConstant,
      List<Integer> timeParameterIndexes,
      @Nullable RoleDependence roleDependence)
      implements ReadPlan {}

  record TableKey(String name, long key) {}

  /**
   * The rows of a table in which a column has one of some values.
   *
   * @param stage the index of the key query that returns the values. Stage 0 reads no table. Each
   *     later one reads rows for which the earlier ones obtained grants.
   * @param driverIndex the row set from which the values come, or -1 if they are parameters
   * @param parameterKeys null if only the server can compute the keys
   * @param partIndexes empty, or a row set for each column of a composite key. Only the rows that
   *     are in all of those matter.
   * @param isPart whether it only occurs in {@code partIndexes}, and needs no grants of its own
   */
  record RowSet(
      TableKey table,
      String column,
      int stage,
      int driverIndex,
      @Nullable ParameterKeys parameterKeys,
      List<Integer> partIndexes,
      boolean isPart) {}

  /** One value of a row set. {@code key} is null for NULL, which equals nothing. */
  record Value(@Nullable Long key, @Nullable String text) {
    /** Returns the value of a composite key, whose key the row trigger computes in the same way. */
    public Value combine(Value next) {
      return new Value(
          key == null || next.key == null ? null : key ^ next.key, text + ", " + next.text);
    }
  }

  /** SQL whose placeholders stand for the template's parameters at these zero-based indexes. */
  record Fragment(String sql, List<Integer> parameterIndexes) {
    Fragment enclose(String prefix, String suffix) {
      return new Fragment(prefix + sql + suffix, parameterIndexes);
    }

    static Fragment join(String separator, List<Fragment> fragments) {
      return new Fragment(
          fragments.stream().map(Fragment::sql).collect(Collectors.joining(separator)),
          fragments.stream().flatMap(fragment -> fragment.parameterIndexes.stream()).toList());
    }

    public List<Parameter> selectParameters(QueryText query) {
      return parameterIndexes.stream().map(query.parameters()::get).toList();
    }
  }
}
