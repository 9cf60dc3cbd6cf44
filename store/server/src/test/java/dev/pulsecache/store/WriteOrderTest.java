package dev.pulsecache.store;

import static dev.pulsecache.store.StoreCluster.TIMEOUT;
import static dev.pulsecache.store.TestApplication.ACCOUNTS;
import static dev.pulsecache.store.TestApplication.READER;
import static dev.pulsecache.store.TestApplication.WRITER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.api.Batch;
import dev.pulsecache.api.CallFuture;
import dev.pulsecache.api.Key;
import dev.pulsecache.api.Table;
import dev.pulsecache.store.RowEvolutionTest.WrappedCodec;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A handler's asynchronous writes of one row, of which some are sent more than once. */
final class WriteOrderTest extends StoreScenario {
  record Cart(Map<String, Integer> quantities) {}

  record NewCart(Map<String, Integer> quantities, String owner) {}

  private static final int BATCH_COUNT = 2000;
  private static final Table<Cart> CARTS =
      Table.of("carts", Cart.class).withVersion(2).withPartitionParts(1);
  private static final Table<NewCart> NEW_CARTS =
      Table.of("carts", NewCart.class).withPartitionParts(1);
  private static final Table<Cart> CUSTOM_CARTS =
      Table.of("custom_carts", new WrappedCodec<>(CARTS.getCodec())).withPartitionParts(1);

  @BeforeEach
  void startStore() {
    startCluster(1);
  }

  @Test
  void failedCommitIsNotRetriedAfterALaterPut() {
    Key<Long> key = ACCOUNTS.getKey(0);
    commitAll(List.of(new Batch().put(key, 1L)));

    boolean isApplied =
        cluster.evaluate(
            WRITER,
            context -> {
              var commit = context.getStore().commitAsync(new Batch().expect(key, 2L).delete(key));
              context.getStore().put(key, 2L);
              return commit.join();
            });

    assertThat(isApplied).isFalse();
    assertThat(getRow(key)).hasValue(2L);
  }

  @Test
  void queuedWriteAppliesWithoutAJoin() {
    Key<Long> key = ACCOUNTS.getKey(0);

    cluster.evaluate(
        WRITER,
        context ->
            List.of(
                context.getStore().commitAsync(new Batch().expect(key, 2L).delete(key)),
                context.getStore().putAsync(key, 2L)));

    assertThat(getRow(key)).hasValue(2L);
  }

  @Test
  void batchesThatPutOneKeyRunInParallelAndInOrder() {
    // Only the puts of the first half replace a row.
    commitAll(
        IntStream.range(0, BATCH_COUNT / 2)
            .mapToObj(index -> new Batch().put(CUSTOM_CARTS.getKey(0, index), createCart(0)))
            .toList());
    delayReplies();

    commitAll(
        IntStream.range(0, BATCH_COUNT)
            .mapToObj(
                index ->
                    new Batch()
                        .put(CUSTOM_CARTS.getKey(0, index), createCart(1))
                        .put(ACCOUNTS.getKey(0), (long) index))
            .toList());

    assertThat(getRow(ACCOUNTS.getKey(0))).hasValue(BATCH_COUNT - 1L);
  }

  @Test
  void queuedWriteDoesNotDelayWritesOfOtherRows() {
    List<Key<Long>> keys =
        IntStream.range(0, BATCH_COUNT).mapToObj(index -> ACCOUNTS.getKey(0, index)).toList();
    commitAll(keys.stream().map(key -> new Batch().put(key, 1L)).toList());
    delayReplies();
    List<Batch> batches = new ArrayList<>();
    for (Key<Long> key : keys) {
      batches.add(new Batch().expect(key, 1L).put(key, 2L));
      batches.add(new Batch().put(key, 3L));
    }

    commitAll(batches);

    assertThat(getRow(keys.getLast())).hasValue(3L);
  }

  @Test
  void randomBatchesHaveTheResultsOfASequentialRun() {
    for (int seed = 0; seed < 100; seed++) {
      var random = new Random(seed);
      List<Key<Cart>> keys = new ArrayList<>();
      Map<Key<Cart>, Cart> expectedRows = new HashMap<>();
      var initialRows = new Batch();
      for (int index = 0; index < 3; index++) {
        keys.addAll(List.of(CARTS.getKey(seed, index), CUSTOM_CARTS.getKey(seed, index)));
        // The field of another version makes an expectation's first attempt fail.
        initialRows.put(NEW_CARTS.getKey(seed, index), new NewCart(createCart(0).quantities, "a"));
        expectedRows.put(CARTS.getKey(seed, index), createCart(0));
      }
      commitAll(List.of(initialRows));
      String description = "seed " + seed;

      cluster.evaluate(
          WRITER,
          context -> {
            List<Runnable> joins = new ArrayList<>();
            for (int index = 0; index < 30; index++) {
              var batch = new Batch();
              boolean isApplied = addRandomOperations(batch, random, keys, expectedRows);
              CallFuture<Boolean> commit = context.getStore().commitAsync(batch);
              joins.add(() -> assertThat(commit.join()).as(description).isEqualTo(isApplied));
            }
            Collections.shuffle(joins, random);
            joins.subList(0, random.nextInt(joins.size())).forEach(Runnable::run);
            return true;
          });

      for (Key<Cart> key : keys) {
        assertThat(getRow(key).orElse(null)).as("%s", key).isEqualTo(expectedRows.get(key));
      }
    }
  }

  /** Applies the operations to {@code rows} too, and returns whether their expectation holds. */
  private static boolean addRandomOperations(
      Batch batch, Random random, List<Key<Cart>> keys, Map<Key<Cart>, Cart> rows) {
    boolean isApplied = true;
    if (random.nextBoolean()) {
      Key<Cart> key = keys.get(random.nextInt(keys.size()));
      Cart expected = createCart(random.nextInt(2));
      batch.expect(key, expected);
      isApplied = expected.equals(rows.get(key));
    }
    Map<Key<Cart>, Cart> changedRows = isApplied ? rows : new HashMap<>();
    for (int remaining = random.nextInt(1, 3); remaining > 0; remaining--) {
      Key<Cart> key = keys.get(random.nextInt(keys.size()));
      if (random.nextInt(6) == 0) {
        batch.delete(key);
        changedRows.remove(key);
      } else {
        Cart cart = createCart(random.nextInt(2));
        batch.put(key, cart);
        changedRows.put(key, cart);
      }
    }
    return isApplied;
  }

  private static Cart createCart(int version) {
    return new Cart(Map.of("product" + version, 1));
  }

  /** One round trip per batch then takes twice the timeout. */
  private void delayReplies() {
    for (String id : listReplicaIds(0)) {
      cluster.getNetwork().delayTraffic(id, WRITER, TIMEOUT.dividedBy(BATCH_COUNT / 2));
    }
  }

  private void commitAll(List<Batch> batches) {
    List<Boolean> results =
        cluster.evaluate(
            WRITER,
            context ->
                context.joinAll(batches.stream().map(context.getStore()::commitAsync).toList()));
    assertThat(results).containsOnly(true);
  }

  private <V> Optional<V> getRow(Key<V> key) {
    return cluster.evaluate(READER, context -> context.getStore().get(key));
  }
}
