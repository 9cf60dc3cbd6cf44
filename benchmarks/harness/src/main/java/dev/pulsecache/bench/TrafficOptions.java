package dev.pulsecache.bench;

import dev.pulsecache.bench.cluster.WorkloadDeployment;
import dev.pulsecache.bench.load.Balancing;
import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.workload.Workload;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The workload files and options of a command that offers a workload's traffic. */
public final class TrafficOptions {
  @Parameters(
      arity = "1..*",
      paramLabel = "FILE",
      description = "Workload files. A later file's top-level fields replace an earlier file's.")
  List<Path> workloadFiles = new ArrayList<>();

  @Mixin WorkloadOptions workloadOptions = new WorkloadOptions();

  @Option(
      names = "--rate-factor",
      paramLabel = "X",
      description = "Multiplies the rates of scaled streams.")
  double rateFactor = 1;

  @Option(
      names = "--duration",
      paramLabel = "S",
      description = "Length of the run in seconds, including the warm-up.")
  @Nullable Integer durationS;

  @Option(
      names = "--warmup",
      paramLabel = "S",
      description = "Length of the unscored start in seconds.")
  @Nullable Integer warmupS;

  @Option(
      names = "--balancer",
      paramLabel = "POLICY",
      description =
          "random (the default without zones); least-requests: the less busy of two random gateways; affinity: by consistent hash of each request's first argument; or home-zone (the default with zones): by each request's tenant and user.")
  @Nullable Balancing balancing;

  public Balancing getBalancing(WorkloadDeployment deployment) {
    return Balancing.resolveOption(balancing, deployment.getZones());
  }

  public WorkloadDeployment createDeployment() {
    WorkloadOptions.checkRange("--rate-factor", rateFactor, 1e-9, 1e6);
    WorkloadOptions.checkRange("--duration", durationS, 1, Workload.MAX_DURATION_S);
    WorkloadDeployment deployment =
        workloadOptions.createDeployment(workloadFiles, rateFactor, durationS, warmupS);
    if (deployment.workloadFile().workload().streams().isEmpty()) {
      throw new InvalidInputException(
          workloadFiles.getFirst() + ": streams: expected at least one stream");
    }
    ZoneSettings.checkFaults(deployment.workloadFile().workload(), deployment.getZones());
    return deployment;
  }

  public double getRateFactor() {
    return rateFactor;
  }
}
