package dev.pulsecache.replication;

import static dev.pulsecache.replication.TestGroup.createWait;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The leader timeout is long, so that only a closed connection can start an election. */
class ElectionTest extends GroupTestBase {
  private TestReplica leader;
  private long term;

  @BeforeEach
  void startGroup() throws IOException {
    group.leaderTimeout = Duration.ofSeconds(4);
    group.startAll();
    group.writeValues("first");
    leader = group.waitForLeader();
    term = leader.stateMachine.getLeadershipTerm();
  }

  @Test
  void crashedLeaderIsReplacedWithoutASplitVote() throws IOException {
    for (int round = 0; round < 2; round++) {
      group.startAll();
      group.stopReplica(group.waitForLeader().id);

      assertThat(group.waitForLeader().stateMachine.getLeadershipTerm()).isEqualTo(++term);
    }
  }

  @Test
  void successorKnowsHowLongItsVotersHaveFollowedNoLeader() {
    long startNs = System.nanoTime();
    group.writeValues("second");
    leader.pause();
    group.isolateReplica(leader.id);

    TestReplica successor = group.waitForLeader();

    long silenceNs =
        successor.callLog(log -> completedFuture(log.getPredecessorSilenceNs())).join();
    assertThat(silenceNs).isBetween(group.leaderTimeout.toNanos() / 2, System.nanoTime() - startNs);
  }

  @Test
  void followerThatRefusesATransferIsNotReady() {
    List<String> followerIds = group.getIdsExcept(leader.id);

    group
        .getReplica(followerIds.getFirst())
        .callLog(
            log -> {
              log.setTransferRefused(true);
              return completedFuture(true);
            })
        .join();

    TestGroup.waitUntil(
        () ->
            leader
                .callLog(log -> completedFuture(log.getReadyFollowerIds()))
                .join()
                .equals(List.of(followerIds.getLast())));
  }

  @Test
  void busyLeaderSurvivesAResetOfItsConnections() {
    leader.pause();

    group.resetConnections(leader.id);
    group.resetConnections(leader.id); // The followers' probes.

    createWait()
        .during(Duration.ofMillis(1200))
        .failFast(() -> group.getReplicas().stream().filter(TestReplica::isLeader).count() > 1)
        .until(() -> true);
    leader.resume();
    group.writeValues("second");
    assertThat(leader.stateMachine.getLeadershipTerm()).isEqualTo(term);
  }
}
