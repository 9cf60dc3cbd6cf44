package com.acme.shop;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.http.DrainRoutes;
import dev.pulsecache.runtime.Cordon;
import dev.pulsecache.runtime.ServiceNode;
import dev.pulsecache.store.StoreCluster;
import io.grpc.health.v1.HealthCheckRequest;
import io.grpc.health.v1.HealthGrpc;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class SidecarDrainTest {
  @Test
  void countsAndAwaitsPlainCalls(@TempDir Path directory) throws Exception {
    try (var cluster = new TestCluster(directory, "proxied")) {
      ServiceNode node = cluster.sidecar.getNode();
      var stream =
          CatalogGrpc.newBlockingV2Stub(cluster.connect(cluster.sidecarAddress)).echoProducts();
      stream.write(Product.getDefaultInstance());
      assertThat(stream.read()).isNotNull();
      HealthGrpc.newBlockingStub(cluster.connect(cluster.sidecarAddress))
          .check(HealthCheckRequest.getDefaultInstance());
      assertThat(DrainRoutes.countRequests(node)).isOne();

      node.getCordon().evictCallers();
      Thread.sleep(500);
      assertThat(node.getCordon().getStage()).isEqualTo(Cordon.Stage.MIGRATING);

      stream.halfClose();
      StoreCluster.waitUntil(() -> node.getCordon().getStage() == Cordon.Stage.EMPTY);
    }
  }
}
