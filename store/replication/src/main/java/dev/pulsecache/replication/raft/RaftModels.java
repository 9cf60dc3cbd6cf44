package dev.pulsecache.replication.raft;

import dev.pulsecache.replication.LogPosition;
import dev.pulsecache.replication.disk.LogRecord;
import dev.pulsecache.replication.disk.SnapshotFile;
import dev.pulsecache.replication.disk.StoredState;
import io.microraft.RaftEndpoint;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.log.SnapshotEntry;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.persistence.RestoredRaftState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Builds MicroRaft's model objects for one group. The operation of a log entry is its bytes. */
final class RaftModels {
  static final RaftModelFactory FACTORY = RaftCore.createModelFactory();

  /** MicroRaft keeps a snapshot's chunks in memory, so they carry no bytes; the file has them. */
  static final Object CHUNK_PLACEHOLDER = "chunk";

  private final String localId;
  private final RaftGroupMembersView membersView;

  /** The view is live, so that a snapshot from before a {@link GroupGrowth} cannot undo it. */
  RaftModels(String localId, Supplier<List<String>> memberIds) {
    this.localId = localId;
    membersView =
        new RaftGroupMembersView() {
          @Override
          public long getLogIndex() {
            return 0;
          }

          @Override
          public List<RaftEndpoint> getMembers() {
            return memberIds.get().stream().<RaftEndpoint>map(MemberEndpoint::new).toList();
          }

          @Override
          public List<RaftEndpoint> getVotingMembers() {
            return getMembers();
          }
        };
  }

  static LogEntry createEntry(int term, long index, byte[] data) {
    return FACTORY.createLogEntryBuilder().setTerm(term).setIndex(index).setOperation(data).build();
  }

  static byte[] getData(LogEntry entry) {
    return (byte[]) entry.getOperation();
  }

  /**
   * Returns {@code request} without its entries. It has no flow control number either, so the
   * leader repeats the entries only after its backoff.
   */
  static AppendEntriesRequest createHeartbeat(AppendEntriesRequest request) {
    return copyHeader(request)
        .setPreviousLogIndex(request.getPreviousLogIndex())
        .setPreviousLogTerm(request.getPreviousLogTerm())
        .setLogEntries(List.of())
        .build();
  }

  /** Returns {@code request} without its first {@code count} entries, which must be positive. */
  static AppendEntriesRequest skipEntries(AppendEntriesRequest request, int count) {
    List<LogEntry> entries = request.getLogEntries();
    return copyHeader(request)
        .setPreviousLogIndex(entries.get(count - 1).getIndex())
        .setPreviousLogTerm(entries.get(count - 1).getTerm())
        .setLogEntries(entries.subList(count, entries.size()))
        .build();
  }

  private static AppendEntriesRequest.AppendEntriesRequestBuilder copyHeader(
      AppendEntriesRequest request) {
    return FACTORY
        .createAppendEntriesRequestBuilder()
        .setGroupId(request.getGroupId())
        .setSender(request.getSender())
        .setTerm(request.getTerm())
        .setCommitIndex(request.getCommitIndex())
        .setQuerySequenceNumber(request.getQuerySequenceNumber());
  }

  static long countBytes(List<LogEntry> entries) {
    long byteCount = 0;
    for (LogEntry entry : entries) {
      byteCount += getData(entry).length;
    }
    return byteCount;
  }

  RaftGroupMembersView getMembersView() {
    return membersView;
  }

  SnapshotChunk createChunk(
      int term, long index, int chunkIndex, int chunkCount, Object operation) {
    return FACTORY
        .createSnapshotChunkBuilder()
        .setTerm(term)
        .setIndex(index)
        .setOperation(operation)
        .setSnapshotChunkIndex(chunkIndex)
        .setSnapshotChunkCount(chunkCount)
        .setGroupMembersView(membersView)
        .build();
  }

  List<SnapshotChunk> createChunks(SnapshotFile file) {
    return IntStream.range(0, file.getChunkCount())
        .mapToObj(
            chunkIndex ->
                createChunk(
                    file.term(), file.index(), chunkIndex, file.getChunkCount(), CHUNK_PLACEHOLDER))
        .toList();
  }

  SnapshotEntry createSnapshotEntry(SnapshotFile file) {
    return createSnapshotEntry(new LogPosition(file.term(), file.index()), createChunks(file));
  }

  private SnapshotEntry createSnapshotEntry(LogPosition position, List<SnapshotChunk> chunks) {
    return FACTORY
        .createSnapshotEntryBuilder()
        .setTerm(position.term())
        .setIndex(position.index())
        .setSnapshotChunks(chunks)
        .setGroupMembersView(membersView)
        .build();
  }

  /** Its list of chunks is mutable, so that a file at the same index can replace them. */
  SnapshotEntry createPlaceholderEntry(LogPosition position) {
    SnapshotChunk chunk = createChunk(position.term(), position.index(), 0, 1, CHUNK_PLACEHOLDER);
    return createSnapshotEntry(position, new ArrayList<>(List.of(chunk)));
  }

  RestoredRaftState createRestoredState(StoredState state) {
    LogRecord.Vote vote = state.vote();
    SnapshotFile snapshot = state.snapshot();
    return new RestoredRaftState(
        FACTORY
            .createRaftEndpointPersistentStateBuilder()
            .setLocalEndpoint(new MemberEndpoint(localId))
            .setVoting(true)
            .build(),
        membersView,
        FACTORY
            .createRaftTermPersistentStateBuilder()
            .setTerm(vote.term())
            .setVotedFor(
                vote.candidateId().isEmpty() ? null : new MemberEndpoint(vote.candidateId()))
            .build(),
        snapshot == null ? null : createSnapshotEntry(snapshot),
        state.entries().stream()
            .map(entry -> createEntry(entry.term(), entry.index(), entry.data()))
            .toList());
  }
}
