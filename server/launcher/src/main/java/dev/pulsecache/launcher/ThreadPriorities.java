package dev.pulsecache.launcher;

import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.ProcessConfig;
import dev.pulsecache.config.ReplicaConfig;
import dev.pulsecache.transport.NativeThreads;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The nice values of a process's threads once it has warmed up. They decide who gets a host's CPU
 * time during the recovery from a fault.
 *
 * <p>A fault deoptimizes code in many processes at once, and their compilers would take half of it.
 * A new leader, for which all of them wait, would get no more than any one of them. Its application
 * functions have never run, so it also needs its first-tier compiler. See
 * journal/leader-takeover.md and journal/zone-fault-timelines.md.
 */
enum ThreadPriorities {
  REPLICA(0, 0, 10),
  INSTANCE(0, 10, 10),
  INSTANCE_BESIDE_REPLICA(5, 15, 15);

  private static final Logger logger = LoggerFactory.getLogger(ThreadPriorities.class);
  private static final Duration WARM_UP_DURATION = Duration.ofMinutes(1);

  private final int defaultNiceValue;
  private final int firstTierNiceValue;
  private final int secondTierNiceValue;

  ThreadPriorities(int defaultNiceValue, int firstTierNiceValue, int secondTierNiceValue) {
    this.defaultNiceValue = defaultNiceValue;
    this.firstTierNiceValue = firstTierNiceValue;
    this.secondTierNiceValue = secondTierNiceValue;
  }

  static ThreadPriorities select(ClusterConfig config, ProcessConfig process) {
    if (process instanceof ReplicaConfig) {
      return REPLICA;
    }
    String host = process.linkAddress().host();
    return config.getProcesses().stream()
            .anyMatch(
                other -> other instanceof ReplicaConfig && other.linkAddress().host().equals(host))
        ? INSTANCE_BESIDE_REPLICA
        : INSTANCE;
  }

  void applyAfterWarmUp() {
    Thread.ofPlatform()
        .name("pulse-priorities")
        .daemon()
        .start(
            () -> {
              try {
                Thread.sleep(WARM_UP_DURATION);
                applyToThreads();
              } catch (IOException | InterruptedException e) {
                logger.warn("Cannot lower the priority of the threads", e);
              }
            });
  }

  /** A later thread inherits the value of the one that starts it. */
  void applyToThreads() throws IOException {
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
      for (Path thread : threads) {
        int niceValue = getNiceValue(readThreadName(thread));
        if (niceValue > 0) {
          NativeThreads.setNiceValue(Integer.parseInt(thread.getFileName().toString()), niceValue);
        }
      }
    }
  }

  private int getNiceValue(String threadName) {
    if (threadName.startsWith("C1 CompilerThre")) {
      return firstTierNiceValue;
    }
    return threadName.startsWith("C2 CompilerThre") ? secondTierNiceValue : defaultNiceValue;
  }

  static String readThreadName(Path threadDirectory) {
    try {
      return Files.readString(threadDirectory.resolve("comm"));
    } catch (IOException _) {
      return ""; // The thread has exited.
    }
  }
}
