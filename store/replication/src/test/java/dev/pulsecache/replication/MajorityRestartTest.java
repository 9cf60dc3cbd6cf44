package dev.pulsecache.replication;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Replicas that start while some of their peers are down. */
class MajorityRestartTest extends GroupTestBase {
  enum DiskFault {
    EMPTY,
    OLD_DATA,
    /** As after cp -a, rsync --inplace, or the rollback of a volume that holds both. */
    OLD_DATA_AND_RECORD,
    OLD_MACHINE
  }

  @Test
  void restartedReplicaRejoinsWhileAPeerIsDown() throws IOException {
    group.hasSyncRecords = true;
    group.startAll();
    group.makeLeader("a");
    group.stopReplica("c");
    group.stopReplica("b");

    group.startReplica("b");

    assertThat(group.getReplica("a").proposeValue("value")).succeedsWithin(TestGroup.TIMEOUT);
  }

  @Test
  void keepsItsProofIfItStopsJustAfterStoringAStartId() throws IOException {
    group.hasSyncRecords = true;
    group.startAll();
    group.writeValues("first");
    group.waitForValues("first");
    group.stopReplica("c");
    group.stopReplica("b");
    // A directory in place of the start's next file makes its write fail.
    Path obstacle = Files.createDirectory(group.getDataDirectory("b").resolve("starts.tmp"));
    group.startReplica("b");
    try (TestReplica failing = group.detachReplica("b")) {
      TestGroup.waitUntil(failing.log.getTermination()::isCompletedExceptionally);
    }
    Files.delete(obstacle);

    group.startReplica("b");

    group.writeValues("second");
    group.waitForValues("first", "second");
  }

  @Test
  void eachReplicaRestartsWhileAZoneIsDown() throws IOException {
    startFiveReplicas();
    long epoch = group.getReplica("a").log.getRecoveryEpoch();
    group.stopReplica("d");
    group.getReplica("e").pause();

    for (String id : List.of("a", "b", "c", "a")) {
      group.stopReplica(id);
      group.startReplica(id);
      waitUntilReady(id);
      group.writeValues(id);
    }

    group.getReplica("e").resume();
    group.startAll();
    group.waitForValues("first", "a", "b", "c");
    assertThat(group.getReplicas()).allMatch(replica -> replica.log.getRecoveryEpoch() == epoch);
  }

  @Test
  void majorityRestartsTogetherWhileAZoneIsDown() throws IOException {
    startFiveReplicas();
    group.stopAll();

    for (String id : List.of("a", "b", "c")) {
      group.startReplica(id);
    }

    group.writeValues("second");
    group.waitForValues("first", "second");
  }

  @Test
  void zoneReturnsWithEmptyDisksAndKeepsTheEpoch() throws IOException {
    startFiveReplicas();
    long epoch = group.getReplica("a").log.getRecoveryEpoch();
    for (String id : List.of("d", "e")) {
      group.stopReplica(id);
      group.eraseDisk(id);
    }

    group.startReplica("d");
    waitUntilReady("d");
    group.startAll();

    group.waitForValues("first");
    assertThat(group.getReplicas()).allMatch(replica -> replica.log.getRecoveryEpoch() == epoch);
  }

  /** No running peer has seen the write, so none can expose the disk. */
  @ParameterizedTest
  @EnumSource
  void unprovenDiskWaitsForThreePeers(DiskFault fault) throws IOException {
    startFiveReplicas();
    group.makeLeader("e");
    group.isolateReplica("a");
    group.isolateReplica("c");
    Path record = group.getSyncRecordFile("b");
    Path oldRecord = Files.copy(record, directory.resolve("old-record"));
    Path oldData = group.backUpDisk("b");
    group.writeValues("on b, d and e only");
    List.of("b", "d", "e").forEach(group::stopReplica);
    group.restoreDisk("b", oldData);
    switch (fault) {
      case EMPTY -> group.eraseDisk("b");
      case OLD_DATA -> {}
      case OLD_DATA_AND_RECORD -> Files.write(record, Files.readAllBytes(oldRecord));
      case OLD_MACHINE -> {
        Files.write(record, Files.readAllBytes(oldRecord));
        group.rebootHost("b");
      }
    }
    group.healPartition();

    group.startReplica("b");
    group.assertNeverTrue(() -> group.getReplicas().stream().anyMatch(TestReplica::isLeader));

    group.startReplica("d");
    group.writeValues("last");
    group.waitForValues("first", "on b, d and e only", "last");
  }

  @Test
  void rebootedReplicaWaitsUntilAnOperatorVouchesForItsDisk() throws IOException {
    startFiveReplicas();
    List.of("b", "d", "e").forEach(group::stopReplica);
    group.rebootHost("b");
    group.eraseDisk("d");
    TestReplica rebooted = group.startReplica("b");
    TestReplica erased = group.startReplica("d");
    group.assertNeverTrue(rebooted.log::isReady);

    assertThat(erased.log.trustDisk().join()).isFalse();
    assertThat(rebooted.log.trustDisk().join()).isTrue();

    group.writeValues("second");
    group.waitForValues("first", "second");
  }

  @Test
  void replacedProcessWithItsOwnProofFormsNoMajority() throws IOException {
    startFiveReplicas();
    group.stopReplica("e");
    group.stopReplica("b");
    Path replacedData = group.backUpDisk("b");
    Path record = group.getSyncRecordFile("b");
    Path replacedRecord = Files.move(record, directory.resolve("replaced-record"));
    group.eraseDisk("b");
    group.startReplica("b");
    waitUntilReady("b");
    List.of("b", "c", "d").forEach(group::stopReplica);

    group.restoreDisk("b", replacedData);
    Files.move(replacedRecord, record, REPLACE_EXISTING);
    TestReplica replaced = group.startReplica("b");
    group.startReplica("e");

    TestGroup.waitUntil(() -> Files.exists(group.getDataDirectory("b").resolve("incomplete")));
    group.assertNeverTrue(replaced.log::isReady);
  }

  private void startFiveReplicas() throws IOException {
    group.assignAddress("d");
    group.assignAddress("e");
    group.hasSyncRecords = true;
    group.leaderTimeout = Duration.ofMillis(150);
    group.startAll();
    group.writeValues("first");
    group.waitForValues("first");
  }

  private void waitUntilReady(String id) {
    TestGroup.waitUntil(group.getReplica(id).log::isReady);
  }
}
