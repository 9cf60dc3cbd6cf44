package dev.pulsecache.replication;

import static dev.pulsecache.replication.TestGroup.TIMEOUT;
import static dev.pulsecache.replication.TestGroup.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class ReplicatedLogTest extends GroupTestBase {
  @Test
  void appliesEntriesInOrderOnEveryReplica() throws IOException {
    group.startAll();
    String largeValue = "x".repeat(3 << 20);
    group.writeValues("first", largeValue, "third");
    group.waitForValues("first", largeValue, "third");
  }

  @Test
  void logsMoreProposalsThanMayBeUncommittedInCallOrder() throws IOException {
    group.startAll();
    group.makeLeader("a");
    TestReplica leader = group.getReplica("a");
    String[] values = IntStream.range(0, 20_000).mapToObj(Integer::toString).toArray(String[]::new);

    leader
        .callLog(
            log ->
                CompletableFuture.allOf(
                    Stream.of(values)
                        .map(value -> log.proposeEntry(value.getBytes(UTF_8)))
                        .toArray(CompletableFuture[]::new)))
        .join();

    assertThat(leader.stateMachine.getValues()).isEqualTo(List.of(values));
  }

  @Test
  void refusesOperationsWithoutLeadership() throws IOException {
    TestReplica replica = group.startReplica("a");

    assertThatThrownBy(replica.proposeValue("value")::join)
        .hasCauseInstanceOf(NotLeaderException.class);
    assertThatThrownBy(replica.callLog(ReplicatedLog::checkLeadership)::join)
        .hasCauseInstanceOf(NotLeaderException.class);
    assertThat(replica.log.isReady()).isFalse();
    assertThat(replica.log.getLeaderId()).isNull();
  }

  @Test
  void staysAvailableWhileEachLeaderRestarts() throws IOException {
    for (int round = 0; round < 3; round++) {
      group.startAll();
      group.stopReplica(group.waitForLeader().id);
      group.writeValues("round-" + round);
    }
    group.startAll();
    group.waitForValues("round-0", "round-1", "round-2");
  }

  @Test
  void leadershipCheckNeedsAQuorumAfterTheCall() throws IOException {
    group.startAll();
    TestReplica leader = group.waitForLeader();
    long term = leader.stateMachine.getLeadershipTerm();
    assertThat(leader.callLog(ReplicatedLog::checkLeadership).join()).isEqualTo(term);

    group.getIdsExcept(leader.id).forEach(id -> group.getReplica(id).pause());
    CompletableFuture<Boolean> failedAfterLeadership =
        leader.proposeValue("unknown").handle((_, cause) -> cause != null && !leader.isLeader());
    CompletableFuture<Long> check = leader.callLog(ReplicatedLog::checkLeadership);

    waitUntil(() -> !leader.log.isReady());
    assertThat(check).isNotDone();

    leader
        .callLog(
            log -> {
              log.stepDown(term);
              return completedFuture(term);
            })
        .join();
    assertThatThrownBy(check::join).hasCauseInstanceOf(NotLeaderException.class);
    assertThat(failedAfterLeadership.join()).isTrue();
  }

  @Test
  void pausedLeaderIsReplacedAndFailsItsNextCheck() throws IOException {
    group.startAll();
    TestReplica leader = group.waitForLeader();
    leader.pause();
    waitUntil(() -> group.getReplicas().stream().filter(TestReplica::isLeader).count() == 2);

    CompletableFuture<Long> check = leader.callLog(ReplicatedLog::checkLeadership);
    leader.resume();

    assertThatThrownBy(check::join).hasCauseInstanceOf(NotLeaderException.class);
  }

  @Test
  void stepDownEndsTheTerm() throws IOException {
    group.startAll();
    TestReplica leader = group.waitForLeader();
    long term = leader.stateMachine.getLeadershipTerm();

    CompletableFuture<Long> check =
        leader.callLog(
            log -> {
              log.stepDown(term);
              return log.checkLeadership();
            });

    assertThatThrownBy(check::join).hasCauseInstanceOf(NotLeaderException.class);
    waitUntil(() -> group.waitForLeader().stateMachine.getLeadershipTerm() > term);
  }

  @Test
  void transfersLeadershipToAReadyFollower() throws IOException {
    group.startAll();
    TestReplica leader = group.waitForLeader();
    long term = leader.stateMachine.getLeadershipTerm();
    TestReplica target = group.getReplica(group.getIdsExcept(leader.id).getFirst());
    group.stopReplica(group.getIdsExcept(leader.id).getLast());
    waitUntil(
        () ->
            leader
                .callLog(log -> completedFuture(log.getReadyFollowerIds()))
                .join()
                .equals(List.of(target.id)));

    leader.callLog(log -> log.transferLeadership(target.id)).join();

    assertThat(leader.isLeader()).isFalse();
    waitUntil(() -> target.isLeader() && target.id.equals(leader.log.getLeaderId()));
    assertThat(target.stateMachine.getLeadershipTerm()).isGreaterThan(term);
  }

  @Test
  void replacesAReplicaUnderLoadAndExcludesTheOldProcess() throws IOException {
    group.startAll();
    try (var writer = new BackgroundWriter(group);
        TestReplica replaced = group.waitForLeader()) {
      writer.waitForProgress();
      group.assignAddress(replaced.id);
      group
          .getIdsExcept(replaced.id)
          .forEach(id -> group.getReplica(id).log.updateMembers(group.getMembers()));
      waitUntil(() -> !replaced.log.isReady());
      group.eraseDisk(replaced.id);
      group.startReplica(replaced.id);
      group.startAll();

      group.stopReplica(group.getIdsExcept(replaced.id).getFirst());
      writer.waitForProgress();

      writer.verifyReplicas();
      assertThat(replaced.log.isReady()).isFalse();
    }
  }

  @Test
  void runsAsASingleReplica() throws IOException {
    try (var singleton = new TestGroup(directory, "only")) {
      singleton.startAll();
      singleton.writeValues("first");
      singleton.stopAll();
      singleton.startAll();
      singleton.writeValues("second");
      singleton.waitForValues("first", "second");
    }
  }

  @Test
  void stateMachineFailureStopsTheReplica() throws IOException {
    TestReplica failing =
        group.startReplica(
            "a",
            new RecordingStateMachine() {
              @Override
              public synchronized void applyEntry(long term, long index, byte[] data) {
                throw new IllegalStateException("injected");
              }
            });
    group.startAll();
    group.writeValues("value");

    assertThat(failing.log.getTermination()).failsWithin(TIMEOUT);
    assertThat(failing.log.isReady()).isFalse();
    assertThatThrownBy(() -> group.stopReplica("a")).hasRootCauseMessage("injected");
    group.waitForValues("value");
  }

  @Test
  void closesAConnectionThatSpeaksAnotherProtocol() throws IOException {
    group.startAll();
    InetSocketAddress address = group.getMembers().getFirst().address();
    try (var socket = new Socket(address.getAddress(), address.getPort())) {
      socket.setSoTimeout((int) TIMEOUT.toMillis());
      socket.getOutputStream().write("GET / HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.UTF_8));
      assertThat(socket.getInputStream().readAllBytes()).hasSizeLessThan(100);
    }
    group.writeValues("value");
    group.waitForValues("value");
  }

  /** Waiting for a heartbeat in every round would take over two minutes. */
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void entryProposedDuringLeadershipCheckNeedsNoHeartbeat() throws IOException {
    group.leaderTimeout = Duration.ofSeconds(3);
    group.startAll();
    TestReplica leader = group.waitForLeader();

    for (int round = 0; round < 300; round++) {
      leader.callLog(ReplicatedLog::checkLeadership).join(); // Lets the slower follower catch up.
      leader
          .callLog(
              log ->
                  CompletableFuture.allOf(
                      log.checkLeadership(), log.proposeEntry(new byte[] {'v'})))
          .join();
    }

    assertThat(leader.stateMachine.getValues()).hasSize(300);
  }
}
