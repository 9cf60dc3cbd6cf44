package dev.pulsecache.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.protocol.ManagerStats;
import dev.pulsecache.runtime.NodeOptions;
import org.junit.jupiter.api.Test;

final class WriteWarmUpTest {
  @Test
  void revokesDependentsOfHotRowAndKeepsUnchangedResults() throws Exception {
    ManagerStats stats =
        WarmUpCluster.runScenario(
            NodeOptions.DEFAULT, cluster -> WriteWarmUp.runRounds(cluster, 2));

    assertThat(stats.revokedResultCount()).isGreaterThan(WriteWarmUp.PAGE_COUNT / 2);
    assertThat(stats.unchangedResultCount()).isPositive();
  }
}
