package dev.pulsecache.postgres;

import static dev.pulsecache.postgres.TestSql.executeSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.pulsecache.api.ServiceException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Queries and transactions on other threads, for which their handler has stopped waiting. */
final class AbandonedSqlTest extends TrackerTestBase {
  private final CompletableFuture<Boolean> started = new CompletableFuture<>();
  private final CompletableFuture<Boolean> resumed = new CompletableFuture<>();

  @AutoClose private final ExecutorService executor = Executors.newSingleThreadExecutor();

  private String executeWhenResumed(Connection session, String sql) throws SQLException {
    started.complete(true);
    resumed.join();
    return executeSql(session, sql);
  }

  @Test
  void doesNotCacheFallbackWhileQueryRuns() throws Exception {
    SqlFunction<String> query = session -> executeWhenResumed(session, "TABLE prices");
    int script =
        addScript(
            context -> {
              var _ = executor.submit(() -> tracker.runQuery(context, query));
              started.join();
              return "fallback";
            });

    try (AutoCloseable _ = () -> resumed.complete(true)) {
      assertThat(cluster.call(READER, SCRIPT, script)).isEqualTo("fallback");
      assertThat(cluster.isCached(READER, SCRIPT, script)).isFalse();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"prices", "untracked_prices"})
  void rollsBackTransactionThatOutlastsItsHandler(String table) throws Exception {
    executeSql(connection, "CREATE TABLE untracked_prices AS TABLE prices");
    SqlFunction<String> deletion = session -> executeWhenResumed(session, "DELETE FROM " + table);
    var transaction = new CompletableFuture<Future<String>>();

    Throwable failure =
        catchThrowable(
            () ->
                cluster.evaluate(
                    WRITER,
                    context -> {
                      transaction.complete(
                          executor.submit(() -> tracker.runTransaction(context, deletion)));
                      started.join();
                      throw new ServiceException(
                          ServiceException.Kind.UNAVAILABLE, "another call failed");
                    }));
    resumed.complete(true);

    assertThat(failure).isNotNull();
    assertThatThrownBy(transaction.join()::get).hasCauseInstanceOf(IllegalStateException.class);
    assertThat(cacheQuery(createPriceQuery(1))).isEqualTo("100");
    assertThat(executeSql(connection, "SELECT count(*) FROM " + table)).isEqualTo("2");
  }
}
