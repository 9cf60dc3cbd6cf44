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

  /** Records nothing if the replica has no sync record. */
  CommitRecorder(ReplicaSettings settings, TaskRunner runner) throws IOException {
    Path syncRecordFile = settings.syncRecordFile();
    this.runner = runner;
    record =
        syncRecordFile == null ? null : new CommitRecord(syncRecordFile, settings.dataDirectory());
    index = record == null ? 0 : record.readIndex();
    writtenIndex = index;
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
