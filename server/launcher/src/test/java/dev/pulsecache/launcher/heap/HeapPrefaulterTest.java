package dev.pulsecache.launcher.heap;

import static dev.pulsecache.launcher.heap.HeapPrefaulter.PAGE_BYTES;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class HeapPrefaulterTest {
  @Test
  void prefaultsOnlyItsRangeAndKeepsContent(@TempDir Path directory) throws IOException {
    try (var arena = Arena.ofConfined();
        var file = FileChannel.open(directory.resolve("pages"), CREATE, READ, WRITE)) {
      MemorySegment mapping = file.map(FileChannel.MapMode.PRIVATE, 0, 8 * PAGE_BYTES, arena);
      MemorySegment range =
          mapping.asSlice(Math.floorMod(-mapping.address(), PAGE_BYTES), 5 * PAGE_BYTES);
      range.set(JAVA_BYTE, 0, (byte) 7);
      var prefaulter = new HeapPrefaulter(range.address(), range.address() + range.byteSize());

      prefaulter.prefaultFirstBytes(PAGE_BYTES);
      assertThat(getPrivateBytes(mapping)).isEqualTo(PAGE_BYTES);
      prefaulter.prefaultLastBytes(2 * PAGE_BYTES);
      assertThat(getPrivateBytes(mapping)).isEqualTo(3 * PAGE_BYTES);
      prefaulter.prefaultFirstBytes(100 * PAGE_BYTES);
      assertThat(getPrivateBytes(mapping)).isEqualTo(range.byteSize());
      assertThat(range.get(JAVA_BYTE, 0)).isEqualTo((byte) 7);
    }
  }

  private static long getPrivateBytes(MemorySegment mapping) throws IOException {
    String line =
        Files.readAllLines(Path.of("/proc/self/smaps")).stream()
            .dropWhile(text -> !text.startsWith(Long.toHexString(mapping.address()) + "-"))
            .filter(text -> text.startsWith("Anonymous:"))
            .findFirst()
            .orElseThrow();
    return Long.parseLong(line.replaceAll("\\D", "")) << 10;
  }
}
