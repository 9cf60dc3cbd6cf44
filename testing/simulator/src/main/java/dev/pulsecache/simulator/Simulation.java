package dev.pulsecache.simulator;

import dev.pulsecache.simulator.environment.Scheduler;
import dev.pulsecache.simulator.environment.SeededRandom;
import dev.pulsecache.simulator.model.CallGraph;
import dev.pulsecache.simulator.model.CallNode;
import dev.pulsecache.simulator.model.GraphGenerator;
import dev.pulsecache.simulator.model.ServiceCall;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Derives a call graph, a {@link Profile}, traffic and faults from one seed and runs them under the
 * {@link FreshnessInvariant}, followed by the {@link RecoveryCheck}.
 */
final class Simulation {
  private Simulation() {}

  /** Returns the paths that the run reached, or throws {@link InvariantViolation}. */
  static Coverage runSeed(Scenario scenario, long seed, @Nullable Consumer<String> traceOutput) {
    var random = new SeededRandom(seed);
    var scheduler = new Scheduler(traceOutput);
    CallGraph graph = GraphGenerator.generateGraph(random);
    Profile profile = Profile.generateProfile(scenario, random);
    scheduler.writeTrace(profile::toString);
    for (ServiceCall call : graph.getServiceCalls()) {
      scheduler.writeTrace(
          () ->
              call.key()
                  + " "
                  + call.traits()
                  + " calls "
                  + call.getPossibleInputs().stream().map(CallNode::key).toList());
    }

    var cluster = new Cluster(scenario, scheduler, random, graph, profile);
    var traffic = new TrafficGenerator(cluster);
    traffic.scheduleTraffic(scenario.faultPeriodNs);
    new RandomFaultInjector(cluster, scenario.faultPeriodNs).scheduleFaults();
    if (scenario.hasOutages) {
      new OutageInjector(cluster).scheduleOutages(traffic, scenario.faultPeriodNs);
    }
    scheduler.runFor(scenario.faultPeriodNs);
    new RecoveryCheck(cluster).run();
    return cluster.coverage;
  }
}
