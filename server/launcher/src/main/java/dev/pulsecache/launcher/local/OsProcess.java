package dev.pulsecache.launcher.local;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;

/**
 * A Linux process, which need not be a child of this JVM.
 *
 * @param identity the boot id and the start time in ticks since boot. A process that reuses the pid
 *     has another identity. {@link ProcessHandle.Info#startInstant} would change with a wall-clock
 *     step.
 */
record OsProcess(long pid, String identity) {
  static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  // Indexes of the fields of /proc/PID/stat that follow the command name; see proc_pid_stat(5).
  private static final int STATE_INDEX = 0;
  private static final int THREAD_COUNT_INDEX = 17;
  private static final int START_TIME_INDEX = 19;

  /** Returns the process with this pid, unless all of its threads have exited. */
  static Optional<OsProcess> find(long pid) {
    try {
      String stat = Files.readString(Path.of("/proc", Long.toString(pid), "stat"), ISO_8859_1);
      String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
      if (fields[STATE_INDEX].equals("Z") && Integer.parseInt(fields[THREAD_COUNT_INDEX]) <= 1) {
        return Optional.empty();
      }
      String bootId = Files.readAllLines(Path.of("/proc/sys/kernel/random/boot_id")).getFirst();
      return Optional.of(new OsProcess(pid, bootId + "/" + fields[START_TIME_INDEX]));
    } catch (IOException e) {
      return Optional.empty();
    }
  }

  boolean isAlive() {
    return find(pid).filter(this::equals).isPresent();
  }

  /** Sends SIGTERM. */
  void terminate() {
    ProcessHandle.of(pid).filter(_ -> isAlive()).ifPresent(ProcessHandle::destroy);
  }

  /** Sends SIGKILL. */
  void kill() {
    ProcessHandle.of(pid).filter(_ -> isAlive()).ifPresent(ProcessHandle::destroyForcibly);
  }

  /** Sends a signal for which Java has no method, such as {@code STOP}. */
  void sendSignal(String name) throws IOException, InterruptedException {
    if (isAlive()) {
      new ProcessBuilder("sh", "-c", "kill -s " + name + " " + pid)
          .redirectError(Redirect.DISCARD)
          .start()
          .waitFor();
    }
  }

  /** Returns whether the process exited within {@code timeout}. */
  boolean waitForExit(Duration timeout) throws InterruptedException {
    long startNs = System.nanoTime();
    while (isAlive()) {
      if (System.nanoTime() - startNs > timeout.toNanos()) {
        return false;
      }
      Thread.sleep(POLL_INTERVAL);
    }
    return true;
  }
}
