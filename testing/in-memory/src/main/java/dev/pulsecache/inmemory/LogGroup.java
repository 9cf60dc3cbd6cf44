package dev.pulsecache.inmemory;

import dev.pulsecache.replication.Member;
import dev.pulsecache.replication.ReplicaSettings;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The committed entries and the elections of one shard. Only the leader appends, and everything
 * else changes between windows, so replicas that run in parallel see the same state in every run.
 */
final class LogGroup {
  static final long POLL_INTERVAL_NS = 10_000_000;

  /** Followers notice a dead leader by its closed connections, and need not wait for a timeout. */
  private static final long CRASH_ELECTION_NS = 100_000_000;

  @SuppressWarnings("ArrayRecordComponent") // The proposed bytes are never modified.
  record Entry(long term, byte[] data) {}

  final List<Entry> entries = Collections.synchronizedList(new ArrayList<>());

  private final Simulation simulation;
  private final ReplicaSettings settings;
  private final Map<String, InMemoryLog> replicasById = new HashMap<>();
  private @Nullable InMemoryLog leader;
  private @Nullable String successorId;
  private long term;
  private long lastQuorumNs;

  LogGroup(Simulation simulation, ReplicaSettings settings) {
    this.simulation = simulation;
    this.settings = settings;
    simulation.repeatAction(this::pollGroup, POLL_INTERVAL_NS);
  }

  void addReplica(InMemoryLog replica) {
    replicasById.put(replica.id, replica);
  }

  @Nullable String getLeaderId() {
    return leader == null ? null : leader.id;
  }

  /** Returns whether {@code replica}, which leads in {@code leaderTerm}, can commit now. */
  boolean canCommit(InMemoryLog replica, long leaderTerm) {
    return leaderTerm == term && replica.equals(leader) && hasQuorum(replica);
  }

  /** Returns the other running replicas with which {@code replica} can exchange messages. */
  Stream<InMemoryLog> streamConnectedPeers(InMemoryLog replica) {
    return streamReplicas()
        .filter(
            peer ->
                !peer.equals(replica)
                    && peer.isRunning()
                    && peer.process.canReach(replica.process)
                    && replica.process.canReach(peer.process));
  }

  private Stream<InMemoryLog> streamReplicas() {
    return settings.members().stream()
        .map(Member::id)
        .map(replicasById::get)
        .filter(Objects::nonNull);
  }

  private boolean hasQuorum(InMemoryLog replica) {
    return replica.isRunning()
        && streamConnectedPeers(replica).count() >= settings.members().size() / 2;
  }

  private void pollGroup() {
    InMemoryLog current = leader;
    if (current == null) {
      electLeader();
    } else if (current.resignedTerm == term) {
      successorId = current.successorId;
      leader = null;
      electLeader();
    } else if (hasQuorum(current)) {
      lastQuorumNs = simulation.getTimeNs();
      int entryCount = entries.size();
      streamConnectedPeers(current).forEach(follower -> follower.follow(entryCount));
    } else if (simulation.getTimeNs() - lastQuorumNs
        >= (current.process.isStopped() ? CRASH_ELECTION_NS : settings.leaderTimeout().toNanos())) {
      long endedTerm = term;
      current.process.loop.execute(() -> current.endTerm(endedTerm));
      leader = null;
      electLeader();
    }
  }

  private void electLeader() {
    List<InMemoryLog> candidates = streamReplicas().filter(this::hasQuorum).toList();
    if (!candidates.isEmpty()) {
      InMemoryLog elected =
          candidates.stream()
              .filter(replica -> replica.id.equals(successorId))
              .findAny()
              .orElse(candidates.getFirst());
      leader = elected;
      successorId = null;
      lastQuorumNs = simulation.getTimeNs();
      elected.lead(++term, entries.size());
    }
  }
}
