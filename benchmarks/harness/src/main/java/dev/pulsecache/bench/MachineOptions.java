package dev.pulsecache.bench;

import dev.pulsecache.bench.cluster.CpuLayout;
import dev.pulsecache.bench.cluster.ServerBuild;
import dev.pulsecache.bench.cluster.WorkloadDeployment;
import dev.pulsecache.bench.load.Balancing;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of a command that runs servers and a load generator on this machine. */
final class MachineOptions {
  @Option(
      names = "--server-cores",
      paramLabel = "N",
      description = "Cores for the servers; the generator gets the rest. Default: three quarters.")
  @Nullable Integer serverCoreCount;

  BenchRun.Setup createSetup(
      WorkloadDeployment deployment, @Nullable ServerBuild serverBuild, Balancing balancing)
      throws IOException {
    CpuLayout cpus = CpuLayout.create(serverCoreCount);
    cpus.checkZones(deployment.getZones());
    return new BenchRun.Setup(deployment, serverBuild, cpus, balancing, System.err::println);
  }
}
