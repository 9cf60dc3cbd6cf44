package dev.pulsecache.replication.raft;

import dev.pulsecache.replication.ReplicaSettings;
import dev.pulsecache.replication.disk.CommitRecord;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the {@link CommitRecord} current without blocking the event loop, to which it is confined.
 */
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
  void replaceRecordOfOtherDirectory() {
    otherIndex = 0;
    setIndex(index);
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
            target.writeIndex(newIndex);
            return () -> {
              isWriting = false;
              writtenIndex = newIndex;
              setIndex(index);
            };
          });
    }
  }
}
