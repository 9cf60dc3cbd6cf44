package dev.pulsecache.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Round trips and durations are in ticks. */
class ElectionPolicyTest {
  private static final int SILENT = -1;
  private static final int NEVER = -1;

  private static final List<String> PEER_IDS = List.of("leader", "follower");

  private ElectionPolicy policy = new ElectionPolicy(PEER_IDS, Duration.ofSeconds(2));
  private long term;

  @BeforeEach
  void startTerm() {
    policy.recordLeader("leader", ++term);
    assertThat(countTicksUntilElection(0, 0, 10)).isEqualTo(NEVER);
  }

  @Test
  void replacesASilentLeaderEvenIfTheOtherFollowerIsSlow() {
    assertThat(countTicksUntilElection(SILENT, 9, 100)).isEqualTo(6);
  }

  @Test
  void replacesASlowLeaderOnlyIfTheOtherFollowerIsFast() {
    assertThat(countTicksUntilElection(2, 0, 30)).isEqualTo(NEVER);
    assertThat(countTicksUntilElection(6, 6, 100)).isEqualTo(NEVER);
    assertThat(countTicksUntilElection(6, 0, 100)).isEqualTo(7);
  }

  @Test
  void replacesADelayedLeaderLaterAndOnlyOnce() {
    assertThat(countTicksUntilElection(1, 1, 100)).isEqualTo(NEVER);
    assertThat(countTicksUntilElection(1, 0, 100)).isEqualTo(41);
    startTerm();

    assertThat(countTicksUntilElection(1, 0, 500)).isEqualTo(NEVER);
  }

  @Test
  void keepsASlowSuccessorWhileItTakesOver() {
    policy.recordLeader("leader", ++term);

    assertThat(countTicksUntilElection(6, 0, 100)).isEqualTo(50);
  }

  @Test
  void longLeaseToleratesADelayThatDoesNotLapseIt() {
    for (var entry : Map.of(SILENT, 13, 10, 201, 15, 14).entrySet()) {
      policy = new ElectionPolicy(PEER_IDS, Duration.ofSeconds(4));
      startTerm();

      assertThat(countTicksUntilElection(entry.getKey(), 0, 300)).isEqualTo(entry.getValue());
    }
  }

  @Test
  void isolatedFollowerWaitsLongerAfterTheNetworkReturns() {
    assertThat(countTicksUntilElection(SILENT, SILENT, 150)).isEqualTo(NEVER);
    assertThat(policy.hasQuorum()).isFalse();

    assertThat(countTicksUntilElection(SILENT, 0, 100)).isEqualTo(16);
  }

  @Test
  void timeoutGrowsWithEachReplacementOfALiveLeaderAndDecays() {
    for (int expectedTickCount : List.of(6, 12, 18, 18)) {
      assertThat(countTicksUntilElection(SILENT, 0, 100)).isEqualTo(expectedTickCount);
      startTerm();
    }

    assertThat(countTicksUntilElection(0, 0, 1200)).isEqualTo(NEVER);
    assertThat(countTicksUntilElection(SILENT, 0, 100)).isEqualTo(6);
  }

  @Test
  void longPauseLeavesTheTimeoutUnchanged() {
    assertThat(countTicksUntilElection(SILENT, 0, 100)).isEqualTo(6);
    policy.recordLeader("local", ++term);
    assertThat(countTicksUntilElection(SILENT, 0, 20)).isEqualTo(NEVER);
    startTerm();

    assertThat(policy.hasRecentTimeout()).isTrue();
    assertThat(countTicksUntilElection(SILENT, 0, 100)).isEqualTo(6);
  }

  @Test
  void leaderThatStaysSlowLeavesTheTimeoutUnchanged() {
    assertThat(countTicksUntilElection(4, 0, 100)).isEqualTo(7);
    policy.recordLeader("local", ++term);
    assertThat(countTicksUntilElection(4, 0, 20)).isEqualTo(NEVER);
    startTerm();

    assertThat(countTicksUntilElection(SILENT, 0, 100)).isEqualTo(6);
  }

  @Test
  void crashOrHandoverLeavesTheTimeoutUnchanged() {
    policy.recordLeader(null, term);
    assertThat(countTicksUntilElection(SILENT, 0, 10)).isEqualTo(NEVER);
    startTerm();

    assertThat(countTicksUntilElection(SILENT, 0, 100)).isEqualTo(6);
  }

  @Test
  void leaderStepsDownOnlyAfterALongLossOfItsQuorum() {
    policy.recordLeader("local", ++term);
    assertThat(countTicksUntilElection(SILENT, 9, 400)).isEqualTo(NEVER);
    assertThat(countTicksUntilElection(SILENT, SILENT, 400)).isEqualTo(300);
  }

  private int countTicksUntilElection(
      int leaderRoundTrip, int followerRoundTrip, int maxTickCount) {
    for (int tickCount = 1; tickCount <= maxTickCount; tickCount++) {
      long tick = policy.advanceTick();
      if (policy.isLeaderSilent() || policy.isLeaderSlow() || policy.shouldStepDown()) {
        return tickCount;
      }
      if (leaderRoundTrip != SILENT) {
        policy.recordHeartbeat();
        policy.recordPong("leader", tick - leaderRoundTrip);
      }
      if (followerRoundTrip != SILENT) {
        policy.recordPong("follower", tick - followerRoundTrip);
      }
    }
    return NEVER;
  }
}
