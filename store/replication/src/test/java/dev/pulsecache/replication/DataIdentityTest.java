package dev.pulsecache.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.transport.ChannelFactory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Directories and processes that have the right name, but are not the latest of their replica. */
class DataIdentityTest extends GroupTestBase {
  private static final List<String> IDS = List.of("a", "b", "c");

  enum LogDamage {
    RANDOM,
    RANDOM_TAIL,
    ZEROS,
    TRUNCATION
  }

  @ParameterizedTest
  @CsvSource({"true,true", "true,false", "false,true", "false,false"})
  void discardsADirectoryFromBeforeARecovery(boolean isForced, boolean restartsAll)
      throws IOException {
    group.startAll();
    group.writeValues("first");
    group.waitForValues("first");
    group.stopReplica("c");
    for (int index = 0; index < 6; index++) {
      group.makeLeader(IDS.get(index % 2));
      group.writeValues("abandoned");
    }
    group.stopAll();
    Path backup = group.backUpDisk("b");
    for (String id : isForced ? List.of("a", "b") : IDS) {
      group.eraseDisk(id);
    }
    group.startReplicas();
    if (isForced) {
      Files.delete(group.getDataDirectory("a").resolve("incomplete"));
    }
    group.startAll();
    group.writeValues("first", "acknowledged");

    (restartsAll ? IDS : List.of("b")).forEach(group::stopReplica);
    group.restoreDisk("b", backup);
    group.startAll();

    assertThat(group.getDataDirectory("b")).isDirectoryContaining("glob:**/superseded-*");
    group.waitForValues("first", "acknowledged");
  }

  @Test
  void refusesAReplacedProcessWithTheSameAddress() throws IOException {
    group.startAll();
    group.makeLeader("a");
    group.moveHostName("a"); // The lowest id opens every connection.
    TestReplica replaced = group.detachReplica("a");
    try (replaced) {
      replaced.pause();
      Path replacedDisk = Files.move(group.getDataDirectory("a"), directory.resolve("replaced"));
      group.startAll();
      group.writeValues("acknowledged");
      group.stopReplica("a");
      group.eraseDisk("a");
      Files.move(replacedDisk, group.getDataDirectory("a"));

      replaced.resume();

      group.assertNeverTrue(() -> replaced.stateMachine.getValues().contains("acknowledged"));
    }
  }

  @Test
  void keepsAReplacementWhenTheReplacedProcessRestarts() throws IOException {
    group.startAll();
    group.writeValues("first");
    group.stopReplica("a"); // The lowest id opens every connection.
    Path replacedDisk = group.backUpDisk("a");
    ReplicaSettings replacedSettings = group.getSettings("a", replacedDisk);
    group.moveHostName("a");
    group.eraseDisk("a");
    group.startAll();

    try (var replaced =
        new TestReplica(replacedSettings, ChannelFactory.LOOPBACK, new RecordingStateMachine())) {
      group.assertNeverTrue(() -> replaced.log.isReady() || !group.getReplica("a").log.isReady());
    }
    group.makeLeader("a");
    group.writeValues("second");
    group.waitForValues("first", "second");
  }

