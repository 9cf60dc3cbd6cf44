import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Measures the CPU time of the processes that run in the working directory or below it. */
final class CpuMeter {
  private enum Role { SERVICE, POSTGRES, STORE, CLIENT }

  private record Sample(ProcessHandle process, Role role, long initialCpuNs) {}

  private final List<Sample> samples = new ArrayList<>();

  CpuMeter() {
    for (ProcessHandle process : ProcessHandle.allProcesses().toList()) {
      Path directory = Path.of("/proc/" + process.pid());
      try {
        if (directory.resolve("cwd").toRealPath().startsWith(Path.of("").toRealPath())) {
          String command = Files.readString(directory.resolve("cmdline"));
          samples.add(new Sample(process, classifyProcess(process, command), getCpuNs(process)));
        }
      } catch (IOException _) {
        // The process has exited, or belongs to another user.
      }
    }
  }

  /** Returns each role's CPU time since this meter was created. */
  List<Long> listUsedNs() {
    return Stream.of(Role.values()).map(this::getUsedNs).toList();
  }

  private long getUsedNs(Role role) {
    return samples.stream()
        .filter(sample -> sample.role == role)
        .mapToLong(sample -> Math.max(0, getCpuNs(sample.process) - sample.initialCpuNs))
        .sum();
  }

  private static Role classifyProcess(ProcessHandle process, String command) {
    if (process.equals(ProcessHandle.current())) {
      return Role.CLIENT;
    } else if (command.contains("ShopApplication")) {
      return Role.SERVICE;
    }
    return command.contains("/java\0") ? Role.STORE : Role.POSTGRES;
  }

  private static long getCpuNs(ProcessHandle process) {
    return process.info().totalCpuDuration().orElse(Duration.ZERO).toNanos();
  }
}
