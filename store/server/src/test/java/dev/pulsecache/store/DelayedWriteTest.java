package dev.pulsecache.store;

import static dev.pulsecache.store.TestApplication.COUNTERS;
import static dev.pulsecache.store.TestApplication.INCREMENT;
import static dev.pulsecache.store.TestApplication.READER;
import static dev.pulsecache.store.TestApplication.WRITER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pulsecache.api.Key;
import dev.pulsecache.api.ServiceException;
import dev.pulsecache.api.StoreWriter;
import dev.pulsecache.store.client.StoreClient;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

final class DelayedWriteTest extends StoreScenario {
  @Test
  void writeThatExpiresInTheNetworkDoesNotOverwriteALaterOne() throws InterruptedException {
    cluster = TestApplication.startCluster(directory, 1, TestApplication.LONG_LEASE);
    Key<Long> key = COUNTERS.getKey("key");
    cluster.call(WRITER, INCREMENT, "other");
    cluster.getNetwork().isolateProcess(WRITER);
    StoreWriter store =
        StoreClient.fromNode(cluster.getInstance(WRITER))
            .createDetachedStore(TimeUnit.MILLISECONDS.toNanos(300));
    assertThatThrownBy(() -> store.put(key, 1L)).isInstanceOf(ServiceException.class);
    cluster.evaluate(READER, context -> context.getStore().putAsync(key, 2L).join());
    Thread.sleep(500); // The leader learns the age of a request only approximately.

    cluster.getNetwork().unblockTraffic();
    cluster.call(WRITER, INCREMENT, "other"); // It follows the expired write on the link.

    assertThat(getRows(READER, List.of(key))).containsExactly(Optional.of(2L));
  }
}
