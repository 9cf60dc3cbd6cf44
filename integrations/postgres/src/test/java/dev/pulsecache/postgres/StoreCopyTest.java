package dev.pulsecache.postgres;

import static dev.pulsecache.postgres.TestSql.executeSql;
import static dev.pulsecache.store.StoreCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pulsecache.api.Batch;
import dev.pulsecache.api.Key;
import dev.pulsecache.protocol.Outcome;
import dev.pulsecache.protocol.UnsavedReason;
import dev.pulsecache.runtime.ServiceNode;
import dev.pulsecache.store.StoreCluster;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A second store with the rows of the first, as copied data directories have them. */
final class StoreCopyTest extends TrackerTestBase {
  private static final String UPDATE = "UPDATE prices SET cents = 5 WHERE id = 1";
  private static final String COPY_REFUSAL = "another copy of this store";

  @AutoClose private StoreCluster copy;
  private long sourceId;

  @BeforeEach
  void startCopy(@TempDir Path directory) throws SQLException {
    copy =
        new StoreCluster(
            directory, 1, Map.of("app", 1), Map.of(), TrackerTestBase::registerHandlers);
    sourceId = Connections.queryLong(connection, "SELECT source_id FROM pulse.installation");
  }

  /** Returns the copied generation. */
  static Generation copyRows(StoreCluster copy, long sourceId) {
    var _ = copyRow(copy, SourceRecord.TABLE.getKey(sourceId));
    return copyRow(copy, Generation.TABLE.getKey(sourceId));
  }

  private static <V> V copyRow(StoreCluster copy, Key<V> key) {
    V value = cluster.evaluate(WRITER, context -> context.getStore().get(key).orElseThrow());
    copy.evaluate(
        READER, context -> context.getStore().commitAsync(new Batch().put(key, value)).join());
    return value;
  }

  private void copyRunningStore() {
    cacheQuery(createPriceQuery(1));
    long number = copyRows(copy, sourceId).number();
    waitUntil(
        () -> Connections.queryLong(connection, "SELECT number FROM pulse.generation") > number);
  }

  @Test
  void refusesCommitsAndCachesNothingThroughCopy() throws SQLException {
    copyRunningStore();

    assertThatThrownBy(() -> copy.call(READER, EXECUTE, UPDATE)).hasMessageContaining(COPY_REFUSAL);
    assertThatThrownBy(() -> Attachment.attachDatabase(connection, copy.getInstance(READER)))
        .hasMessageContaining(COPY_REFUSAL);
    assertDetached(copy);
    assertFresh(createPriceQuery(1), "100", UPDATE, "5");
  }

  @Test
  void refusesTransactionOfAnotherProcessThroughCopy() throws SQLException {
    copyRunningStore();
    executeSql(connection, "BEGIN; " + UPDATE);
    String changes = executeSql(connection, "SELECT pulse.get_changes()");

    assertThatThrownBy(() -> tracker.passBarrier(copy.getInstance(READER), changes))
        .hasMessageContaining(COPY_REFUSAL);
  }

  @Test
  void firstOfTwoIdleCopiesToCacheExcludesTheOther() throws Exception {
    Attachment.detachDatabase(connection, _ -> {});
    Attachment.attachDatabase(connection, cluster.getInstance(WRITER));
    var _ = copyRows(copy, sourceId);

    var isCopyCaching = new AtomicBoolean();
    waitUntil(
        () -> {
          isCopyCaching.set(isCachedAfterRead(copy));
          return isCopyCaching.get() || isCachedAfterRead(cluster);
        });

    StoreCluster other = isCopyCaching.get() ? cluster : copy;
    assertThatThrownBy(() -> other.call(READER, EXECUTE, UPDATE))
        .hasMessageContaining(COPY_REFUSAL);
  }

  private static boolean isCachedAfterRead(StoreCluster reader) {
    reader.call(READER, QUERY, createPriceQuery(1));
    return reader.isCached(READER, QUERY, createPriceQuery(1));
  }

  @Test
  void detachAndAttachMoveTheDatabaseToTheCopy() throws Exception {
    copyRunningStore();
    assertDetached(copy);
    // Ends the wait of detach, which another test covers.
    executeSql(
        connection,
        "UPDATE pulse.installation SET cluster_id = NULL, is_detached = true, lease_ms = 0");
    waitUntil(() -> !isCached(createPriceQuery(1)));
    Attachment.detachDatabase(connection, _ -> {});

    Attachment.attachDatabase(connection, copy.getInstance(READER));

    assertThatThrownBy(() -> commitSql(UPDATE)).hasMessageContaining(COPY_REFUSAL);
    assertDetached(cluster);
    assertThat(copy.callUntilCached(READER, QUERY, createPriceQuery(1))).isEqualTo("100");
    copy.call(READER, EXECUTE, UPDATE);
    assertThat(copy.call(READER, QUERY, createPriceQuery(1))).isEqualTo("5");
  }

  @Test
  void acceptsDatabaseThatHasLostGenerations() throws SQLException {
    copyRunningStore();

    executeSql(connection, "UPDATE pulse.generation SET number = 1, token = 1");

    assertFresh(createPriceQuery(1), "100", UPDATE, "5");
    waitUntil(() -> Connections.queryLong(connection, "SELECT number FROM pulse.generation") > 2);
  }

  @Test
  void advancesBeforeCachingAfterDatabaseReturnsToGenerationOfCopy() throws SQLException {
    cacheQuery(createPriceQuery(1));
    Generation copied = copyRows(copy, sourceId);
    String numberSql = "SELECT number FROM pulse.generation";
    waitUntil(() -> Connections.queryLong(connection, numberSql) > copied.number() + 3);
    String restoreSql = "UPDATE pulse.generation SET number = %d, token = %d";

    // Like a running copy, this keeps the generation changing.
    waitUntil(
        () -> {
          executeSql(connection, restoreSql.formatted(copied.number(), System.nanoTime() >>> 1));
          return !isCached(createPriceQuery(1));
        });
    executeSql(connection, restoreSql.formatted(copied.number(), copied.token()));
    cacheQuery(createPriceQuery(1));

    assertThatThrownBy(() -> copy.call(READER, EXECUTE, UPDATE)).hasMessageContaining(COPY_REFUSAL);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesTransactionThatWasOpenWhenTheCopyFellBehind(boolean isExternal) throws SQLException {
    connection.setAutoCommit(false);
    cacheQuery(createPriceQuery(1));
    executeSql(connection, UPDATE);
    long number = copyRows(copy, sourceId).number();
    waitUntil(
        () -> Connections.queryLong(connection, "SELECT number FROM pulse.generation") > number);
    ServiceNode node = copy.getInstance(READER);

    assertThatThrownBy(
            () -> {
              var _ =
                  isExternal
                      ? tracker.passBarrier(
                          node, executeSql(connection, "SELECT pulse.get_changes()"))
                      : tracker.prepareCommit(node, connection).orElseThrow();
            })
        .hasMessageContaining(COPY_REFUSAL);
  }

  private static void assertDetached(StoreCluster reader) {
    waitUntil(
        () ->
            reader.invoke(READER, QUERY, createPriceQuery(1), StoreCluster.TIMEOUT).join()
                    instanceof Outcome.Unsaved unsaved
                && unsaved.reason() == UnsavedReason.DATABASE_DETACHED);
  }
}
