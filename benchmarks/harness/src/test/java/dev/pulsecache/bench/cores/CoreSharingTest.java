package dev.pulsecache.bench.cores;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import dev.pulsecache.transport.EpollLoop;
import dev.pulsecache.transport.IoLoop;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CoreSharingTest {
  @AutoClose private final IoLoop loop = new EpollLoop("test-loop");
  @AutoClose private final IoLoop childLoop = new EpollLoop("test-child");
  private final BitSet allowedCores = ThreadAffinity.getAffinity(0);

  @TempDir Path directory;

  private static BitSet getAffinity(IoLoop loop) {
    return loop.submit(() -> ThreadAffinity.getAffinity(0)).join();
  }

  private CoreTable openTable() {
    return assertDoesNotThrow(() -> new CoreTable(directory.resolve("cores")));
  }

  private void updateOnSaturatedHost(CoreSharing sharing) {
    int nowS = (int) TimeUnit.NANOSECONDS.toSeconds(System.nanoTime());
    allowedCores.stream().forEach(_ -> openTable().publishLoad(allowedCores, 1000, nowS + 2));
    sharing.updateAssignment();
  }

  @Test
  void pinsOnlyTheLoopAndOnlyUntilReleased() {
    var sharing = new CoreSharing(openTable());
    loop.runUnlessStopped(
        () -> {
          updateOnSaturatedHost(sharing);
          assertThat(getAffinity(childLoop).cardinality()).as("inherited cores").isOne();
          updateOnSaturatedHost(sharing);
        });

    assertThat(getAffinity(loop).cardinality()).isOne();
    assertThat(getAffinity(childLoop)).isEqualTo(allowedCores);

    loop.runUnlessStopped(sharing::handleThreadChange);
    assertThat(getAffinity(loop)).isEqualTo(allowedCores);
  }
}
