package dev.pulsecache.launcher.local;

import dev.pulsecache.config.Address;
import java.io.IOException;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Allocates loopback ports that stay free until a process binds them, and while it restarts.
 *
 * <p>The ports lie below Linux's ephemeral range, so no outgoing connection takes one. All of a
 * user's launchers advance one cursor in a locked file, so a port is offered again only after the
 * rest of the range.
 */
public final class PortAllocator {
  private static final int FIRST_PORT = 10_000;
  private static final int PORT_COUNT = 32_768 - FIRST_PORT;
  private static final Path CURSOR_FILE =
      Path.of(
          System.getProperty("java.io.tmpdir"), "pulse-port-" + System.getProperty("user.name"));

  private PortAllocator() {}

  public static Address allocateAddress() throws IOException {
    return FileLocks.runLocked(
        CURSOR_FILE,
        file -> {
          var cursor = ByteBuffer.allocate(Integer.BYTES);
          boolean initialized = file.read(cursor, 0) == Integer.BYTES;
          int offset = initialized ? cursor.getInt(0) : ThreadLocalRandom.current().nextInt();
          for (int attempt = 0; attempt < PORT_COUNT; attempt++) {
            offset = Math.floorMod(offset + 1, PORT_COUNT);
            Address address = Address.ofLoopback(FIRST_PORT + offset);
            if (isFree(address)) {
              file.write(cursor.clear().putInt(0, offset), 0);
              return address;
            }
          }
          throw new LaunchException("no free port from " + FIRST_PORT + " to 32767");
        });
  }

  static boolean isFree(Address address) {
    try (var socket = new ServerSocket()) {
      socket.bind(address.toSocketAddress());
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
