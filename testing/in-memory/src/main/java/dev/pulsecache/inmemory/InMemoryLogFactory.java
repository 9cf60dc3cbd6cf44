package dev.pulsecache.inmemory;

import dev.pulsecache.replication.ReplicaSettings;
import dev.pulsecache.replication.ReplicatedLog;
import dev.pulsecache.replication.StateMachine;
import dev.pulsecache.transport.ChannelFactory;
import dev.pulsecache.transport.IoLoop;
import java.util.HashMap;
import java.util.Map;

/** Opens {@link InMemoryLog}s on the loops of {@link InMemoryProcess}es. Driver only. */
public final class InMemoryLogFactory implements ReplicatedLog.Factory {
  private final Map<String, Map<String, InMemoryLog>> replicasByGroupId = new HashMap<>();

  @Override
  public ReplicatedLog open(
      ReplicaSettings settings, IoLoop loop, ChannelFactory unused, StateMachine stateMachine) {
    var replicasById = replicasByGroupId.computeIfAbsent(settings.groupId(), _ -> new HashMap<>());
    var log = new InMemoryLog(settings, replicasById, ((SimulatedLoop) loop).process, stateMachine);
    replicasById.put(settings.localId(), log);
    return log;
  }

  /** Returns the number of terms, over all groups, that have had a leader. */
  public long countElections() {
    return replicasByGroupId.values().stream()
        .flatMap(replicasById -> replicasById.values().stream())
        .mapToLong(InMemoryLog::getWonElectionCount)
        .sum();
  }
}
