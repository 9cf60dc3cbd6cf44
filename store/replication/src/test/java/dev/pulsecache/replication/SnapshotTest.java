package dev.pulsecache.replication;

import static dev.pulsecache.replication.TestGroup.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SnapshotTest extends GroupTestBase {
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
  void commitsGoOnWhileASnapshotIsWritten() throws IOException {
    group.snapshotThresholdBytes = 256;
    var snapshotStarted = new CompletableFuture<Void>();
    var snapshotAllowed = new CompletableFuture<Void>();
    for (Member member : group.getMembers()) {
      group.startReplica(
          member.id(),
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

  private boolean isFirstSegmentDeleted(String id) {
    return Files.notExists(group.getDataDirectory(id).resolve("log-0000000000"));
  }
}
