package dev.pulsecache.store;

import static dev.pulsecache.store.StoreCluster.TIMEOUT;
import static dev.pulsecache.store.StoreCluster.waitUntil;
import static dev.pulsecache.store.TestApplication.COUNTERS;
import static dev.pulsecache.store.TestApplication.GET;
import static dev.pulsecache.store.TestApplication.INCREMENT;
import static dev.pulsecache.store.TestApplication.READER;
import static dev.pulsecache.store.TestApplication.WRITER;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pulsecache.api.Batch;
import dev.pulsecache.api.Codec;
import dev.pulsecache.api.Key;
import dev.pulsecache.api.ServiceException;
import dev.pulsecache.api.Table;
import dev.pulsecache.api.Update;
import dev.pulsecache.api.UpdateFunction;
import dev.pulsecache.store.term.FunctionRunner;
import dev.pulsecache.store.write.WritePipeline;
import dev.pulsecache.store.write.WriteQueues;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Year;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

final class UpdateIsolationTest {
  private final AtomicBoolean isReleased = new AtomicBoolean();
  private final AtomicInteger slowRunCount = new AtomicInteger();

  /** Increments the row. If the argument is true, it first computes until it is released. */
  private final UpdateFunction<Long, Boolean, Long> compute =
      UpdateFunction.of(
          "compute",
          COUNTERS,
          Boolean.class,
          Long.class,
          (current, isSlow) -> {
            slowRunCount.addAndGet(isSlow ? 1 : 0);
            while (isSlow && !isReleased.get()) {
              Thread.onSpinWait();
            }
            return new Update<>(current.orElse(0L) + 1, current.orElse(0L) + 1);
          });

  private final CompletableFuture<Boolean> unblocked = new CompletableFuture<>();

  /** Like {@link #compute}, but it blocks. */
  private final UpdateFunction<Long, Boolean, Boolean> block =
      UpdateFunction.of(
          "block",
          COUNTERS,
          Boolean.class,
          Boolean.class,
          (_, isSlow) -> new Update<>(1L, !isSlow || unblocked.join()));

  /** Blocks, and then empties the row and returns its previous length. */
  private final UpdateFunction<byte[], Boolean, Integer> hold =
      UpdateFunction.of(
          "hold",
          TestApplication.BLOBS,
          Boolean.class,
          Integer.class,
          (current, _) -> {
            slowRunCount.incrementAndGet();
            unblocked.join();
            return new Update<>(new byte[0], current.orElseThrow().length);
          });

  private final AtomicInteger fillCount = new AtomicInteger();
  private final UpdateFunction<byte[], Integer, Integer> fill =
      UpdateFunction.of(
          "fill",
          TestApplication.BLOBS,
          Integer.class,
          Integer.class,
          (_, length) -> new Update<>(new byte[length], fillCount.incrementAndGet()));

  @TempDir private Path directory;
  @AutoClose private StoreCluster cluster;

  @AfterEach
  void releaseFunctions() {
    unblocked.complete(true);
    isReleased.set(true);
  }

  @Test
  void slowFunctionDelaysOnlyWritesOfItsKey() {
    startCluster("60s");
    for (int count = 0; count < 100; count++) {
      startUpdate("slow", false).join(); // The function moves to the event loop.
    }

    CompletableFuture<Long> slow = startUpdate("slow", true);
    waitUntil(() -> slowRunCount.get() > 0);
    CompletableFuture<Long> next = startUpdate("slow", false);

    assertThat(startUpdate("other", false).join()).isOne();
    assertThat(cluster.call(READER, GET, "slow")).isEqualTo(100);
    assertThat(List.of(slow, next)).noneMatch(CompletableFuture::isDone);
    isReleased.set(true);
    assertThat(List.of(slow.join(), next.join())).containsExactly(101L, 102L);
  }

  @Test
  void functionsDecodeFewLargeRowsAtOnce() {
    startCluster("60s");
    // Three of them exceed the limit at any heap size.
    List<Key<byte[]>> keys = IntStream.range(0, 6).mapToObj(TestApplication.BLOBS::getKey).toList();
    for (Key<byte[]> key : keys) {
      cluster.evaluate(
          WRITER, context -> context.getStore().putAsync(key, new byte[3 << 20]).join());
    }

    List<CompletableFuture<Integer>> updates =
        keys.stream()
            .map(
                key ->
                    cluster.evaluateAsync(
                        WRITER, TIMEOUT, context -> context.getStore().update(key, hold, true)))
            .toList();

    waitUntil(() -> slowRunCount.get() > 0);
    for (int count = 1; count <= 20; count++) {
      assertThat(startUpdate("small", false).join()).isEqualTo(count);
    }
    assertThat(slowRunCount).hasValueLessThanOrEqualTo(2);
    unblocked.complete(true);
    assertThat(updates).allMatch(update -> update.join() == 3 << 20);
  }

