package dev.pulsecache.store;

import static dev.pulsecache.store.TestApplication.ACCOUNTS;
import static dev.pulsecache.store.TestApplication.ADD;
import static dev.pulsecache.store.TestApplication.BLOBS;
import static dev.pulsecache.store.TestApplication.COUNTERS;
import static dev.pulsecache.store.TestApplication.COUNT_ROWS;
import static dev.pulsecache.store.TestApplication.GET;
import static dev.pulsecache.store.TestApplication.INCREMENT;
import static dev.pulsecache.store.TestApplication.IS_LOW;
import static dev.pulsecache.store.TestApplication.READER;
import static dev.pulsecache.store.TestApplication.SQUARES;
import static dev.pulsecache.store.TestApplication.WRITER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pulsecache.api.Batch;
import dev.pulsecache.api.Key;
import dev.pulsecache.api.RejectedException;
import dev.pulsecache.api.Row;
import dev.pulsecache.api.StoreWriter;
import dev.pulsecache.api.UpdateFunction;
import dev.pulsecache.store.client.StoreLimits;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The public store API on two shards, without faults. */
final class StoreOperationsTest {
  private static final List<MeterRegistry> replicaMeters = new ArrayList<>();
  private static StoreCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) {
    cluster = TestApplication.startCluster(directory, 2, TestApplication.LONG_LEASE);
    for (var shard : cluster.getConfig().store().shards()) {
      for (var replica : shard.replicas()) {
        replicaMeters.add(new SimpleMeterRegistry());
        cluster.getReplica(replica.id()).bindTo(replicaMeters.getLast());
      }
    }
    cluster.callUntilCached(READER, COUNT_ROWS, "warm-up");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void putsGetsAndDeletes() {
    Key<Long> key = COUNTERS.getKey("basic");
    runWithStore(
        store -> {
          assertThat(store.get(key)).isEmpty();
          store.put(key, 7L);
          assertThat(store.getAll(List.of(key, COUNTERS.getKey("absent"))))
              .containsExactly(Optional.of(7L), Optional.empty());
          store.delete(key);
          assertThat(store.get(key)).isEmpty();
          store.put(BLOBS.getKey("empty"), new byte[0]);
          assertThat(store.get(BLOBS.getKey("empty")).orElseThrow()).isEmpty();
        });
  }

  @Test
  void comparesAndSets() {
    Key<Long> key = COUNTERS.getKey("compare");
    runWithStore(
        store -> {
          assertThat(store.compareAndSet(key, 1L, 2L)).isFalse();
          assertThat(store.compareAndSet(key, null, 1L)).isTrue();
          assertThat(store.compareAndSet(key, null, 3L)).isFalse();
          assertThat(store.compareAndSet(key, 1L, 2L)).isTrue();
          assertThat(store.get(key)).hasValue(2L);
        });
  }

  @Test
  void appliesWholeBatchOrNothing() {
    Key<Long> first = ACCOUNTS.getKey("user", 1);
    Key<Long> second = ACCOUNTS.getKey("user", 2);
    runWithStore(
        store -> {
          assertThat(store.commit(new Batch().put(first, 10L).update(second, ADD, 5L))).isTrue();
          assertThat(store.commit(new Batch().delete(first).expect(second, 6L))).isFalse();
          var overdraft = new Batch().update(first, ADD, 6L).update(second, ADD, -6L);
          assertThatThrownBy(() -> store.commit(overdraft))
              .isInstanceOf(RejectedException.class)
              .hasMessage("insufficient balance");
          assertThat(store.scan(ACCOUNTS.getKey("user")))
              .containsExactly(new Row<>(first, 10L), new Row<>(second, 5L));
        });
  }

  @Test
  void scansAllShardsInKeyOrder() {
    List<Long> values = LongStream.range(-20, 20).boxed().toList();
    runWithStore(
        store -> {
          values.reversed().forEach(value -> store.put(COUNTERS.getKey("scan", value), value));
          store.put(COUNTERS.getKey("scanner", 1), 100L);
          assertThat(store.scan(COUNTERS.getKey("scan"))).map(Row::value).isEqualTo(values);
        });
  }

  @Test
  void fallsBackToInitialValue() {
    Key<Long> key = SQUARES.getKey(9);
    runWithStore(
        store -> {
          assertThat(store.get(key)).hasValue(81L);
          assertThat(store.update(key, ADD, 1L)).isEqualTo(82);
          assertThat(store.get(key)).hasValue(82L);
          store.delete(key);
          assertThat(store.get(key)).hasValue(81L);
          assertThatThrownBy(() -> store.get(SQUARES.getKey("text")))
              .hasMessageContaining("ClassCastException");
        });
  }

  @Test
  void failedUpdateFunctionHasNoEffect() {
    Key<Long> key = COUNTERS.getKey("overflow");
    var unknown = UpdateFunction.of("unknown", COUNTERS, Long.class, Long.class, ADD.body());
    runWithStore(
        store -> {
          store.put(key, 1L);
          assertThatThrownBy(() -> store.update(key, ADD, Long.MAX_VALUE))
              .hasMessageEndingWith("function threw java.lang.ArithmeticException");
          assertThatThrownBy(() -> store.update(key, unknown, 1L))
              .hasMessageContaining("update function unknown is not registered");
          assertThat(store.update(key, ADD, 1L)).isEqualTo(2);
        });
  }

  @Test
  void enforcesSizeLimits() {
    byte[] largest = new byte[StoreLimits.MAX_VALUE_BYTES];
    runWithStore(
        store -> {
          store.put(BLOBS.getKey("large", 1), largest);
          store.put(BLOBS.getKey("large", 2), largest);
          assertThatThrownBy(() -> store.scan(BLOBS.getKey("large")))
              .hasMessageContaining("above the limit of " + StoreLimits.MAX_SCAN_BYTES);
          assertThatThrownBy(() -> store.put(BLOBS.getKey(1), new byte[largest.length + 1]))
              .hasMessageContaining("value length in bytes is 4194305");
          assertThatThrownBy(() -> store.get(BLOBS.getKey("k".repeat(5000))))
              .hasMessageContaining("key length in bytes");
          assertThat(store.get(BLOBS.getKey("large", 1)).orElseThrow()).hasSize(largest.length);
        });
  }

  @Test
  void concurrentUpdatesEachSeeADistinctValue() {
    Key<Long> key = COUNTERS.getKey("hot");
    List<Long> expected = LongStream.rangeClosed(1, 5000).boxed().toList();
    List<Long> sums =
        cluster.evaluate(
            WRITER,
            context ->
                context.joinAll(
                    expected.stream()
                        .map(_ -> context.getStore().updateAsync(key, ADD, 1L))
                        .toList()));
    assertThat(sums.stream().sorted()).isEqualTo(expected);
  }

  @Test
  void unchangedWriteInvalidatesNothing() {
    Key<Long> key = COUNTERS.getKey("unchanged");
    cluster.call(WRITER, INCREMENT, "unchanged");
    cluster.callUntilCached(READER, COUNT_ROWS, "unchanged");
    runWithStore(
        store -> {
          store.put(key, 1L);
          store.update(key, ADD, 0L);
          assertThat(store.compareAndSet(key, 5L, 6L)).isFalse();
        });
    assertThat(cluster.isCached(READER, COUNT_ROWS, "unchanged")).isTrue();
  }

  @Test
  void resultSurvivesWritesThatDoNotChangeIt() {
    // Repeated, because a probe may time out on a loaded machine.
    StoreCluster.waitUntil(
        () -> {
          cluster.callUntilCached(READER, IS_LOW, "stock");
          cluster.call(WRITER, INCREMENT, "stock");
          return cluster.isCached(READER, IS_LOW, "stock");
        });
    runWithStore(store -> store.put(COUNTERS.getKey("stock"), 10_000L));
    assertThat(cluster.call(READER, IS_LOW, "stock")).isFalse();
  }

  /** Regression case 14. */
  @Test
  void insertInvalidatesAbsentKeyAndEmptyScan() {
    assertThat(cluster.callUntilCached(READER, GET, "created")).isZero();
    assertThat(cluster.callUntilCached(READER, COUNT_ROWS, "created")).isZero();
    cluster.call(WRITER, INCREMENT, "created");
    assertThat(cluster.call(READER, GET, "created")).isOne();
    assertThat(cluster.call(READER, COUNT_ROWS, "created")).isOne();
  }

  /** Regression case 11. */
  @Test
  void storeReadsGrowWithInstancesNotReaders() {
    List<Key<Long>> keys = Collections.nCopies(2500, COUNTERS.getKey("popular"));
    cluster.callUntilCached(READER, GET, "popular");
    cluster.callUntilCached(WRITER, GET, "popular");
    cluster.call(WRITER, INCREMENT, "popular");
    double initialReadCount = getStoreReadCount();
    for (String instanceId : List.of(READER, WRITER)) {
      List<Optional<Long>> values =
          cluster.evaluate(instanceId, context -> context.getStore().getAll(keys));
      assertThat(values).containsOnly(Optional.of(1L));
    }
    assertThat(getStoreReadCount() - initialReadCount).isBetween(2.0, 4.0);
  }

  private static double getStoreReadCount() {
    return replicaMeters.stream()
        .mapToDouble(meters -> meters.get("pulse.store.reads").functionCounter().count())
        .sum();
  }

  private static void runWithStore(Consumer<StoreWriter> task) {
    cluster.evaluate(
        WRITER,
        context -> {
          task.accept(context.getStore());
          return true;
        });
  }
}
