package dev.pulsecache.sidecar;

import static dev.pulsecache.sidecar.TestSidecar.getToken;
import static dev.pulsecache.sidecar.TestSidecar.sendResponse;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.pulsecache.postgres.PostgresSchema;
import dev.pulsecache.postgres.PostgresServer;
import dev.pulsecache.store.StoreCluster;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

class PostgresOperationsTest extends SidecarTestBase {
  private static final String PRICE_QUERY = "SELECT cents FROM price WHERE id = 1";
  private static final String DEPENDENCIES =
      "[{\"table\": \"price\", \"column\": \"id\", \"values\": [1]}]";

  @Test
  void transactionInvalidatesDeclaredRows() throws Exception {
    try (var server = PostgresServer.start();
        var connection = server.openConnection();
        var statement = connection.createStatement();
        var sidecar = new TestSidecar(store, Map.of("postgres_url", server.getUrl()))) {
      statement.execute(
          "CREATE TABLE price (id int PRIMARY KEY, cents int); INSERT INTO price VALUES (1, 10)");
      PostgresSchema.trackTable(connection, "price", List.of("id"));
      addSqlRoute(
          sidecar,
          server,
          "/cached/price",
          (session, token) -> runDeclaredQuery(sidecar, session, token, DEPENDENCIES, PRICE_QUERY));
      addSqlRoute(
          sidecar,
          server,
          "/increase",
          (session, token) -> {
            session.setAutoCommit(false);
            queryValue(session, "UPDATE price SET cents = cents + 1 RETURNING cents");
            passBarrier(sidecar, session, token);
            String priceBeforeCommit = sidecar.sendInbound("GET /cached/price").body();
            session.commit();
            return priceBeforeCommit;
          });

      assertThat(sidecar.fetchUntilHit("/cached/price")).isEqualTo("10");
      assertThat(sidecar.sendInbound("POST /increase").body()).isEqualTo("10");
      assertThat(sidecar.sendInbound("GET /cached/price").body()).isEqualTo("11");
      assertThat(sidecar.fetchUntilHit("/cached/price")).isEqualTo("11");
    }
  }

  @Test
  void refusesADeclarationThatIsNotUtf8() throws Exception {
    try (var server = PostgresServer.start();
        var sidecar = new TestSidecar(store, Map.of("postgres_url", server.getUrl()));
        var client = HttpClient.newHttpClient()) {
      var request =
          HttpRequest.newBuilder(
                  URI.create("http://" + sidecar.proxyAddress + "/postgres/dependencies"))
              .header("Pulse-Context", "none")
              .POST(
                  HttpRequest.BodyPublishers.ofString("[{\"sql\": \"SELECT 'café'\"}]", ISO_8859_1))
              .build();
      assertThat(client.send(request, HttpResponse.BodyHandlers.ofString()).body())
          .contains("must be UTF-8");
    }
  }

  @Test
  void numberWhoseTextDependsOnTheDriverIsNotTracked() throws Exception {
    try (var server = PostgresServer.start();
        var connection = server.openConnection();
        var statement = connection.createStatement();
        var sidecar = new TestSidecar(store, Map.of("postgres_url", server.getUrl()))) {
      statement.execute("CREATE TABLE coupon (code text PRIMARY KEY)");
      PostgresSchema.trackTable(connection, "coupon", List.of("code"));
      var parameter = new AtomicReference<>("2.5");
      addSqlRoute(
          sidecar,
          server,
          "/cached/coupon",
          (_, token) ->
              sidecar
                  .sendOutbound(
                      "POST /postgres/dependencies",
                      "[{\"sql\": \"SELECT 1 FROM coupon WHERE code = ?::text\", \"parameters\": [%s]}]"
                          .formatted(parameter.get()),
                      token)
                  .body());
      await()
          .atMost(StoreCluster.TIMEOUT)
          .until(() -> sidecar.sendInbound("GET /cached/coupon").body().contains("session_query"));
      for (String number : List.of("1e-7", "1e16", "100.0")) {
        parameter.set(number);
        assertThat(sidecar.sendInbound("GET /cached/coupon").body()).contains("not_cached");
      }
    }
  }

