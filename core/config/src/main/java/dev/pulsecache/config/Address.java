package dev.pulsecache.config;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A host name or IP address, and a TCP port. */
public record Address(String host, int port) {
  static final int MAX_PORT = 65_535;
  private static final Pattern SYNTAX =
      Pattern.compile("(?:([\\w.-]{1,253})|\\[([0-9a-f:.]{2,45})]):(\\d{1,5})");

  /**
   * Parses {@code host:port} or {@code [IPv6]:port}.
   *
   * @throws IllegalArgumentException with a message that describes the expected form
   */
  public static Address parse(String text) {
    Matcher matcher = SYNTAX.matcher(text.strip().toLowerCase(Locale.ROOT));
    int port = matcher.matches() ? Integer.parseInt(matcher.group(3)) : 0;
    if (port < 1 || port > MAX_PORT) {
      throw new IllegalArgumentException("expected host:port with a port from 1 to " + MAX_PORT);
    }
    return new Address(matcher.group(1) != null ? matcher.group(1) : matcher.group(2), port);
  }

  public static Address ofLoopback(int port) {
    return new Address("127.0.0.1", port);
  }

  /** Resolves the host. Blocks on DNS unless the host is an IP address. */
  public InetSocketAddress toSocketAddress() {
    return new InetSocketAddress(host, port);
  }

  /** Returns whether the host is {@code localhost} or a loopback IP address. Never blocks. */
  public boolean isLoopback() {
    try {
      return InetAddress.ofLiteral(host).isLoopbackAddress();
    } catch (IllegalArgumentException e) {
      return host.equals("localhost");
    }
  }

  /** Returns whether the host is a name other than {@code localhost}. Never blocks. */
  boolean isName() {
    try {
      var _ = InetAddress.ofLiteral(host);
      return false;
    } catch (IllegalArgumentException e) {
      return !isLoopback();
    }
  }

  @Override
  public String toString() {
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
  }
}
