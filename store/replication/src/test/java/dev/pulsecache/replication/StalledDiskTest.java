package dev.pulsecache.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class StalledDiskTest extends GroupTestBase {
  @Test
  void leaderHandsOverWhenItsLogCannotBeSynced() throws Exception {
    group.snapshotThresholdBytes = 1024;
    group.startAll();
    group.makeLeader("a");
    // Opening a named pipe blocks, as a stalled disk does, until it has a reader.
    Path nextSegment = group.getDataDirectory("a").resolve("log-0000000001");
    assertThat(new ProcessBuilder("mkfifo", nextSegment.toString()).start().waitFor()).isZero();

    try (TestReplica stalled = group.detachReplica("a")) {
      try {
        TestGroup.createWait()
            .pollInterval(Duration.ofMillis(200))
            .until(
                () -> {
                  var _ = stalled.proposeValue("x".repeat(2048));
                  return group.getReplicas().stream().anyMatch(TestReplica::isLeader);
                });
        group.writeValues("without a");
      } finally {
        try (var _ =
            FileChannel.open(nextSegment, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
          Files.delete(nextSegment);
        }
      }
    }
  }
}
