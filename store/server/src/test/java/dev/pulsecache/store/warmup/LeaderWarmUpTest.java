package dev.pulsecache.store.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.runtime.NodeOptions;
import org.junit.jupiter.api.Test;

final class LeaderWarmUpTest {
  @Test
  void reclaimsItsKeysInSeveralTerms() throws Exception {
    assertThat(
            WarmUpCluster.runScenario(
                    NodeOptions.DEFAULT, cluster -> LeaderWarmUp.runTerms(cluster, 4))
                .migratedEntryCount())
        .isGreaterThan(LeaderWarmUp.ROW_COUNT);
  }
}
