package dev.pulsecache.sidecar;

import static dev.pulsecache.sidecar.TestSidecar.getToken;
import static dev.pulsecache.sidecar.TestSidecar.sendResponse;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.postgres.PostgresSchema;
import dev.pulsecache.postgres.PostgresServer;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

class PostgresOperationsTest extends SidecarTestBase {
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
          (session, token) -> {
            assertThat(
                    sidecar.sendOutbound("POST /postgres/dependencies", DEPENDENCIES, token).body())
                .isEqualTo("{}");
            return queryValue(session, "SELECT cents FROM price WHERE id = 1");
          });
      addSqlRoute(
          sidecar,
          server,
          "/increase",
          (session, token) -> {
            session.setAutoCommit(false);
            queryValue(session, "UPDATE price SET cents = cents + 1 RETURNING cents");
            String barrier =
                sidecar
                    .sendOutbound(
                        "POST /postgres/barrier",
                        queryValue(session, "SELECT pulse.get_changes()"),
                        token)
                    .body();
            String priceBeforeCommit = sidecar.sendInbound("GET /cached/price").body();
            String receipt = JsonMapper.shared().readTree(barrier).get("receipt").asString();
            queryValue(session, "SELECT pulse.confirm_barrier('" + receipt + "')");
            session.commit();
            return priceBeforeCommit;
          });

      assertThat(sidecar.fetchUntilHit("/cached/price")).isEqualTo("10");
      assertThat(sidecar.sendInbound("POST /increase").body()).isEqualTo("10");
      assertThat(sidecar.sendInbound("GET /cached/price").body()).isEqualTo("11");
      assertThat(sidecar.fetchUntilHit("/cached/price")).isEqualTo("11");
    }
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
