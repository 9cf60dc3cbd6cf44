package dev.pulsecache.store;

import static dev.pulsecache.store.StoreCluster.waitUntil;
import static dev.pulsecache.store.TestApplication.INCREMENT;
import static dev.pulsecache.store.TestApplication.WRITER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.pulsecache.config.ReplicaConfig;
import dev.pulsecache.config.ShardConfig;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.runtime.NodeOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Replicas that take part in Raft, but whose link address accepts no connection. */
final class UnreachableLeaderTest {
  private static final String PREFERRED_ID = "store-0-0";

  @AutoClose private final StoreCluster cluster;

  UnreachableLeaderTest(@TempDir Path directory) {
    cluster = TestApplication.startCluster(directory, 1, Map.of());
  }

  @Test
  void followerReplacesALeaderThatNoClientReaches() {
    String leaderId = cluster.awaitLeaderId(0);
    cluster.getReplica(leaderId).transport.close();

    waitUntil(
        () ->
            cluster.invoke(WRITER, INCREMENT, "key", Duration.ofSeconds(5)).join().status()
                == Status.OK);

    assertThat(cluster.awaitLeaderId(0)).isNotEqualTo(leaderId);
  }

  @Test
  void successorIsAFollowerWhoseLinkAddressAnswers() {
    ShardConfig shard = cluster.getConfig().store().shards().getFirst();
    ReplicaConfig local = shard.replicas().getLast();
    var peers =
        new PeerReachability(
            cluster.getReplica(local.id()).transport,
            NodeOptions.DEFAULT.clock(),
            local.id(),
            shard.replicas());
    cluster.getReplica(PREFERRED_ID).transport.close();

    List<String> reachableIds =
        await()
            .atMost(StoreCluster.TIMEOUT)
            .until(
                () ->
                    cluster
                        .getLoop(local.id())
                        .submit(() -> peers.selectReachableIds(List.of(PREFERRED_ID, "store-0-1")))
                        .join(),
                ids -> !ids.isEmpty());

    assertThat(new LeaderPreference(shard, local, 0).chooseSuccessor(reachableIds))
        .isEqualTo("store-0-1");
  }
}
