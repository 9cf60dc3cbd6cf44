package dev.pulsecache.simulator.scale;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.workload.Overrides;
import dev.pulsecache.workload.Workload;
import dev.pulsecache.workload.WorkloadFile;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class ScaleEstimateTest {
  @Test
  void leaseRoundsKeepEveryEntryServableWithThreeFramesPerLinkAndSecond() {
    Workload workload = readWorkload(0.01);

    try (var deployment = new Deployment(workload, 1, 8)) {
      var estimate = ScaleEstimate.compute(deployment, 4, workload, readWorkload(0.0001), 30_000);

      assertThat(estimate.leases().lapsedEntryCount()).isZero();
      assertThat((double) estimate.leases().controlFramesPerSecond() / estimate.linkCount())
          .isBetween(2.5, 3.5);
      assertThat(estimate.callsSaved()).isBetween(0.7, 0.97);
    }
  }

  private static Workload readWorkload(double scale) {
    return WorkloadFile.read(
            List.of(Path.of("../../benchmarks/workloads/pullwick-peak.yaml")),
            Overrides.ofScale(scale))
        .workload();
  }
}
