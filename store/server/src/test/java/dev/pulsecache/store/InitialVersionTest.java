package dev.pulsecache.store;

import static dev.pulsecache.store.TestApplication.WRITER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.api.Table;
import dev.pulsecache.protocol.ClusterVersion;
import org.junit.jupiter.api.Test;

final class InitialVersionTest extends StoreScenario {
  private static final Table<Long> ROWS = Table.of("rows", Long.class);

  @Test
  void newStoreItsClientsAndAnAddedShardHaveTheLatestVersion() throws Exception {
    startCluster(2);
    putRows(createKeys(ROWS, 20), 1);
    assertThat(cluster.getInstance(WRITER).getClusterVersion()).isEqualTo(ClusterVersion.LATEST);

    growStore(3);

    for (int shardIndex = 0; shardIndex < 3; shardIndex++) {
      for (String id : listReplicaIds(shardIndex)) {
        StoreCluster.waitUntil(
            () -> cluster.getReplica(id).getClusterVersion() == ClusterVersion.LATEST);
      }
    }
  }
}
