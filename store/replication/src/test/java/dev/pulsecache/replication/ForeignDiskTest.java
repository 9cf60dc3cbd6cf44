package dev.pulsecache.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.protocol.ClusterVersion;
import dev.pulsecache.replication.disk.SyncRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Disks and processes of a second group that has the same names. */
class ForeignDiskTest extends GroupTestBase {
  private static final List<String> IDS = List.of("a", "b", "c");

  private TestGroup other;

  @BeforeEach
  void createOtherGroup() throws IOException {
    other = new TestGroup(Files.createDirectory(directory.resolve("other")), "a", "b", "c");
    group.hasSyncRecords = true;
  }

  @AfterEach
  void closeOtherGroup() {
    other.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void addedReplicasDiscardTheDisksOfAnEarlierStore(int diskCount) throws IOException {
    addMembers(other);
    runOtherGroup();
    group.startAll();
    group.raiseClusterVersion(ClusterVersion.V2);
    group.writeValues("acknowledged");
    group.stopAll();
    addMembers(group);
    List<String> leftoverIds = List.of("d", "e").subList(0, diskCount);
    mountOtherDisks(leftoverIds);

    group.startReplica("d");
    group.startReplica("e");
    group.startAll();

    assertOnlySuperseded(leftoverIds);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void discardsACloneWhileItsPeersRun(boolean restartsPeers) throws IOException {
    group.startAll();
    group.stopReplica("c");
    cloneGroup();
    group.startAll(); // The clone ran on this host, so restarts now need every peer.
    for (String id : restartsPeers ? List.of("a", "b") : List.<String>of()) {
      group.stopReplica(id);
      group.startAll();
    }
    group.writeValues("acknowledged");
    group.stopReplica("c");
    mountOtherDisks(List.of("c"));

    group.startAll();

    assertOnlySuperseded(List.of("c"));
  }

  /**
   * The peers know the start from which the clone was copied, and have later ones than it knows.
   */
  @Test
  void discardsACloneThatRanBeforeARollingRestart() throws IOException {
    group.hasSyncRecords = false;
    group.startAll();
    cloneGroup();
    group.writeValues("acknowledged");

    for (String id : IDS) {
      group.stopReplica(id);
      if (id.equals("c")) {
        mountOtherDisks(List.of(id));
      }
      group.startAll();
    }

    assertOnlySuperseded(List.of("c"));
  }

  /** Unless a peer is running, they look like the only current disks, and the operator decides. */
  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void twoDisksOfALaterStoreDoNotVouchForEachOther(boolean restartsPeers, boolean lacksRecords)
      throws IOException {
    other.hasSyncRecords = lacksRecords; // Only a disk that has had a record needs one.
    addMembers(group);
    addMembers(other);
    group.startAll();
    group.writeValues("acknowledged");
    runOtherGroup();
    List<String> foreignIds = List.of("d", "e");
    foreignIds.forEach(group::stopReplica);
    mountOtherDisks(foreignIds);
    if (restartsPeers) {
      group.stopAll();
      group.assertRefusalToRun();
      assertThat(listSupersededIds()).isEmpty();
      for (String id : foreignIds) {
        group.stopReplica(id);
        group.eraseDisk(id);
      }
    }

    group.startAll();

    assertOnlySuperseded(restartsPeers ? List.of() : foreignIds);
  }

  @Test
  void oldDiskBesideALaggingOneIsSupersededAfterAReboot() throws IOException {
    group.startAll();
    group.writeValues("first");
    group.waitForValues("first");
    group.stopReplica("c");
    Path oldDisk = group.backUpDisk("a");
    for (String id : List.of("a", "b")) {
      group.stopReplica(id);
      TestGroup.waitUntil(group.startReplica(id).log::isReady);
    }
    group.writeValues("acknowledged");
    group.stopAll();
    rebootWithDisk("a", oldDisk);

    group.startAll();

    group.waitForValues("first", "acknowledged");
    assertThat(listSupersededIds()).containsExactly("a");
  }

  /** The start ids are those of the previous test, but here a has the acknowledged write. */
  @Test
  void diskOfAPartialCloneSupersedesNoCurrentDisk() throws IOException {
    other.hasSyncRecords = true;
    group.startAll();
    group.writeValues("first");
    group.waitForValues("first");
    group.stopReplica("c");
    List<String> clonedIds = List.of("a", "b");
    for (String id : clonedIds) {
      other.restoreDisk(id, group.backUpDisk(id));
      SyncRecord.deleteRecord(other.getSyncRecordFile(id), other.getDataDirectory(id));
    }
    group.writeValues("acknowledged");
    group.stopAll();
    for (String id : clonedIds) {
      assertThat(other.startReplica(id).log.trustDisk().join()).isTrue();
    }
    other.writeValues("foreign");
    // A later start with a proof must not make the copy an original.
    other.stopReplica("b");
    TestGroup.waitUntil(other.startReplica("b").log::isReady);
    other.stopAll();
    rebootWithDisk("b", other.getDataDirectory("b"));

    group.assertRefusalToRun();

    assertThat(listSupersededIds()).isEmpty();
  }

  /** Replaces the disk of {@code id} and its record by {@code source}. */
  private void rebootWithDisk(String id, Path source) throws IOException {
    for (String rebootedId : IDS) {
      group.rebootHost(rebootedId);
    }
    group.restoreDisk(id, source);
    SyncRecord.deleteRecord(group.getSyncRecordFile(id), group.getDataDirectory(id));
  }

  @Test
  void foreignDiskFinalizesNoUpgrade() throws IOException {
    other.startAll();
    other.raiseClusterVersion(ClusterVersion.LATEST);
    runOtherGroup();
    group.startAll();
    group.writeValues("acknowledged");
    group.stopReplica("c");
    mountOtherDisks(List.of("c"));

    group.startAll();

    assertOnlySuperseded(List.of("c"));
    assertThat(group.getReplicas())
        .allMatch(replica -> replica.log.getClusterVersion() == ClusterVersion.OLDEST);
  }

  /** To c, the two replicas that connect to it look like a running majority of its own group. */
  @Test
  void refusesTheReplicasOfADeploymentWithAnOutdatedAddress() throws IOException {
    other.copyHostNames(group);
    group.startAll();
    group.writeValues("acknowledged");
    other.startAll();
    other.writeValues("foreign");
    other.stopReplica("c");
    List.of("a", "b", "c").forEach(group::stopReplica);
    other.resolveAs("c", group);

    TestReplica replica = group.startReplica("c");

    group.assertNeverTrue(replica.log::isReady);
    group.startAll();
    assertOnlySuperseded(List.of());
  }

  private static void addMembers(TestGroup target) throws IOException {
    target.assignAddress("d");
    target.assignAddress("e");
  }

  private void cloneGroup() throws IOException {
    for (String id : IDS) {
      other.restoreDisk(id, group.backUpDisk(id));
    }
    runOtherGroup();
  }

  /** Gives the other group the more advanced log. */
  private void runOtherGroup() throws IOException {
    other.startAll();
    for (String id : IDS) {
      other.makeLeader(id);
      other.writeValues("foreign");
    }
    TestGroup.waitUntil(
        () ->
            other.getReplicas().stream()
                .allMatch(replica -> replica.stateMachine.getValues().contains("foreign")));
    other.stopAll();
  }

  private void mountOtherDisks(List<String> ids) throws IOException {
    for (String id : ids) {
      group.restoreDisk(id, other.getDataDirectory(id));
      Files.deleteIfExists(group.getSyncRecordFile(id)); // It would expose the disk by itself.
    }
  }

  private void assertOnlySuperseded(List<String> expectedIds) {
    group.waitForValues("acknowledged");
    assertThat(listSupersededIds()).isEqualTo(expectedIds);
  }

  private List<String> listSupersededIds() {
    return group.getMembers().stream()
        .map(Member::id)
        .filter(
            id ->
                group
                        .getDataDirectory(id)
                        .toFile()
                        .list((_, name) -> name.startsWith("superseded-"))
                        .length
                    > 0)
        .toList();
  }
}
