package dev.pulsecache.bench.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CollectorLogTest {
  @TempDir Path directory;

  @Test
  void readsEachPauseAndStallOnce() throws IOException {
    var log = new CollectorLog(directory);
    assertThat(log.readMaxPauseNs(7)).isEmpty();

    Path file =
        Files.writeString(
            directory.resolve("7.log"),
            """
            [1.0s] GC(0) Pause Young (Normal) (G1 Evacuation Pause) 48M->9M(256M) 12.500ms
            [1.1s] GC(1) Concurrent Mark Cycle 300.000ms
            [1.2s] Allocation Stall (main) 4\
            """);
    assertThat(log.readMaxPauseNs(7)).hasValue(12_500_000);

    Files.writeString(file, ".250ms\n", StandardOpenOption.APPEND);
    assertThat(log.readMaxPauseNs(7)).hasValue(4_250_000);
    assertThat(log.readMaxPauseNs(7)).hasValue(0);
  }
}
