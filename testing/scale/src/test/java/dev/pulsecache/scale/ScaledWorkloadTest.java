package dev.pulsecache.scale;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class ScaledWorkloadTest {
  @Test
  void drawsIndexesOverTheOriginalKeysOfMergedParametersOnly() {
    assertThat(
            ScaledWorkload.mergeZipfIndexes(
                "[zipf_index(hash(zipf_index(a, ITEMS), 2), ITEMS), zipf_index(b, SHOPS)]",
                Map.of("ITEMS", 500L)))
        .isEqualTo(
            "[(zipf_index(hash((zipf_index(a, 500) * ITEMS // 500), 2), 500) * ITEMS // 500), zipf_index(b, SHOPS)]");
  }
}
