package dev.pulsecache.store;

import static dev.pulsecache.store.TestApplication.GET;
import static dev.pulsecache.store.TestApplication.INCREMENT;
import static dev.pulsecache.store.TestApplication.READER;
import static dev.pulsecache.store.TestApplication.WRITER;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class DefaultLeaseTest extends StoreScenario {
  @Test
  void writeMeetsTheStorefrontObjectiveWhenAHolderAndTheLeaderFail() {
    cluster = TestApplication.startCluster(directory, 1, Map.of());
    cluster.callUntilCached(READER, GET, "key");
    cluster.getNetwork().isolateProcess(READER);
    String leaderId = cluster.awaitLeaderId(0);
    long startNs = System.nanoTime();

    cluster.stopProcess(leaderId);
    cluster.call(WRITER, INCREMENT, "key");

    assertThat(Duration.ofNanos(System.nanoTime() - startNs)).isLessThan(Duration.ofMillis(3500));
  }
}
