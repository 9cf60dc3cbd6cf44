package dev.pulsecache.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pulsecache.protocol.ClusterVersion;
import dev.pulsecache.replication.disk.SyncRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;

/** A group of a, b and c, to which the configuration adds d and e. */
class GroupGrowthTest extends GroupTestBase {
  @BeforeEach
  void startGroup() throws IOException {
    group.hasSyncRecords = true;
    group.snapshotThresholdBytes = 2048;
    group.leaderTimeout = Duration.ofMillis(150);
    group.startAll();
  }

  /** For a longer run, set -Dfault.seed. */
  @RepeatedTest(2)
  void growsUnderLoadAndFaults(RepetitionInfo repetition) throws Exception {
    var random = new Random(Long.getLong("fault.seed", 1) + repetition.getCurrentRepetition());
    finalizeUpgrade();
    try (var writer = new BackgroundWriter(group)) {
      writer.waitForProgress();
      addMembers();
      group.startReplicas();
      for (int fault = 0; fault < 4; fault++) {
        Thread.sleep(random.nextInt(100));
        String id = group.getMembers().get(random.nextInt(5)).id();
        group.healPartition();
        if (random.nextBoolean()) {
          group.isolateReplica(id);
        } else {
          group.stopReplica(id);
          group.startReplica(id);
        }
      }
      group.healPartition();
      group.startAll();

      group.stopReplica("a");
      group.stopReplica("b");
      writer.waitForProgress();
      writer.verifyReplicas();
    }
  }

  @Test
  void addedMembersExposeCopiesFromBeforeTheGrowth() throws IOException {
    growAndRestoreEarlierMembers();

    group.assertRefusalToRun();
  }

  @Test
  void recordsOfEmptyAddedMembersExposeCopiesFromBeforeTheGrowth() throws IOException {
    growAndRestoreEarlierMembers();
    group.eraseDisk("d");
    group.eraseDisk("e");

    group.assertRefusalToRun();

    group.acceptLoss();
    group.writeValues("later");
    group.waitForValues("later");
  }

  @Test
  void recordsOfAnEarlierStoreDoNotStopAGrowth() throws IOException {
    finalizeUpgrade();
    group.stopAll();
    try (var earlier =
        new TestGroup(
            Files.createDirectory(directory.resolve("earlier")), "a", "b", "c", "d", "e")) {
      earlier.hasSyncRecords = true;
      earlier.startAll();
      earlier.writeValues("foreign");
      earlier.stopAll();
      group.startAll();
      group.writeValues("acknowledged");
      group.stopAll();
      for (String id : List.of("d", "e")) {
        Files.copy(earlier.getSyncRecordFile(id), group.getSyncRecordFile(id));
      }
    }
    addMembers();

    group.startAll();

    group.waitForValues("acknowledged");
  }

  private void growAndRestoreEarlierMembers() throws IOException {
    finalizeUpgrade();
    group.stopAll();
    Map<String, Path> copies = new HashMap<>();
    for (Member member : group.getMembers()) {
      copies.put(member.id(), group.backUpDisk(member.id()));
    }
    addMembers();
    group.startAll();
    group.writeValues("acknowledged");
    group.stopAll();
    for (String id : copies.keySet()) {
      group.rebootHost(id);
      group.restoreDisk(id, copies.get(id));
      SyncRecord.deleteRecord(group.getSyncRecordFile(id), group.getDataDirectory(id));
    }
  }

  @Test
  void staysAvailableUntilEveryMemberRuns() throws IOException {
    finalizeUpgrade();
    group.stopReplica("c");
    addMembers();
    List<TestReplica> added = List.of(group.startReplica("d"), group.startReplica("e"));

    group.assertNeverTrue(() -> added.stream().anyMatch(replica -> replica.log.isReady()));
    group.writeValues("on a and b");

    group.startAll();
    group.waitForValues("on a and b");
  }

  @Test
  void waitsForFinalizationAndCanBeWithdrawnUntilThen() throws IOException {
    List<Member> originalMembers = group.getMembers();
    addMembers();
    group.startReplicas();

    group.assertNeverTrue(() -> readIdentity("a").contains("members=a,b,c,d,e"));

    group.getReplica("a").log.updateMembers(originalMembers);
    group.writeValues("value");
  }

  @Test
  void diskFromBeforeTheChangeFormsNoMajorityOfThree() throws IOException {
    finalizeUpgrade();
    group.writeValues("first");
    Path backup = group.backUpDisk("b");
    List<Member> originalMembers = group.getMembers();
    addMembers();
    group.startAll();
    assertThatThrownBy(() -> group.getReplica("a").log.updateMembers(originalMembers))
        .hasMessageContaining("cannot change");
    group.stopReplica("b");
    group.restoreDisk("b", backup);
    group.startAll();

    assertThat(readIdentity("b")).contains("members=a,b,c,d,e");
    group.makeLeader("b");
    List.of("c", "d", "e").forEach(group::stopReplica);
    var proposal = group.getReplica("b").proposeValue("on a and b only");
    group.assertNeverTrue(() -> proposal.isDone() && !proposal.isCompletedExceptionally());
  }

  /** The shard is idle, so only the change itself distinguishes the copies from the disks. */
  @Test
  void disksFromJustBeforeTheChangeAreNotProven() throws IOException {
    finalizeUpgrade();
    group.makeLeader("c");
    group.writeValues("first");
    group.waitForValues("first");
    Path backupOfA = group.backUpDisk("a");
    Path backupOfB = group.backUpDisk("b");
    addMembers();
    group.startAll();
    List.of("a", "b").forEach(group::stopReplica);
    group.writeValues("on c, d and e only");
    group.stopAll();
    group.restoreDisk("a", backupOfA);
    group.restoreDisk("b", backupOfB);

    List<TestReplica> restored = List.of(group.startReplica("a"), group.startReplica("b"));

    // Longer than the 2.5 s for which a joint start waits for its other peers.
    TestGroup.createWait()
        .during(Duration.ofSeconds(4))
        .failFast(() -> restored.stream().anyMatch(TestReplica::isLeader))
        .until(() -> true);
    group.startAll();
    group.waitForValues("first", "on c, d and e only");
  }

  private String readIdentity(String id) throws IOException {
    return Files.readString(group.getDataDirectory(id).resolve("identity"));
  }

  private void addMembers() throws IOException {
    group.assignAddress("d");
    group.assignAddress("e");
    group.getReplicas().forEach(replica -> replica.log.updateMembers(group.getMembers()));
  }

  private void finalizeUpgrade() {
    group.raiseClusterVersion(ClusterVersion.V2);
  }
}
