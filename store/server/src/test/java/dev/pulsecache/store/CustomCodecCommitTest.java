package dev.pulsecache.store;

import static dev.pulsecache.store.StoreCluster.TIMEOUT;
import static dev.pulsecache.store.TestApplication.READER;
import static dev.pulsecache.store.TestApplication.WRITER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pulsecache.api.Batch;
import dev.pulsecache.api.CallFuture;
import dev.pulsecache.api.Codec;
import dev.pulsecache.api.RejectedException;
import dev.pulsecache.api.Row;
import dev.pulsecache.api.StoreWriter;
import dev.pulsecache.api.Table;
import dev.pulsecache.api.WriteEndpoint;
import dev.pulsecache.store.RowEvolutionTest.WrappedCodec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Puts that remove a map key through a custom codec. */
final class CustomCodecCommitTest extends StoreScenario {
  record Cart(Map<String, Integer> quantities) {}

  private static final Cart MILK = new Cart(Map.of("milk", 1));
  private static final Cart EGGS = new Cart(Map.of("eggs", 1));
  private static final Table<Cart> CARTS =
      Table.of("carts", new WrappedCodec<>(Codec.json(Cart.class)));
  private static final WriteEndpoint<Integer, Integer> PUT_AND_REJECT =
      WriteEndpoint.of("app.put_and_reject", Integer.class, Integer.class);

  @BeforeEach
  void startApplication() {
    cluster =
        new StoreCluster(
            directory,
            1,
            Map.of("app", 2),
            Map.of(),
            registry ->
                registry.addWrite(
                    PUT_AND_REJECT,
                    (context, key) -> {
                      var _ = context.getStore().putAsync(CARTS.getKey(key), EGGS);
                      throw new RejectedException("recorded");
                    }));
  }

  @Test
  void unjoinedPutAppliesAlthoughItsHandlerThrows() {
    putCarts(1, MILK);

    assertThatThrownBy(() -> cluster.call(WRITER, PUT_AND_REJECT, 0))
        .isInstanceOf(RejectedException.class);

    assertThat(scanCarts()).containsExactly(EGGS);
  }

  @Test
  void putsRunInParallel() {
    int cartCount = 2000;
    putCarts(cartCount, MILK);
    // Two round trips per cart would take twice the timeout.
    listReplicaIds(0)
        .forEach(id -> cluster.getNetwork().delayTraffic(id, WRITER, TIMEOUT.dividedBy(cartCount)));

    putCarts(cartCount, EGGS);

    assertThat(scanCarts()).hasSize(cartCount).containsOnly(EGGS);
  }

  @Test
  void batchesThatExpectOneKeyRunInParallel() {
    int cartCount = 2000;
    var carts = Table.of("user_carts", CARTS.getCodec()).withPartitionParts(1);
    putCarts(1, MILK);
    // One round trip per cart would take twice the timeout.
    listReplicaIds(0)
        .forEach(
            id -> cluster.getNetwork().delayTraffic(id, WRITER, TIMEOUT.dividedBy(cartCount / 2)));

    List<Boolean> results =
        cluster.evaluate(
            WRITER,
            context ->
                context.joinAll(
                    IntStream.range(0, cartCount)
                        .mapToObj(
                            key ->
                                new Batch()
                                    .expect(carts.getKey(0, -1), null)
                                    .put(carts.getKey(0, key), EGGS))
                        .map(context.getStore()::commitAsync)
                        .toList()));

    assertThat(results).hasSize(cartCount).containsOnly(true);
  }

  @Test
  void putIsRetriedAfterAnUnansweredAttempt() {
    putCarts(1, MILK);
    cluster.getNetwork().isolateProcess(cluster.awaitLeaderId(0));

    putCarts(1, EGGS);

    assertThat(scanCarts()).containsExactly(EGGS);
  }

  @Test
  void handlerCompletesAPutThatAnotherThreadIsJoining() {
    putCarts(1, MILK);
    listReplicaIds(0)
        .forEach(id -> cluster.getNetwork().delayTraffic(id, WRITER, Duration.ofMillis(200)));

    cluster.evaluate(
        WRITER,
        context -> {
          Thread joiner =
              Thread.ofPlatform().start(context.getStore().putAsync(CARTS.getKey(0), EGGS)::join);
          StoreCluster.waitUntil(() -> joiner.getState() != Thread.State.RUNNABLE);
          return true;
        });

    assertThat(scanCarts()).containsExactly(EGGS);
  }

  @Test
  void laterWriteOfTheHandlerDoesNotOvertakeAPut() {
    putCarts(1, MILK);

    cluster.evaluate(
        WRITER,
        context -> {
          var put = context.getStore().putAsync(CARTS.getKey(0), EGGS);
          context.getStore().delete(CARTS.getKey(0));
          return put.join();
        });

    assertThat(scanCarts()).isEmpty();
  }

  @Test
  void laterWriteWaitsForBatchThatExpectsBytesOrAbsence() {
    Table<byte[]> blobs = Table.of("blobs", Codec.bytes()).withPartitionParts(1);
    byte[] value = {1};
    List<Integer> ids = IntStream.range(0, 20).boxed().toList();
    cluster.evaluate(
        WRITER,
        context ->
            context.joinAll(
                ids.stream()
                    .map(id -> context.getStore().putAsync(blobs.getKey(id, 0), value))
                    .toList()));
    // The client repeats the unanswered writes at the next leader, in any order.
    cluster.getNetwork().isolateProcess(cluster.awaitLeaderId(0));

    List<Boolean> results =
        cluster.evaluate(
            WRITER,
            context -> {
              StoreWriter store = context.getStore();
              List<CallFuture<Boolean>> commits = new ArrayList<>();
              List<CallFuture<?>> writes = new ArrayList<>();
              for (int id : ids) {
                commits.add(store.commitAsync(new Batch().expect(blobs.getKey(id, 0), value)));
                writes.add(store.deleteAsync(blobs.getKey(id, 0)));
                commits.add(store.commitAsync(new Batch().expect(blobs.getKey(id, 1), null)));
                writes.add(store.putAsync(blobs.getKey(id, 1), value));
              }
              var _ = context.joinAll(writes);
              return context.joinAll(commits);
            });

    assertThat(results).containsOnly(true);
  }

  private void putCarts(int count, Cart cart) {
    cluster.evaluate(
        WRITER,
        context ->
            context.joinAll(
                IntStream.range(0, count)
                    .mapToObj(key -> context.getStore().putAsync(CARTS.getKey(key), cart))
                    .toList()));
  }

  private List<Cart> scanCarts() {
    return cluster.evaluate(
        READER,
        context -> context.getStore().scan(CARTS.getKey()).stream().map(Row::value).toList());
  }
}
