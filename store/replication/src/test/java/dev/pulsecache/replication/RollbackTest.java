package dev.pulsecache.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.replication.disk.LossAcceptance;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Five disks that all go back in time, and the acceptance of a loss. */
class RollbackTest extends GroupTestBase {
  private static final List<String> IDS = List.of("a", "b", "c", "d", "e");
  private static final List<String> RECORD_SUFFIXES = List.of("", ".start", ".committed");

  private final Map<String, Path> oldDisks = new HashMap<>();
  private final Map<Path, byte[]> oldRecords = new HashMap<>();

  @BeforeEach
  void startGroup() throws IOException {
    group.assignAddress("d");
    group.assignAddress("e");
    group.hasSyncRecords = true;
    group.leaderTimeout = Duration.ofMillis(150);
    group.startAll();
    group.writeValues("first");
    group.waitForValues("first");
    TestGroup.waitUntil(() -> IDS.stream().allMatch(id -> readCommittedIndex(id) > 0));
    backUp(IDS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void memoryOfTheHostsExposesARollbackWithAllRecords(boolean isRestarted) throws IOException {
    if (isRestarted) {
      group.stopAll();
      group.startAll();
    }
    writeAndStop();

    rollBack(/* currentRecordIds= */ List.of());

    assertRefusalUntilTheLossIsAccepted();
  }

  /** The peers supersede a disk from an earlier start than theirs. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneCurrentRecordExposesARollbackAfterAReboot(boolean isItsDiskSuperseded)
      throws IOException {
    if (isItsDiskSuperseded) {
      group.stopReplica("e");
      group.startAll();
      group.stopAll();
      backUp(IDS.subList(0, 4));
      group.startAll();
    }
    writeAndStop();
    rebootHosts();

    rollBack(/* currentRecordIds= */ List.of("e"));

    assertRefusalUntilTheLossIsAccepted();
  }

  @Test
  void currentRecordBesideAnEmptyDiskExposesARollback() throws IOException {
    writeAndStop();
    rebootHosts();

    rollBack(/* currentRecordIds= */ List.of("e"));
    group.eraseDisk("e");

    assertRefusalUntilTheLossIsAccepted();
  }

  /** The record is later than its data, as in a snapshot of two volumes. */
  @Test
  void newGroupIgnoresTheRecordThatCameWithAnEarlierOnesDisk() throws IOException {
    group.writeValues(Collections.nCopies(20, "first").toArray(String[]::new));
    writeAndStop();
    Path earlierDisk = oldDisks.get("e");
    backUp(List.of("e"));
    for (String id : IDS) {
      group.eraseDisk(id);
    }
    group.startAll();
    group.writeValues("new");
    group.waitForValues("new");
    group.stopAll();
    group.restoreDisk("e", earlierDisk);
    for (Path file : listRecordFiles("e")) {
      Files.write(file, oldRecords.get(file));
    }

    group.startAll();

    group.waitForValues("new");
  }

  @Test
  void newGroupIgnoresTheRecordsOfAnEarlierOne() throws IOException {
    group.writeValues(Collections.nCopies(20, "first").toArray(String[]::new));
    writeAndStop();
    for (String id : IDS) {
      group.eraseDisk(id);
    }

    group.startAll();
    group.stopAll();
    group.startAll();

    group.waitForValues();
  }

  @Test
  @ExpectedToFail(
      value =
          "After a reboot, disks that went back with all records equal a state that had to serve",
      withExceptions = AssertionError.class)
  void refusesARollbackOfEveryDiskAndRecordAfterAReboot() throws IOException {
    writeAndStop();
    rebootHosts();
    rollBack(/* currentRecordIds= */ List.of());

    group.startAll();

    assertThat(group.waitForLeader().stateMachine.getValues()).contains("acknowledged");
  }

  @Test
  @ExpectedToFail(
      value = "The records of replicas that never received a write cannot show its loss",
      withExceptions = AssertionError.class)
  void refusesARollbackOfEveryDiskBesideTwoLaggingRecords() throws IOException {
    List<String> laggingIds = IDS.subList(3, 5);
    laggingIds.forEach(group::stopReplica);
    backUp(laggingIds);
    group.writeValues("acknowledged");
    group.stopAll();
    rebootHosts();
    rollBack(laggingIds);

    group.startAll();

    assertThat(group.waitForLeader().stateMachine.getValues()).contains("acknowledged");
  }

