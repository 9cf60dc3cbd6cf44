package dev.pulsecache.bench.cluster;

import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.config.Zones;
import dev.pulsecache.launcher.local.LaunchOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Divides the cores that this process may use between the servers and the load generator. They
 * share cores only if the servers take all.
 */
public record CpuLayout(List<Integer> allCpus, int serverCoreCount) {
  private static final String AFFINITY_FIELD = "Cpus_allowed_list:";

  /** Gives the servers {@code serverCoreCount} cores, or three quarters of them if it is null. */
  public static CpuLayout create(@Nullable Integer serverCoreCount) throws IOException {
    List<Integer> cpus =
        Files.readAllLines(Path.of("/proc/self/status")).stream()
            .filter(line -> line.startsWith(AFFINITY_FIELD))
            .flatMap(line -> LaunchOptions.parseCpuList(line).stream())
            .toList();
    int count = Objects.requireNonNullElse(serverCoreCount, Math.max(1, cpus.size() * 3 / 4));
    if (count < 1 || count > cpus.size()) {
      throw new InvalidInputException(
          "--server-cores: expected 1 to %d, found %d".formatted(cpus.size(), count));
    }
    return new CpuLayout(cpus, count);
  }

  /** Rejects more {@code zones} than server cores. */
  public void checkZones(Zones zones) {
    if (zones.getCount() > serverCoreCount) {
      throw new InvalidInputException(
          "--zones: expected at most %d, because each zone needs its own server core, found %d"
              .formatted(serverCoreCount, zones.getCount()));
    }
  }

  /** Gives the servers every core. */
  public CpuLayout withoutGenerator() {
    return new CpuLayout(allCpus, allCpus.size());
  }

  /** Returns the servers' cores in {@code taskset} syntax. */
  public String getServerCpuList() {
    return formatCpuList(allCpus.subList(0, serverCoreCount));
  }

  public List<Integer> getGeneratorCpus() {
    return serverCoreCount == allCpus.size()
        ? allCpus
        : allCpus.subList(serverCoreCount, allCpus.size());
  }

  /** Restricts every thread of this process to {@code cpus}. */
  public static void setOwnAffinity(List<Integer> cpus) throws IOException, InterruptedException {
    String pid = Long.toString(ProcessHandle.current().pid());
    var command =
        new ProcessBuilder(
                "taskset", "--all-tasks", "--pid", "--cpu-list", formatCpuList(cpus), pid)
            .redirectErrorStream(true);
    // taskset fails if one of the threads exits while it runs.
    for (int attemptCount = 1; ; attemptCount++) {
      Process process = command.start();
      List<String> output = process.inputReader().readAllLines();
      if (process.waitFor() == 0) {
        return;
      }
      if (attemptCount == 5) {
        throw new IOException("cannot set the CPU affinity to " + cpus + ": " + output.getLast());
      }
    }
  }

  private static String formatCpuList(List<Integer> cpus) {
    return cpus.stream().map(String::valueOf).collect(Collectors.joining(","));
  }
}
