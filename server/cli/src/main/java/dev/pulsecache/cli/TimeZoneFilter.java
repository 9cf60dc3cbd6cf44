package dev.pulsecache.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Optional;

/**
 * Gives a PostgreSQL startup message the time zone that psql sends: {@code PGTZ} or none. The JDBC
 * driver always sends that of the JVM, after which no session can learn the server's default. All
 * other bytes pass unchanged.
 */
final class TimeZoneFilter extends FilterOutputStream {
  /** The message's length, and the major and minor protocol versions. */
  private static final int HEADER_BYTES = 8;

  private static final short MAJOR_VERSION = 3;

  private final OutputStream destination;

  /** Up to the startup message, it buffers each message until its flush. */
  TimeZoneFilter(OutputStream destination) {
    super(new ByteArrayOutputStream());
    this.destination = destination;
  }

  static Optional<String> findRequestedTimeZone() {
    return Optional.ofNullable(System.getenv("PGTZ"))
        .filter(name -> !name.isEmpty() && !name.equalsIgnoreCase("default"));
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    out.write(bytes, offset, length);
  }

  @Override
  public void flush() throws IOException {
    if (out instanceof ByteArrayOutputStream message) {
      // If the server declines it, the startup message follows on this stream.
      boolean isEncryptionRequest = message.size() <= HEADER_BYTES;
      out = isEncryptionRequest ? new ByteArrayOutputStream() : destination;
      destination.write(rewriteMessage(message.toByteArray()));
    }
    destination.flush();
  }

  private static byte[] rewriteMessage(byte[] message) {
    ByteBuffer header = ByteBuffer.wrap(message);
    if (message.length <= HEADER_BYTES
        || header.getInt() != message.length
        || header.getShort() != MAJOR_VERSION) {
      return message; // A request for TLS, a TLS record or a cancellation.
    }
    String[] fields =
        new String(message, HEADER_BYTES, message.length - HEADER_BYTES, UTF_8).split("\0", -1);
    var parameters = new StringBuilder();
    for (int index = 0; !fields[index].isEmpty(); index += 2) {
      if (!fields[index].equals("TimeZone")) {
        parameters.append(fields[index] + '\0' + fields[index + 1] + '\0');
      }
    }
    findRequestedTimeZone().ifPresent(name -> parameters.append("TimeZone\0" + name + '\0'));
    byte[] body = parameters.append('\0').toString().getBytes(UTF_8);
    return ByteBuffer.allocate(HEADER_BYTES + body.length)
        .putInt(HEADER_BYTES + body.length)
        .putShort(MAJOR_VERSION)
        .putShort(header.getShort())
        .put(body)
        .array();
  }
}
