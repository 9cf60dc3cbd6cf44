package dev.pulsecache.postgres;

import static dev.pulsecache.postgres.TestSql.executeSql;
import static dev.pulsecache.store.StoreCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pulsecache.api.ReadContext;
import dev.pulsecache.api.ServiceException;
import dev.pulsecache.postgres.store.SourceRecord;
import dev.pulsecache.postgres.store.StoreAccess;
import dev.pulsecache.protocol.UnsavedReason;
import dev.pulsecache.runtime.integration.IntegrationContext;
import dev.pulsecache.store.StoreCluster;
import dev.pulsecache.store.client.StoreClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A run that sends a query after its deadline is no sign of an outage of the store. */
final class ExpiredRunTest extends TrackerTestBase {
  private final CompletableFuture<Boolean> testEnd = new CompletableFuture<>();
  private IntegrationContext context;

  /** It has no monitor, whose probes would close the breaker. */
  private StoreAccess store;

  @BeforeEach
  void startExpiredRun() {
    cacheQuery(createPriceQuery(1));
    var runContext = new CompletableFuture<ReadContext>();
    int script =
        addScript(
            started -> {
              runContext.complete(started);
              testEnd.get(StoreCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS);
              return "";
            });
    waitUntil(
        () -> {
          cluster.invoke(READER, SCRIPT, script, Duration.ofMillis(300)).join();
          return runContext.isDone();
        });
    context = IntegrationContext.of(runContext.join());
    store = new StoreAccess(StoreClient.fromNode(cluster.getInstance(READER)));
    waitUntil(() -> store.getMonotonicNs() > context.getDeadlineNs());
  }

  @AfterEach
  void endRun() {
    testEnd.complete(true);
  }

  @Test
  void leavesBreakerClosed() {
    var read = context.getStore().getAsync(SourceRecord.TABLE.getKey(1));

    assertThatThrownBy(() -> store.joinReads(List.of(read), context.getDeadlineNs()))
        .isInstanceOf(ServiceException.class);

    assertThat(store.isFailing()).isFalse();
  }

  @Test
  void namesTimeoutAsCauseOfMiss() throws Exception {
    List<String> details = new ArrayList<>();
    var scope =
        new SqlScope() {
          @Override
          public ReadContext findContext() {
            return context;
          }

          @Override
          public void reportUncacheable(UnsavedReason reason, String detail) {
            details.add(detail);
          }
        };

    var wrapped = tracker.wrapConnection(connection, cluster.getInstance(READER), scope);

    assertThat(executeSql(wrapped, "SELECT cents FROM prices WHERE id = 2")).isEqualTo("200");
    assertThat(details).singleElement().asString().contains("request_timeout");
  }
}
