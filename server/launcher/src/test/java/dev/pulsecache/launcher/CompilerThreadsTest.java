package dev.pulsecache.launcher;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class CompilerThreadsTest {
  /** In /proc/PID/stat, counted from the first field after the thread's name. */
  private static final int NICE_FIELD_INDEX = 16;

  /** The change cannot be undone, so it is made in a child JVM. */
  @Test
  void lowersThePriorityOfOnlyTheCompilerThreads() throws Exception {
    Process child =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:CICompilerCount=2",
                "--enable-native-access=ALL-UNNAMED",
                "--class-path",
                System.getProperty("java.class.path"),
                getClass().getName())
            .redirectErrorStream(true)
            .start();
    String output = new String(child.getInputStream().readAllBytes(), UTF_8);

    assertThat(child.waitFor()).as(output).isZero();
  }

  public static void main(String[] arguments) throws IOException {
    int initialValue = readNiceValue("/proc/thread-self");

    CompilerThreads.lowerPriority("C2");

    assertThat(CompilerThreads.listThreadIds("C[12]"))
        .extracting(threadId -> readNiceValue("/proc/self/task/" + threadId))
        .containsExactlyInAnyOrder(initialValue, CompilerThreads.NICE_VALUE);

    CompilerThreads.lowerPriority("C[12]");

    assertThat(readNiceValue("/proc/thread-self")).isEqualTo(initialValue);
    assertThat(CompilerThreads.listThreadIds("C[12]"))
        .extracting(threadId -> readNiceValue("/proc/self/task/" + threadId))
        .containsExactly(CompilerThreads.NICE_VALUE, CompilerThreads.NICE_VALUE);
  }

  private static int readNiceValue(String threadDirectory) throws IOException {
    String status = Files.readString(Path.of(threadDirectory, "stat"));
    return Integer.parseInt(
        status.substring(status.lastIndexOf(')') + 2).split(" ", -1)[NICE_FIELD_INDEX]);
  }
}
