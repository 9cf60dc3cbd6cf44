package dev.pulsecache.postgres;

import dev.pulsecache.api.CallFuture;
import dev.pulsecache.api.ServiceException;
import dev.pulsecache.api.StoreReader;
import dev.pulsecache.postgres.analysis.ParameterKeys;
import dev.pulsecache.postgres.analysis.QueryAnalyzer;
import dev.pulsecache.postgres.analysis.QueryAnalyzer.PlanKey;
import dev.pulsecache.postgres.analysis.ReadPlan;
import dev.pulsecache.postgres.analysis.ReadPlan.Fragment;
import dev.pulsecache.postgres.analysis.ReadPlan.RowSet;
import dev.pulsecache.postgres.analysis.ReadPlan.TableKey;
import dev.pulsecache.postgres.analysis.ReadPlan.Value;
import dev.pulsecache.postgres.jdbc.UncacheableException;
import dev.pulsecache.postgres.monitor.DatabaseMonitor;
import dev.pulsecache.postgres.session.InternalQueries;
import dev.pulsecache.postgres.session.Session;
import dev.pulsecache.postgres.sql.QueryText;
import dev.pulsecache.postgres.store.SourceRecord;
import dev.pulsecache.postgres.store.WriteIntent;
import dev.pulsecache.protocol.UnsavedReason;
import dev.pulsecache.runtime.integration.IntegrationContext;
import dev.pulsecache.store.client.ExternalKeys;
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
import java.util.StringJoiner;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Obtains the grants for one execution of a query, before the query takes its snapshot.
 *
 * <p>Every step reads the database only under the grants of the steps before it. The schema key
 * comes first, so DDL either fails the query's session check or invalidates the result. The keys of
 * joined rows are then read from rows that are granted already. If one of those changes, so that
 * the query needs other keys, the result is invalid anyway. Not thread-safe.
 */
final class QueryTracker {
  private static final int MAX_ATTEMPT_COUNT = 4;

  private final DatabaseMonitor monitor;
  private final QueryAnalyzer analyzer;
  private final StoreReader store;
  private final long deadlineNs;
  private final InternalQueries queries;
  private final QueryText query;
  private final Map<Integer, List<Value>> valuesByRowSet = new HashMap<>();

  /**
   * The session that this run has verified in the open transaction, under the schema key's grant.
   */
  private @Nullable Session verifiedSession;

  QueryTracker(
      DatabaseMonitor monitor,
      QueryAnalyzer analyzer,
      IntegrationContext context,
      InternalQueries queries,
      QueryText query) {
    this.monitor = monitor;
    this.analyzer = analyzer;
    this.store = context.getStore();
    this.deadlineNs = context.getDeadlineNs();
    this.queries = queries;
    this.query = query;
  }

  /** Returns the session in which the grants protect the query. */
  Session obtainGrants(boolean isExternal) throws UncacheableException {
    try {
      monitor.store.checkReadable();
      return obtainGrantsInSession(isExternal);
    } catch (ServiceException | IllegalStateException e) { // The latter if the run has ended.
      if (monitor.store.isExpiring(deadlineNs)) {
        throw new UncacheableException(
            UnsavedReason.UNTRACKED_INPUT,
            "the query began after the run's deadline, which request_timeout limits");
      }
      throw new UncacheableException(
          UnsavedReason.STORE_UNAVAILABLE, String.valueOf(e.getMessage()));
    } catch (UncacheableException e) {
      if (e.reason == UnsavedReason.UNTRACKED_SESSION) {
        invalidateSession();
      }
      throw e;
    } catch (SQLException e) {
      invalidateSession(); // The plan that failed may be that of an earlier schema.
      throw new UncacheableException(
          UnsavedReason.UNTRACKED_STATEMENT,
          "deriving the dependencies failed with SQLSTATE "
              + e.getSQLState()
              + ": "
              + e.getMessage());
    }
  }

  void setVerifiedSession(@Nullable Session session) {
    verifiedSession = session;
  }

  /** Returns the SQL to run in place of {@code sql}. */
  String addCheck(String sql, Session session) {
    return session.equals(verifiedSession)
        ? queries.addTransactionCheck(sql, session)
        : queries.addSessionCheck(sql, session);
  }

  /** Records that SQL from {@link #addCheck} has passed its check. */
  void confirmSession(Session session) {
    if (!session.equals(verifiedSession)) {
      verifiedSession = queries.isAutoCommit() ? null : session;
    }
  }

  /** Makes the next query on this connection fetch the session. */
  void invalidateSession() {
    monitor.sessions.setSession(queries.physicalConnection, null);
  }

