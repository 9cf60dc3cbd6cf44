package dev.pulsecache.replication;

import static dev.pulsecache.replication.TestGroup.createWait;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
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
