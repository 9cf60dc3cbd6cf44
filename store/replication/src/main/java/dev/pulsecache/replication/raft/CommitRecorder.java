package dev.pulsecache.replication.raft;

import dev.pulsecache.replication.ReplicaSettings;
import dev.pulsecache.replication.disk.CommitRecord;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Keeps the {@link CommitRecord} current. Confined to the event loop. */
final class CommitRecorder {
  private final @Nullable CommitRecord record;
  private final TaskRunner runner;
  private long index;
  private long writtenIndex;
  private boolean isWriting;

  /** The index that the record has for another data directory, or 0. */
  private long otherIndex;

  /** Records nothing if the replica has no sync record. */
  CommitRecorder(ReplicaSettings settings, TaskRunner runner) throws IOException {
    Path syncRecordFile = settings.syncRecordFile();
    this.runner = runner;
    record =
        syncRecordFile == null ? null : new CommitRecord(syncRecordFile, settings.dataDirectory());
    CommitRecord.Content content =
        record == null ? CommitRecord.Content.EMPTY : record.readContent();
    writtenIndex = content.index();
    index = content.isOfThisDirectory() ? writtenIndex : 0;
    otherIndex = writtenIndex - index;
  }

  /**
   * Counts the index that was recorded for a directory that the present one has replaced. Call it
   * only if the replica has run in this group, so that the record is not an earlier store's.
   */
  void adoptIndexOfOtherDirectory() {
    index = Math.max(index, otherIndex);
  }

  /**
   * Call it before the peers know this start, so that no later one adopts an earlier store's index.
   */
  void replaceRecordOfOtherDirectory() throws IOException {
    otherIndex = 0;
    resetIndex(index);
  }

  /**
   * Replaces an index that is no longer true, durably, because a power loss would otherwise restore
   * it. It blocks, so call it only before the first {@link #setIndex}.
   */
  void resetIndex(long newIndex) throws IOException {
    index = newIndex;
    if (record != null && newIndex != writtenIndex) {
      record.writeIndex(newIndex, /* isDurable= */ true);
      writtenIndex = newIndex;
    }
  }

  long getIndex() {
    return index;
  }

  void setIndex(long newIndex) {
    index = newIndex;
    CommitRecord target = record;
    if (target != null && !isWriting && newIndex != writtenIndex) {
      isWriting = true;
      runner.runInBackground(
          () -> {
            target.writeIndex(newIndex, /* isDurable= */ false);
            return () -> {
              isWriting = false;
              writtenIndex = newIndex;
              setIndex(index);
            };
          });
    }
  }
}
