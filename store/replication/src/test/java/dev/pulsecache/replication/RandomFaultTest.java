package dev.pulsecache.replication;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Overlapping faults under load. For a longer run, set -Dfault.rounds and -Dfault.seed. */
class RandomFaultTest extends GroupTestBase {
  private static final int FAULTS_PER_ROUND = 5;

  private final Random random = new Random(Long.getLong("fault.seed", 1));
  private final Map<String, Path> backups = new HashMap<>();

  @ParameterizedTest
  @CsvSource({"false,3", "true,3", "true,5"})
  void keepsEveryAcknowledgedEntry(boolean hasSyncRecords, int replicaCount) throws Exception {
    if (replicaCount == 5) {
      group.assignAddress("d");
      group.assignAddress("e");
    }
    group.hasSyncRecords = hasSyncRecords;
    group.snapshotThresholdBytes = 2048;
    group.leaderTimeout = Duration.ofMillis(150);
    group.startAll();
    try (var writer = new BackgroundWriter(group)) {
      for (int round = Integer.getInteger("fault.rounds", 6); round > 0; round--) {
        // Only one disk may lose data until every replica is ready again.
        String faultyDiskId = pickId();
        for (int fault = 0; fault < FAULTS_PER_ROUND; fault++) {
          injectFault(faultyDiskId);
          Thread.sleep(random.nextInt(150));
        }
        group.healPartition();
        group.startAll();
        writer.waitForProgress();
      }
      writer.verifyReplicas();
    }
  }

  private void injectFault(String faultyDiskId) throws IOException, InterruptedException {
    String id = pickId();
    switch (random.nextInt(6)) {
      case 0 -> {
        group.stopReplica(id);
        backups.put(id, group.backUpDisk(id));
        group.startReplica(id);
      }
      case 1, 2 -> {
        group.stopReplica(faultyDiskId);
        if (backups.containsKey(faultyDiskId) && random.nextBoolean()) {
          group.restoreDisk(faultyDiskId, backups.get(faultyDiskId));
        } else {
          group.eraseDisk(faultyDiskId);
        }
        movePartition(id);
        group.startReplica(faultyDiskId);
      }
      case 3, 4 -> movePartition(id);
      default -> {
        group.getReplica(id).pause();
        Thread.sleep(random.nextInt(600));
        group.getReplica(id).resume();
      }
    }
  }

  private void movePartition(String id) {
    group.healPartition();
    if (random.nextInt(3) > 0) {
      group.isolateReplica(id);
      if (group.getMembers().size() == 5) {
        group.isolateReplica(pickId());
      }
    }
  }

  private String pickId() {
    return group.getMembers().get(random.nextInt(group.getMembers().size())).id();
  }
}
