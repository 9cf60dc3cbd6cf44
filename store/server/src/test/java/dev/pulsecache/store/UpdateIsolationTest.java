package dev.pulsecache.store;

import static dev.pulsecache.store.StoreCluster.TIMEOUT;
import static dev.pulsecache.store.StoreCluster.waitUntil;
import static dev.pulsecache.store.TestApplication.COUNTERS;
import static dev.pulsecache.store.TestApplication.GET;
import static dev.pulsecache.store.TestApplication.INCREMENT;
import static dev.pulsecache.store.TestApplication.READER;
import static dev.pulsecache.store.TestApplication.WRITER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pulsecache.api.Update;
import dev.pulsecache.api.UpdateFunction;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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

  @TempDir private Path directory;
  @AutoClose private StoreCluster cluster;

  @AfterEach
  void releaseFunctions() {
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
            });
  }

  private CompletableFuture<Long> startUpdate(String key, boolean isSlow) {
    return cluster.evaluateAsync(
        WRITER,
        TIMEOUT,
        context -> context.getStore().update(COUNTERS.getKey(key), compute, isSlow));
  }
}
