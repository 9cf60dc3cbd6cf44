package dev.pulsecache.replication.raft;

import static java.util.Objects.requireNonNull;

import dev.pulsecache.replication.LogPosition;
import dev.pulsecache.replication.StateMachine;
import dev.pulsecache.replication.disk.DataDirectory;
import dev.pulsecache.replication.disk.DiskProof;
import dev.pulsecache.replication.disk.LogRecord;
import dev.pulsecache.replication.disk.LogWriter;
import dev.pulsecache.replication.disk.PeerIndexes;
import dev.pulsecache.replication.disk.SnapshotFile;
import dev.pulsecache.replication.disk.StartIds;
import dev.pulsecache.replication.disk.StoredState;
import dev.pulsecache.replication.disk.SyncRecord;
import io.microraft.RaftEndpoint;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * MicroRaft's durable state, in a {@link DataDirectory}. Confined to the event loop.
 *
 * <p>The methods of {@link RaftStore} block. They sync only on a replica that is not leading, whose
 * loop has nothing else to serve, which saves two thread hand-offs per entry.
 */
final class RaftStorage implements RaftStore, Closeable {
  /**
   * Followers can commit without the leader's disk. Above this backlog, the leader waits for it.
   */
  private static final long MAX_BACKLOG_BYTES = 64 << 20;

  private final DataDirectory directory;
  private final TaskRunner runner;
  private final SyncRecord syncRecord;
  private final DiskProof.Finding findingAtStart;
  private LogWriter writer;
  private LogRecord.Vote vote;
  private @Nullable SnapshotFile snapshot;
  private @Nullable SnapshotFile pinnedSnapshot;
  private int downloadedChunkCount;
  private long backlogBytes;

  RaftStorage(DataDirectory directory, StoredState state, SyncRecord syncRecord, TaskRunner runner)
      throws IOException {
    this.directory = directory;
    this.runner = runner;
    this.syncRecord = syncRecord;
    findingAtStart = DiskProof.checkState(directory, state);
    writer = new LogWriter(directory, state, syncRecord);
    vote = state.vote();
    snapshot = state.snapshot();
  }

  /** Starts again in the directory, whose files were moved away before anything was written. */
  void resetState() throws IOException {
    writer.close();
    writer = new LogWriter(directory, StoredState.EMPTY, syncRecord);
    vote = StoredState.EMPTY.vote();
    snapshot = null;
  }

  /** Returns the newest durable snapshot. */
  @Nullable SnapshotFile getSnapshot() {
    return snapshot;
  }

  @Nullable SnapshotFile getPinnedSnapshot() {
    return pinnedSnapshot;
  }

  /** Keeps the file of the newest snapshot, which a later one is about to supersede. */
  void pinSnapshot() {
    pinnedSnapshot = snapshot;
  }

  /** Deletes the pinned snapshot. A later one must be durable. */
  void unpinSnapshot() {
    Path file = requireNonNull(pinnedSnapshot).path();
    pinnedSnapshot = null;
    runner.runInBackground(
        () -> {
          Files.deleteIfExists(file);
          return () -> {};
        });
  }

  /** Returns the newest or the pinned snapshot, if one of them ends at {@code index}. */
  @Nullable SnapshotFile findSnapshot(long index) {
    if (snapshot != null && snapshot.index() == index) {
      return snapshot;
    }
    return pinnedSnapshot != null && pinnedSnapshot.index() == index ? pinnedSnapshot : null;
  }

  /** Returns the index of the last entry that is durable, or a lower one after a download. */
  long getSyncedIndex() {
    return writer.getSyncedIndex();
  }

  PeerIndexes getPeerIndexes() {
    return writer.getPeerIndexes();
  }

  void prepareStart(StartIds newIds, boolean isProven) throws IOException {
    writer.prepareStart(newIds, isProven);
  }

  void recordStart(StartIds previousIds, boolean isDataLost) throws IOException {
    writer.recordStart(previousIds, isDataLost);
  }

  /** See {@link DiskProof#checkState}. */
  DiskProof.Finding getFindingAtStart() {
    return findingAtStart;
  }

  void recordProof() throws IOException {
    writer.recordProof();
  }

  /** Syncs a record that changes nothing, so that every earlier copy ends before the proof. */
  void advanceProof() throws IOException {
    writer.appendRecords(List.of(vote));
    flush();
  }

  void recordPeerIndex(String peerId, long index) {
    writer.setPeerIndexes(getPeerIndexes().withIndex(peerId, index));
  }

  /** Runs {@code continuation} once the entries that were appended before the call are durable. */
  void syncInBackground(TaskRunner.Task continuation) {
    backlogBytes = 0;
    runner.runInBackground(
        () -> {
          writer.syncRecords();
          return continuation;
        });
  }

