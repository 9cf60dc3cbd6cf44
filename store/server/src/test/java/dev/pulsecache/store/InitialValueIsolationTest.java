package dev.pulsecache.store;

import static dev.pulsecache.store.StoreCluster.TIMEOUT;
import static dev.pulsecache.store.StoreCluster.waitUntil;
import static dev.pulsecache.store.TestApplication.ACCOUNTS;
import static dev.pulsecache.store.TestApplication.BLOBS;
import static dev.pulsecache.store.TestApplication.INCREMENT;
import static dev.pulsecache.store.TestApplication.READER;
import static dev.pulsecache.store.TestApplication.SQUARES;
import static dev.pulsecache.store.TestApplication.WRITER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pulsecache.api.Table;
import dev.pulsecache.store.client.KeyValue;
import dev.pulsecache.store.client.ShardClient;
import dev.pulsecache.store.client.WriteOperation;
import dev.pulsecache.store.term.FunctionRunner;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class InitialValueIsolationTest {
  /**
   * The initial value is the key. For a negative one, the function computes until it is released.
   */
  private static final Table<Long> NUMBERS = Table.of("numbers", Long.class);

  private static final int BLOB_BYTES = 50_000;

  private final AtomicBoolean isReleased = new AtomicBoolean();
  private final AtomicInteger slowRunCount = new AtomicInteger();
  private final CompletableFuture<Long> slowAccountValue = new CompletableFuture<>();

  @TempDir private Path directory;
  @AutoClose private StoreCluster cluster;

  @AfterEach
  void releaseFunctions() {
    slowAccountValue.complete(0L);
    isReleased.set(true);
  }

  @Test
  void slowFunctionDelaysOnlyCallsOfItsKey() {
    startCluster("60s");
    for (long key = 100; key < 200; key++) {
      startGet(key).join(); // The function moves to the event loop.
    }
    CompletableFuture<Long> slowGet = startGet(-1);
    CompletableFuture<Boolean> slowSwap = startSwap(-2, 7);
    waitUntil(() -> slowRunCount.get() == 2);

    assertThat(startSwap(1, 5).join()).isTrue();
    assertThat(List.of(startGet(1).join(), startGet(2).join())).containsExactly(5L, 2L);
    assertThat(List.of(slowGet, slowSwap)).noneMatch(CompletableFuture::isDone);

    isReleased.set(true);
    assertThat(slowSwap.join()).isTrue();
    assertThat(List.of(slowGet.join(), startGet(-2).join())).containsExactly(-1L, 7L);
  }

  @Test
  void manySlowKeysDoNotBlockTheOthers() {
    startCluster("60s");
    LongStream.range(-16, 0)
        .forEach(
            key -> {
              var _ = startGet(ACCOUNTS, key);
            });

    waitUntil(() -> slowAccountValue.getNumberOfDependents() == 16);

    assertThat(startGet(ACCOUNTS, 1).join()).isEqualTo(7);
  }

  @Test
  void rowWrittenDuringTheComputationReplacesTheInitialValue() {
    startCluster("60s");
    CompletableFuture<Long> slowGet = startGet(-1);
    waitUntil(() -> slowRunCount.get() == 1);

    // A put without a schema does not read the row.
    var row = new KeyValue(NUMBERS.getKey(-1L).toBytes(), NUMBERS.getCodec().encode(7L));
    ShardClient shard = cluster.listShardClients(WRITER).getFirst();
    assertThat(shard.commitAsync(List.of(new WriteOperation.Put(row))).join()).isTrue();
    isReleased.set(true);

    assertThat(List.of(slowGet.join(), startGet(-1).join())).containsExactly(7L, 7L);
  }

  @Test
  void endlessFunctionRunsOncePerKeyAndIsThenDisabled() {
    startCluster("1s");
    StoreNode leader = cluster.getReplica(cluster.awaitLeaderId(0));

    for (int count = 0; count <= FunctionRunner.MAX_ABANDONED_RUN_COUNT; count++) {
      assertThatThrownBy(startGet(-1)::join).hasMessageContaining("table numbers has not returned");
    }
    assertThat(slowRunCount).hasValue(1);
    assertThat(startGet(1).join()).isOne();

    LongStream.rangeClosed(2, FunctionRunner.MAX_ABANDONED_RUN_COUNT)
        .mapToObj(key -> startSwap(-key, 0))
        .toList()
        .forEach(swap -> assertThatThrownBy(swap::join).hasMessageContaining("has not returned"));
    assertThat(leader.isReady()).isFalse();
    assertThatThrownBy(startGet(2)::join).hasMessageContaining("table numbers is disabled");
    assertThat(cluster.call(WRITER, INCREMENT, "key")).isOne();
    assertThat(startGet(SQUARES, 3).join()).isEqualTo(9);

    isReleased.set(true);
    waitUntil(leader::isReady);
    assertThat(startGet(2).join()).isEqualTo(2);
  }

  @Test
  void largeInitialValuesWaitForABackloggedLink() {
    startCluster("60s");
    var keys = LongStream.range(0, 200).mapToObj(index -> BLOBS.getKey(index)).toList();

    assertThat(
            cluster
                .evaluateAsync(READER, TIMEOUT, context -> context.getStore().getAll(keys))
                .join())
        .hasSize(keys.size())
        .allMatch(value -> value.orElseThrow().length == BLOB_BYTES);
  }

  private void startCluster(String requestTimeout) {
    cluster =
        new StoreCluster(
            directory,
            1,
            Map.of("app", 2),
            Map.of("request_timeout", requestTimeout, "audit_sample_rate", 0),
            registry -> {
              new TestApplication().register(registry);
              registry.addInitialValues(
                  ACCOUNTS, key -> key.getLong(0) < 0 ? slowAccountValue.join() : 7);
              registry.addInitialValues(BLOBS, _ -> new byte[BLOB_BYTES]);
              registry.addInitialValues(NUMBERS, key -> computeInitialValue(key.getLong(0)));
            });
  }

  private long computeInitialValue(long key) {
    slowRunCount.addAndGet(key < 0 ? 1 : 0);
    while (key < 0 && !isReleased.get()) {
      Thread.onSpinWait();
    }
    return key;
  }

  private CompletableFuture<Long> startGet(long key) {
    return startGet(NUMBERS, key);
  }

  private CompletableFuture<Long> startGet(Table<Long> table, long key) {
    return cluster.evaluateAsync(
        READER, TIMEOUT, context -> context.getStore().get(table.getKey(key)).orElseThrow());
  }

  /** Replaces the initial value of {@code key}. */
  private CompletableFuture<Boolean> startSwap(long key, long value) {
    return cluster.evaluateAsync(
        WRITER,
        TIMEOUT,
        context -> context.getStore().compareAndSet(NUMBERS.getKey(key), key, value));
  }
}
