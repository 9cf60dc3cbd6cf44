package dev.pulsecache.postgres;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pulsecache.api.CallFuture;
import dev.pulsecache.api.ServiceException;
import dev.pulsecache.api.StoreReader;
import dev.pulsecache.postgres.InternalQueries.RowReader;
import dev.pulsecache.postgres.QueryAnalyzer.PlanKey;
import dev.pulsecache.postgres.ReadPlan.Fragment;
import dev.pulsecache.postgres.ReadPlan.RowSet;
import dev.pulsecache.postgres.ReadPlan.TableKey;
import dev.pulsecache.protocol.UnsavedReason;
import dev.pulsecache.runtime.store.ExternalKeys;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Obtains the grants for one execution of a query, before the query takes its snapshot.
 *
 * <p>Every step reads the database only under the grants of the steps before it. The schema key
 * comes first, so DDL either shows in the session's fingerprint or invalidates the result. The keys
 * of joined rows are then read from rows that are granted already. If one of those changes, so that
 * the query needs other keys, the result is invalid anyway. Not thread-safe.
 */
final class QueryTracker {
  private static final long SCHEMA_KEY = 0;

  /** One row of a key query. {@code key} is null for NULL, which equals nothing. */
  private record Value(@Nullable Long key, @Nullable String text) {}

  private final DatabaseMonitor monitor;
  private final QueryAnalyzer analyzer;
  private final StoreReader store;
  private final InternalQueries queries;
  private final QueryText query;
  private final Map<Integer, List<Value>> valuesByRowSet = new HashMap<>();

  QueryTracker(
      DatabaseMonitor monitor,
      QueryAnalyzer analyzer,
      StoreReader store,
      InternalQueries queries,
      QueryText query) {
    this.monitor = monitor;
    this.analyzer = analyzer;
    this.store = store;
    this.queries = queries;
    this.query = query;
  }

  /** Returns the fingerprint of the session in which the grants protect the query. */
  @CanIgnoreReturnValue
  long obtainGrants(boolean isExternal) throws UncacheableException {
    try {
      if (monitor.store.isFailing()) {
        throw StoreAccess.createUnavailableException();
      }
      return obtainGrantsInSession(isExternal);
    } catch (ServiceException | IllegalStateException e) { // The latter if the run has ended.
      throw new UncacheableException(
          UnsavedReason.STORE_UNAVAILABLE, String.valueOf(e.getMessage()));
    } catch (SQLException e) {
      monitor.forgetSession(); // The plan that failed may be that of an earlier schema.
      throw new UncacheableException(
          UnsavedReason.UNTRACKED_STATEMENT,
          "deriving the dependencies failed with SQLSTATE "
              + e.getSQLState()
              + ": "
              + e.getMessage());
    }
  }

  /** Assumes the last session, so that one round trip both checks it and returns the first keys. */
  private long obtainGrantsInSession(boolean isExternal) throws SQLException, UncacheableException {
    long startNs = monitor.store.getMonotonicNs();
    List<String> parameterTypes = query.describeParameterTypes();
    Session session = monitor.beginRead();
    if (session == null) {
      session = monitor.acceptSession(Session.fetch(queries), queries, startNs);
    }
    for (int attempt = 0; attempt < 3; attempt++) {
      SourceRecord sourceRecord = obtainSourceGrants(session.sourceId());
      var key = new PlanKey(query.template(), parameterTypes, isExternal, session.fingerprint());
      ReadPlan plan = analyzer.findPlan(key);
      Session actual = fetchSessionAndValues(plan);
      if (!actual.equals(session)) {
        session = monitor.acceptSession(actual, queries, startNs);
        var _ = monitor.beginRead();
        continue;
      }
      if (!new SourceRecord(session.clusterId(), session.serverId()).equals(sourceRecord)) {
        monitor.forgetRegistration();
        break;
      }
      monitor.renewLease(startNs);
      obtainPlanGrants(
          plan != null ? plan : analyzer.analyzeQuery(queries, query, key), session, plan != null);
      return session.fingerprint();
    }
    throw new UncacheableException(
        UnsavedReason.UNTRACKED_SESSION, "the server, schema or session has just changed");
  }

  private @Nullable SourceRecord obtainSourceGrants(long sourceId) {
    CallFuture<Optional<SourceRecord>> sourceRecord =
        store.getAsync(SourceRecord.TABLE.getKey(sourceId));
    CallFuture<?> schema = store.getAsync(ExternalKeys.KEYS.getKey(sourceId, SCHEMA_KEY));
    monitor.store.joinReads(List.of(sourceRecord, schema));
    monitor.store.instance.labelRead(schema, () -> "PostgreSQL schema");
    return sourceRecord.join().orElse(null);
  }

