package dev.pulsecache.store.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.protocol.manager.ManagerStats;
import dev.pulsecache.runtime.NodeOptions;
import org.junit.jupiter.api.Test;

final class WriteWarmUpTest {
  @Test
  void revokesResultsAndReclaimsKeys() throws Exception {
    ManagerStats stats = WarmUpCluster.runScenario(NodeOptions.DEFAULT, WriteWarmUp::runTerms);

    assertThat(stats.revokedResultCount()).isPositive();
    assertThat(stats.migratedEntryCount()).isPositive();
  }
}
