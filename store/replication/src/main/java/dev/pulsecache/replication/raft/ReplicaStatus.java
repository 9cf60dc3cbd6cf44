package dev.pulsecache.replication.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pulsecache.replication.LogPosition;
import dev.pulsecache.replication.disk.PeerIndexes;
import dev.pulsecache.replication.disk.StartIds;
import dev.pulsecache.transport.FieldCodec;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.Objects;
import java.util.UUID;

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
 * @param acceptsLoss whether an operator has told the replica to accept a loss
 * @param committedIndex an index that the replica has recorded as committed outside its disk, or 0
 * @param original see {@link dev.pulsecache.replication.disk.DataDirectory#isOriginal}
 * @param lostStartNumber the start number of its sync record if its disk has an earlier one, or 0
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
    boolean growing,
    boolean acceptsLoss,
    long committedIndex,
    boolean original,
    long lostStartNumber) {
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
    // Nor does version 5 these.
    FieldCodec.writeBytes(output, Objects.toString(registration.joinedId(), "").getBytes(UTF_8));
    output.writeBoolean(acceptsLoss).writeLong(committedIndex);
    output.writeBoolean(original).writeLong(lostStartNumber);
  }

  static ReplicaStatus decode(String senderId, ByteBuf input) {
    int term = input.readInt();
    var lastEntry = new LogPosition(input.readInt(), input.readLong());
    boolean complete = input.readBoolean();
    boolean quarantined = input.readBoolean();
    boolean recovered = input.readBoolean();
    long recoveryEpoch = input.readLong();
    String members = readText(input);
    var phase = IncarnationHandshake.Phase.valueOf(readText(input));
    StartIds startIds = StartIds.parseLines(readText(input));
    Creation creation = Creation.valueOf(readText(input));
    LogTail logTail = LogTail.decode(input);
    PeerIndexes peerIndexes = PeerIndexes.decode(input);
    boolean proven = input.isReadable() && input.readBoolean();
    boolean growing = input.isReadable() && input.readBoolean();
    String joinedId = input.isReadable() ? readText(input) : "";
    return new ReplicaStatus(
        term,
        lastEntry,
        complete,
        quarantined,
        recovered,
        recoveryEpoch,
        members,
        new IncarnationHandshake.State(
            senderId, phase, startIds, joinedId.isEmpty() ? null : UUID.fromString(joinedId)),
        creation,
        logTail,
        peerIndexes,
        proven,
        growing,
        // A replica of an earlier version accepts a loss by marking its disk as complete.
        input.isReadable() ? input.readBoolean() : complete,
        input.isReadable() ? input.readLong() : 0,
        input.isReadable() && input.readBoolean(),
        input.isReadable() ? input.readLong() : 0);
  }

  String getMemberId() {
    return registration.memberId();
  }

  /** An empty log is part of every history. */
  boolean hasHistory() {
    return recovered || lastEntry.index() > 0;
  }

  /**
   * Returns whether the two disks cannot both be current in one group. The quorums of any two
   * starts have a member in common, so one of two current disks knows the other's last joined
   * start. A disk of another store, or one that has run in a copy of the group, fails that test or
   * knows a start that the other's disk never had.
   */
  boolean conflictsWith(ReplicaStatus other) {
    if (getMemberId().equals(other.getMemberId()) || !hasHistory() || !other.hasHistory()) {
      return false;
    }
    IncarnationHandshake.State peer = other.registration;
    return registration.knowsSuccessorOf(peer)
        || peer.knowsSuccessorOf(registration)
        || ((registration.mayHaveJoined() || peer.mayHaveJoined())
            && !registration.knowsJoinedStartOf(peer)
            && !peer.knowsJoinedStartOf(registration));
  }

  boolean conflictsWithAny(List<ReplicaStatus> others) {
    return others.stream().anyMatch(this::conflictsWith);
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