  @Test
  void declarationDoesNotWaitLongForAConnection() throws Exception {
    try (var server = PostgresServer.start();
        var connection = server.openConnection();
        var statement = connection.createStatement();
        var sidecar =
            new TestSidecar(store, Map.of("postgres_url", server.getUrl() + "&user=sidecar"))) {
      statement.execute(
          "CREATE ROLE sidecar LOGIN SUPERUSER; CREATE TABLE price (id int PRIMARY KEY, cents int)");
      PostgresSchema.trackTable(connection, "price", List.of("id"));
      var statementIndex = new AtomicInteger();
      addSqlRoute(
          sidecar,
          server,
          "/cached/price",
          (_, token) ->
              sidecar
                  .sendOutbound(
                      "POST /postgres/dependencies",
                      "[{\"sql\": \"SELECT cents AS c%d FROM price\"}]"
                          .formatted(statementIndex.incrementAndGet()),
                      token)
                  .body());
      await()
          .atMost(StoreCluster.TIMEOUT)
          .until(() -> sidecar.sendInbound("GET /cached/price").body().contains("session_query"));
      statement.execute("ALTER ROLE sidecar NOLOGIN");
      statement.execute(
          "SELECT pg_terminate_backend(pid, 10000) FROM pg_stat_activity WHERE usename = 'sidecar'");

      for (int index = 0; index < 4; index++) {
        long startNs = System.nanoTime();
        assertThat(sidecar.sendInbound("GET /cached/price").body()).contains("not_cached");
        assertThat(Duration.ofNanos(System.nanoTime() - startNs)).isLessThan(Duration.ofSeconds(5));
      }
    }
  }

  @Test
  void derivesDependenciesFromTheStatement() throws Exception {
    String query = "SELECT cents * rate FROM price JOIN tax ON tax.id = price.id WHERE price.id = ";
    // The declaration of rows is wrong, and the statement makes up for it.
    String declarations =
        """
        [{"table": "price", "column": "id", "values": [7]}, {"sql": "%s$1", "parameters": [1]}]
        """
            .formatted(query);
    try (var server = PostgresServer.start();
        var connection = server.openConnection();
        var statement = connection.createStatement();
        var sidecar = new TestSidecar(store, Map.of("postgres_url", server.getUrl()))) {
      statement.execute(
          """
          CREATE TABLE price (id int PRIMARY KEY, cents int); INSERT INTO price VALUES (1, 10);
          CREATE TABLE tax (id int PRIMARY KEY, rate int); INSERT INTO tax VALUES (1, 2), (2, 2);
          CREATE TABLE note (id int)
          """);
      PostgresSchema.trackTable(connection, "price", List.of("id"));
      PostgresSchema.trackTable(connection, "tax", List.of("id"));
      addSqlRoute(
          sidecar,
          server,
          "/cached/total",
          (session, token) -> runDeclaredQuery(sidecar, session, token, declarations, query + "1"));
      addSqlRoute(
          sidecar,
          server,
          "/cached/notes",
          (_, token) ->
              sidecar
                  .sendOutbound(
                      "POST /postgres/dependencies", "[{\"sql\": \"SELECT id FROM note\"}]", token)
                  .body());
      assertThat(sidecar.fetchUntilHit("/cached/total")).isEqualTo("20");

      connection.setAutoCommit(false);
      statement.execute("UPDATE tax SET rate = 3 WHERE id = 1");
      passBarrier(sidecar, connection, "none");
      connection.commit();
      assertThat(sidecar.sendInbound("GET /cached/total").body()).isEqualTo("30");

      var untracked = sidecar.sendInbound("GET /cached/notes");
      assertThat(untracked.body()).contains("not_cached", "note");
      assertThat(TestSidecar.getCacheStatus(untracked)).endsWith("detail=untracked_table");
    }
  }

