package dev.pulsecache.config;

import java.io.IOException;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Allocates loopback ports that stay free until a process binds them, and while it restarts.
 *
 * <p>The ports lie outside the kernel's ephemeral range, so neither an outgoing connection nor a
 * listener on port 0 takes one. All of a user's processes advance one cursor in a locked file, so a
 * port is offered again only after the rest of the range.
 */
public final class PortAllocator {
  private static final int FIRST_PORT = 10_000;
  private static final int LAST_PORT = 65_535;
  private static final int MIN_CANDIDATE_COUNT = 2_000;
  private static final Path EPHEMERAL_RANGE_FILE =
      Path.of("/proc/sys/net/ipv4/ip_local_port_range");
  private static final Path CURSOR_FILE =
      Path.of(
          System.getProperty("java.io.tmpdir"), "pulse-port-" + System.getProperty("user.name"));

  private PortAllocator() {}

  public static Address allocateAddress() throws IOException {
    String[] range = Files.readAllLines(EPHEMERAL_RANGE_FILE).getFirst().split("\\s+", -1);
    int[] ports = listCandidatePorts(Integer.parseInt(range[0]), Integer.parseInt(range[1]));
    return FileLocks.runLocked(
        CURSOR_FILE,
        file -> {
          var cursor = ByteBuffer.allocate(Integer.BYTES);
          boolean initialized = file.read(cursor, 0) == Integer.BYTES;
          int offset = initialized ? cursor.getInt(0) : ThreadLocalRandom.current().nextInt();
          for (int attempt = 0; attempt < ports.length; attempt++) {
            offset = Math.floorMod(offset + 1, ports.length);
            Address address = Address.ofLoopback(ports[offset]);
            if (isFree(address)) {
              file.write(cursor.clear().putInt(0, offset), 0);
              return address;
            }
          }
          throw new IOException("none of " + ports.length + " candidate ports is free");
        });
  }

  /**
   * If the ephemeral range covers almost every port, adds those whose parity differs from that of
   * its first port: Linux gives them to outgoing connections last.
   */
  static int[] listCandidatePorts(int firstEphemeralPort, int lastEphemeralPort) {
    IntPredicate isOutside = port -> port < firstEphemeralPort || port > lastEphemeralPort;
    int[] ports = IntStream.rangeClosed(FIRST_PORT, LAST_PORT).filter(isOutside).toArray();
    return ports.length >= MIN_CANDIDATE_COUNT
        ? ports
        : IntStream.rangeClosed(FIRST_PORT, LAST_PORT)
            .filter(isOutside.or(port -> port % 2 != firstEphemeralPort % 2))
            .toArray();
  }

  public static boolean isFree(Address address) {
    try (var socket = new ServerSocket()) {
      socket.bind(address.toSocketAddress());
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