  @Test
  void refusesAProcessOfAnotherStateDirectory() throws IOException {
    group.assignStateDirectory("original");
    group.startAll();
    group.stopReplica("b");
    group.assignStateDirectory("copy");

    TestReplica copy = group.startReplica("b");

    group.assertNeverTrue(copy.log::isReady);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void refusesTwoCopiesThatLackWhatTheThirdReplicaSawOnTheirDisks(boolean restartsThird)
      throws Exception {
    group.startAll();
    group.makeLeader("a");
    group.writeValues("first");
    group.waitForValues("first");
    Path backupA = group.backUpDisk("a");
    Path backupB = group.backUpDisk("b");
    group.writeValues("second");
    group.waitForValues("first", "second");
    group.assertNeverTrue(() -> !group.getReplica("c").log.isReady()); // Several ping rounds.
    if (restartsThird) {
      group.stopReplica("c");
    }
    group.isolateReplica("c");
    group.writeValues("on a and b only");
    group.stopReplica("a");
    group.stopReplica("b");
    group.healPartition();
    group.restoreDisk("a", backupA);
    group.restoreDisk("b", backupB);

    group.assertRefusalToRun();

    Files.delete(group.getDataDirectory("a").resolve("incomplete"));
    group.startAll();
    group.waitForValues("first", "second");
  }

  @Test
  void refusesTwoCopiesFromBeforeTheLastStart() throws IOException {
    group.startAll();
    group.writeValues("first");
    group.waitForValues("first");
    group.stopAll();
    Path backupA = group.backUpDisk("a");
    Path backupB = group.backUpDisk("b");
    group.startAll();
    group.stopReplica("c");
    group.writeValues("on a and b only");
    group.stopAll();

    group.restoreDisk("a", backupA);
    group.restoreDisk("b", backupB);

    group.assertRefusalToRun();
  }

  @Test
  void keepsTheOnlyDirectoryOfTheLatestIncarnation() throws IOException {
    group.startAll();
    group.writeValues("abandoned");
    group.waitForValues("abandoned");
    group.stopAll();
    Path backupA = group.backUpDisk("a");
    Path backupB = group.backUpDisk("b");
    for (String id : IDS) {
      group.eraseDisk(id);
    }
    group.startAll();
    group.writeValues("acknowledged");
    group.waitForValues("acknowledged");
    group.stopAll();
    Path currentB = group.backUpDisk("b");

    group.restoreDisk("a", backupA);
    group.restoreDisk("b", backupB);
    group.assertRefusalToRun();

    group.stopAll();
    group.restoreDisk("b", currentB);
    group.startAll();
    group.waitForValues("acknowledged");
  }

  @Test
  void acceptsDirectoriesThatWereOnlyUnmounted() throws IOException {
    group.startAll();
    group.writeValues("first");
    group.waitForValues("first");
    group.stopReplica("c");
    group.writeValues("on a and b only");
    group.stopAll();
    Path volumeA = group.backUpDisk("a");
    Path volumeB = group.backUpDisk("b");
    group.eraseDisk("a");
    group.eraseDisk("b");
    group.assertRefusalToRun();

    group.stopAll();
    group.restoreDisk("a", volumeA);
    group.restoreDisk("b", volumeB);
    group.startAll();

    group.waitForValues("first", "on a and b only");
  }

  /** It has caught up with a log that was still empty, and has missed every write. */
  @Test
  void emptyDiskFromTheCreationDoesNotStandInForTwoUnmountedOnes() throws IOException {
    group.startReplica("c");
    group.stopAll();
    Files.delete(group.getDataDirectory("c").resolve("incomplete"));

    IDS.forEach(group::isolateReplica);
    for (String id : IDS) {
      group.startReplica(id).withdrawCreation();
    }
    group.healPartition();

    group.assertRefusalToRun();
  }

  @Test
  void closesItsDirectoryToOtherUsers() throws IOException {
    Path path = Files.createDirectory(group.getDataDirectory("a"));
    Files.setPosixFilePermissions(path, PosixFilePermissions.fromString("rwxr-xr-x"));

    group.startReplica("a");

    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
        .isEqualTo("rwx------");
  }

  @ParameterizedTest
  @EnumSource
  void treatsDamageOfSyncedBatchesAsCorruption(LogDamage damage) throws IOException {
    group.startAll();
    group.writeValues("first", "second", "third");
    group.waitForValues("first", "second", "third");
    String followerId = group.getIdsExcept(group.waitForLeader().id).getFirst();
    group.stopAll();
    Path file = group.getDataDirectory(followerId).resolve("log-0000000000");
    byte[] original = Files.readAllBytes(file);
    var damaged = new byte[damage == LogDamage.TRUNCATION ? 0 : original.length];
    if (damage != LogDamage.ZEROS) {
      new Random(1).nextBytes(damaged);
    }
    System.arraycopy(original, 0, damaged, 0, damage == LogDamage.RANDOM_TAIL ? 60 : 0);
    Files.write(file, damaged);

    group.startReplica(followerId);

    assertThat(file.resolveSibling("incomplete")).exists();
    assertThat(file.getParent()).isDirectoryContaining("glob:**/corrupt-*");
  }

  @Test
  void stopsWhenAnotherDirectoryTakesItsPath() throws IOException {
    group.snapshotThresholdBytes = 1024;
    group.startAll();
    group.makeLeader("a");
    Path path = group.getDataDirectory("c");
    try (TestReplica moved = group.detachReplica("c")) {
      Files.move(path, directory.resolve("moved"));
      Files.createFile(Files.createDirectory(path).resolve("lock"));

      group.writeValues("x".repeat(2048), "after a snapshot");

      assertThat(moved.log.getTermination())
          .failsWithin(TestGroup.TIMEOUT)
          .withThrowableThat()
          .withStackTraceContaining("was moved");
      assertThat(path.toFile().list()).containsExactly("lock");
    }
  }
}
