package dev.pulsecache.replication;

import dev.pulsecache.config.HeapShare;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The configuration of one replica.
 *
 * @param groupId names the shard; peers and data directories of another group are refused
 * @param members all replicas of the shard, this one included; an odd number, in the order in which
 *     they succeed a failed leader
 * @param leaderTimeout the silence after which followers replace a leader that is still connected
 * @param leaseDuration that of the leader's leases; above 2 s, the {@link ElectionPolicy} waits
 *     longer
 * @param snapshotThresholdBytes the least growth of the log between two snapshots
 * @param maxLogHeapBytes the heap that the entries since the last snapshot may occupy
 * @param syncRecordFile where to record each sync outside {@code dataDirectory}; null for no such
 *     record and no proof
 */
public record ReplicaSettings(
    String groupId,
    String localId,
    List<Member> members,
    Path dataDirectory,
    Duration leaderTimeout,
    Duration leaseDuration,
    long snapshotThresholdBytes,
    long maxLogHeapBytes,
    @Nullable Path syncRecordFile) {
  public static final Duration DEFAULT_LEADER_TIMEOUT = Duration.ofMillis(600);
  public static final long DEFAULT_SNAPSHOT_THRESHOLD_BYTES = 8 << 20;
  public static final long DEFAULT_MAX_LOG_HEAP_BYTES = computeMaxLogHeapBytes();

  /**
   * What a replica needs beside its rows and log, however small its heap: mostly sessions, pending
   * writes and their copies. See journal/bugs/update-results-exhaust-heap.md.
   */
  private static final long FIXED_HEAP_BYTES = 144 << 20;

  public ReplicaSettings {
    members = List.copyOf(members);
    List<String> ids = members.stream().map(Member::id).toList();
    if (ids.size() % 2 == 0
        || !ids.contains(localId)
        || ids.stream().distinct().count() < ids.size()) {
      throw new IllegalArgumentException(
          "members %s must be an odd number of distinct ids that include localId %s"
              .formatted(ids, localId));
    }
    if (!leaderTimeout.isPositive() || snapshotThresholdBytes <= 0 || maxLogHeapBytes <= 0) {
      throw new IllegalArgumentException(
          "leaderTimeout %s, snapshotThresholdBytes %d and maxLogHeapBytes %d must be positive"
              .formatted(leaderTimeout, snapshotThresholdBytes, maxLogHeapBytes));
    }
  }

  public ReplicaSettings(
      String groupId,
      String localId,
      List<Member> members,
      Path dataDirectory,
      Duration leaseDuration) {
    this(
        groupId,
        localId,
        members,
        dataDirectory,
        DEFAULT_LEADER_TIMEOUT,
        leaseDuration,
        DEFAULT_SNAPSHOT_THRESHOLD_BYTES,
        DEFAULT_MAX_LOG_HEAP_BYTES,
        /* syncRecordFile= */ null);
  }

  private static long computeMaxLogHeapBytes() {
    long shareBytes = HeapShare.STORE_LOG.getBytes();
    long freeBytes =
        Runtime.getRuntime().maxMemory() - HeapShare.STORE_ROWS.getBytes() - FIXED_HEAP_BYTES;
    return Math.clamp(freeBytes, shareBytes / 2, shareBytes);
  }

  public ReplicaSettings withSyncRecordFile(Path file) {
    return new ReplicaSettings(
        groupId,
        localId,
        members,
        dataDirectory,
        leaderTimeout,
        leaseDuration,
        snapshotThresholdBytes,
        maxLogHeapBytes,
        file);
  }

  /** Returns the ids of all members, sorted. */
  public List<String> getMemberIds() {
    return members.stream().map(Member::id).sorted().toList();
  }

  /** Returns the ids of the other members, sorted. */
  public List<String> getPeerIds() {
    return getMemberIds().stream().filter(id -> !id.equals(localId)).toList();
  }
}
