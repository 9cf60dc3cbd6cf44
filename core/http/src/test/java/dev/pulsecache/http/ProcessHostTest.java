package dev.pulsecache.http;

import static org.awaitility.Awaitility.await;

import dev.pulsecache.config.ClusterFileWatcher;
import dev.pulsecache.transport.ChannelCustomizer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProcessHostTest {
  @Test
  void repeatsAReloadThatRanOutOfMemory(@TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("cluster.yaml"), "store: {shards: 0}\n");
    var watcher = new ClusterFileWatcher(file, "any-0");
    var attemptCount = new AtomicInteger();
    try (var host = new ProcessHost(watcher.getConfig(), ChannelCustomizer.NONE)) {
      host.watchClusterFile(
          watcher,
          _ -> {
            if (attemptCount.incrementAndGet() == 1) {
              throw new OutOfMemoryError("injected");
            }
          });

      Files.writeString(file, "store: {shards: 0}\ncaching: off\n");

      await().atMost(Duration.ofSeconds(30)).until(() -> attemptCount.get() == 2);
    }
  }
}