  /** If it is withdrawn, the replicas catch up on other directories, which lack the token. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copyOfADirectoryRepeatsNoAcceptanceOfALoss(boolean isWithdrawn) throws IOException {
    group.stopAll();
    for (String id : IDS) {
      Path currentDisk = group.backUpDisk(id);
      var acceptance = new LossAcceptance(group.getSyncRecordFile(id), group.getDataDirectory(id));
      acceptance.createFiles();
      assertThat(acceptance.isValid()).isTrue();
      backUp(List.of(id));
      if (isWithdrawn) {
        group.restoreDisk(id, currentDisk);
      }
    }
    group.startAll();
    writeAndStop();

    rollBack(/* currentRecordIds= */ IDS);

    assertRefusalUntilTheLossIsAccepted();
  }

  @Test
  void startOfACopyDeletesTheProofOfItsOriginal() throws IOException {
    group.stopAll();
    try (var moved =
        new TestGroup(
            Files.createDirectory(directory.resolve("moved")), IDS.toArray(String[]::new))) {
      moved.hasSyncRecords = true;
      Files.createDirectories(moved.getSyncRecordFile("a").getParent());
      for (String id : IDS) {
        moved.restoreDisk(id, group.getDataDirectory(id));
        Files.copy(group.getSyncRecordFile(id), moved.getSyncRecordFile(id));
      }
      moved.startAll();
    }

    group.startReplica("a");
    group.startReplica("b");
    group.startReplica("c");

    TestGroup.createWait()
        .during(Duration.ofSeconds(15))
        .failFast(() -> group.getReplicas().stream().anyMatch(replica -> replica.log.isReady()))
        .until(() -> true);
  }

  @Test
  void silenceOfTheCurrentReplicasEndsNoConflict() throws Exception {
    group.stopAll();
    group.startAll();
    group.writeValues("acknowledged");
    group.waitForValues("first", "acknowledged");
    List<String> oldIds = IDS.subList(0, 3);
    oldIds.forEach(group::stopReplica);
    for (String id : oldIds) {
      group.rebootHost(id);
      group.restoreDisk(id, oldDisks.get(id));
      for (Path file : listRecordFiles(id)) {
        Files.write(file, oldRecords.get(file));
      }
    }
    group.startReplicas();
    Thread.sleep(3000); // Each old disk sees the conflict, which only its log shows.
    for (String id : oldIds) {
      assertThat(group.getReplica(id).log.trustDisk().join()).isTrue();
    }

    IDS.subList(3, 5).forEach(group::stopReplica);

    TestGroup.createWait()
        .during(Duration.ofSeconds(15))
        .failFast(() -> group.getReplicas().stream().anyMatch(replica -> replica.log.isReady()))
        .until(() -> true);
  }

  @Test
  void lossIsAcceptedOnlyOnceEveryReplicaIsTold() throws IOException {
    writeAndStop();
    for (String id : IDS.subList(0, 3)) {
      group.eraseDisk(id);
    }
    group.startReplicas();

    for (String id : IDS.subList(0, 3)) {
      TestGroup.waitUntil(() -> group.getReplica(id).log.acceptLoss().join());
    }

    group.assertRefusalToRun();
    assertThat(IDS.subList(0, 3))
        .allMatch(id -> Files.exists(group.getDataDirectory(id).resolve("incomplete")));
    group.acceptLoss();
    group.waitForValues("first", "acknowledged");
  }

  /** A power loss would otherwise restore the index, which is beyond every log. */
  @Test
  void acceptedLossResetsTheCommitRecordDurably() throws IOException {
    writeAndStop();
    rebootHosts();
    rollBack(/* currentRecordIds= */ List.of("e"));
    group.startReplicas();
    Path events = directory.resolve("syncs.jfr");

    try (var recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold().withoutStackTrace();
      recording.start();
      group.acceptLoss();
      recording.dump(events);
    }

    assertThat(RecordingFile.readAllEvents(events))
        .extracting(event -> event.getString("path"))
        .contains(group.getSyncRecordFile("e") + ".committed");
  }

  private void assertRefusalUntilTheLossIsAccepted() throws IOException {
    group.assertRefusalToRun();
    group.acceptLoss();
    group.stopAll();
    group.startAll();
    group.waitForValues("first");
  }

  private void writeAndStop() {
    group.writeValues("acknowledged");
    group.waitForValues("first", "acknowledged");
    long writeIndex = group.getReplica("e").stateMachine.getLastIndex();
    TestGroup.waitUntil(() -> readCommittedIndex("e") >= writeIndex);
    group.stopAll();
  }

  private void backUp(List<String> ids) throws IOException {
    for (String id : ids) {
      oldDisks.put(id, group.backUpDisk(id));
      for (Path file : listRecordFiles(id)) {
        oldRecords.put(file, Files.readAllBytes(file));
      }
    }
  }

  private void rebootHosts() throws IOException {
    for (String id : IDS) {
      group.rebootHost(id);
    }
  }

  private void rollBack(List<String> currentRecordIds) throws IOException {
    for (String id : IDS) {
      group.restoreDisk(id, oldDisks.get(id));
      for (Path file : currentRecordIds.contains(id) ? List.<Path>of() : listRecordFiles(id)) {
        Files.write(file, oldRecords.get(file));
      }
    }
  }

  private List<Path> listRecordFiles(String id) {
    return RECORD_SUFFIXES.stream()
        .map(suffix -> Path.of(group.getSyncRecordFile(id) + suffix))
        .toList();
  }

  private long readCommittedIndex(String id) {
    try {
      return ByteBuffer.wrap(Files.readAllBytes(listRecordFiles(id).getLast()))
          .getLong(Integer.BYTES);
    } catch (IOException | IndexOutOfBoundsException _) {
      return 0; // The replica has not written it yet.
    }
  }
}
