package dev.pulsecache.launcher.local;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.ClusterFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class SyncRecordLocationTest {
  @TempDir private Path directory;

  @Test
  void defaultDependsOnTheDirectoryOfTheClusterFileButNotOnItsSpelling() throws IOException {
    ClusterConfig config =
        LocalCluster.resolveCounts(
                directory.resolve("state"), ClusterFile.parse("store: {shards: 1}"))
            .getConfig();
    Path first = Files.createDirectory(directory.resolve("first"));
    Path second = Files.createDirectory(directory.resolve("second"));
    Path link = Files.createSymbolicLink(directory.resolve("link"), first);

    assertThat(getRecordFile(config, first))
        .isEqualTo(getRecordFile(config, link))
        .isEqualTo(getRecordFile(config, second.resolve("../first")))
        .isNotEqualTo(getRecordFile(config, second));
  }

  private static Path getRecordFile(ClusterConfig config, Path fileDirectory) throws IOException {
    return SyncRecordLocation.getStandaloneFile(
        config,
        DataLocations.listReplicas(config).getFirst(),
        fileDirectory.resolve("cluster.yaml"));
  }
}
