package dev.pulsecache.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Old disks that no peer can expose, but the records outside the data directories can. */
class SyncRecordTest extends GroupTestBase {
  private static final List<String> IDS = List.of("a", "b", "c");

  /** What follows the copies, besides a write. */
  enum LaterEvent {
    NONE,
    SNAPSHOT,
    RESTART
  }

  @BeforeEach
  void enableRecords() {
    group.hasSyncRecords = true;
    group.snapshotThresholdBytes = 4096;
  }

  @Test
  void refusesTwoCopiesFromAnOutageOfTheThirdReplica() throws IOException {
    Map<String, Path> currentDisks = rollBackTwoDisksAfterAnOutageOfTheThird();

    group.assertRefusalToRun();

    restoreDisks(currentDisks);
    group.startAll();
    group.waitForValues("first", "acknowledged");
  }

  @ParameterizedTest
  @EnumSource
  void refusesThreeCopiesUntilTheLossIsAccepted(LaterEvent event) throws IOException {
    group.startAll();
    group.writeValues("first");
    group.waitForValues("first");
    Map<String, Path> oldDisks = backUpDisks(IDS);
    if (event == LaterEvent.RESTART) {
      group.stopAll();
      group.startAll();
    }
    String value = "x".repeat(event == LaterEvent.SNAPSHOT ? 8192 : 1);
    group.writeValues(value);
    group.waitForValues("first", value);
    if (event == LaterEvent.SNAPSHOT) {
      for (String id : IDS) {
        TestGroup.waitUntil(
            () -> Files.exists(group.getDataDirectory(id).resolve("snapshot-0000000001")));
      }
    }

    restoreDisks(oldDisks);
    group.assertRefusalToRun();

    group.acceptLoss();
    assertRestartKeeps("first");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesCopiesThatHaveRunElsewhere(boolean isOriginalRestarted) throws IOException {
    group.startAll();
    group.writeValues("first");
    group.waitForValues("first");
    Map<String, Path> oldDisks = backUpDisks(IDS);
    if (isOriginalRestarted) {
      assertRestartKeeps("first");
    }
    group.writeValues("second");
    group.waitForValues("first", "second");
    group.stopAll();
    Map<String, Path> currentDisks = backUpDisks(IDS);

    restoreDisks(oldDisks);
    writeWithoutRecords("other");
    writeWithoutRecords("other");
    group.assertRefusalToRun();

    restoreDisks(currentDisks);
    group.startAll();
    group.waitForValues("first", "second");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void discardsOneCopyThatHasRunElsewhere(boolean restartsAll) throws IOException {
    group.startAll();
    group.writeValues("first");
    group.waitForValues("first");
    Path copy;
    try (var other =
        new TestGroup(Files.createDirectory(group.getDataDirectory("other")), "a", "b", "c")) {
      for (String id : IDS) {
        other.restoreDisk(id, group.backUpDisk(id));
      }
      other.startAll();
      other.writeValues("other");
      other.waitForValues("first", "other");
      copy = other.getDataDirectory("a");
    }
    group.writeValues("second");

    (restartsAll ? IDS : List.of("a")).forEach(group::stopReplica);
    group.restoreDisk("a", copy);
    group.startAll();

    group.waitForValues("first", "second");
  }

  @Test
  void refusesALaterStoreWithTheSameName() throws IOException {
    group.startAll();
    group.writeValues("first");
    eraseDisks(IDS);

    writeWithoutRecords("other");

    group.assertRefusalToRun();
  }

  @Test
  void acceptsDataThatHasContinuedElsewhereOnNewDisks() throws IOException {
    group.startAll();
    group.writeValues("first");
    for (String id : List.of("a", "b")) {
      eraseDisks(List.of(id));
      writeWithoutRecords("first");
    }

    assertRestartKeeps("first");
  }

  @Test
  void acceptsANewStoreWhileTheRecordsOfTheEarlierOneRemain() throws IOException {
    group.startAll();
    group.writeValues("earlier");
    eraseDisks(IDS);
    byte[] earlierRecord = Files.readAllBytes(group.getSyncRecordFile("a"));
    group.startAll();
    group.writeValues("first");
    group.stopAll();

    Files.write(group.getSyncRecordFile("a"), earlierRecord);

    assertRestartKeeps("first");
  }

  @Test
  void recordsOfAnotherGroupCountAsMissing() throws IOException {
    group.groupId = "first";
    group.startAll();
    group.writeValues("first");
    group.stopAll();
    Map<String, Path> disks = backUpDisks(IDS);
    eraseDisks(IDS);
    group.groupId = "second";
    group.startAll();

    restoreDisks(disks);
    group.groupId = "first";

    group.assertRefusalToRun();
    group.acceptLoss();
    assertRestartKeeps("first");
  }

  @Test
  void recordsOfVersion1ExposeOnlyOldCopies() throws IOException {
    group.startAll();
    Map<String, Path> oldDisks = backUpDisks(IDS);
    group.writeValues("first");
    group.stopAll();
    Map<String, Path> currentDisks = backUpDisks(IDS);
    for (String id : IDS) {
      byte[] content = Files.readAllBytes(group.getSyncRecordFile(id));
      var checksum = new CRC32C();
      checksum.update(content, Integer.BYTES, content.length - Integer.BYTES);
      ByteBuffer.wrap(content).putInt((int) checksum.getValue());
      Files.write(group.getSyncRecordFile(id), content);
    }

    restoreDisks(oldDisks);
    group.assertRefusalToRun();

    restoreDisks(currentDisks);
    assertRestartKeeps("first");
  }

  @Test
  void recreatesRecordsThatAreDeletedWhileTheReplicasRun() throws IOException {
    group.startAll();
    Map<String, Path> oldDisks = backUpDisks(IDS);
    Path recordDirectory = group.getSyncRecordFile("a").getParent();

    Files.move(recordDirectory, recordDirectory.resolveSibling("deleted"));
    TestGroup.waitUntil(
        () -> {
          group.writeValues("first");
          return IDS.stream().map(group::getSyncRecordFile).allMatch(Files::exists);
        });

    restoreDisks(oldDisks);
    group.assertRefusalToRun();
  }

  @Test
  void ignoresDamagedRecords() throws IOException {
    group.startAll();
    group.writeValues("first");
    group.stopAll();
    for (String id : IDS) {
      byte[] content = Files.readAllBytes(group.getSyncRecordFile(id));
      Arrays.fill(content, Byte.MAX_VALUE);
      Files.write(group.getSyncRecordFile(id), content);
    }

    assertRestartKeeps("first");
  }

  @Test
  void refusesToStartWhereNoRecordCanBeWritten() throws IOException {
    // Unlike a permission, a file in place of the directory also stops root.
    Files.createFile(group.getSyncRecordFile("a").getParent());

    assertThatThrownBy(() -> group.startReplica("a"))
        .hasMessageContaining("store.sync_record_directory");
  }

  @Test
  void servesNoStateThatLacksAnAcknowledgedWrite() throws IOException {
    Map<String, Path> currentDisks = rollBackTwoDisksAfterAnOutageOfTheThird();
    Path recordDirectory = group.getSyncRecordFile("a").getParent();
    Path relocated = Files.move(recordDirectory, recordDirectory.resolveSibling("relocated"));

    group.assertRefusalToRun();
    group.stopAll();
    group.assertRefusalToRun();

    restoreDisks(currentDisks);
    for (String id : IDS) {
      Files.copy(relocated.resolve(id), group.getSyncRecordFile(id));
    }
    group.startAll();
    group.waitForValues("first", "acknowledged");
  }

  /** Only if every copy that knew a write is rolled back with its record, nothing can tell. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void currentDiskOrTwoCurrentRecordsExposeARollback(boolean keepsDisk) throws IOException {
    group.startAll();
    group.writeValues("first");
    group.waitForValues("first");
    Map<String, Path> oldDisks = backUpDisks(keepsDisk ? List.of("a", "b") : IDS);
    Map<String, byte[]> oldRecords = new HashMap<>();
    for (String id : keepsDisk ? List.of("a", "b") : List.of("a")) {
      oldRecords.put(id, Files.readAllBytes(group.getSyncRecordFile(id)));
    }
    group.writeValues("acknowledged");
    group.waitForValues("first", "acknowledged");
    restoreDisks(oldDisks);
    for (String id : oldRecords.keySet()) {
      Files.write(group.getSyncRecordFile(id), oldRecords.get(id));
    }

    group.startReplicas();

    group.assertNeverTrue(
        () ->
            group.getReplicas().stream()
                .anyMatch(
                    replica ->
                        replica.isLeader()
                            && !replica.stateMachine.getValues().contains("acknowledged")));
  }

  @Test
  void replicasWithoutRecordsRestartOneAtATime() throws IOException {
    group.startAll();
    group.writeValues("first");
    for (String id : IDS) {
      group.stopReplica(id);
      Files.delete(group.getSyncRecordFile(id));
      group.startAll();
      assertThat(group.getReplica(id).log.acceptLoss().join()).isFalse();
    }

    assertRestartKeeps("first");
  }

  @Test
  void acceptedLossContinuesWithTheMostAdvancedDisk() throws IOException {
    group.startAll();
    group.stopReplica("a");
    group.writeValues("first");
    group.stopAll();
    for (String id : IDS) {
      Files.delete(group.getSyncRecordFile(id));
    }
    group.assertRefusalToRun();

    group.acceptLoss();

    assertRestartKeeps("first");
  }

  @Test
  void dataOfAReleaseWithoutRecordsNeedsNone() throws IOException {
    writeWithoutRecords("first");

    assertRestartKeeps("first");
  }

  /** Returns the current disks of the two replicas. */
  private Map<String, Path> rollBackTwoDisksAfterAnOutageOfTheThird() throws IOException {
    group.startAll();
    group.makeLeader("a");
    group.stopReplica("c");
    group.writeValues("first");
    Map<String, Path> oldDisks = backUpDisks(List.of("a", "b"));
    group.writeValues("acknowledged");
    group.stopAll();
    Map<String, Path> currentDisks = backUpDisks(List.of("a", "b"));
    restoreDisks(oldDisks);
    return currentDisks;
  }

  /** Runs the stopped replicas as with a cluster file at another path. */
  private void writeWithoutRecords(String value) throws IOException {
    group.hasSyncRecords = false;
    group.startAll();
    group.writeValues(value);
    group.stopAll();
    group.hasSyncRecords = true;
  }

  private void eraseDisks(List<String> ids) throws IOException {
    group.stopAll();
    for (String id : ids) {
      group.eraseDisk(id);
    }
  }

  private void assertRestartKeeps(String value) throws IOException {
    group.stopAll();
    group.startReplica("a");
    assertThat(group.getDataDirectory("a").resolve("incomplete")).doesNotExist();
    group.startAll();
    group.waitForValues(value);
  }

  private Map<String, Path> backUpDisks(List<String> ids) throws IOException {
    Map<String, Path> backups = new HashMap<>();
    for (String id : ids) {
      backups.put(id, group.backUpDisk(id));
    }
    return backups;
  }

  private void restoreDisks(Map<String, Path> backups) throws IOException {
    group.stopAll();
    for (var backup : backups.entrySet()) {
      group.restoreDisk(backup.getKey(), backup.getValue());
    }
  }
}
