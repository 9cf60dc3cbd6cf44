package dev.pulsecache.simulator;

import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.LeaseSettings;
import dev.pulsecache.protocol.MemoryLimits;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.manager.CacheManager;
import dev.pulsecache.protocol.manager.CachedResponse;
import dev.pulsecache.protocol.manager.Outcome;
import dev.pulsecache.protocol.manager.Rerun;
import dev.pulsecache.simulator.Coverage.Path;
import dev.pulsecache.simulator.environment.SimulatedProcess;
import dev.pulsecache.simulator.environment.SimulatedSocket;
import dev.pulsecache.simulator.model.Body;
import dev.pulsecache.simulator.model.CallNode;
import dev.pulsecache.simulator.model.ServiceCall;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One run of a service instance: a production {@link CacheManager} with simulated handlers. */
final class ServiceInstance implements Server {
  final Cluster cluster;
  final int serviceIndex;
  final SimulatedProcess process;
  final CacheManager manager;
  final ManagerLoop loop;

  private final SimulatedCaller client;
  private final CheckedCoalescer outgoingReads;
  private final CheckedCoalescer incomingReads;
  private final List<SimulatedSocket> inboundSockets = new ArrayList<>();
  private long handlersStalledUntilNs;

  ServiceInstance(Cluster cluster, int serviceIndex) {
    this.cluster = cluster;
    this.serviceIndex = serviceIndex;
    this.process = cluster.createProcess("service" + serviceIndex);
    MemoryLimits limits = cluster.profile.generateMemoryLimits(cluster.random);
    LeaseSettings settings =
        cluster.profile.generateLeaseSettings(cluster.scenario, cluster.random);
    this.manager =
        new CacheManager(
            process.getClock(), settings, limits, cluster.random.nextLong(Long.MAX_VALUE));
    this.loop = new ManagerLoop(cluster, process, manager, limits);
    this.client = new SimulatedCaller(cluster, manager, loop);
    this.outgoingReads = new CheckedCoalescer(cluster, process, this::sendRead);
    this.incomingReads = new CheckedCoalescer(cluster, process, this::executeRead);
    cluster.witnesses.addInstance(this);
    String zoneName = cluster.selectZone();
    manager.setZoneSource(() -> zoneName);
    manager.setGuardThreshold(cluster.profile.guardThreshold());
    if (cluster.profile.prefersLapses()) {
      manager.setMinLapseEntryCount(1);
    } else if (cluster.profile.hasNarrowOutages()) {
      manager.setShardCount(32);
    }
    if (cluster.profile.prefersScans()) {
      manager.preferScans();
    }
    manager.setRerunExecutor(rerun -> scheduleHandlerStep(() -> executeRerun(rerun)));
    loop.startTicks(
        settings,
        () -> {
          client.tick();
          outgoingReads.tick();
          incomingReads.tick();
        });
  }

  @Override
  public SimulatedProcess getProcess() {
    return process;
  }

  @Override
  public void acceptConnection(SimulatedSocket socket) {
    inboundSockets.add(socket);
    loop.acceptLink(
        socket,
        (link, frame) -> {
          var request = (Frame.Request) frame;
          serveRead(
              cluster.graph.getCall(request.key()), outcome -> link.respond(request, outcome));
        });
  }

  /** Asks the callers to move to other instances, and drains after {@code migrationNs}. */
  void drain(long migrationNs, Runnable onDrained) {
    loop.schedule(0, () -> inboundSockets.forEach(socket -> socket.send(new Frame.GoAway())));
    loop.schedule(migrationNs, () -> manager.drain(onDrained));
  }

  /** Submits a read from an external client. {@code listener} is not called after a crash. */
  void submitRead(ServiceCall call, Consumer<Outcome> listener) {
    loop.schedule(0, () -> serveRead(call, listener));
  }

  private void executeRead(CallNode call, Consumer<Outcome> listener) {
    Runnable handler = () -> new SimulatedHandlerRun(this, (ServiceCall) call, listener).start();
    if (!manager.awaitRenewal(
        call.key(), createRenewalListener(call, Path.HIT_AFTER_RENEWAL, listener, handler))) {
      handler.run();
    }
  }

  private void sendRead(CallNode call, Consumer<Outcome> listener) {
    Runnable request = () -> client.sendRequest(call, listener);
    if (!manager.awaitEntry(
        call.key(), createRenewalListener(call, Path.ENTRY_HIT_AFTER_OUTAGE, listener, request))) {
      request.run();
    }
  }

  private Consumer<@Nullable CachedResponse> createRenewalListener(
      CallNode call, Path hitPath, Consumer<Outcome> listener, Runnable onMiss) {
    int startVersion = cluster.freshness.getVersion();
    return renewed -> {
      if (renewed == null) {
        onMiss.run();
      } else {
        cluster.coverage.increment(hitPath);
        cluster.freshness.checkAnswer(process, call, renewed, startVersion);
        listener.accept(renewed);
      }
    };
  }

  private void serveRead(CallNode call, Consumer<Outcome> listener) {
    readThrough(manager.findResult(call.key()), incomingReads, call, listener);
  }

  void callDependency(CallNode call, Consumer<Outcome> listener) {
    readThrough(manager.findEntry(call.key()), outgoingReads, call, listener);
  }

  private void readThrough(
      @Nullable CachedResponse hit,
      CheckedCoalescer misses,
      CallNode call,
      Consumer<Outcome> listener) {
    if (hit == null) {
      misses.submitRead(call, listener);
      return;
    }
    cluster.coverage.increment(misses.equals(incomingReads) ? Path.RESULT_HIT : Path.ENTRY_HIT);
    cluster.coverage.incrementIf(call.height() == 11, Path.HIT_AT_HEIGHT_11);
    cluster.freshness.checkAnswer(process, call, hit, cluster.freshness.getVersion());
    listener.accept(hit);
  }

  /** Keeps handlers from continuing after their calls, for {@code durationNs}. */
  void stallHandlers(long durationNs) {
    handlersStalledUntilNs = cluster.scheduler.getNowNs() + durationNs;
  }

  void scheduleHandlerStep(Runnable step) {
    long stallNs = Math.max(0, handlersStalledUntilNs - cluster.scheduler.getNowNs());
    loop.schedule(stallNs + cluster.nextDelayNs(cluster.profile.maxHandlerDelayNs()), step);
  }

  private void executeRerun(Rerun rerun) {
    var call = (ServiceCall) cluster.graph.getCall(rerun.getKey());
    cluster.coverage.increment(Path.RERUN);
    cluster.coverage.incrementIf(call.height() > 1, Path.RERUN_ABOVE_HEIGHT_1);
    long sum = sumAnswers(rerun, call.inputs());
    sum += sumAnswers(rerun, call.getConditionalInputs(sum));
    if (call.traits().contains(ServiceCall.Trait.EXPIRES)) {
      rerun.fail();
    }
    // This is ignored after a failure.
    rerun.complete(Status.OK, new Body(call.getOutput(sum), Body.NO_EXPIRY).encode(call));
  }

  private static long sumAnswers(Rerun rerun, List<CallNode> inputs) {
    long sum = 0;
    for (CallNode input : inputs) {
      Outcome answer = rerun.findAnswer(input.key());
      if (answer == null || !answer.status().isCacheable()) {
        rerun.fail();
      } else {
        sum += Body.decode(answer.body()).value();
      }
    }
    return sum;
  }
}
