package dev.pulsecache.replication;

import static dev.pulsecache.replication.TestGroup.createWait;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ReplicaRecoveryTest extends GroupTestBase {
  enum DiskFault {
    EMPTY,
    OLD,
    CORRUPT
  }

  @ParameterizedTest
  @EnumSource
  void replicaThatLostAWriteElectsNoLeaderWithoutIt(DiskFault fault) throws IOException {
    group.startAll();
    group.writeValues("shared", "by all");
    group.stopReplica("b");
    Path backup = group.backUpDisk("b");
    group.startAll();
    group.isolateReplica("c");
    group.writeValues("on a and b only");

    group.getReplica("a").pause();
    group.stopReplica("b");
    switch (fault) {
      case EMPTY -> group.eraseDisk("b");
      case OLD -> group.restoreDisk("b", backup);
      case CORRUPT -> corruptLog("b");
    }
    group.healPartition();
    group.startReplica("b");
    assertNoElection("b", "c");

    group.getReplica("a").resume();
    group.startAll();
    group.stopReplica("a");
    group.writeValues("without a");
    group.waitForValues("shared", "by all", "on a and b only", "without a");
  }

  @Test
  void restartOfAllReplicasKeepsAWriteThatOnlyOneStillHas() throws IOException {
    group.startAll();
    group.stopReplica("b");
    Path backup = group.backUpDisk("b");
    group.startAll();
    group.stopReplica("c");
    group.writeValues("on a and b only");
    group.stopAll();

    group.restoreDisk("b", backup);
    group.startAll();

    group.waitForValues("on a and b only");
  }

  @Test
  void lossOfTwoDisksNeedsTheOperatorsConsent() throws IOException {
    group.startAll();
    group.writeValues("kept");
    group.waitForValues("kept");
    group.stopReplica("c");
    group.writeValues("lost");
    group.stopAll();
    group.eraseDisk("a");
    group.eraseDisk("b");
    for (Member member : group.getMembers()) {
      group.startReplica(member.id());
    }
    assertNoElection("a", "b", "c");

    Files.delete(group.getDataDirectory("a").resolve("incomplete"));

    group.waitForValues("kept");
  }

  @Test
  void leaderDiscardsAcknowledgementsOfARestartedFollower() throws IOException {
    group.leaderTimeout = Duration.ofSeconds(3);
    group.startAll();
    TestReplica leader = group.waitForLeader();
    String followerId = group.getIdsExcept(leader.id).getFirst();
    group.getReplica(group.getIdsExcept(leader.id).getLast()).pause();
    group.writeValues("value");

    group.stopReplica(followerId);
    Callable<Boolean> isFollowerReady =
        () ->
            leader
                .callLog(log -> completedFuture(log.getReadyFollowerIds()))
                .join()
                .contains(followerId);
    TestGroup.waitUntil(() -> !isFollowerReady.call());
    group.eraseDisk(followerId);
    group.startReplica(followerId);

    createWait().during(Duration.ofSeconds(1)).failFast(isFollowerReady).until(() -> true);
  }

  @Test
  void opensADirectoryOfFormatVersion1() throws IOException, URISyntaxException {
    try (var singleton = new TestGroup(directory, "only")) {
      singleton.restoreDisk("only", Path.of(getClass().getResource("/format-1").toURI()));
      singleton.startAll();
      singleton.waitForValues("one", "two", "three", "four", "five", "six");
      assertThat(singleton.getReplica("only").stateMachine.getRestoreCount()).isOne();
    }
  }

  private void corruptLog(String id) throws IOException {
    Path file = group.getDataDirectory(id).resolve("log-0000000000");
    byte[] bytes = Files.readAllBytes(file);
    bytes[20] ^= 1;
    Files.write(file, bytes);
  }

  /** Checks that nobody is elected, and that a deposed leader cannot confirm its old term. */
  private void assertNoElection(String... ids) {
    List<TestReplica> replicas = Stream.of(ids).map(group::getReplica).toList();
    long oldTerm =
        replicas.stream()
            .mapToLong(replica -> replica.stateMachine.getLeadershipTerm())
            .max()
            .orElseThrow();
    List<Future<Long>> checks = new ArrayList<>();
    createWait()
        .during(group.leaderTimeout.multipliedBy(4))
        .failFast(
            () -> {
              for (TestReplica replica : replicas) {
                assertThat(replica.stateMachine.getLeadershipTerm()).isIn(0L, oldTerm);
                checks.add(replica.callLog(ReplicatedLog::checkLeadership));
              }
              // The check of a leader that has kept its old term waits for a quorum.
              assertThat(checks).noneMatch(check -> check.state() == Future.State.SUCCESS);
            })
        .until(() -> replicas.stream().noneMatch(replica -> replica.log.isReady()));
  }
}
