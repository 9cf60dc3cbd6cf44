package dev.pulsecache.replication.raft;

import dev.pulsecache.replication.disk.DataDirectory;
import dev.pulsecache.replication.disk.StartIds;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Establishes that this process and its data are the latest ones of its replica id, and tracks
 * those of the peers. Confined to the event loop.
 *
 * <p>A process takes part in Raft only after a quorum of peers has stored its start id, and after
 * it has stored theirs. They pass it on to the other peers. Data that lacks the id which the peers
 * know is therefore an earlier copy, a replaced directory, or another group's, and a process with
 * an earlier id has been replaced. {@link DiskEvidence} decides that.
 */
final class IncarnationHandshake {
  /** The progress of one process. */
  enum Phase {
    /** Its data may not belong to the group. */
    UNVERIFIED,
    VERIFIED,
    /** It has stored a new start id, and sends it to the peers. */
    ANNOUNCED,
    /** A quorum has stored that id. */
    REGISTERED
  }

  /**
   * What a member reports about its registration.
   *
   * @param joinedId see {@link DataDirectory#getJoinedId}
   */
  record State(String memberId, Phase phase, StartIds startIds, @Nullable UUID joinedId) {
    /** Returns the id of the running process, or null if it has announced none. */
    @Nullable UUID getStartId() {
      return phase == Phase.ANNOUNCED || phase == Phase.REGISTERED
          ? startIds.localIds().getLast()
          : null;
    }

    @Nullable UUID findStartIdOf(State other) {
      return startIds.peerIds().get(other.memberId);
    }

    boolean knowsDataOf(State other) {
      UUID id = findStartIdOf(other);
      return id != null && other.startIds.localIds().contains(id);
    }

    /** Returns whether it knows the start in which {@code other} last joined, or a later one. */
    boolean knowsJoinedStartOf(State other) {
      UUID id = findStartIdOf(other);
      return id != null
          && knowsDataOf(other)
          && (other.joinedId == null || !isBefore(id, other.joinedId));
    }

    boolean knowsLastStartOf(State other) {
      List<UUID> ids = other.startIds.localIds();
      return !ids.isEmpty() && ids.getLast().equals(findStartIdOf(other));
    }

    /** Returns whether the data may have joined a group with start ids, which takes two peers. */
    boolean mayHaveJoined() {
      return startIds.peerIds().size() > 1;
    }

    boolean knowsSuccessorOf(State other) {
      UUID id = findStartIdOf(other);
      return id != null
          && other.startIds.localIds().stream().allMatch(otherId -> isBefore(otherId, id));
    }
  }

  private final String localId;
  private final DataDirectory directory;

  /** Whether the data has run elsewhere, so that its start ids are later but not this group's. */
  private final boolean isForked;

  /** By peer, the start id that was announced on the current connection. */
  private final Map<String, UUID> connectedIds = new HashMap<>();

  private final Set<UUID> excludedIds = new HashSet<>();
  private Phase phase = Phase.UNVERIFIED;

  IncarnationHandshake(String localId, DataDirectory directory, boolean isForked) {
    this.localId = localId;
    this.directory = directory;
    this.isForked = isForked;
  }

  Phase getPhase() {
    return phase;
  }

  State getState() {
    StartIds ids = directory.getStartIds();
    // The peer ids of a fork would supersede the current data of the peers.
    boolean omitsPeerIds = isForked && phase == Phase.UNVERIFIED;
    return new State(
        localId,
        phase,
        omitsPeerIds ? new StartIds(ids.localIds(), Map.of()) : ids,
        directory.getJoinedId());
  }

  /** Returns whether the connected process of {@code peerId} is its latest one. */
  boolean isCurrent(String peerId) {
    UUID id = connectedIds.get(peerId);
    return id != null && id.equals(directory.getStartIds().peerIds().get(peerId));
  }

  /** Returns whether a later process of {@code peerId} than {@code startId} is known. */
  boolean isReplaced(String peerId, UUID startId) {
    UUID latestId = directory.getStartIds().peerIds().get(peerId);
    return phase != Phase.UNVERIFIED && latestId != null && isBefore(startId, latestId);
  }

