package dev.pulsecache.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.api.Key;
import dev.pulsecache.api.Scan;
import dev.pulsecache.api.WriteContext;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Uses a JVM with 256 MiB of heap, in which one handler run may receive 32 MiB. */
@Timeout(180)
final class PagedMemoryTest {
  private static final int ROW_BYTES = 1_000_000;
  private static final int PAGE_COUNT = 24;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void handlerReadsPagesThatTogetherTakeMostOfItsLimit(boolean isPaged, @TempDir Path directory)
      throws Exception {
    assertThat(runInSmallHeap(PagedMemoryTest.class, directory, isPaged))
        .contains("read " + PAGE_COUNT * ROW_BYTES + " bytes");
  }

  /**
   * Returns the output of {@code mainClass}, whose arguments are {@code directory} and {@code
   * option}.
   */
  static String runInSmallHeap(Class<?> mainClass, Path directory, Object option) throws Exception {
    List<String> command = new ArrayList<>();
    command.add(ProcessHandle.current().info().command().orElseThrow());
    command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
    command.addAll(List.of("-Xmx256m", "-cp", System.getProperty("java.class.path")));
    command.addAll(List.of(mainClass.getName(), directory.toString(), option.toString()));
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    return new String(process.getInputStream().readAllBytes(), UTF_8);
  }

  public static void main(String[] arguments) {
    try (var cluster = TestApplication.startCluster(Path.of(arguments[0]), 1, Map.of())) {
      int byteCount =
          cluster.evaluate(
              TestApplication.WRITER,
              context -> readPages(context, Boolean.parseBoolean(arguments[1])));
      System.out.println("read " + byteCount + " bytes");
    }
  }

  private static int readPages(WriteContext context, boolean isPaged) {
    Key<byte[]> key = TestApplication.BLOBS.getKey("paged");
    context.getStore().put(key, new byte[ROW_BYTES]);
    int byteCount = 0;
    for (int page = 0; page < PAGE_COUNT; page++) {
      var rows =
          isPaged
              ? context.getStore().scanPage(Scan.of(key, 1)).rows()
              : context.getStore().scan(key);
      byteCount += rows.getFirst().value().length;
    }
    return byteCount;
  }
}