  @Test
  @ExpectedToFail(
      value = "Two calls on large rows take all of the memory for decoding",
      withExceptions = AssertionError.class)
  void twoSlowFunctionsOfLargeRowsDelayNoOtherRow() {
    startCluster("60s");
    List<Key<byte[]>> keys = IntStream.range(0, 3).mapToObj(TestApplication.BLOBS::getKey).toList();
    for (Key<byte[]> key : keys) {
      cluster.evaluate(WRITER, context -> context.getStore().update(key, fill, 3 << 20));
    }
    for (Key<byte[]> key : keys.subList(1, 3)) {
      int runCount = slowRunCount.get();
      var _ =
          cluster.evaluateAsync(
              WRITER, TIMEOUT, context -> context.getStore().update(key, hold, true));
      waitUntil(() -> slowRunCount.get() > runCount);
    }

    assertThat(
            cluster.evaluateAsync(
                WRITER, TIMEOUT, context -> context.getStore().update(keys.getFirst(), fill, 0)))
        .succeedsWithin(Duration.ofSeconds(1));
  }

  @Test
  void oneSlowFunctionOfLargeRowsDelaysNoOtherRow() {
    startCluster("60s");
    Table<byte[]> segments = Table.of("segments", Codec.bytes()).withPartitionParts(1);
    List<Key<byte[]>> keys =
        IntStream.range(0, 4).mapToObj(index -> segments.getKey(0, index)).toList();
    for (Key<byte[]> key : keys) {
      cluster.evaluate(WRITER, context -> context.getStore().update(key, fill, 3 << 20));
    }
    var batch = new Batch();
    keys.subList(1, 4).forEach(key -> batch.update(key, hold, true));
    CompletableFuture<Boolean> slow =
        cluster.evaluateAsync(WRITER, TIMEOUT, context -> context.getStore().commit(batch));
    waitUntil(() -> slowRunCount.get() > 0);

    cluster.evaluate(WRITER, context -> context.getStore().update(keys.getFirst(), fill, 0));

    assertThat(slow).isNotDone();
  }

  @Test
  void checkOfLargeStoredRowsEndsAtTheDeadline() {
    record History(List<Year> years) {}
    Table<History> histories = Table.of("histories", History.class).withPartitionParts(1);
    var stored = new History(Collections.nCopies(20_000, Year.of(2030)));
    var empty = new History(List.of());
    var batch = new Batch();
    startCluster("60s");
    for (int index = 0; index < 200; index++) {
      var key = histories.getKey(0, index);
      cluster.evaluate(WRITER, context -> context.getStore().putAsync(key, stored).join());
      batch.put(key, empty);
    }

    // Checking 4 million values takes seconds.
    assertThatThrownBy(
            cluster.evaluateAsync(
                    WRITER, Duration.ofMillis(200), context -> context.getStore().commit(batch))
                ::join)
        .hasCauseInstanceOf(ServiceException.class);

    var key = histories.getKey(0, 199);
    boolean isUnchanged =
        cluster.evaluate(WRITER, context -> context.getStore().compareAndSet(key, stored, empty));
    assertThat(isUnchanged).isTrue();
    boolean isCommitted = cluster.evaluate(WRITER, context -> context.getStore().commit(batch));
    assertThat(isCommitted).isTrue();
  }

  @Test
  void endlessFunctionFailsItsWritesAndIsDisabled() {
    startCluster("1s");

    IntStream.range(0, FunctionRunner.MAX_ABANDONED_RUN_COUNT)
        .mapToObj(index -> startUpdate("key-" + index, true))
        .toList()
        .forEach(
            update -> assertThatThrownBy(update::join).hasMessageContaining("has not returned"));

    StoreNode leader = cluster.getReplica(cluster.awaitLeaderId(0));
    assertThat(leader.isReady()).isFalse();
    assertThatThrownBy(startUpdate("key-0", true)::join).hasMessageContaining("is disabled");
    assertThat(cluster.call(WRITER, INCREMENT, "key-0")).isOne();
    isReleased.set(true);
    waitUntil(leader::isReady);
    assertThat(startUpdate("key-1", false).join()).isOne();
  }

