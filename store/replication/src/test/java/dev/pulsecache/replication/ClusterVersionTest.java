package dev.pulsecache.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.protocol.ClusterVersion;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ClusterVersionTest extends GroupTestBase {
  @Test
  void directoryHasTheVersionBeforeAnyLaterEntry() throws IOException {
    group.startAll();
    group.makeLeader("a");
    group.writeValues("old");
    assertDiskFormat("a", 4);
    group.stopReplica("c");
    Path oldDisk = group.backUpDisk("c");

    group
        .getReplica("a")
        .callLog(
            log -> {
              log.raiseClusterVersion(ClusterVersion.V2);
              return CompletableFuture.completedFuture(true);
            })
        .join();
    group.writeValues("new");

    assertDiskFormat("a", 5);
    assertDiskFormat("b", 5);
    group.restoreDisk("c", oldDisk);
    assertDiskFormat("c", 4);
    group.startReplica("c");
    group.waitForValues("old", "new");
    assertDiskFormat("c", 5);

    group.stopAll();
    assertThat(group.startReplica("b").log.getClusterVersion()).isEqualTo(ClusterVersion.V2);
  }

  private void assertDiskFormat(String id, int expectedFormat) {
    assertThat(group.getDataDirectory(id).resolve("identity"))
        .content()
        .startsWith("format=" + expectedFormat + "\n");
  }
}
