package dev.pulsecache.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileExitRegistryTest {
  @TempDir Path directory;

  /** Adds the links from 1 to the second argument, removes link 1, and runs until it is killed. */
  public static void main(String[] arguments) throws IOException {
    var registry = new FileExitRegistry(Path.of(arguments[0]));
    LongStream.rangeClosed(1, Long.parseLong(arguments[1])).forEach(registry::addCallerLink);
    registry.removeCallerLink(1);
    // Each of the next two steps would release a lock of FileChannel.
    try (var files = Files.list(Path.of(arguments[0]))) {
      for (Path file : files.toList()) {
        var _ = Files.readAllBytes(file);
      }
    }
    var _ = registry.findCallerLinksIfExited(registry.getProcessId());
    System.out.println(registry.getProcessId());
    var _ = System.in.read();
  }

  @Test
  void reportsTheCallersOfAKilledProcessOnly() throws Exception {
    var witness = new FileExitRegistry(directory);
    Process process = startProcess(3);
    long processId;
    try {
      processId = Long.parseLong(process.inputReader().readLine());
      assertThat(witness.findCallerLinksIfExited(processId)).isNull();
      assertThat(witness.findCallerLinksIfExited(processId + 1)).isNull();
    } finally {
      process.destroyForcibly().waitFor();
    }

    assertThat(witness.findCallerLinksIfExited(processId)).containsExactly(2, 3);

    new FileExitRegistry(directory).close();
    assertThat(witness.findCallerLinksIfExited(processId)).as("after the clean-up").isNull();
    try (var files = Files.list(directory)) {
      assertThat(files).hasSize(1);
    }
  }

  @Test
  void reportsNothingIfALinkDidNotFit() throws Exception {
    var witness = new FileExitRegistry(directory);
    Process process = startProcess(FileExitRegistry.SLOT_COUNT + 1);
    long processId;
    try {
      processId = Long.parseLong(process.inputReader().readLine());
    } finally {
      process.destroyForcibly().waitFor();
    }

    assertThat(witness.findCallerLinksIfExited(processId)).isNull();
  }

  @Test
  void keepsTheRecordsOfProcessesThatStartTogether() throws Exception {
    Callable<FileExitRegistry> start = () -> new FileExitRegistry(directory);
    try (var executor = Executors.newFixedThreadPool(8)) {
      assertThat(executor.invokeAll(Collections.nCopies(100, start)))
          .extracting(Future::state)
          .containsOnly(Future.State.SUCCESS);
    }

    try (var files = Files.list(directory)) {
      assertThat(files).hasSize(100);
    }
  }

  private Process startProcess(int linkCount) throws IOException {
    return new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "--enable-native-access=ALL-UNNAMED",
            "--class-path",
            System.getProperty("java.class.path"),
            getClass().getName(),
            directory.toString(),
            String.valueOf(linkCount))
        .redirectError(ProcessBuilder.Redirect.INHERIT)
        .start();
  }
}
