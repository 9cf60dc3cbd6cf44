package dev.pulsecache.replication.raft;

import static java.util.Objects.requireNonNull;

import dev.pulsecache.protocol.HeapBytes;
import dev.pulsecache.replication.LogPosition;
import dev.pulsecache.replication.ReplicaSettings;
import dev.pulsecache.replication.StateMachine;
import dev.pulsecache.replication.disk.SnapshotFile;
import io.microraft.model.log.LogEntry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the log by taking snapshots in the background. Confined to the event loop.
 *
 * <p>A snapshot is due when the log has grown by the threshold, or by half of the last snapshot's
 * size if that is more, so the cost per logged byte is constant. The log is on the heap, so it may
 * take at most two thirds of {@link ReplicaSettings#maxLogHeapBytes} before a snapshot, and the
 * rest while that is written; see {@link #isFull}.
 *
 * <p>A new snapshot would restart a follower's transfer, so it is postponed. If the log on disk
 * then outgrows its allowance, snapshots go on, but the one in transfer is <i>pinned</i>: its file
 * stays, and so do the entries after it in memory.
 *
 * <p>MicroRaft's own snapshots block, count entries instead of bytes, and cannot be disabled. A
 * placeholder takes the place of each, which only truncates the log in memory and makes a real
 * snapshot due.
 */
final class LogCompactor {
  static final long NO_FOLLOWER = Long.MAX_VALUE;

  /** The approximate heap size of an entry without its data. */
  private static final int ENTRY_OVERHEAD_BYTES = 64;

  /** Entries of this size grow the log too slowly to matter, so a full log accepts them. */
  private static final int MAX_EXEMPT_BYTES = 4096;

  private final StateMachine stateMachine;
  private final RaftStorage storage;
  private final RaftModels models;
  private final long thresholdBytes;
  private final long maxHeapBytes;
  private long appliedBytes;

  /** The length of the entries that were applied since the last snapshot began. */
  private long diskBytes;

  /** The heap bytes of the entries between the pinned snapshot and the last one. */
  private long pinnedBytes;

  private boolean saving;
  private long catchUpIndex = NO_FOLLOWER;
  private @Nullable SnapshotFile damagedSnapshot;

  LogCompactor(
      StateMachine stateMachine, RaftStorage storage, RaftModels models, ReplicaSettings settings) {
    this.stateMachine = stateMachine;
    this.storage = storage;
    this.models = models;
    this.thresholdBytes = settings.snapshotThresholdBytes();
    this.maxHeapBytes = settings.maxLogHeapBytes();
  }

  /** Returns the entry count between placeholders, for which MicroRaft allocates an array. */
  int getPlaceholderInterval() {
    return Math.clamp(thresholdBytes / 16, 16, 1 << 22);
  }

  void countAppliedEntry(byte[] data) {
    appliedBytes += getHeapBytes(data);
    diskBytes += data.length;
  }

  /**
   * Call it for each applied entry. Where MicroRaft is about to take a snapshot, this sets the
   * placeholder first, so that it does not. Its own truncation keeps a fixed number of entries, and
   * would extend the log back over entries that are already gone.
   */
  void setPlaceholderIfDue(RaftCore.Log log, LogPosition applied) {
    int interval = getPlaceholderInterval();
    if (applied.index() % interval == 0) {
      long minTruncationIndex = applied.index() - RaftCore.Log.getMaxRetainedEntryCount(interval);
      log.setSnapshot(
          models.createPlaceholderEntry(applied),
          Math.max(minTruncationIndex, findTruncationIndex(log, applied.index())));
    }
  }

  /** Returns whether {@code byteCount} more bytes must wait until the running snapshot ends. */
  boolean isFull(long byteCount) {
    return saving && appliedBytes >= maxHeapBytes / 3 && byteCount > MAX_EXEMPT_BYTES;
  }

  /**
   * Sets the match index of a follower that is loading the snapshot or the entries after it, or
   * {@link #NO_FOLLOWER}. What it needs is kept until the log reaches its heap limit.
   */
  void setCatchUpIndex(long index) {
    catchUpIndex = index;
  }

  /** Makes a new snapshot due. Returns false if {@code snapshot} was already reported. */
  boolean markDamaged(SnapshotFile snapshot) {
    boolean isFirstReport = !snapshot.equals(damagedSnapshot);
    damagedSnapshot = snapshot;
    return isFirstReport;
  }

  /** Starts a snapshot if one is due. The state machine must be at {@code lastApplied}. */
  void compactIfDue(RaftCore.Log log, LogPosition lastApplied) {
    if (saving) {
      return;
    }
    unpinIfDue(log);
    SnapshotFile snapshot = storage.getSnapshot();
    long snapshotIndex = snapshot == null ? 0 : snapshot.index();
    long snapshotBytes = snapshot == null ? 0 : snapshot.sizeBytes();
    long limitBytes = Math.max(thresholdBytes, snapshotBytes / 2);
    boolean due =
        (appliedBytes >= limitBytes && catchUpIndex == NO_FOLLOWER)
            || appliedBytes >= getMaxBytesBeforeSnapshot()
            || snapshotIndex < log.getSnapshotIndex()
            || (damagedSnapshot != null && damagedSnapshot.index() == snapshotIndex);
    // The allowance is three snapshots and four thresholds, of which two are for the next segment.
    boolean isDiskFull = (diskBytes - (isPinned() ? 0 : snapshotBytes)) / 2 >= thresholdBytes;
    if (!(due || isDiskFull) || lastApplied.index() <= snapshotIndex) {
      return;
    }
    if (!due && !isPinned() && catchUpIndex < snapshotIndex) {
      storage.pinSnapshot();
    }
    saving = true;
    pinnedBytes += isPinned() ? appliedBytes : 0;
    appliedBytes = 0;
    diskBytes = 0;
    List<LogEntry> laterEntries = log.listEntriesAfter(lastApplied.index());
    StateMachine.Snapshot view = stateMachine.captureSnapshot();
    storage.saveSnapshotInBackground(
        view,
        lastApplied,
        laterEntries,
        () -> {
          saving = false;
          view.release();
          if (!isPinned()) {
            truncateLog(log, requireNonNull(storage.getSnapshot()));
          }
        });
  }

  private boolean isPinned() {
    return storage.getPinnedSnapshot() != null;
  }

  private void unpinIfDue(RaftCore.Log log) {
    SnapshotFile pinned = storage.getPinnedSnapshot();
    if (pinned != null
        && (catchUpIndex >= pinned.index()
            || pinnedBytes + appliedBytes >= getMaxBytesBeforeSnapshot()
            || pinned.index() != log.getSnapshotIndex()
            || pinned.equals(damagedSnapshot))) {
      storage.unpinSnapshot();
      pinnedBytes = 0;
      truncateLog(log, requireNonNull(storage.getSnapshot()));
    }
  }

  private void truncateLog(RaftCore.Log log, SnapshotFile snapshot) {
    if (snapshot.index() > log.getSnapshotIndex()) {
      long truncationIndex = retainCatchUpEntries(log, findTruncationIndex(log, snapshot.index()));
      log.setSnapshot(models.createSnapshotEntry(snapshot), truncationIndex);
    } else if (snapshot.index() == log.getSnapshotIndex()
        && snapshot.getChunkCount() != log.getSnapshotChunkCount()) {
      log.replaceSnapshotChunks(models.createChunks(snapshot));
    }
  }

  /** Retains some entries, so that a follower that is slightly behind needs no snapshot. */
  private long findTruncationIndex(RaftCore.Log log, long snapshotIndex) {
    long index = snapshotIndex;
    long retainedBytes = 0;
    while (retainedBytes < thresholdBytes / 4 && log.containsEntry(index)) {
      retainedBytes += getHeapBytes(RaftModels.getData(log.getEntry(index--)));
    }
    return index;
  }

  /**
   * Returns {@code truncationIndex}, lowered to keep the entries from {@link #catchUpIndex} if they
   * fit. They then count toward the next snapshot.
   */
  private long retainCatchUpEntries(RaftCore.Log log, long truncationIndex) {
    if (catchUpIndex > truncationIndex || !log.containsEntry(catchUpIndex)) {
      return truncationIndex;
    }
    long totalBytes = appliedBytes;
    for (long index = catchUpIndex; index <= truncationIndex; index++) {
      totalBytes += getHeapBytes(RaftModels.getData(log.getEntry(index)));
    }
    if (totalBytes >= getMaxBytesBeforeSnapshot()) {
      return truncationIndex;
    }
    appliedBytes = totalBytes;
    return catchUpIndex - 1;
  }

  private long getMaxBytesBeforeSnapshot() {
    return maxHeapBytes / 3 * 2;
  }

  private static long getHeapBytes(byte[] data) {
    return ENTRY_OVERHEAD_BYTES + HeapBytes.getArrayBytes(data.length);
  }
}
