package dev.pulsecache.inmemory;

import dev.pulsecache.replication.ReplicaSettings;
import dev.pulsecache.replication.ReplicatedLog;
import dev.pulsecache.replication.StateMachine;
import dev.pulsecache.transport.ChannelFactory;
import dev.pulsecache.transport.IoLoop;
import java.util.HashMap;
import java.util.Map;

/**
 * Opens replicated logs on the loops of {@link SimulatedProcess}es. They have the contract and the
 * timing of Raft, but not its algorithm: each group has one list of committed entries, which
 * survives every crash, and the simulation's driver elects its leaders. Driver only.
 */
public final class InMemoryLogFactory implements ReplicatedLog.Factory {
  private final Map<String, LogGroup> groupsById = new HashMap<>();

  @Override
  public ReplicatedLog open(
      ReplicaSettings settings, IoLoop loop, ChannelFactory unused, StateMachine stateMachine) {
    SimulatedProcess process = ((SimulatedLoop) loop).process;
    LogGroup group =
        groupsById.computeIfAbsent(
            settings.groupId(), _ -> new LogGroup(process.simulation, settings));
    var log = new InMemoryLog(group, settings.localId(), process, stateMachine);
    group.addReplica(log);
    return log;
  }
}
