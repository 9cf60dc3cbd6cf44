package dev.pulsecache.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class WorkloadEditorTest {
  @Test
  void drawsIndexesOverTheOriginalKeysOfMergedParametersOnly() {
    assertThat(
            WorkloadEditor.mergeZipfIndexes(
                "[zipf_index(hash(zipf_index(a, ITEMS), 2), ITEMS), zipf_index(b, SHOPS)]",
                Map.of("ITEMS", 500L)))
        .isEqualTo(
            "[(zipf_index(hash((zipf_index(a, 500) * ITEMS // 500), 2), 500) * ITEMS // 500), zipf_index(b, SHOPS)]");
  }
}
