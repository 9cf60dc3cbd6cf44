package dev.pulsecache.replication.raft;

import static dev.pulsecache.replication.raft.RaftModels.FACTORY;

import dev.pulsecache.transport.FieldCodec;
import dev.pulsecache.transport.WireFormatException;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.InstallSnapshotResponse;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.TriggerLeaderElectionRequest;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;

/**
 * The wire format of {@link PeerMessage}: a type byte, then big-endian fields. The connection
 * implies the group and the sender. Decoding allocates only in proportion to the input's length.
 * Replication version 4 neither sends nor reads the last field of a pong and of a vote response.
 */
final class MessageCodec {
  /** An append request is cut after the entry that reaches this size; the rest is sent later. */
  private static final int APPEND_TARGET_BYTES = 1 << 20;

  private static final int NO_CHUNK = -1;
  private static final int MAX_CHUNK_COUNT = 1 << 18;

  private static final byte RAFT = 1;
  private static final byte STATUS_REQUEST = 2;
  private static final byte STATUS_RESPONSE = 3;
  private static final byte PING = 4;
  private static final byte PONG = 5;

  private static final byte APPEND_REQUEST = 1;
  private static final byte APPEND_SUCCESS = 2;
  private static final byte APPEND_FAILURE = 3;
  private static final byte SNAPSHOT_REQUEST = 4;
  private static final byte SNAPSHOT_RESPONSE = 5;
  private static final byte PRE_VOTE_REQUEST = 6;
  private static final byte PRE_VOTE_RESPONSE = 7;
  private static final byte VOTE_REQUEST = 8;
  private static final byte VOTE_RESPONSE = 9;
  private static final byte TRIGGER_ELECTION = 10;

  private final String groupId;
  private final RaftModels models;

  MessageCodec(String groupId, RaftModels models) {
    this.groupId = groupId;
    this.models = models;
  }

  static void encodeMessage(PeerMessage message, ByteBuf output) {
    switch (message) {
      case PeerMessage.Raft raft -> {
        FieldCodec.writeBytes(output.writeByte(RAFT).writeLong(raft.lastLogIndex()), raft.chunk());
        encodeRaftMessage(raft.message(), output);
        if (raft.message() instanceof VoteResponse) {
          output.writeLong(raft.silenceNs());
        }
      }
      case PeerMessage.Ping(long tick) -> output.writeByte(PING).writeLong(tick);
      case PeerMessage.Pong(
              long tick,
              long commitIndex,
              long syncedIndex,
              boolean refusesTransfer) ->
          output
              .writeByte(PONG)
              .writeLong(tick)
              .writeLong(commitIndex)
              .writeLong(syncedIndex)
              .writeBoolean(refusesTransfer);
      case PeerMessage.StatusRequest(long round, ReplicaStatus status) ->
          status.encode(output.writeByte(STATUS_REQUEST).writeLong(round));
      case PeerMessage.StatusResponse(long round, ReplicaStatus status) ->
          status.encode(output.writeByte(STATUS_RESPONSE).writeLong(round));
    }
  }

  PeerMessage decodeMessage(String senderId, ByteBuf input) {
    byte type = input.readByte();
    return switch (type) {
      case RAFT -> {
        long lastLogIndex = input.readLong();
        byte[] chunk = FieldCodec.readBytes(input);
        RaftMessage message = decodeRaftMessage(new MemberEndpoint(senderId), chunk, input);
        yield new PeerMessage.Raft(
            lastLogIndex, chunk, message, input.isReadable() ? input.readLong() : 0);
      }
      case PING -> new PeerMessage.Ping(input.readLong());
      case PONG ->
          new PeerMessage.Pong(
              input.readLong(),
              input.readLong(),
              input.readLong(),
              input.isReadable() && input.readBoolean());
      case STATUS_REQUEST ->
          new PeerMessage.StatusRequest(input.readLong(), ReplicaStatus.decode(senderId, input));
      case STATUS_RESPONSE ->
          new PeerMessage.StatusResponse(input.readLong(), ReplicaStatus.decode(senderId, input));
      default -> throw new WireFormatException("unknown message type " + type);
    };
  }