  /** Assumes the connection's last session, unless there is a sign of a change. */
  private Session obtainGrantsInSession(boolean isExternal)
      throws SQLException, UncacheableException {
    List<String> parameterTypes = query.describeParameterTypes();
    Session session = monitor.findSession(queries);
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
      boolean isFetched = false;
      if (session == null) {
        session = monitor.fetchSession(queries);
        isFetched = true;
      }
      Session.Database database = session.database();
      CallFuture<Optional<SourceRecord>> sourceRecord =
          store.getAsync(SourceRecord.TABLE.getKey(database.sourceId()));
      CallFuture<?> schema =
          store.getAsync(ExternalKeys.KEYS.getKey(database.sourceId(), WriteIntent.SCHEMA_KEY));
      // DDL revokes the grant of the schema key.
      boolean wereGrantsHeld = monitor.store.joinReads(List.of(sourceRecord, schema), deadlineNs);
      monitor.store.instance.labelRead(schema, () -> "PostgreSQL schema");

      var key =
          new PlanKey(
              query.template(),
              parameterTypes,
              query.repeatedIndexes(),
              isExternal,
              session.fingerprint());
      ReadPlan plan = analyzer.findPlan(key);
      // In an open transaction, only a fetch after that grant drops all outdated catalog entries.
      boolean isCurrent =
          isFetched ? attempt > 0 || queries.isAutoCommit() : wereGrantsHeld && plan != null;
      boolean isAdmitted = monitor.admitRead(session);
      if (!sourceRecord
          .join()
          .equals(Optional.of(new SourceRecord(database.clusterId(), database.serverId())))) {
        monitor.invalidateRegistration();
      } else if (isAdmitted && isCurrent) {
        if (!isFetched && (isExternal || plan instanceof ReadPlan.Uncacheable)) {
          // No statement of the query would show that the session has changed.
          queries.execute(addCheck("SELECT", session), List.of(), List.of());
          confirmSession(session);
        }
        obtainPlanGrants(
            plan != null ? plan : analyzer.analyzeQuery(queries, query, key, session), session);
        return session;
      }
      session = null;
    }
    throw new UncacheableException(
        UnsavedReason.UNTRACKED_SESSION, "the server, schema or session has just changed");
  }

  /** Returns false if the server has to compute the keys of a stage. */
  private boolean hashParameters(ReadPlan.Tracked plan, int stage) {
    Map<Integer, List<Value>> hashedValues = new HashMap<>();
    for (int index = 0; index < plan.rowSets().size(); index++) {
      RowSet rowSet = plan.rowSets().get(index);
      if (rowSet.stage() == stage) {
        ParameterKeys keys = rowSet.parameterKeys();
        List<Value> values = keys == null ? null : keys.hashValues(query.parameters());
        if (values == null) {
          return false;
        }
        hashedValues.put(index, values);
      }
    }
    valuesByRowSet.putAll(hashedValues);
    return true;
  }

  private void addValue(ResultSet row) throws SQLException {
    valuesByRowSet
        .computeIfAbsent(row.getInt(1), _ -> new ArrayList<>())
        .add(new Value(row.getObject(2, Long.class), row.getString(3)));
  }

  private void obtainPlanGrants(ReadPlan readPlan, Session session)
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
    if (plan.roleDependence() != null) {
      plan.roleDependence().checkDeclared(session);
    }
    Map<Long, Supplier<String>> labelsByKey = new LinkedHashMap<>();
    plan.wholeTables().forEach(table -> addWholeTable(labelsByKey, table));
    long sourceId = session.database().sourceId();
    Set<Integer> overflowedRowSets = new HashSet<>();
    for (int stage = 0; stage < plan.keyQueries().size(); stage++) {
      if (!hashParameters(plan, stage)) {
        obtainKeyGrants(sourceId, labelsByKey);
        Fragment keyQuery = plan.keyQueries().get(stage);
        queries.executeKeyQuery(
            addCheck(keyQuery.sql(), session), keyQuery.selectParameters(query), this::addValue);
        confirmSession(session);
      }
      for (int index = 0; index < plan.rowSets().size(); index++) {
        RowSet rowSet = plan.rowSets().get(index);
        if (rowSet.stage() != stage || rowSet.isPart()) {
          continue;
        }
        List<Value> values = valuesByRowSet.getOrDefault(index, List.of());
        if (values.size() > ReadPlan.MAX_VALUE_COUNT
            || overflowedRowSets.contains(rowSet.driverIndex())) {
          overflowedRowSets.add(index);
          addWholeTable(labelsByKey, rowSet.table());
        } else if (!tryAddCompositeRows(labelsByKey, plan, rowSet)) {
          addRows(labelsByKey, rowSet.table(), rowSet.column(), values);
        }
      }
    }
    obtainKeyGrants(sourceId, labelsByKey);
  }

  private static void addWholeTable(Map<Long, Supplier<String>> labelsByKey, TableKey table) {
    labelsByKey.put(table.key(), () -> "table " + table.name() + ", all rows");
  }

  /** Returns false if {@code rowSet} has no parts, or their values have too many combinations. */
  private boolean tryAddCompositeRows(
      Map<Long, Supplier<String>> labelsByKey, ReadPlan.Tracked plan, RowSet rowSet) {
    List<Value> combinations = null;
    var columns = new StringJoiner(", ");
    for (int index : rowSet.partIndexes()) {
      List<Value> values = valuesByRowSet.getOrDefault(index, List.of());
      if ((combinations == null ? 1L : combinations.size()) * values.size()
          > ReadPlan.MAX_VALUE_COUNT) {
        return false;
      }
      combinations =
          combinations == null
              ? values
              : combinations.stream()
                  .flatMap(first -> values.stream().map(first::combine))
                  .toList();
      columns.add(plan.rowSets().get(index).column());
    }
    if (combinations != null) {
      addRows(labelsByKey, rowSet.table(), columns.toString(), combinations);
    }
    return combinations != null;
  }

  private static void addRows(
      Map<Long, Supplier<String>> labelsByKey, TableKey table, String column, List<Value> values) {
    labelsByKey.put(~table.key(), () -> "table " + table.name() + ", bulk changes");
    for (Value value : values) {
      if (value.key() != null) {
        labelsByKey.put(
            value.key(), () -> "table " + table.name() + ", " + column + " = " + value.text());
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
    monitor.store.joinReads(List.copyOf(labelsByRead.keySet()), deadlineNs);
    labelsByRead.forEach(monitor.store.instance::labelRead);
  }
}
