package dev.pulsecache.simulator.scale;

import dev.pulsecache.workload.Overrides;
import dev.pulsecache.workload.Workload;
import dev.pulsecache.workload.WorkloadFile;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code bin/simulate scale}. */
@Command(
    name = "scale",
    description = "Prints links, control frames and hit rate for each routing subset size.",
    mixinStandardHelpOptions = true,
    showDefaultValues = true)
public final class ScaleCommand implements Runnable {
  @Parameters(paramLabel = "FILE", arity = "1..*", description = "Workload files, used at scale 1.")
  List<Path> workloadFiles = new ArrayList<>();

  @Option(names = "--subset-sizes", split = ",", description = "Values of routing.subset_size.")
  int[] subsetSizes = {8, 32, 128};

  @Option(names = "--instance-factor", description = "Multiplies the instances of every service.")
  int instanceFactor = 1;

  @Option(names = "--shards", description = "The number of store shards.")
  int shardCount = 16;

  @Option(names = "--sample-scale", description = "The scale of the data in the cached replay.")
  double sampleScale = 0.01;

  @Option(names = "--requests", description = "The number of requests in the cached replay.")
  long requestCount = 1_500_000;

  @Override
  public void run() {
    Workload workload = WorkloadFile.read(workloadFiles, Overrides.ofScale(1)).workload();
    Workload sample = WorkloadFile.read(workloadFiles, Overrides.ofScale(sampleScale)).workload();
    System.out.println(
        "instances subset     links control_frames/s lapsed_entries calls_saved"
            + " handler_runs handler_cpu_us remote_calls");
    for (int subsetSize : subsetSizes) {
      try (var deployment = new Deployment(workload, instanceFactor, subsetSize)) {
        var estimate =
            ScaleEstimate.compute(deployment, shardCount, workload, sample, requestCount);
        System.out.printf(
            "%9d %6d %9d %16d %14d %10.1f%% %12.2f %14.0f %12.2f%n",
            deployment.getInstanceCount(),
            subsetSize,
            estimate.linkCount(),
            estimate.leases().controlFramesPerSecond(),
            estimate.leases().lapsedEntryCount(),
            100 * estimate.callsSaved(),
            estimate.handlerRuns(),
            estimate.handlerCpuUs(),
            estimate.remoteCalls());
      }
    }
  }
}
