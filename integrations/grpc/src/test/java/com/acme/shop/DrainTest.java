package com.acme.shop;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class DrainTest {
  @Test
  void completesRunningWriteBeforeClose(@TempDir Path directory) throws Exception {
    try (var cluster = new TestCluster(directory, "catalog")) {
      var started = new CompletableFuture<Boolean>();
      var closed = new CompletableFuture<Boolean>();
      cluster.front.writeGate =
          () -> {
            started.complete(true);
            var _ = closed.copy().completeOnTimeout(false, 2, TimeUnit.SECONDS).join();
          };
      Product product = Product.newBuilder().setId("drained").build();
      var response =
          CatalogGrpc.newFutureStub(cluster.connect(cluster.frontAddress)).putProduct(product);
      var _ = started.get();

      cluster.frontPulse.close();
      closed.complete(true);

      assertThat(response.get()).isEqualTo(product);
    }
  }
}
