package dev.pulsecache.simulator;

import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.FrameSink;
import dev.pulsecache.protocol.manager.ExitRegistry;
import dev.pulsecache.protocol.manager.WitnessConnector;
import dev.pulsecache.simulator.Coverage.Path;
import dev.pulsecache.simulator.environment.SimulatedProcess;
import dev.pulsecache.simulator.environment.SimulatedSocket;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** R24: the exit records of the service instances, which all share one host. */
final class SimulatedWitnesses {
  private final class ExitRecord implements ExitRegistry {
    final int processId = records.size();
    final LongArrayList linkIds = new LongArrayList();
    final SimulatedProcess process;

    ExitRecord(SimulatedProcess process) {
      this.process = process;
    }

    @Override
    public long getProcessId() {
      return processId;
    }

    @Override
    public void addCallerLink(long linkId) {
      linkIds.add(linkId);
    }

    @Override
    public void removeCallerLink(long linkId) {
      linkIds.rem(linkId);
    }

    @Override
    public long @Nullable [] findCallerLinksIfExited(long id) {
      ExitRecord other = records.get(Math.toIntExact(id));
      cluster.coverage.incrementIf(other.process.isAlive(), Path.EXIT_QUERY_ABOUT_LIVE_PROCESS);
      return other.process.isAlive() ? null : other.linkIds.toLongArray();
    }
  }

  private final Cluster cluster;
  private final List<ExitRecord> records = new ArrayList<>();

  SimulatedWitnesses(Cluster cluster) {
    this.cluster = cluster;
  }

  /** The witness is the first instance of a random service, which the frame's port names. */
  void addInstance(ServiceInstance instance) {
    if (cluster.scenario.hasWitnesses()) {
      var record = new ExitRecord(instance.process);
      records.add(record);
      int serviceIndex = cluster.random.nextInt(cluster.graph.getServiceCount());
      var announcement = new Frame.Witness(record.processId, "", "", serviceIndex);
      instance.manager.getExitTracker().joinRegistry(record, () -> announcement);
      instance.manager.getExitTracker().startQueries(createConnector(instance.loop));
    }
  }

  WitnessConnector createConnector(ManagerLoop asker) {
    return (witness, listener) -> connect(asker, witness, listener);
  }

  private FrameSink connect(ManagerLoop asker, Frame.Witness witness, Consumer<Frame> listener) {
    ServiceInstance server = cluster.services.get(witness.port()).getFirst();
    SimulatedSocket socket =
        cluster.network.connect(asker.process, server.process, server::acceptConnection);
    socket.setListeners(
        frame -> {
          cluster.coverage.incrementIf(
              frame.equals(new Frame.ExitNotice(/* isReleased= */ true)), Path.RELEASE_BY_WITNESS);
          asker.execute(() -> listener.accept(frame));
        },
        () -> {});
    return socket;
  }
}
