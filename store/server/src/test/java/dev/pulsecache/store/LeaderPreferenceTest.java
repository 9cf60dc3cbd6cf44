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
import org.junitpioneer.jupiter.ExpectedToFail;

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
  void leaderWhoseCacheIsInUseWaitsForTwoMinutes() {
    assertThat(listHandoverSeconds("host-b", 1001)).startsWith(130);
  }

  @Test
  void leaderWithALargeCacheStays() {
    assertThat(listHandoverSeconds("host-b", 100_001)).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "A leader with over 100,000 grants never moves for a preference",
      withExceptions = AssertionError.class)
  void leaderWithALargeCacheReturnsWithinADay() {
    ReplicaConfig local = createReplica("local", "host-b");
    var shard = new ShardConfig(0, List.of(createReplica("first", "host-a"), local));
    var preference = new LeaderPreference(shard, local, 0);
    preference.recordReady(0);

    boolean hasHandedOver =
        IntStream.range(0, 86_400)
            .anyMatch(
                second ->
                    preference.pollHandover(
                        List.of("first"), _ -> true, 100_001, TimeUnit.SECONDS.toNanos(second)));

    assertThat(hasHandedOver).isTrue();
  }

  @Test
  void leaderWhoseCacheIsInUseStaysWhileAnotherReplicaIsDown() {
    ReplicaConfig local = createReplica("local", "host-b");
    var shard =
        new ShardConfig(
            0, List.of(createReplica("first", "host-a"), local, createReplica("down", "host-c")));
    var preference = new LeaderPreference(shard, local, 0);
    preference.recordReady(0);
    assertThat(IntStream.range(0, 300))
        .noneMatch(
            second ->
                preference.pollHandover(
                    List.of("first"), _ -> true, 1001, TimeUnit.SECONDS.toNanos(second)));
  }

  @Test
  void warmLeaderWaitsForTheWarmUpOfAReplicaThatReturns() {
    assertThat(listHandoverSeconds("host-b", 0, 100)).startsWith(144);
  }

  @Test
  void latePingsOnlyPostponeTheHandover() {
    ReplicaConfig local = createReplica("local", "host-b");
    var shard = new ShardConfig(0, List.of(createReplica("first", "host-a"), local));
    var preference = new LeaderPreference(shard, local, 0);
    preference.recordReady(0);
    assertThat(
            IntStream.range(0, 100)
                .filter(
                    second ->
                        preference.pollHandover(
                            second % 3 == 2 ? List.of() : List.of("first"),
                            _ -> second % 3 == 1,
                            0,
                            TimeUnit.SECONDS.toNanos(second))))
        .containsExactly(7);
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
                    _ -> true,
                    grantCount,
                    TimeUnit.SECONDS.toNanos(second)))
        .toArray();
  }

  private static ReplicaConfig createReplica(String id, String host) {
    var address = new Address(host, 1);
    return new ReplicaConfig(id, 0, address, address, address, Path.of(id));
  }
}
