package dev.pulsecache.replication.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pulsecache.replication.LogPosition;
import dev.pulsecache.replication.disk.PeerIndexes;
import dev.pulsecache.replication.disk.StartIds;
import dev.pulsecache.transport.FieldCodec;
import io.netty.buffer.ByteBuf;
import java.util.List;

/**
 * What a replica reports to a peer that has restarted.
 *
 * @param complete false from a start with an empty or corrupt disk until the replica has caught up
 * @param quarantined whether the replica has ever found its data corrupt
 * @param recovered whether this process has caught up
 * @param recoveryEpoch see {@link Recovery#getRecoveryEpoch}
 * @param members the ids and addresses of the group, as the replica is configured
 * @param logTail empty once the replica knows a start id of every peer
 * @param proven whether the replica has caught up, or its data is {@linkplain
 *     dev.pulsecache.replication.disk.DiskProof proven}
 * @param growing whether {@code members} includes some that the replica does not count yet
 */
record ReplicaStatus(
    int term,
    LogPosition lastEntry,
    boolean complete,
    boolean quarantined,
    boolean recovered,
    long recoveryEpoch,
    String members,
    IncarnationHandshake.State registration,
    Creation creation,
    LogTail logTail,
    PeerIndexes peerIndexes,
    boolean proven,
    boolean growing) {
  /** Whether the replica would create the group if no member had data. */
  enum Creation {
    REFUSED,
    /** Only if every member permits it. */
    PERMITTED,
    REQUESTED
  }

  void encode(ByteBuf output) {
    output.writeInt(term).writeInt(lastEntry.term()).writeLong(lastEntry.index());
    output.writeBoolean(complete).writeBoolean(quarantined).writeBoolean(recovered);
    output.writeLong(recoveryEpoch);
    for (String text :
        List.of(
            members,
            registration.phase().name(),
            registration.startIds().formatLines(),
            creation.name())) {
      FieldCodec.writeBytes(output, text.getBytes(UTF_8));
    }
    logTail.encode(output);
    peerIndexes.encode(output);
    // Replication version 4 neither sends nor reads these.
    output.writeBoolean(proven).writeBoolean(growing);
  }

  static ReplicaStatus decode(String senderId, ByteBuf input) {
    return new ReplicaStatus(
        input.readInt(),
        new LogPosition(input.readInt(), input.readLong()),
        input.readBoolean(),
        input.readBoolean(),
        input.readBoolean(),
        input.readLong(),
        readText(input),
        new IncarnationHandshake.State(
            senderId,
            IncarnationHandshake.Phase.valueOf(readText(input)),
            StartIds.parseLines(readText(input))),
        Creation.valueOf(readText(input)),
        LogTail.decode(input),
        PeerIndexes.decode(input),
        input.isReadable() && input.readBoolean(),
        input.isReadable() && input.readBoolean());
  }

  boolean isVerified() {
    return registration.phase() != IncarnationHandshake.Phase.UNVERIFIED;
  }

  /** Returns whether the replica is known to have every committed entry that it acknowledged. */
  boolean isWitness() {
    return recovered || proven;
  }

  private static String readText(ByteBuf input) {
    return new String(FieldCodec.readBytes(input), UTF_8);
  }
}
