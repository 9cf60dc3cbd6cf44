package dev.pulsecache.simulator;

import dev.pulsecache.protocol.LeaseSettings;
import dev.pulsecache.protocol.origin.OriginState;
import dev.pulsecache.simulator.environment.SimulatedProcess;
import dev.pulsecache.simulator.environment.SimulatedSocket;
import dev.pulsecache.simulator.model.Snapshot;
import org.jspecify.annotations.Nullable;

/** One run of a store replica. It accepts connections only while it believes that it leads. */
final class StoreReplica implements Server {
  final SimulatedProcess process;
  final LeaseSettings settings;
  final SimulatedShard shard;
  @Nullable SimulatedLeaderTerm leadership;

  private final Cluster cluster;
  private int observedTerm;

  StoreReplica(Cluster cluster, SimulatedShard shard, String role) {
    this.cluster = cluster;
    this.shard = shard;
    this.process = cluster.createProcess(role);
    this.settings = cluster.profile.generateLeaseSettings(cluster.scenario, cluster.random);
  }

  @Override
  public SimulatedProcess getProcess() {
    return process;
  }

  @Override
  public void acceptConnection(SimulatedSocket socket) {
    if (leadership == null) {
      socket.close("not the leader");
    } else {
      leadership.acceptConnection(socket);
    }
  }

  void observeTerm(int term) {
    if (term > observedTerm) {
      observedTerm = term;
      if (leadership != null) {
        leadership.close();
        leadership = null;
      }
    }
  }

  void startLeading(int term, Snapshot state, OriginState originState) {
    observeTerm(term);
    if (term == observedTerm) {
      leadership = new SimulatedLeaderTerm(cluster, this, term, state, originState);
    }
  }
}
