package dev.pulsecache.bench.load;

import dev.pulsecache.config.Address;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/** Maps keys to the same servers as nginx's {@code hash KEY consistent} does. Immutable. */
final class HashRing {
  private static final int POINTS_PER_SERVER = 160;

  private final List<Address> servers;
  private final Function<Address, String> naming;
  private final long[] points;
  private final List<Address> owners;

  HashRing(List<Address> servers) {
    this(servers, server -> server.host() + "\0" + server.port());
  }

  /** A server's points follow from its result of {@code naming}, in place of its address. */
  HashRing(List<Address> servers, Function<Address, String> naming) {
    this.servers = List.copyOf(servers);
    this.naming = naming;
    Map<Long, Address> ring = new TreeMap<>();
    for (Address server : servers) {
      byte[] name = naming.apply(server).getBytes(StandardCharsets.US_ASCII);
      var input = ByteBuffer.allocate(name.length + Integer.BYTES).order(ByteOrder.LITTLE_ENDIAN);
      input.put(name);
      for (int count = 0; count < POINTS_PER_SERVER; count++) {
        long point = computeChecksum(input.array());
        ring.putIfAbsent(point, server);
        input.putInt(name.length, (int) point);
      }
    }
    points = ring.keySet().stream().mapToLong(Long::longValue).toArray();
    owners = List.copyOf(ring.values());
  }

  /** Returns this ring if it has {@code newServers}, and otherwise builds one. */
  HashRing withServers(List<Address> newServers) {
    return newServers.equals(servers) ? this : new HashRing(newServers, naming);
  }

  /** Returns the key's server, or the next one on the ring if that is {@code excluded}. */
  Address findOwner(String key, @Nullable Address excluded) {
    return findUsableOwner(key, server -> !server.equals(excluded));
  }

  /** Returns the first server from {@code key} that {@code isUsable} accepts, or else the first. */
  Address findUsableOwner(String key, Predicate<Address> isUsable) {
    int found = Arrays.binarySearch(points, computeChecksum(key));
    int index = found < 0 ? -found - 1 : found;
    int endIndex = index + points.length;
    while (index < endIndex && !isUsable.test(owners.get(index % points.length))) {
      index++;
    }
    return owners.get(index % points.length);
  }

  /** Returns the CRC-32 of {@code text}. */
  static long computeChecksum(String text) {
    return computeChecksum(text.getBytes(StandardCharsets.US_ASCII));
  }

  private static long computeChecksum(byte[] bytes) {
    var checksum = new CRC32();
    checksum.update(bytes);
    return checksum.getValue();
  }
}