  /** Makes {@link #isCurrent} false until {@code peerId} announces its start id again. */
  void forgetProcess(String peerId) {
    connectedIds.remove(peerId);
  }

  /** Ignores the connected process of {@code peerId} from now on. */
  void excludeProcess(String peerId) {
    excludedIds.add(connectedIds.remove(peerId));
  }

  /**
   * Stores the start id that {@code peer} announces and those that it knows, unless later ones are
   * known. It stores none before the local one, so that a disk that has learned of starts elsewhere
   * has a last start that the original's peers do not know.
   *
   * @return the ids of the members whose stored start id has changed
   */
  List<String> recordPeer(State peer) throws IOException {
    UUID id = peer.getStartId();
    if (id == null || excludedIds.contains(id)) {
      return List.of();
    }
    connectedIds.put(peer.memberId, id);
    State local = getState();
    if (local.getStartId() == null
        || peer.knowsSuccessorOf(local)
        || isReplaced(peer.memberId, id)) {
      return List.of();
    }
    StartIds ids = directory.getStartIds();
    List<String> changedIds = new ArrayList<>();
    for (var reported : peer.startIds.withPeerId(peer.memberId, id).peerIds().entrySet()) {
      UUID storedId = ids.peerIds().get(reported.getKey());
      if (!reported.getKey().equals(localId)
          && (storedId == null || isBefore(storedId, reported.getValue()))) {
        ids = ids.withPeerId(reported.getKey(), reported.getValue());
        changedIds.add(reported.getKey());
      }
    }
    if (!changedIds.isEmpty()) {
      directory.writeStartIds(ids);
    }
    return changedIds;
  }

  void markVerified() {
    phase = Phase.VERIFIED;
  }

  /**
   * Returns the ids that this process must {@linkplain #announceStartIds announce}. Otherwise it
   * returns null, and records whether the quorum {@code peers} has stored its id.
   */
  @Nullable StartIds advancePhase(List<State> peers, boolean hasEveryPeer) {
    if (phase == Phase.REGISTERED) {
      return null;
    }
    State local = getState();
    UUID startId = local.getStartId();
    if (startId == null || peers.stream().anyMatch(peer -> peer.knowsSuccessorOf(local))) {
      return addStartId(
          peers.stream().map(peer -> peer.findStartIdOf(local)).filter(Objects::nonNull).toList(),
          hasEveryPeer);
    }
    if (peers.stream().allMatch(peer -> startId.equals(peer.findStartIdOf(local)))) {
      phase = Phase.REGISTERED;
    }
    return null;
  }

  void announceStartIds(StartIds newIds) throws IOException {
    directory.writeStartIds(newIds);
    phase = Phase.ANNOUNCED;
  }

  /** Returns the members whose process has announced no start id, or has been replaced. */
  List<String> listUnregisteredIds(List<State> peers) {
    List<State> members = Stream.concat(peers.stream(), Stream.of(getState())).toList();
    return members.stream()
        .filter(
            member ->
                member.getStartId() == null
                    || members.stream().anyMatch(other -> other.knowsSuccessorOf(member)))
        .map(State::memberId)
        .toList();
  }

  /** Keeps each id that a peer may know, so that it still recognizes the data after a crash. */
  private StartIds addStartId(List<UUID> knownIds, boolean hasEveryPeer) {
    StartIds stored = directory.getStartIds();
    long sequenceNumber =
        Stream.concat(knownIds.stream(), stored.localIds().stream())
            .mapToLong(id -> id.getMostSignificantBits() + 1)
            .reduce(System.currentTimeMillis(), Math::max);
    List<UUID> localIds = new ArrayList<>(stored.localIds());
    if (hasEveryPeer) {
      localIds.retainAll(knownIds);
    }
    localIds.add(new UUID(sequenceNumber, new SecureRandom().nextLong()));
    return new StartIds(localIds, stored.peerIds());
  }

  private static boolean isBefore(UUID first, UUID second) {
    return first.compareTo(second) < 0;
  }
}
