package dev.pulsecache.simulator;

import dev.pulsecache.simulator.environment.Scheduler;
import dev.pulsecache.simulator.environment.SeededRandom;
import dev.pulsecache.simulator.model.Call;
import dev.pulsecache.simulator.model.CallGraph;
import dev.pulsecache.simulator.model.GraphGenerator;
import dev.pulsecache.simulator.model.ServiceCall;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Derives a call graph, a {@link Profile}, traffic and faults from one seed and runs them under the
 * {@link FreshnessInvariant}, followed by the {@link RecoveryCheck}.
 */
final class Simulation {
  private static final long FAULT_PERIOD_NS = 7 * Scheduler.SECOND_NS;

  private Simulation() {}

  /** Returns the paths that the run reached, or throws {@link InvariantViolation}. */
  static Coverage runSeed(long seed, @Nullable Consumer<String> traceOutput) {
    var random = new SeededRandom(seed);
    var scheduler = new Scheduler(traceOutput);
    CallGraph graph = GraphGenerator.generateGraph(random);
    Profile profile = Profile.generateProfile(random);
    scheduler.writeTrace(profile::toString);
    for (ServiceCall call : graph.getServiceCalls()) {
      scheduler.writeTrace(
          () ->
              call.key()
                  + " "
                  + call.traits()
                  + " calls "
                  + call.getPossibleInputs().stream().map(Call::key).toList());
    }

    var cluster = new Cluster(scheduler, random, graph, profile);
    new TrafficGenerator(cluster).scheduleTraffic(FAULT_PERIOD_NS);
    new FaultInjector(cluster, FAULT_PERIOD_NS).scheduleFaults();
    scheduler.runFor(FAULT_PERIOD_NS);
    new RecoveryCheck(cluster).run();
    return cluster.coverage;
  }
}
