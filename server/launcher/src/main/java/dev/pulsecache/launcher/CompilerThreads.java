package dev.pulsecache.launcher;

import dev.pulsecache.transport.NativeThreads;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lowers the priority of the JIT compiler's threads. After a start or a fault, many processes
 * compile at once, and would otherwise leave their requests a third of a host's CPU time. The
 * second tier, which does most of that work, is lowered at once. The first tier follows after a
 * minute, because interpreted code is too slow to wait for it. See journal/cold-start.md.
 *
 * <p>A replica's first-tier compiler keeps its priority. Only a leader runs the application's
 * functions, so a new one interprets them while all its clients wait. See
 * journal/zone-fault-timelines.md.
 */
final class CompilerThreads {
  static final int NICE_VALUE = 10;

  private static final Logger logger = LoggerFactory.getLogger(CompilerThreads.class);
  private static final Duration WARM_UP_DURATION = Duration.ofMinutes(1);

  private CompilerThreads() {}

  static void lowerPrioritiesInBackground(boolean isReplica) {
    Thread.ofPlatform()
        .name("pulse-compiler-priority")
        .daemon()
        .start(
            () -> {
              try {
                lowerPriority("C2");
                Thread.sleep(WARM_UP_DURATION);
                lowerPriority(isReplica ? "C2" : "C[12]");
              } catch (IOException | InterruptedException e) {
                logger.warn("Cannot lower the priority of the compiler threads", e);
              }
            });
  }

  static void lowerPriority(String compilerPattern) throws IOException {
    listThreadIds(compilerPattern)
        .forEach(threadId -> NativeThreads.setNiceValue(threadId, NICE_VALUE));
  }

  static List<Integer> listThreadIds(String compilerPattern) throws IOException {
    try (Stream<Path> threads = Files.list(Path.of("/proc/self/task"))) {
      return threads
          .filter(thread -> isCompilerThread(thread, compilerPattern))
          .map(thread -> Integer.valueOf(thread.getFileName().toString()))
          .toList();
    }
  }

  private static boolean isCompilerThread(Path threadDirectory, String compilerPattern) {
    try {
      return Files.readString(threadDirectory.resolve("comm"))
          .matches("(?s)" + compilerPattern + " CompilerThre.*");
    } catch (IOException _) {
      return false; // The thread has exited.
    }
  }
}
