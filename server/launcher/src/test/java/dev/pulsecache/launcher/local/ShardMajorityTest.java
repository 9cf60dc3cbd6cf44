package dev.pulsecache.launcher.local;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.ClusterFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShardMajorityTest {
  @Test
  void refusesOnlyAStopThatEndsAMajority(@TempDir Path directory) throws IOException {
    ClusterConfig config =
        LocalCluster.resolveCounts(directory, ClusterFile.parse("zones: 3")).getConfig();
    List<String> zone = List.of("store-0-0", "store-0-3");

    assertThatCode(() -> ShardMajority.checkStop(config, zone, _ -> true))
        .doesNotThrowAnyException();
    assertThatThrownBy(() -> ShardMajority.checkStop(config, zone, id -> !id.equals("store-0-2")))
        .hasMessageStartingWith(
            "Without [store-0-0, store-0-3], shard 0 would stop: it needs 3 of its 5 replicas");
    assertThatCode(() -> ShardMajority.checkStop(config, zone, zone::contains))
        .doesNotThrowAnyException();
    assertThatThrownBy(() -> ShardMajority.checkRemainder(config, zone, zone::contains))
        .hasMessageContaining("shard 0 would stop");
  }
}