  private Session fetchSessionAndValues(@Nullable ReadPlan plan)
      throws SQLException, UncacheableException {
    valuesByRowSet.clear();
    List<Session> sessions = new ArrayList<>();
    RowReader sessionReader = row -> sessions.add(Session.readRow(row));
    String sql = Session.formatQuery(queries);
    if (plan instanceof ReadPlan.Tracked tracked && !tracked.keyQueries().isEmpty()) {
      Fragment keyQuery = tracked.keyQueries().getFirst();
      queries.execute(
          sql + ";" + keyQuery.sql(),
          keyQuery.selectParameters(query),
          List.of(sessionReader, this::addValue));
    } else {
      queries.execute(sql, List.of(), List.of(sessionReader));
    }
    return sessions.getFirst();
  }

  private void addValue(ResultSet row) throws SQLException {
    valuesByRowSet
        .computeIfAbsent(row.getInt(1), _ -> new ArrayList<>())
        .add(new Value(row.getObject(2, Long.class), row.getString(3)));
  }

  private void obtainPlanGrants(ReadPlan readPlan, Session session, boolean hasFirstValues)
      throws SQLException, UncacheableException {
    ReadPlan.Tracked plan =
        switch (readPlan) {
          case ReadPlan.Tracked tracked -> tracked;
          case ReadPlan.Uncacheable uncacheable -> throw uncacheable.cause();
        };
    if ((plan.hasTimeConstant() && query.mayNameRelativeTime())
        || plan.timeParameterIndexes().stream().anyMatch(query::mayBindRelativeTime)) {
      throw new UncacheableException(
          UnsavedReason.UNTRACKED_FUNCTION, "the query may contain a relative time such as 'now'");
    }
    Map<Long, Supplier<String>> labelsByKey = new LinkedHashMap<>();
    plan.wholeTables().forEach(table -> addWholeTable(labelsByKey, table));
    Set<Integer> overflowedRowSets = new HashSet<>();
    for (int stage = 0; stage < plan.keyQueries().size(); stage++) {
      if (stage > 0 || !hasFirstValues) {
        obtainKeyGrants(session.sourceId(), labelsByKey);
        Fragment keyQuery = plan.keyQueries().get(stage);
        queries.execute(
            queries.addSessionCheck(keyQuery.sql(), session.fingerprint()),
            keyQuery.selectParameters(query),
            List.of(this::addValue));
      }
      for (int index = 0; index < plan.rowSets().size(); index++) {
        RowSet rowSet = plan.rowSets().get(index);
        if (rowSet.stage() != stage) {
          continue;
        }
        List<Value> values = valuesByRowSet.getOrDefault(index, List.of());
        if (values.size() > ReadPlan.MAX_VALUE_COUNT
            || overflowedRowSets.contains(rowSet.driverIndex())) {
          overflowedRowSets.add(index);
          addWholeTable(labelsByKey, rowSet.table());
        } else {
          addRows(labelsByKey, rowSet, values);
        }
      }
    }
    obtainKeyGrants(session.sourceId(), labelsByKey);
  }

  private static void addWholeTable(Map<Long, Supplier<String>> labelsByKey, TableKey table) {
    labelsByKey.put(table.key(), () -> "table " + table.name() + ", all rows");
  }

  private static void addRows(
      Map<Long, Supplier<String>> labelsByKey, RowSet rowSet, List<Value> values) {
    TableKey table = rowSet.table();
    labelsByKey.put(~table.key(), () -> "table " + table.name() + ", bulk changes");
    for (Value value : values) {
      if (value.key != null) {
        labelsByKey.put(
            value.key, () -> "table " + table.name() + ", " + rowSet.column() + " = " + value.text);
      }
    }
  }

  /** Empties {@code labelsByKey}. */
  private void obtainKeyGrants(long sourceId, Map<Long, Supplier<String>> labelsByKey) {
    var labelsByRead = new IdentityHashMap<CallFuture<?>, Supplier<String>>();
    labelsByKey.forEach(
        (key, label) ->
            labelsByRead.put(store.getAsync(ExternalKeys.KEYS.getKey(sourceId, key)), label));
    labelsByKey.clear();
    monitor.store.joinReads(List.copyOf(labelsByRead.keySet()));
    labelsByRead.forEach(monitor.store.instance::labelRead);
  }
}