  private static void encodeRaftMessage(RaftMessage message, ByteBuf output) {
    output.writeInt(message.getTerm());
    switch (message) {
      case AppendEntriesRequest request -> {
        output
            .writeByte(APPEND_REQUEST)
            .writeLong(request.getPreviousLogIndex())
            .writeInt(request.getPreviousLogTerm())
            .writeLong(request.getCommitIndex())
            .writeLong(request.getQuerySequenceNumber())
            .writeLong(request.getFlowControlSequenceNumber());
        for (LogEntry entry : request.getLogEntries()) {
          FieldCodec.writeBytes(output.writeInt(entry.getTerm()), RaftModels.getData(entry));
          if (output.readableBytes() >= APPEND_TARGET_BYTES) {
            break;
          }
        }
      }
      case AppendEntriesSuccessResponse response ->
          output
              .writeByte(APPEND_SUCCESS)
              .writeLong(response.getLastLogIndex())
              .writeLong(response.getQuerySequenceNumber())
              .writeLong(response.getFlowControlSequenceNumber());
      case AppendEntriesFailureResponse response ->
          output
              .writeByte(APPEND_FAILURE)
              .writeLong(response.getExpectedNextIndex())
              .writeLong(response.getQuerySequenceNumber())
              .writeLong(response.getFlowControlSequenceNumber());
      case InstallSnapshotRequest request -> {
        SnapshotChunk chunk = request.getSnapshotChunk();
        output
            .writeByte(SNAPSHOT_REQUEST)
            .writeInt(request.getSnapshotTerm())
            .writeLong(request.getSnapshotIndex())
            .writeInt(chunk == null ? NO_CHUNK : chunk.getSnapshotChunkIndex())
            .writeInt(request.getTotalSnapshotChunkCount())
            .writeLong(request.getQuerySequenceNumber())
            .writeLong(request.getFlowControlSequenceNumber());
      }
      case InstallSnapshotResponse response ->
          output
              .writeByte(SNAPSHOT_RESPONSE)
              .writeLong(response.getSnapshotIndex())
              .writeInt(response.getRequestedSnapshotChunkIndex())
              .writeLong(response.getQuerySequenceNumber())
              .writeLong(response.getFlowControlSequenceNumber());
      case PreVoteRequest request ->
          output
              .writeByte(PRE_VOTE_REQUEST)
              .writeInt(request.getLastLogTerm())
              .writeLong(request.getLastLogIndex());
      case PreVoteResponse response ->
          output.writeByte(PRE_VOTE_RESPONSE).writeBoolean(response.isGranted());
      case VoteRequest request ->
          output
              .writeByte(VOTE_REQUEST)
              .writeInt(request.getLastLogTerm())
              .writeLong(request.getLastLogIndex())
              .writeBoolean(request.isSticky());
      case VoteResponse response ->
          output.writeByte(VOTE_RESPONSE).writeBoolean(response.isGranted());
      case TriggerLeaderElectionRequest request ->
          output
              .writeByte(TRIGGER_ELECTION)
              .writeInt(request.getLastLogTerm())
              .writeLong(request.getLastLogIndex());
      default -> throw new IllegalArgumentException("Unknown message " + message.getClass());
    }
  }

