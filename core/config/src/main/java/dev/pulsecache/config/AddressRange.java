package dev.pulsecache.config;

import java.math.BigInteger;
import java.net.InetAddress;

/** The IP addresses whose first {@code prefixLength} bits are those of {@code network}. */
public record AddressRange(InetAddress network, int prefixLength) {
  /**
   * Parses an address such as {@code 10.0.0.7}, or a range such as {@code fd00::/8}.
   *
   * @throws IllegalArgumentException if {@code text} is neither
   */
  static AddressRange parse(String text) {
    String[] parts = text.split("/", 2);
    // The JDK also accepts shorter forms of IPv4, in which 10.1 means 10.0.0.1.
    if (!parts[0].matches("\\d+(\\.\\d+){3}|.*:.*")
        || (parts.length == 2 && !parts[1].matches("\\d{1,3}"))) {
      throw new IllegalArgumentException("expected an IP address, or a range such as 10.0.0.0/8");
    }
    InetAddress network = InetAddress.ofLiteral(parts[0]);
    int bitCount = network.getAddress().length * Byte.SIZE;
    int prefixLength = parts.length == 1 ? bitCount : Integer.parseInt(parts[1]);
    if (prefixLength > bitCount) {
      throw new IllegalArgumentException("expected a prefix length of at most " + bitCount);
    }
    return new AddressRange(network, prefixLength);
  }

  public boolean contains(InetAddress address) {
    byte[] bytes = address.getAddress();
    byte[] networkBytes = network.getAddress();
    return bytes.length == networkBytes.length
        && new BigInteger(1, bytes).xor(new BigInteger(1, networkBytes)).bitLength()
            <= bytes.length * Byte.SIZE - prefixLength;
  }
}
