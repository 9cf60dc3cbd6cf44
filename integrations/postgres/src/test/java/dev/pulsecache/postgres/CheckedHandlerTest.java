package dev.pulsecache.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.api.Application;
import dev.pulsecache.api.ReadEndpoint;
import dev.pulsecache.api.Registry;
import dev.pulsecache.api.WriteEndpoint;
import dev.pulsecache.protocol.UnsavedReason;
import dev.pulsecache.protocol.manager.Outcome;
import dev.pulsecache.runtime.ApplicationRegistry;
import dev.pulsecache.store.StoreCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The manual's handlers under the allowlist, which the other tests of the tracker do not apply. */
final class CheckedHandlerTest {
  private static final String INSTANCE = "app-0";
  private static final ReadEndpoint<Integer, Integer> GET_PRICE =
      ReadEndpoint.of("app.get_price", Integer.class, Integer.class);
  private static final WriteEndpoint<Integer, Integer> SET_PRICES =
      WriteEndpoint.of("app.set_prices", Integer.class, Integer.class);

  private record Shop(PostgresTracker postgres) implements Application {
    @Override
    public void register(Registry registry) {
      registry.addRead(
          GET_PRICE,
          (context, id) -> postgres.runQuery(context, connection -> selectPrice(connection, id)));
      registry.addWrite(
          SET_PRICES,
          (context, cents) ->
              postgres.runTransaction(
                  context,
                  connection -> {
                    TestSql.executeSql(connection, "UPDATE prices SET cents = " + cents);
                    return cents;
                  }));
    }

    /** The price of a missing row depends on the clock. */
    private static int selectPrice(Connection connection, int id) throws SQLException {
      try (var statement = connection.prepareStatement("SELECT cents FROM prices WHERE id = ?")) {
        statement.setInt(1, id);
        try (var rows = statement.executeQuery()) {
          return rows.next() ? rows.getInt(1) : (int) System.nanoTime();
        }
      }
    }
  }

  @Test
  void cachesQueryUntilCommitButNoRunThatAlsoReadsTheClock(@TempDir Path directory)
      throws IOException, SQLException {
    try (PostgresServer server = PostgresServer.startWithDefaults();
        Connection installer = server.openConnection()) {
      TestSql.executeSql(installer, "CREATE TABLE prices AS SELECT 1 AS id, 100 AS cents");
      PostgresSchema.trackTable(installer, "prices", List.of("id"));
      try (var postgres = new PostgresTracker(TrackerTestBase.createDataSource(server.getUrl()));
          var cluster =
              new StoreCluster(
                  directory,
                  1,
                  Map.of("app", 1),
                  Map.of(),
                  ApplicationRegistry.loadChecked(new Shop(postgres), Map.of(), List.of()))) {
        assertThat(cluster.callUntilCached(INSTANCE, GET_PRICE, 1)).isEqualTo(100);

        cluster.call(INSTANCE, SET_PRICES, 5);

        assertThat(cluster.call(INSTANCE, GET_PRICE, 1)).isEqualTo(5);
        assertThat(cluster.invoke(INSTANCE, GET_PRICE, 2, StoreCluster.TIMEOUT).join())
            .isInstanceOfSatisfying(
                Outcome.Unsaved.class,
                outcome -> assertThat(outcome.reason()).isEqualTo(UnsavedReason.UNTRACKED_INPUT));
      }
    }
  }
}
