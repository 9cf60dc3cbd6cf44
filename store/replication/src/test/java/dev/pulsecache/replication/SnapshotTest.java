package dev.pulsecache.replication;

import static dev.pulsecache.replication.TestGroup.createWait;
import static dev.pulsecache.replication.TestGroup.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.protocol.HeapBytes;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SnapshotTest extends GroupTestBase {
  private final CompletableFuture<Void> snapshotStarted = new CompletableFuture<>();
  private final CompletableFuture<Void> snapshotAllowed = new CompletableFuture<>();

  @Test
  void emptyReplicaCatchesUpFromASnapshotUnderLoad() throws IOException {
    group.snapshotThresholdBytes = 64 << 10;
    group.startAll();
    group.stopReplica("c");
    group.eraseDisk("c");
    group.writeValues("x".repeat(3 << 20), "y".repeat(2 << 20));
    try (var writer = new BackgroundWriter(group)) {
      waitUntil(() -> group.getIdsExcept("c").stream().allMatch(this::isFirstSegmentDeleted));

      group.startAll();
      writer.waitForProgress();

      assertThat(group.getReplica("c").stateMachine.getRestoreCount()).isPositive();
      writer.verifyReplicas();
      group.stopAll();
      group.startAll();
      writer.verifyReplicas();
    }
  }

  @Test
  void slowTransferEndsAlthoughSnapshotsKeepFallingDue() throws IOException {
    group.snapshotThresholdBytes = 64 << 10;
    group.maxLogHeapBytes = Long.MAX_VALUE;
    for (String id : List.of("a", "b", "c")) {
      group.startReplica(id, new FixedSizeStateMachine());
    }
    group.startAll();
    group.makeLeader("a");
    group.isolateReplica("c");
    String value = "x".repeat(200 << 10);
    group.writeValues(value, value);
    waitUntil(() -> isFirstSegmentDeleted("a"));

    group.delayReplica("c", Duration.ofMillis(250));
    group.healPartition();

    createWait()
        .pollInterval(Duration.ofMillis(20))
        .until(
            () -> {
              group.writeValues(value);
              return group.getReplica("c").stateMachine.getRestoreCount() > 0;
            });
  }

  @Test
  void slowTransferKeepsTheLeaderWithinItsDiskAllowance() throws IOException {
    group.snapshotThresholdBytes = 1 << 20;
    group.maxLogHeapBytes = Long.MAX_VALUE;
    for (String id : List.of("a", "b")) {
      group.startReplica(id, new FixedSizeStateMachine());
    }
    var follower =
        new FixedSizeStateMachine() {
          @Override
          public synchronized void restoreSnapshot(InputStream input) throws IOException {
            snapshotStarted.complete(null);
            snapshotAllowed.join();
            super.restoreSnapshot(input);
          }
        };
    try {
      group.startReplica("c", follower);
      group.startAll();
      group.makeLeader("a");
      group.isolateReplica("c");
      String value = "x".repeat(1 << 20);
      group.writeValues(value, value, value, value);
      waitUntil(() -> listFiles("a", "log-000000000[01]").findAny().isEmpty());
      group.healPartition();
      waitUntil(snapshotStarted::isDone);

      group.writeValues(Collections.nCopies(20, value).toArray(String[]::new));

      // The allowance is three snapshots and four thresholds.
      waitUntil(() -> listFiles("a", ".*").mapToLong(File::length).sum() < 16 << 20);
    } finally {
      snapshotAllowed.complete(null);
    }
    long lastIndex = group.waitForLeader().stateMachine.getLastIndex();
    waitUntil(() -> follower.getLastIndex() >= lastIndex);
    waitUntil(() -> listFiles("a", "snapshot-\\d+").count() == 1);
  }

  private Stream<File> listFiles(String id, String namePattern) {
    return Stream.of(
        group.getDataDirectory(id).toFile().listFiles((_, name) -> name.matches(namePattern)));
  }

  @Test
  void followerThatIsCatchingUpNeedsNoSecondSnapshot() throws IOException {
    group.snapshotThresholdBytes = 64 * HeapBytes.getArrayBytes(256 << 10);
    group.maxLogHeapBytes = 96 * HeapBytes.getArrayBytes(256 << 10);
    for (String id : List.of("a", "b", "c")) {
      group.startReplica(id, new FixedSizeStateMachine());
    }
    group.startAll();
    group.makeLeader("a");
    group.isolateReplica("c");
    // Every 64th value makes a snapshot due.
    String value = "x".repeat(256 << 10);
    group.writeValues(Collections.nCopies(126, value).toArray(String[]::new));
    waitUntil(() -> isFirstSegmentDeleted("a"));
    RecordingStateMachine follower = group.getReplica("c").stateMachine;
    long lastIndex = group.waitForLeader().stateMachine.getLastIndex();
    group.delayReplica("c", Duration.ofMillis(150));
    group.healPartition();
    waitUntil(() -> follower.getLastIndex() > lastIndex - 50);

    group.writeValues(value, value, value);

    waitUntil(() -> follower.getLastIndex() > lastIndex);
    assertThat(follower.getRestoreCount()).isOne();
  }

  @Test
  void followerIsNotReadyWhileItLacksASnapshot() throws IOException {
    group.snapshotThresholdBytes = 64 << 10;
    group.startAll();
    group.makeLeader("a");
    group.writeValues("first");
    group.waitForValues("first");
    TestReplica follower = group.getReplica("c");
    group.delayReplica("c", Duration.ofMillis(400));

    group.writeValues("x".repeat(2 << 20), "y".repeat(2 << 20), "z".repeat(2 << 20), "last");

    Path download = group.getDataDirectory("c").resolve("snapshot-download.tmp");
    createWait()
        .failFast(
            () ->
                follower
                    .callLog(
                        log ->
                            CompletableFuture.completedFuture(
                                Files.exists(download) && log.isReady()))
                    .join())
        .until(() -> follower.stateMachine.getValues().contains("last"));
    waitUntil(follower.log::isReady);
  }

  /** Keeps no value, and has a snapshot of several chunks. */
  private static class FixedSizeStateMachine extends RecordingStateMachine {
    @Override
    public synchronized void applyEntry(long term, long index, byte[] data) {
      super.applyEntry(term, index, new byte[0]);
    }

    @Override
    public Snapshot captureSnapshot() {
      return output -> output.write(new byte[4 << 20]);
    }
  }

  @Test
  void commitsGoOnWhileASnapshotIsWritten() throws IOException {
    group.snapshotThresholdBytes = 256;
    startReplicasWithBlockedSnapshots("a", "b", "c");

    try (var writer = new BackgroundWriter(group)) {
      waitUntil(snapshotStarted::isDone);
      writer.waitForProgress();
      assertThat(isFirstSegmentDeleted("a")).isFalse();

      snapshotAllowed.complete(null);
      waitUntil(() -> isFirstSegmentDeleted("a"));
      group.stopAll();
      group.startAll();
      writer.verifyReplicas();
    } finally {
      snapshotAllowed.complete(null);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b,c"})
  void largeEntryWaitsWhileTheLogOutgrowsASnapshot(String blockedIds) throws IOException {
    group.maxLogHeapBytes = 30_000;
    startReplicasWithBlockedSnapshots(blockedIds.split(",", -1));
    String[] values = {"x".repeat(20_000), "y".repeat(10_000), "small", "z".repeat(5000)};
    try {
      group.makeLeader("a");
      group.writeValues(values[0]);
      group.waitForValues(values[0]);
      group.writeValues(values[1], values[2]);

      CompletableFuture<Void> proposal = group.getReplica("a").proposeValue(values[3]);

      createWait().during(Duration.ofMillis(500)).failFast(proposal::isDone).until(() -> true);
    } finally {
      snapshotAllowed.complete(null);
    }
    group.waitForValues(values);
  }

  @Test
  void leaderReplacesADamagedSnapshotInsteadOfSendingIt() throws IOException {
    group.snapshotThresholdBytes = 64 << 10;
    group.startAll();
    group.stopReplica("c");
    group.eraseDisk("c");
    String value = "x".repeat(3 << 20);
    group.writeValues(value);
    for (String id : group.getIdsExcept("c")) {
      waitUntil(() -> isFirstSegmentDeleted(id));
      Path snapshot = group.getDataDirectory(id).resolve("snapshot-0000000001");
      byte[] bytes = Files.readAllBytes(snapshot);
      bytes[2 << 20] ^= 1;
      Files.write(snapshot, bytes);
    }

    TestReplica follower = group.startReplica("c");

    createWait().failFast(follower.log.getTermination()::isDone).until(follower.log::isReady);
    group.waitForValues(value);
  }

  /**
   * MicroRaft's own snapshot, at entry 128, would keep 12 entries although only 3 are in memory.
   */
  @Test
  void passesTheEntryCountLimitSoonAfterARestart() throws IOException {
    group.snapshotThresholdBytes = 2048;
    group.startAll();
    while (group.waitForLeader().stateMachine.getLastIndex() < 124) {
      group.writeValues("small");
    }
    group.writeValues("x".repeat(5000));
    String followerId = group.getIdsExcept(group.waitForLeader().id).getFirst();
    Path dataDirectory = group.getDataDirectory(followerId);
    waitUntil(() -> hasSnapshotAbove(dataDirectory, 5000));
    group.stopReplica(followerId);
    group.startAll();
    CompletableFuture<Void> termination = group.getReplica(followerId).log.getTermination();

    group.writeValues("126", "127", "128", "129", "130");
    waitUntil(() -> group.getReplica(followerId).stateMachine.getLastIndex() >= 128);
    createWait().during(Duration.ofMillis(300)).failFast(termination::isDone).until(() -> true);

    group.writeValues("y".repeat(5000));

    waitUntil(() -> hasSnapshotAbove(dataDirectory, 10_000) || termination.isDone());
    assertThat(termination).isNotDone();
  }

  private static boolean hasSnapshotAbove(Path dataDirectory, long sizeBytes) {
    return Stream.of(dataDirectory.toFile().listFiles())
        .anyMatch(file -> file.getName().matches("snapshot-\\d+") && file.length() > sizeBytes);
  }

  private void startReplicasWithBlockedSnapshots(String... blockedIds) throws IOException {
    for (String id : blockedIds) {
      group.startReplica(
          id,
          new RecordingStateMachine() {
            @Override
            public Snapshot captureSnapshot() {
              Snapshot snapshot = super.captureSnapshot();
              return output -> {
                snapshotStarted.complete(null);
                snapshotAllowed.join();
                snapshot.writeTo(output);
              };
            }
          });
    }
    group.startAll();
  }

  private boolean isFirstSegmentDeleted(String id) {
    return Files.notExists(group.getDataDirectory(id).resolve("log-0000000000"));
  }
}