  @Test
  void cachesOnlyQueriesThatSucceededInAnEquivalentSession() throws Exception {
    try (var server = PostgresServer.start();
        var connection = server.openConnection();
        var statement = connection.createStatement();
        var sidecar = new TestSidecar(store, Map.of("postgres_url", server.getUrl()))) {
      statement.execute(
          """
          CREATE TABLE price (id int PRIMARY KEY, cents int); INSERT INTO price VALUES (1, 10);
          CREATE SCHEMA tenant; CREATE TABLE tenant.price AS SELECT 1 AS id, 20 AS cents;
          CREATE ROLE reader; GRANT SELECT ON price TO reader
          """);
      PostgresSchema.trackTable(connection, "price", List.of("id"));
      var setUpSql = new AtomicReference<>("SELECT");
      SqlRoute route =
          (session, token) -> {
            session.setAutoCommit(false);
            try (var setUp = session.createStatement()) {
              setUp.execute(setUpSql.get());
            } catch (SQLException _) {
              // The transaction is aborted, so the declared query fails.
            }
            try {
              return runDeclaredQuery(sidecar, session, token, DEPENDENCIES, PRICE_QUERY);
            } catch (SQLException _) {
              return "fallback";
            }
          };
      addSqlRoute(sidecar, server, "/cached/price", route);
      assertThat(sidecar.fetchUntilHit("/cached/price?first")).isEqualTo("10");

      record Case(String setUpSql, String body, String reason) {}
      for (Case expected :
          List.of(
              new Case("SELECT 1 / 0", "fallback", "error"),
              new Case("SET search_path = tenant", "20", "untracked_session"),
              new Case("SET ROLE reader", "10", "untracked_session"),
              new Case(
                  "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ", "10", "untracked_session"))) {
        setUpSql.set(expected.setUpSql());
        var response = sidecar.sendInbound("GET /cached/price");
        assertThat(response.body()).isEqualTo(expected.body());
        assertThat(TestSidecar.getCacheStatus(response)).endsWith("detail=" + expected.reason());
      }
      setUpSql.set("SELECT");
      assertThat(sidecar.fetchUntilHit("/cached/price")).isEqualTo("10");
    }
  }

  private static String runDeclaredQuery(
      TestSidecar sidecar, Connection session, String token, String declarations, String sql)
      throws SQLException, IOException {
    var response =
        JsonMapper.shared()
            .readTree(
                sidecar.sendOutbound("POST /postgres/dependencies", declarations, token).body());
    String value = queryValue(session, sql);
    if (response.has("session_query")) {
      sidecar.sendOutbound(
          "POST /postgres/confirmation",
          queryValue(session, response.get("session_query").asString()),
          token);
    }
    return value;
  }

  private static void passBarrier(TestSidecar sidecar, Connection session, String token)
      throws SQLException, IOException {
    String changes = queryValue(session, "SELECT pulse.get_changes()");
    String barrier = sidecar.sendOutbound("POST /postgres/barrier", changes, token).body();
    String receipt = JsonMapper.shared().readTree(barrier).get("receipt").asString();
    queryValue(session, "SELECT pulse.confirm_barrier('" + receipt + "')");
  }

  private interface SqlRoute {
    String computeBody(Connection session, String token) throws SQLException, IOException;
  }

  private static void addSqlRoute(
      TestSidecar sidecar, PostgresServer server, String path, SqlRoute route) {
    sidecar.addRoute(
        path,
        exchange -> {
          try (Connection session = server.openConnection()) {
            sendResponse(exchange, 200, route.computeBody(session, getToken(exchange)));
          } catch (SQLException e) {
            sendResponse(exchange, 500, e.toString());
          }
        });
  }

  private static String queryValue(Connection session, String sql) throws SQLException {
    try (var statement = session.createStatement();
        var rows = statement.executeQuery(sql)) {
      rows.next();
      return rows.getString(1);
    }
  }
}
