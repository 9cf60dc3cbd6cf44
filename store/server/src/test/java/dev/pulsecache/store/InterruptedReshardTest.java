package dev.pulsecache.store;

import static dev.pulsecache.store.StoreCluster.waitUntil;
import static dev.pulsecache.store.TestApplication.GET;
import static dev.pulsecache.store.TestApplication.INCREMENT;
import static dev.pulsecache.store.TestApplication.READER;
import static dev.pulsecache.store.TestApplication.WRITER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pulsecache.store.client.PartitionMap;
import dev.pulsecache.store.client.ShardClient;
import dev.pulsecache.store.client.WriteOperation;
import dev.pulsecache.store.reshard.Reshard;
import dev.pulsecache.store.state.ShardLayout;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

final class InterruptedReshardTest extends StoreScenario {
  @Test
  void undoesAMoveWhoseStartIsStillWaiting() throws Exception {
    startCluster(2);
    cluster.call(WRITER, INCREMENT, "key");
    cluster.reshardStore(WRITER, 1, Map.of());
    ShardClient source = cluster.listShardClients(WRITER).getFirst();
    PartitionMap map = ShardLayout.fetchLayout(source).getMap();
    // The next leader delays writes for the lease of this holder.
    cluster.callUntilCached(READER, GET, "key");
    cluster.getNetwork().isolateProcess(READER);
    cluster.stopProcess(cluster.awaitLeaderId(0));
    var start =
        CompletableFuture.runAsync(
            source.commitAsync(
                    List.of(
                        new WriteOperation.Put(
                            ShardLayout.createMoveRow(Reshard.planMove(map, 2)))))
                ::join,
            Thread::startVirtualThread);
    var isWaiting = new AtomicBoolean();
    waitUntil(
        () -> {
          runOnLeader(0, term -> isWaiting.set(term.getPendingWriteBytes() > 0));
          return isWaiting.get() || start.isDone();
        });

    cluster.reshardStore(WRITER, 1, Map.of());

    start.join();
    ShardLayout layout = ShardLayout.fetchLayout(source);
    assertThat(layout.getMove()).isNull();
    assertThat(layout.getMap().listOwners()).containsExactly(0);
  }

  @Test
  void pausedCommandDoesNotUndoALaterOne() throws Exception {
    assertThatThrownBy(() -> growWithPause(() -> runReshard(1, _ -> {})))
        .hasMessageContaining("Another reshard");

    List<ShardLayout> layouts = ShardLayout.fetchLayouts(cluster.listShardClients(WRITER));
    assertThat(layouts).allMatch(layout -> layout.getMove() == null);
    assertThat(ShardLayout.mergeMaps(layouts).listOwners()).containsExactly(0);
  }

  @Test
  void commandThatWasPausedBeforeItsFirstMoveFillsNoRetiredShard() throws Exception {
    startCluster(1);
    cluster.resizeStore(2);
    runReshard(1, _ -> {});

    assertThatThrownBy(() -> runReshard(2, _ -> {})).hasMessageContaining("pulse store init");
    assertThat(listOwners()).containsExactly(0);

    assertThat(Reshard.reactivateShard(cluster.listShardClients(WRITER).getLast())).isTrue();
    runReshard(2, _ -> {});
    assertThat(listOwners()).containsExactly(0, 1);
  }

  @Test
  void moveThatWasPlannedBeforeTheRetirementIsCancelled() throws Exception {
    startCluster(1);
    cluster.resizeStore(2);
    ShardClient source = cluster.listShardClients(WRITER).getFirst();
    var move = Reshard.planMove(ShardLayout.fetchLayout(source).getMap(), 2);
    runReshard(1, _ -> {});

    var start = new WriteOperation.Put(ShardLayout.createMoveRow(move));
    assertThat(source.commitAsync(List.of(start)).join()).isTrue();
    waitUntil(() -> ShardLayout.fetchLayout(source).getMove() == null);

    assertThat(listOwners()).containsExactly(0);
  }

  private List<Integer> listOwners() throws IOException {
    return ShardLayout.mergeMaps(ShardLayout.fetchLayouts(cluster.listShardClients(WRITER)))
        .listOwners();
  }

  @Test
  void pausedCommandSucceedsAfterALaterOneWithTheSameCount() {
    assertThatCode(() -> growWithPause(() -> runReshard(2, _ -> {}))).doesNotThrowAnyException();
  }

  @Test
  void pausedCommandFinishesAnInterruptedOneWithTheSameCount() throws Exception {
    Consumer<String> interrupter =
        message -> {
          if (message.startsWith("Moving")) {
            throw new CancellationException();
          }
        };

    growWithPause(
        () ->
            assertThatThrownBy(() -> runReshard(2, interrupter))
                .isInstanceOf(CancellationException.class));

    List<ShardLayout> layouts = ShardLayout.fetchLayouts(cluster.listShardClients(WRITER));
    assertThat(Reshard.planMove(ShardLayout.mergeMaps(layouts), 2)).isNull();
  }

  /** Grows a store from one shard to two, and runs {@code task} after the first move starts. */
  private void growWithPause(Runnable task) {
    startCluster(1);
    cluster.resizeStore(2);
    var hasPaused = new AtomicBoolean();
    runReshard(
        2,
        _ -> {
          if (!hasPaused.getAndSet(true)) {
            task.run();
          }
        });
  }

  private void runReshard(int shardCount, Consumer<String> progressListener) {
    try {
      new Reshard(
              cluster.listShardClients(WRITER),
              directory.resolve("unrouted.jsonl"),
              progressListener)
          .spreadPartitions(shardCount, cluster.listUsages(), Map.of());
    } catch (IOException | InterruptedException e) {
      throw new CompletionException(e);
    }
  }
}
