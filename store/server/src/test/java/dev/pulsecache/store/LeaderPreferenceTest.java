package dev.pulsecache.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.config.Address;
import dev.pulsecache.config.ReplicaConfig;
import dev.pulsecache.config.ShardConfig;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class LeaderPreferenceTest {
  @Test
  void handsOverToStableReplicaAtALimitedRate() {
    assertThat(listHandoverSeconds("host-b", 0)).containsExactly(14, 134, 254);
  }

  @Test
  void keepsLeadershipOnThePreferredHost() {
    assertThat(listHandoverSeconds("host-a", 0)).isEmpty();
  }

  @Test
  void keepsLeadershipWhileTheCacheIsInUse() {
    assertThat(listHandoverSeconds("host-b", 1001)).isEmpty();
  }

  @Test
  void warmLeaderWaitsForTheWarmUpOfAReplicaThatReturns() {
    assertThat(listHandoverSeconds("host-b", 0, 100)).startsWith(144);
  }

  private static int[] listHandoverSeconds(String localHost, long grantCount) {
    return listHandoverSeconds(localHost, grantCount, 10);
  }

  /** The preferred replica is on host-a. */
  private static int[] listHandoverSeconds(String localHost, long grantCount, int readySecond) {
    ReplicaConfig local = createReplica("local", localHost);
    var shard = new ShardConfig(0, List.of(createReplica("first", "host-a"), local));
    var preference = new LeaderPreference(shard, local, 0);
    preference.recordReady(0);
    return IntStream.range(0, 300)
        .filter(
            second ->
                preference.pollHandover(
                    second < readySecond ? List.of() : List.of("first"),
                    grantCount,
                    TimeUnit.SECONDS.toNanos(second)))
        .toArray();
  }

  private static ReplicaConfig createReplica(String id, String host) {
    var address = new Address(host, 1);
    return new ReplicaConfig(id, 0, address, address, address, Path.of(id));
  }
}
