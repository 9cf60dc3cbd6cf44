package dev.pulsecache.launcher.local;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The memory of the machine.
 *
 * @param usableBytes the limit of this process's control group, or else {@code physicalBytes}
 */
record MachineMemory(long usableBytes, long physicalBytes) {
  /** The JDK reports only the lower of the two values. */
  static MachineMemory read() {
    try {
      // The first line is "MemTotal: N kB".
      String totalLine = Files.readAllLines(Path.of("/proc/meminfo")).getFirst();
      return new MachineMemory(
          ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize(),
          Long.parseLong(totalLine.replaceAll("\\D", "")) << 10);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  boolean hasContainerLimit() {
    return usableBytes < physicalBytes;
  }
}
