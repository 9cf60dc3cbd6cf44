package com.acme.shop;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pulsecache.api.Codec;
import dev.pulsecache.api.Table;
import dev.pulsecache.grpc.PulseGrpc;
import dev.pulsecache.store.client.StoreClient;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class UntypedRowTest {
  private static final String PIE = "{\"name\":\"pie\"}";

  @Test
  void earlierBuildRemovesNoMemberThatALaterOneWrote(@TempDir Path directory) throws Exception {
    try (var cluster = new TestCluster(directory, "catalog")) {
      putProduct(cluster.catalogPulse, PIE);
      // The other instance stands for a later build of the same service.
      StoreClient later = StoreClient.fromContext(cluster.frontPulse.createWriteContext());
      later.setBuild(later.createBuild("catalog", "later"));
      putProduct(cluster.frontPulse, "{\"name\":\"cake\",\"allergens\":\"nuts\"}");

      assertThatThrownBy(() -> putProduct(cluster.catalogPulse, PIE))
          .hasMessageContainingAll("allergens", "later build");
    }
  }

  private static void putProduct(PulseGrpc pulse, String json) {
    pulse
        .createWriteContext()
        .getStore()
        .put(Table.of("documents", Codec.bytes()).getKey(1), json.getBytes(UTF_8));
  }
}