  /**
   * Writes {@code view} as the snapshot at {@code position}, and then runs {@code continuation}.
   *
   * @param laterEntries the entries that follow {@code position} in the log
   */
  void saveSnapshotInBackground(
      StateMachine.Snapshot view,
      LogPosition position,
      List<LogEntry> laterEntries,
      TaskRunner.Task continuation) {
    long generation = startGeneration(laterEntries);
    runner.runInBackground(
        () -> {
          SnapshotFile temporaryFile =
              SnapshotFile.writeSnapshot(
                  directory.getTemporaryPath("snapshot-local"),
                  position.term(),
                  position.index(),
                  view);
          SnapshotFile file = publishSnapshot(temporaryFile, generation);
          return () -> {
            adoptSnapshot(file, generation);
            continuation.run();
          };
        });
  }

  @Override
  public void persistAndFlushTerm(RaftTermPersistentState state) throws IOException {
    RaftEndpoint candidate = state.getVotedFor();
    vote =
        new LogRecord.Vote(
            state.getTerm(), candidate == null ? "" : MemberEndpoint.getIdOf(candidate));
    writer.appendRecords(List.of(vote));
    flush();
  }

  @Override
  public void persistLogEntries(List<LogEntry> entries) throws IOException {
    writer.appendRecords(convertEntries(entries));
    backlogBytes += RaftModels.countBytes(entries);
    if (backlogBytes > MAX_BACKLOG_BYTES) {
      flush();
    }
  }

  @Override
  public void persistSnapshotChunk(SnapshotChunk chunk) throws IOException {
    if (chunk.getOperation() instanceof ChunkData data) {
      runOrStop(() -> downloadChunk(chunk, data.takeBytes()));
    }
  }

  @Override
  public void deleteSnapshotChunks(long logIndex, int chunkCount) {
    downloadedChunkCount = 0;
  }

  @Override
  public void flush() throws IOException {
    backlogBytes = 0;
    runOrStop(writer::syncRecords);
  }

  /** Does nothing: the entry or snapshot that caused the truncation supersedes the entries. */
  @Override
  public void truncateLogEntriesFrom(long index) {}

  /** Does nothing: segments are deleted when a snapshot is durable. */
  @Override
  public void truncateLogEntriesUntil(long index) {}

  /** Does nothing: the directory's identity has the local id, which never changes. */
  @Override
  public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState state) {}

  /** Does nothing: the directory's identity has the member ids, which never change. */
  @Override
  public void persistAndFlushInitialGroupMembers(RaftGroupMembersView members) {}

  @Override
  public void close() throws IOException {
    writer.close();
  }

  private void downloadChunk(SnapshotChunk chunk, byte[] bytes) throws IOException {
    Path downloadPath = directory.getTemporaryPath("snapshot-download");
    if (downloadedChunkCount == 0) {
      Files.deleteIfExists(downloadPath);
    }
    SnapshotFile.writeChunk(downloadPath, chunk.getSnapshotChunkIndex(), bytes);
    if (++downloadedChunkCount == chunk.getSnapshotChunkCount()) {
      downloadedChunkCount = 0;
      SnapshotFile temporaryFile = SnapshotFile.verifySnapshot(downloadPath);
      long generation = startGeneration(List.of());
      adoptSnapshot(publishSnapshot(temporaryFile, generation), generation);
    }
  }

  /** Starts a segment that repeats everything that the next snapshot does not contain. */
  private long startGeneration(List<LogEntry> laterEntries) {
    long generation = writer.startGeneration();
    List<LogRecord> records = convertEntries(laterEntries);
    records.add(vote);
    writer.appendRecords(records);
    return generation;
  }

  /** Thread-safe. The generation's segment must be durable before its snapshot takes effect. */
  private SnapshotFile publishSnapshot(SnapshotFile temporaryFile, long generation)
      throws IOException {
    writer.syncRecords();
    return directory.publishSnapshot(temporaryFile, generation);
  }

  private void adoptSnapshot(SnapshotFile file, long generation) {
    if (snapshot == null || snapshot.index() <= file.index()) {
      snapshot = file;
    }
    Path keptFile = pinnedSnapshot == null ? null : pinnedSnapshot.path();
    runner.runInBackground(
        () -> {
          directory.deleteGenerationsBefore(generation, keptFile);
          return () -> {};
        });
  }

  /** Stops the replica with the cause of a disk error, which MicroRaft would only log. */
  private void runOrStop(TaskRunner.Task task) throws IOException {
    try {
      task.run();
    } catch (IOException e) {
      runner.reportFailure(e);
      throw e;
    }
  }

  private static List<LogRecord> convertEntries(List<LogEntry> entries) {
    List<LogRecord> records = new ArrayList<>(entries.size());
    for (LogEntry entry : entries) {
      records.add(
          new LogRecord.Entry(entry.getTerm(), entry.getIndex(), RaftModels.getData(entry)));
    }
    return records;
  }
}