  @Test
  void endlessCallsOfOneKeyDoNotDisableTheFunction() {
    startCluster("1s");

    for (int count = 0; count < FunctionRunner.MAX_ABANDONED_RUN_COUNT; count++) {
      assertThatThrownBy(startUpdate("slow", true)::join).hasMessageContaining("not returned");
    }

    assertThat(startUpdate("other", false).join()).isOne();
    assertThat(slowRunCount).hasValue(2);
  }

  @Test
  void blockedCallsDoNotDisableTheFunction() {
    startCluster("1s");

    IntStream.range(0, 16)
        .mapToObj(
            index ->
                cluster.evaluateAsync(
                    WRITER,
                    TIMEOUT,
                    context -> context.getStore().update(COUNTERS.getKey(index), block, true)))
        .toList()
        .forEach(
            update -> assertThatThrownBy(update::join).hasMessageContaining("has not returned"));

    assertThat(cluster.getReplica(cluster.awaitLeaderId(0)).isReady()).isFalse();
    assertThat(
            cluster.<Boolean>evaluate(
                WRITER,
                context -> context.getStore().update(COUNTERS.getKey("other"), block, false)))
        .isTrue();
  }

  @Test
  void timeoutInABatchNamesTheFunctionThatRuns() {
    startCluster("1s");
    Batch batch =
        new Batch()
            .update(COUNTERS.getKey("key"), TestApplication.ADD, 1L)
            .update(COUNTERS.getKey("key"), compute, true);

    assertThatThrownBy(() -> cluster.evaluate(WRITER, context -> context.getStore().commit(batch)))
        .hasMessageContaining("function compute has not returned");
  }

  @Test
  void handoverDoesNotWaitForASlowFunctionWithoutServing() {
    startCluster("60s");
    CompletableFuture<Long> slow = startUpdate("slow", true);
    waitUntil(() -> slowRunCount.get() > 0);

    var drained = cluster.getReplica(cluster.awaitLeaderId(0)).drain();

    assertThat(drained).succeedsWithin(TIMEOUT.dividedBy(2));
    assertThat(cluster.call(WRITER, INCREMENT, "other")).isOne();
    isReleased.set(true);
    assertThat(slow.join()).isOne();
  }

  @Test
  void rowsThatUpdatesProduceCountTowardTheWriteQueueLimit() {
    startCluster("60s");
    int valueLength = 1 << 20;
    String leaderId = cluster.awaitLeaderId(0);
    cluster.call(WRITER, INCREMENT, "key");
    WritePipeline pipeline = requireNonNull(cluster.getReplica(leaderId).getLeaderTerm()).pipeline;
    cluster.getLoop(leaderId).runUnlessStopped(() -> pipeline.setPaused(true));

    var updates =
        LongStream.rangeClosed(0, WriteQueues.MAX_TOTAL_BYTES / valueLength + 32)
            .mapToObj(
                index ->
                    cluster.evaluateAsync(
                        WRITER,
                        TIMEOUT,
                        context ->
                            context
                                .getStore()
                                .update(TestApplication.BLOBS.getKey(index), fill, valueLength)))
            .toList();
    waitUntil(() -> fillCount.get() == updates.size());
    cluster.getLoop(leaderId).runUnlessStopped(() -> pipeline.setPaused(false));

    assertThatThrownBy(CompletableFuture.allOf(updates.toArray(CompletableFuture<?>[]::new))::join)
        .hasMessageContaining("write queue is full");
  }

  private void startCluster(String requestTimeout) {
    cluster =
        new StoreCluster(
            directory,
            1,
            Map.of("app", 2),
            Map.of("request_timeout", requestTimeout),
            registry -> {
              new TestApplication().register(registry);
              registry.addUpdateFunction(compute);
              registry.addUpdateFunction(fill);
              registry.addUpdateFunction(block);
              registry.addUpdateFunction(hold);
            });
  }

  private CompletableFuture<Long> startUpdate(String key, boolean isSlow) {
    return cluster.evaluateAsync(
        WRITER,
        TIMEOUT,
        context -> context.getStore().update(COUNTERS.getKey(key), compute, isSlow));
  }
}
