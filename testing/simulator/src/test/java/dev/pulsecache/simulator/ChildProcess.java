package dev.pulsecache.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;

final class ChildProcess {
  private ChildProcess() {}

  /** Runs {@code command}, asserts that it succeeds, and returns its output. */
  static String runCommand(Path directory, String... command)
      throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(command).directory(directory.toFile()).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as("exit status of %s:%n%s", command[0], output).isZero();
    return output;
  }
}
