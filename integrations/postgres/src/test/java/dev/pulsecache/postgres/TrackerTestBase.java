package dev.pulsecache.postgres;

import static dev.pulsecache.postgres.TestSql.executeSql;
import static dev.pulsecache.store.StoreCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pulsecache.api.ReadContext;
import dev.pulsecache.api.ReadEndpoint;
import dev.pulsecache.api.Registry;
import dev.pulsecache.api.Row;
import dev.pulsecache.api.StoreWriter;
import dev.pulsecache.api.WriteEndpoint;
import dev.pulsecache.postgres.store.WriteIntent;
import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.UnsavedReason;
import dev.pulsecache.protocol.manager.Outcome;
import dev.pulsecache.runtime.NodeDiagnostics;
import dev.pulsecache.runtime.ServiceNode;
import dev.pulsecache.runtime.diagnostics.CallExplanation;
import dev.pulsecache.store.StoreCluster;
import dev.pulsecache.store.client.StoreClient;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.ds.PGSimpleDataSource;

/**
 * A server, a store and two instances. Each test starts with a new tracked table {@code prices}.
 */
abstract class TrackerTestBase {
  static final String READER = "app-0";
  static final String WRITER = "app-1";
  static final String REFUSAL = "did not pass the write barrier";
  static final String TRUST_ROLE_CHANGES = "SET pulse.trust_role_changes = on;";
  static final String TRUST_POLICY_ROLE_CHANGES =
      TRUST_ROLE_CHANGES + "SET pulse.trust_policy_role_changes = on;";

  /** Without it, a {@link StoreCluster} has a longer lease than the product. */
  static final Map<String, ?> DEFAULT_LEASE = Map.of();

  static final String PARTITION_PRICES =
      """
      ALTER TABLE prices RENAME TO old_prices;
      CREATE TABLE prices (LIKE old_prices INCLUDING ALL) PARTITION BY RANGE (id);
      ALTER TABLE prices ATTACH PARTITION old_prices DEFAULT
      """;
  static final ReadEndpoint<Query, String> QUERY =
      ReadEndpoint.of("app.query", Query.class, String.class);
  static final WriteEndpoint<String, String> EXECUTE =
      WriteEndpoint.of("app.execute", String.class, String.class);

  static final ReadEndpoint<Integer, String> SCRIPT =
      ReadEndpoint.of("app.script", Integer.class, String.class);

  private static final Map<Integer, Script> scripts = new ConcurrentHashMap<>();

  @AutoClose static PostgresServer server;
  @AutoClose static PostgresTracker tracker;
  @AutoClose static StoreCluster cluster;

  /** A plain connection, like that of psql. */
  @AutoClose Connection connection;

  /** Runs {@code setupSql} beneath the tracker, as a pool would, and then {@code sql}. */
  record Query(String url, String setupSql, String sql, List<String> parameters) {
    Query(String sql, String... parameters) {
      this(server.getUrl(), "", sql, List.of(parameters));
    }

    Query withSession(String newUrl, String newSetupSql) {
      return new Query(newUrl, newSetupSql, sql, parameters);
    }

    Query withSetup(String newSetupSql) {
      return withSession(url, newSetupSql);
    }
  }

  /** The body of a read handler. */
  @FunctionalInterface
  interface Script {
    String run(ReadContext context) throws Exception;
  }

  @BeforeAll
  static void startServers(@TempDir Path directory) throws IOException {
    server = PostgresServer.startWithDefaults();
    tracker =
        new PostgresTracker(
            createDataSource(server.getUrl()),
            Set.of("role", "search_path", "TimeZone", "DateStyle"));
    cluster =
        new StoreCluster(
            directory,
            1,
            Map.of("app", 2),
            Map.of("audit_sample_rate", 0, "lease", DEFAULT_LEASE),
            TrackerTestBase::registerHandlers);
  }

  static PGSimpleDataSource createDataSource(String url) {
    var dataSource = new PGSimpleDataSource();
    dataSource.setUrl(url);
    return dataSource;
  }

  static void registerHandlers(Registry registry) {
    registry.addRead(
        QUERY,
        (context, query) -> {
          try (Connection session = DriverManager.getConnection(query.url())) {
            executeSql(session, query.setupSql());
            return TestSql.queryRows(
                tracker.wrapConnection(session, context), query.sql(), query.parameters());
          }
        });
    registry.addRead(SCRIPT, (context, index) -> scripts.get(index).run(context));
    registry.addWrite(
        EXECUTE,
        (context, sql) -> tracker.runTransaction(context, session -> executeSql(session, sql)));
  }

