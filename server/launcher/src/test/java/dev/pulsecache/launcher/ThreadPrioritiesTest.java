package dev.pulsecache.launcher;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ThreadPrioritiesTest {
  /** In /proc/PID/stat, counted from the first field after the thread's name. */
  private static final int NICE_FIELD_INDEX = 16;

  /** The change cannot be undone, so it is made in a child JVM. */
  @ParameterizedTest
  @CsvSource({"REPLICA, 0, 0, 10", "INSTANCE, 0, 10, 10", "INSTANCE_BESIDE_REPLICA, 5, 15, 15"})
  void lowersThePrioritiesOfTheThreads(String role, String main, String firstTier, String secondTier) throws Exception {
    Process child =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:CICompilerCount=2",
                "--enable-native-access=ALL-UNNAMED",
                "--class-path",
                System.getProperty("java.class.path"),
                getClass().getName(), role, main, firstTier, secondTier)
            .redirectErrorStream(true)
            .start();
    String output = new String(child.getInputStream().readAllBytes(), UTF_8);

    assertThat(child.waitFor()).as(output).isZero();
  }

  public static void main(String[] arguments) throws IOException {
    int initialValue = readNiceValue("/proc/thread-self");

    ThreadPriorities.valueOf(arguments[0]).applyToThreads();

    List<Integer> expectedValues =
        Stream.of(arguments).skip(1).map(Integer::valueOf).map(value -> value == 0 ? initialValue : value).toList();
    assertThat(
            List.of(
                readNiceValue("/proc/thread-self"),
                readNiceValue(findThread("C1 Compiler")),
                readNiceValue(findThread("C2 Compiler"))))
        .isEqualTo(expectedValues);
  }

  private static String findThread(String namePrefix) throws IOException {
    try (Stream<Path> threads = Files.list(Path.of("/proc/self/task"))) {
      return threads
          .filter(thread -> ThreadPriorities.readThreadName(thread).startsWith(namePrefix))
          .findAny()
          .orElseThrow()
          .toString();
    }
  }

  private static int readNiceValue(String threadDirectory) throws IOException {
    String status = Files.readString(Path.of(threadDirectory, "stat"));
    return Integer.parseInt(
        status.substring(status.lastIndexOf(')') + 2).split(" ", -1)[NICE_FIELD_INDEX]);
  }
}
