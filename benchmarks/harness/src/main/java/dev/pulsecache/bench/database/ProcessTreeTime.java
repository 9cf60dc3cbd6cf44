package dev.pulsecache.bench.database;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;

/** The CPU time of a process and of its children, including those that have exited. */
final class ProcessTreeTime {
  /** Linux reports times at 100 ticks a second. */
  private static final long TICK_NS = 10_000_000;

  /** Indexes of the fields of /proc/PID/stat that follow the command name; see proc_pid_stat(5). */
  private static final int OWN_TIMES_INDEX = 11;

  private static final int EXITED_CHILDREN_TIMES_INDEX = 13;

  private ProcessTreeTime() {}

  static long readCpuTimeNs(ProcessHandle parent) {
    while (true) {
      long exitedTicks = readTicks(parent, EXITED_CHILDREN_TIMES_INDEX);
      long runningTicks =
          readTicks(parent, OWN_TIMES_INDEX)
              + parent.children().mapToLong(child -> readTicks(child, OWN_TIMES_INDEX)).sum();
      // Otherwise a child has exited meanwhile, and may be in neither sum.
      if (exitedTicks == readTicks(parent, EXITED_CHILDREN_TIMES_INDEX)) {
        return (exitedTicks + runningTicks) * TICK_NS;
      }
    }
  }

  /** Returns the user time at {@code index} plus the system time after it, or 0 after an exit. */
  private static long readTicks(ProcessHandle process, int index) {
    try {
      String stat =
          Files.readString(
              Path.of("/proc", Long.toString(process.pid()), "stat"), StandardCharsets.ISO_8859_1);
      String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
      return Long.parseLong(fields[index]) + Long.parseLong(fields[index + 1]);
    } catch (IOException _) {
      return 0;
    }
  }
}
