package dev.pulsecache.bench.cores;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.bench.cores.CoreTable.Assignment;
import java.io.IOException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CoreTableTest {
  private static final BitSet CORES_1_AND_3 = BitSet.valueOf(new long[] {0b1010});

  @TempDir Path directory;

  private CoreTable openTable() throws IOException {
    return new CoreTable(directory.resolve("cores"));
  }

  @Test
  void balancesAllowedCoresAfterLoadsChange() throws IOException {
    List<CoreTable> loops = List.of(openTable(), openTable(), openTable(), openTable());
    loops.forEach(loop -> loop.publishLoad(CORES_1_AND_3, 300, 10));

    int[] loads = {600, 200, 200, 200};
    var loadsByCore = new int[4];
    for (int index = 0; index < loads.length; index++) {
      loops.get(index).publishLoad(CORES_1_AND_3, loads[index], 11);
    }
    for (int index = 0; index < loads.length; index++) {
      loadsByCore[loops.get(index).publishLoad(CORES_1_AND_3, loads[index], 11).core()] +=
          loads[index];
    }

    assertThat(loadsByCore).containsExactly(0, 600, 0, 600);
  }

  @Test
  void pinsAndBatchesByHostLoadWithHysteresis() throws IOException {
    CoreTable loop = openTable();
    assertThat(loop.publishLoad(CORES_1_AND_3, 400, 10)).isEqualTo(Assignment.NONE);

    openTable().publishLoad(CORES_1_AND_3, 800, 10);
    assertThat(loop.publishLoad(CORES_1_AND_3, 400, 10)).isEqualTo(new Assignment(1, false));
    assertThat(loop.publishLoad(CORES_1_AND_3, 500, 10)).isEqualTo(new Assignment(1, true));
    assertThat(loop.publishLoad(CORES_1_AND_3, 400, 10)).isEqualTo(new Assignment(1, true));
  }

  @Test
  void ignoresLoopThatStoppedPublishing() throws IOException {
    CoreTable loop = openTable();
    openTable().publishLoad(CORES_1_AND_3, 1000, 10);

    assertThat(loop.publishLoad(CORES_1_AND_3, 100, 11).isPinned()).isTrue();
    assertThat(loop.publishLoad(CORES_1_AND_3, 100, 13)).isEqualTo(Assignment.NONE);
  }
}
