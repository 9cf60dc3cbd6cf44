package dev.pulsecache.replication;

import static dev.pulsecache.replication.TestGroup.createWait;
import static dev.pulsecache.replication.TestGroup.waitUntil;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CongestionTest extends GroupTestBase {
  /** Below the leader timeout, so the leader is never silent. */
  private static final Duration DELAY = Duration.ofMillis(380);

  private TestReplica leader;
  private List<TestReplica> followers;
  private long term;

  @BeforeEach
  void startGroup() throws IOException {
    group.startAll();
    group.writeValues("first");
    leader = group.waitForLeader();
    followers = group.getIdsExcept(leader.id).stream().map(group::getReplica).toList();
    term = leader.stateMachine.getLeadershipTerm();
  }

  @Test
  void leaderResumesItsTermAfterBothFollowersPause() {
    followers.forEach(TestReplica::pause);
    CompletableFuture<Void> proposal = leader.proposeValue("second");
    waitUntil(() -> !leader.log.isReady());

    followers.forEach(TestReplica::resume);

    assertThat(proposal).succeedsWithin(TestGroup.TIMEOUT);
    assertThat(leader.stateMachine.getLeadershipTerm()).isEqualTo(term);
  }

  @Test
  void leaderResumesItsTermIfItReturnsSoonAfterAFollower() {
    followers.getFirst().pause();
    leader.pause();
    waitUntil(() -> !followers.getLast().log.isReady());

    followers.getFirst().resume();
    createWait().during(Duration.ofMillis(800)).until(() -> true);
    leader.resume();

    group.writeValues("second");
    assertThat(leader.stateMachine.getLeadershipTerm()).isEqualTo(term);
  }

  @Test
  void delayedLeaderIsReplacedAndIsNoSuccessor() {
    group.delayReplica(leader.id, DELAY.dividedBy(2));
    group.writeValues("second");
    group.delayReplica(leader.id, DELAY);

    waitUntil(() -> !leader.isLeader());

    TestReplica successor = group.waitForLeader();
    group.waitForValues("first", "second");
    assertThat(successor).isIn(followers);
    assertThat(successor.callLog(log -> completedFuture(log.hasRecentLeaderTimeout())).join())
        .isTrue();
    assertThat(successor.callLog(log -> completedFuture(log.getReadyFollowerIds())).join())
        .doesNotContain(leader.id);
  }
}