  @BeforeEach
  void createTable() throws SQLException {
    cluster.getInstance(READER).clearCache(_ -> true).join();
    try (Connection installer = server.openConnection()) {
      executeSql(
          installer,
          TestSql.DEFER_DEADLOCK_CHECK
              + """
        DROP SCHEMA IF EXISTS pulse, public CASCADE;
        CREATE SCHEMA public;
        CREATE TABLE prices (id int PRIMARY KEY, category text, cents int);
        INSERT INTO prices VALUES (1, 'fruit', 100), (2, 'dairy', 200)
        """);
      PostgresSchema.trackTable(installer, "prices", List.of("id", "category"));
    }
    connection = server.openConnection(); // Only a later session has the pinned settings.
  }

  static Query createPriceQuery(int id) {
    return new Query("SELECT cents FROM prices WHERE id = " + id);
  }

  static String readPrice(int id) {
    return runQuery(createPriceQuery(id));
  }

  static String runQuery(Query query) {
    return cluster.call(READER, QUERY, query);
  }

  @CanIgnoreReturnValue
  static String cacheQuery(Query query) {
    return cluster.callUntilCached(READER, QUERY, query);
  }

  static boolean isCached(Query query) {
    return cluster.isCached(READER, QUERY, query);
  }

  /** Returns the request of {@link #SCRIPT} that runs {@code script}. */
  static int addScript(Script script) {
    scripts.put(scripts.size(), script);
    return scripts.size() - 1;
  }

  static int addQueryScript(PostgresTracker postgres, String sql) {
    return addScript(context -> postgres.runQuery(context, session -> executeSql(session, sql)));
  }

  /** Checks that the result of {@code script} is dropped well before a lease of 10 s could end. */
  static void assertDropped(int script) {
    long deadlineNs = System.nanoTime() + TimeUnit.SECONDS.toNanos(8);
    waitUntil(() -> !cluster.isCached(READER, SCRIPT, script) || System.nanoTime() > deadlineNs);
    assertThat(cluster.isCached(READER, SCRIPT, script)).isFalse();
  }

  /** Retries, because the first read after a change of the schema has a reason of its own. */
  static <Q> void assertUncacheable(
      ReadEndpoint<Q, String> endpoint, Q request, UnsavedReason reason) {
    waitUntil(
        () -> {
          Outcome outcome = cluster.invoke(READER, endpoint, request, StoreCluster.TIMEOUT).join();
          assertThat(outcome).isInstanceOf(Outcome.Unsaved.class);
          assertThat(outcome.status().isCacheable()).as(new String(outcome.body(), UTF_8)).isTrue();
          return ((Outcome.Unsaved) outcome).reason() == reason;
        });
  }

  /** Waits until {@code script} misses with a message that has {@code fragments}. */
  static void assertMissMessage(int script, String... fragments) {
    waitUntil(() -> Stream.of(fragments).allMatch(explainCall(SCRIPT, script).state()::contains));
    assertThat(cluster.isCached(READER, SCRIPT, script)).isFalse();
  }

  static <Q> CallExplanation explainCall(ReadEndpoint<Q, String> endpoint, Q request) {
    ServiceNode node = cluster.getInstance(READER);
    var key = new CallKey(endpoint.getName(), endpoint.getRequestCodec().encode(request));
    return new NodeDiagnostics(node).explainCall(node.findEndpoint(endpoint.getName()), key);
  }

  static void assertUncacheable(Query query, String expected, UnsavedReason reason) {
    assertUncacheable(QUERY, query, reason);
    assertThat(runQuery(query)).isEqualTo(expected);
  }

  /** Retries, because a lease may lapse on a loaded machine. */
  static void assertStaysCached(Query query, String unrelatedSql) {
    for (int attempt = 0; attempt < 3; attempt++) {
      cacheQuery(query);
      commitSql(unrelatedSql);
      if (isCached(query)) {
        return;
      }
    }
    throw new AssertionError(unrelatedSql + " invalidates " + query);
  }

  /** Checks that the query is cached, and that {@code sql} changes its answer. */
  static void assertFresh(Query query, String before, String sql, String after) {
    assertThat(cacheQuery(query)).isEqualTo(before);
    commitSql(sql);
    assertThat(runQuery(query)).isEqualTo(after);
  }

  List<WriteIntent> listBlocks() throws SQLException {
    long sourceId =
        Long.parseLong(executeSql(connection, "SELECT source_id FROM pulse.installation"));
    StoreWriter store =
        StoreClient.fromNode(cluster.getInstance(WRITER))
            .createDetachedStore(StoreCluster.TIMEOUT.toNanos());
    return store.scan(WriteIntent.INDEX.getKey(sourceId)).stream().map(Row::value).toList();
  }

  static void commitSql(String sql) {
    cluster.call(WRITER, EXECUTE, sql);
  }

  /** Runs {@code sql} on {@link #connection} and stops between the barrier and the commit. */
  @CanIgnoreReturnValue
  CommitBarrier prepareTransaction(String sql) throws SQLException {
    connection.setAutoCommit(false);
    executeSql(connection, sql);
    return cluster.evaluate(
        WRITER, context -> tracker.prepareCommit(context, connection).orElseThrow());
  }
}