  private RaftMessage decodeRaftMessage(MemberEndpoint sender, byte[] chunk, ByteBuf input) {
    int term = input.readInt();
    byte type = input.readByte();
    return switch (type) {
      case APPEND_REQUEST -> {
        long previousIndex = input.readLong();
        yield FACTORY
            .createAppendEntriesRequestBuilder()
            .setGroupId(groupId)
            .setSender(sender)
            .setTerm(term)
            .setPreviousLogIndex(previousIndex)
            .setPreviousLogTerm(input.readInt())
            .setCommitIndex(input.readLong())
            .setQuerySequenceNumber(input.readLong())
            .setFlowControlSequenceNumber(input.readLong())
            .setLogEntries(decodeEntries(previousIndex + 1, input))
            .build();
      }
      case APPEND_SUCCESS ->
          FACTORY
              .createAppendEntriesSuccessResponseBuilder()
              .setGroupId(groupId)
              .setSender(sender)
              .setTerm(term)
              .setLastLogIndex(input.readLong())
              .setQuerySequenceNumber(input.readLong())
              .setFlowControlSequenceNumber(input.readLong())
              .build();
      case APPEND_FAILURE ->
          FACTORY
              .createAppendEntriesFailureResponseBuilder()
              .setGroupId(groupId)
              .setSender(sender)
              .setTerm(term)
              .setExpectedNextIndex(input.readLong())
              .setQuerySequenceNumber(input.readLong())
              .setFlowControlSequenceNumber(input.readLong())
              .build();
      case SNAPSHOT_REQUEST -> decodeSnapshotRequest(sender, term, chunk, input);
      case SNAPSHOT_RESPONSE ->
          FACTORY
              .createInstallSnapshotResponseBuilder()
              .setGroupId(groupId)
              .setSender(sender)
              .setTerm(term)
              .setSnapshotIndex(input.readLong())
              .setRequestedSnapshotChunkIndex(input.readInt())
              .setQuerySequenceNumber(input.readLong())
              .setFlowControlSequenceNumber(input.readLong())
              .build();
      case PRE_VOTE_REQUEST ->
          FACTORY
              .createPreVoteRequestBuilder()
              .setGroupId(groupId)
              .setSender(sender)
              .setTerm(term)
              .setLastLogTerm(input.readInt())
              .setLastLogIndex(input.readLong())
              .build();
      case PRE_VOTE_RESPONSE ->
          FACTORY
              .createPreVoteResponseBuilder()
              .setGroupId(groupId)
              .setSender(sender)
              .setTerm(term)
              .setGranted(input.readBoolean())
              .build();
      case VOTE_REQUEST ->
          FACTORY
              .createVoteRequestBuilder()
              .setGroupId(groupId)
              .setSender(sender)
              .setTerm(term)
              .setLastLogTerm(input.readInt())
              .setLastLogIndex(input.readLong())
              .setSticky(input.readBoolean())
              .build();
      case VOTE_RESPONSE ->
          FACTORY
              .createVoteResponseBuilder()
              .setGroupId(groupId)
              .setSender(sender)
              .setTerm(term)
              .setGranted(input.readBoolean())
              .build();
      case TRIGGER_ELECTION ->
          FACTORY
              .createTriggerLeaderElectionRequestBuilder()
              .setGroupId(groupId)
              .setSender(sender)
              .setTerm(term)
              .setLastLogTerm(input.readInt())
              .setLastLogIndex(input.readLong())
              .build();
      default -> throw new WireFormatException("unknown Raft message type " + type);
    };
  }

  private RaftMessage decodeSnapshotRequest(
      MemberEndpoint sender, int term, byte[] chunk, ByteBuf input) {
    int snapshotTerm = input.readInt();
    long snapshotIndex = input.readLong();
    int chunkIndex = input.readInt();
    int chunkCount = input.readInt();
    if (chunkIndex < NO_CHUNK
        || chunkIndex >= chunkCount
        || chunkCount < 1
        || chunkCount > MAX_CHUNK_COUNT) {
      throw new WireFormatException(
          "invalid chunkIndex " + chunkIndex + " or chunkCount " + chunkCount);
    }
    return FACTORY
        .createInstallSnapshotRequestBuilder()
        .setGroupId(groupId)
        .setSender(sender)
        .setTerm(term)
        .setSenderLeader(true)
        .setSnapshotTerm(snapshotTerm)
        .setSnapshotIndex(snapshotIndex)
        .setTotalSnapshotChunkCount(chunkCount)
        .setSnapshotChunk(
            chunkIndex == NO_CHUNK
                ? null
                : models.createChunk(
                    snapshotTerm, snapshotIndex, chunkIndex, chunkCount, new ChunkData(chunk)))
        .setSnapshottedMembers(List.of(sender))
        .setGroupMembersView(models.getMembersView())
        .setQuerySequenceNumber(input.readLong())
        .setFlowControlSequenceNumber(input.readLong())
        .build();
  }

  private static List<LogEntry> decodeEntries(long firstIndex, ByteBuf input) {
    List<LogEntry> entries = new ArrayList<>();
    while (input.isReadable()) {
      entries.add(
          RaftModels.createEntry(
              input.readInt(), firstIndex + entries.size(), FieldCodec.readBytes(input)));
    }
    return entries;
  }
}
