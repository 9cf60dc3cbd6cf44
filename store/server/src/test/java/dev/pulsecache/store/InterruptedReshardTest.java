package dev.pulsecache.store;

import static dev.pulsecache.store.StoreCluster.waitUntil;
import static dev.pulsecache.store.TestApplication.GET;
import static dev.pulsecache.store.TestApplication.INCREMENT;
import static dev.pulsecache.store.TestApplication.READER;
import static dev.pulsecache.store.TestApplication.WRITER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.store.client.PartitionMap;
import dev.pulsecache.store.client.ShardClient;
import dev.pulsecache.store.client.WriteOperation;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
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
}
