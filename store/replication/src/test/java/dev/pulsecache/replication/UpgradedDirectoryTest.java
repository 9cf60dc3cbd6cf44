package dev.pulsecache.replication;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The first start on directories of disk format 3, which has no start ids and no sync mark. */
class UpgradedDirectoryTest extends GroupTestBase {
  private static final List<String> IDS = List.of("a", "b", "c");

  @Test
  void refusesAMoreAdvancedLogOfAnEarlierIncarnation() throws IOException {
    group.startAll();
    for (int index = 0; index < 6; index++) {
      group.makeLeader(IDS.get(index % 2));
      group.writeValues("abandoned");
    }
    recreateShardAndRestoreDisk("b");

    group.assertRefusalToRun();

    group.stopReplica("b");
    group.eraseDisk("b");
    group.startAll();
    group.waitForValues("first", "acknowledged");
  }

  @Test
  void discardsALessAdvancedLogOfAnEarlierIncarnation() throws IOException {
    group.startAll();
    group.writeValues("abandoned");
    group.waitForValues("abandoned");
    recreateShardAndRestoreDisk("b");

    group.startAll();

    assertThat(group.getDataDirectory("b")).isDirectoryContaining("glob:**/superseded-*");
    group.waitForValues("first", "acknowledged");
  }

  @Test
  void keepsTheLogOfALaggingReplica() throws IOException {
    group.startAll();
    group.writeValues("first");
    group.waitForValues("first");
    group.stopReplica("c");
    group.writeValues("second");
    stopAndDowngrade();

    group.startAll();

    group.waitForValues("first", "second");
    assertThat(group.getDataDirectory("c")).isDirectoryNotContaining("glob:**/superseded-*");
  }

  @Test
  void refusesThreeCopiesFromBeforeTheUpgrade() throws IOException {
    group.startAll();
    group.writeValues("first");
    stopAndDowngrade();
    List<Path> backups =
        List.of(group.backUpDisk("a"), group.backUpDisk("b"), group.backUpDisk("c"));
    group.hasSyncRecords = true;
    group.startAll();
    group.writeValues("second");
    group.waitForValues("first", "second");
    group.stopAll();
    for (String id : IDS) {
      group.restoreDisk(id, backups.get(IDS.indexOf(id)));
    }

    group.assertRefusalToRun();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void refusesTwoDamagedLogs(boolean isTruncated) throws IOException {
    group.startAll();
    group.writeValues("first");
    group.waitForValues("first");
    group.stopReplica("c");
    group.writeValues("on a and b only");
    stopAndDowngrade();
    for (String id : List.of("a", "b")) {
      Path file = group.getDataDirectory(id).resolve("log-0000000000");
      byte[] bytes = Files.readAllBytes(file);
      int offset = new String(bytes, ISO_8859_1).indexOf("on a");
      var damage = new byte[bytes.length - offset];
      new Random(1).nextBytes(damage);
      System.arraycopy(damage, 0, bytes, offset, damage.length);
      Files.write(file, Arrays.copyOf(bytes, isTruncated ? 0 : bytes.length));
    }

    group.assertRefusalToRun();
  }

  /** Leaves a stopped shard in which only {@code id} has the disk from before the re-creation. */
  private void recreateShardAndRestoreDisk(String id) throws IOException {
    group.stopAll();
    Path backup = group.backUpDisk(id);
    for (String erasedId : IDS) {
      group.eraseDisk(erasedId);
    }
    group.startAll();
    group.writeValues("first");
    for (String leaderId : IDS) {
      group.makeLeader(leaderId);
    }
    group.writeValues("acknowledged");
    group.waitForValues("first", "acknowledged");
    group.stopAll();
    group.restoreDisk(id, backup);
    stopAndDowngrade();
  }

  private void stopAndDowngrade() throws IOException {
    group.stopAll();
    for (String id : IDS) {
      Path path = group.getDataDirectory(id);
      String identity =
          Files.readAllLines(path.resolve("identity")).stream()
              .skip(1)
              .limit(3)
              .collect(Collectors.joining("\n", "format=3\n", "\n"));
      var checksum = new CRC32C();
      checksum.update(identity.getBytes(UTF_8));
      Files.writeString(
          path.resolve("identity"), "%scrc32c=%x\n".formatted(identity, checksum.getValue()));
      Files.delete(path.resolve("synced"));
      Files.delete(path.resolve("directory-id"));
    }
  }
}
