package dev.pulsecache.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.StdErr;
import org.junitpioneer.jupiter.StdIo;
import org.postgresql.ds.PGSimpleDataSource;

final class DatabaseMonitorTest extends TrackerTestBase {
  @Test
  @StdIo
  void logsNoFailureOfPollAfterClose(StdErr errorOutput) throws Exception {
    var isBlocking = new AtomicBoolean();
    var pollThread = new CompletableFuture<Thread>();
    var failure = new CompletableFuture<RuntimeException>();
    var pool =
        new PGSimpleDataSource() {
          @Override
          public Connection getConnection() throws SQLException {
            if (isBlocking.getAndSet(false)) {
              pollThread.complete(Thread.currentThread());
              throw failure.join();
            }
            return super.getConnection();
          }
        };
    pool.setUrl(server.getUrl());
    try (var reader = PostgresTracker.createForTrustedPool(pool, Set.of())) {
      cluster.callUntilCached(READER, SCRIPT, addQueryScript(reader, "TABLE prices"));
      isBlocking.set(true);
      pollThread.join();
    }

    failure.complete(new IllegalStateException("failure after close"));
    pollThread.join().join();

    assertThat(errorOutput.capturedString()).doesNotContain("failure after close");
  }
}
