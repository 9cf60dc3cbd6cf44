package dev.pulsecache.bench.multihost;

import com.sun.management.OperatingSystemMXBean;
import dev.pulsecache.bench.process.Metric;
import dev.pulsecache.config.Address;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.net.DatagramSocket;
import java.net.NetworkInterface;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** Reads the counters of this machine from Linux; see proc_stat(5). */
public final class HostCounters {
  private static final long NS_PER_TICK = 10_000_000;

  /** The columns user, nice, system, irq and softirq of {@code /proc/stat}. */
  private static final List<Integer> BUSY_COLUMNS = List.of(1, 2, 3, 6, 7);

  private final Path interfaceStatistics;
  private final Map<Metric, Long> baseline;

  /** Counts the packets of the interface that leads to {@code peer}. */
  HostCounters(Address peer) throws IOException {
    try (var socket = new DatagramSocket()) {
      socket.connect(peer.toSocketAddress()); // Selects a route, and sends nothing.
      interfaceStatistics =
          Path.of(
              "/sys/class/net",
              NetworkInterface.getByInetAddress(socket.getLocalAddress()).getName(),
              "statistics");
    }
    baseline = readTotals();
  }

  /** Returns the counters since this object was created, and the memory in use. */
  Map<Metric, Long> readValues() throws IOException {
    Map<Metric, Long> values = readTotals();
    baseline.forEach((metric, start) -> values.merge(metric, -start, Long::sum));
    values.put(
        Metric.USED_MEMORY_BYTES, Math.max(0, getTotalMemoryBytes() - readAvailableMemoryBytes()));
    return values;
  }

  public static long getTotalMemoryBytes() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
  }

  public static long readAvailableMemoryBytes() {
    try {
      return 1024 * Long.parseLong(readLines("/proc/meminfo", "MemAvailable:").getFirst().get(1));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Map<Metric, Long> readTotals() throws IOException {
    List<String> ticks = readLines("/proc/stat", "cpu ").getFirst();
    List<List<String>> tcp = readLines("/proc/net/snmp", "Tcp:");
    Map<Metric, Long> values = new EnumMap<>(Metric.class);
    values.put(
        Metric.CPU_TIME_NS,
        NS_PER_TICK * BUSY_COLUMNS.stream().map(ticks::get).mapToLong(Long::parseLong).sum());
    values.put(Metric.SENT_PACKETS, readInterfaceCounter("tx_packets"));
    values.put(Metric.RECEIVED_PACKETS, readInterfaceCounter("rx_packets"));
    values.put(
        Metric.RETRANSMITTED_SEGMENTS,
        Long.parseLong(tcp.getLast().get(tcp.getFirst().indexOf("RetransSegs"))));
    return values;
  }

  private long readInterfaceCounter(String name) throws IOException {
    return Long.parseLong(Files.readAllLines(interfaceStatistics.resolve(name)).getFirst());
  }

  /** Returns the fields of each line that starts with {@code prefix}. */
  private static List<List<String>> readLines(String file, String prefix) throws IOException {
    return Files.readAllLines(Path.of(file)).stream()
        .filter(line -> line.startsWith(prefix))
        .map(line -> Arrays.asList(line.split(" +", -1)))
        .toList();
  }
}
