package dev.pulsecache.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.workload.Overrides;
import dev.pulsecache.workload.Workload;
import dev.pulsecache.workload.WorkloadFile;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class BenchKnownIssuesTest {
  @Test
  @ExpectedToFail(
      value = "The documented pulse compare-faults does not fit a machine with 32 GiB",
      withExceptions = AssertionError.class)
  void cacheBudgetsOfTheFaultComparisonFit32Gib() {
    List<Path> files =
        List.of(
            Path.of("../workloads/pullwick-peak.yaml"),
            Path.of("../workloads/failover-at-peak.yaml"));
    Workload workload = WorkloadFile.read(files, Overrides.NONE).workload();
    long instanceCount =
        workload.services().stream().mapToLong(Workload.Service::instanceCount).sum();

    assertThat(instanceCount * (workload.resultLimitBytes() + workload.dependencyLimitBytes()))
        .isLessThan(32L << 30);
  }
}
