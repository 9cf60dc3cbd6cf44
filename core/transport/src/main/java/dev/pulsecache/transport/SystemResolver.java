package dev.pulsecache.transport;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.resolver.HostsFileEntriesProvider;
import io.netty.util.NetUtil;
import java.io.File;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Resolves names from the same source as {@link InetAddress}: {@code getaddrinfo}, or the file
 * named by {@code jdk.net.hosts.file}. {@code InetAddress} itself caches answers for 30 s and
 * failures for 10 s, by settings that a library cannot change, and reports a missing name like an
 * outage.
 */
public final class SystemResolver {
  private static final Pattern SEARCH_LINE = Pattern.compile("(?m)^(?:search|domain)[ \\t](.*)");
  private static final int EAI_NONAME = -2;
  private static final int EAI_NODATA = -5;
  private static final int AF_UNSPEC = 0;
  private static final int AF_INET = 2;
  private static final int AF_INET6 = 10;
  private static final int SOCK_STREAM = 1;

  // struct addrinfo, sockaddr_in and sockaddr_in6 on 64-bit Linux.
  private static final int ADDRINFO_BYTES = 48;
  private static final int FAMILY_OFFSET = 4;
  private static final int SOCKET_TYPE_OFFSET = 8;
  private static final int ADDRESS_OFFSET = 24;
  private static final int NEXT_OFFSET = 40;
  private static final int IPV4_OFFSET = 4;
  private static final int IPV6_OFFSET = 8;

  /** One call of {@code getaddrinfo}. */
  interface Query {
    List<InetAddress> listAddresses(String name, int family) throws IOException;
  }

  private SystemResolver() {}

  /** Returns the address to connect to. IPv4 is preferred, as by {@link InetAddress}. */
  static InetAddress resolveHost(String host) throws IOException {
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
    return literal != null
        ? literal
        : resolveName(host).stream()
            .min(Comparator.comparingInt(address -> address.getAddress().length))
            .orElseThrow(() -> new UnknownHostException(host + " has no address"));
  }

  /**
   * Returns the current addresses of {@code name}, or none if it does not exist. Blocks.
   *
   * @throws IOException if there is no answer
   */
  public static List<InetAddress> resolveName(String name) throws IOException {
    String hostsFile = System.getProperty("jdk.net.hosts.file");
    if (hostsFile != null) {
      var entries = HostsFileEntriesProvider.parser().parse(new File(hostsFile));
      return Stream.of(entries.ipv4Entries(), entries.ipv6Entries())
          .flatMap(
              addresses ->
                  addresses.getOrDefault(name.toLowerCase(Locale.ROOT), List.of()).stream())
          .toList();
    }
    return resolveName(name, SystemResolver::listAddresses, readSearchDomains());
  }

  /**
   * glibc reports a missing name even if only one of its queries says so, and another failed. An
   * empty answer therefore counts only if each search domain and address family confirms it.
   */
  static List<InetAddress> resolveName(String name, Query query, List<String> searchDomains)
      throws IOException {
    List<InetAddress> addresses = query.listAddresses(name, AF_UNSPEC);
    if (!addresses.isEmpty()) {
      return addresses;
    }
    List<String> absoluteNames =
        name.endsWith(".")
            ? List.of(name)
            : Stream.concat(
                    Stream.of(name), searchDomains.stream().map(domain -> name + "." + domain))
                .map(full -> full.replaceFirst("\\.*$", "."))
                .toList();
    for (String absoluteName : absoluteNames) {
      for (int family : List.of(AF_INET, AF_INET6)) {
        if (!query.listAddresses(absoluteName, family).isEmpty()) {
          throw new IOException("The answers for " + name + " and " + absoluteName + " differ");
        }
      }
    }
    return addresses;
  }

  private static List<String> readSearchDomains() throws IOException {
    Path file = Path.of("/etc/resolv.conf");
    String domains = System.getenv("LOCALDOMAIN");
    if (domains == null) {
      domains =
          SEARCH_LINE
              .matcher(Files.isReadable(file) ? Files.readString(file, ISO_8859_1) : "")
              .results()
              .map(line -> line.group(1))
              .reduce("", (_, last) -> last);
    }
    return Stream.of(domains.split("\\s+", -1)).filter(domain -> !domain.isEmpty()).toList();
  }

  private static List<InetAddress> listAddresses(String name, int family) throws IOException {
    try (var arena = Arena.ofConfined()) {
      return callGetaddrinfo(arena, name, family);
    } catch (IOException e) {
      throw e;
    } catch (Throwable e) {
      throw new IOException("getaddrinfo(" + name + ") failed", e);
    }
  }

  private static List<InetAddress> callGetaddrinfo(Arena arena, String name, int family)
      throws Throwable {
    MemorySegment hints = arena.allocate(ADDRINFO_BYTES, Long.BYTES);
    hints.set(JAVA_INT, FAMILY_OFFSET, family);
    hints.set(JAVA_INT, SOCKET_TYPE_OFFSET, SOCK_STREAM);
    MemorySegment output = arena.allocate(ADDRESS);
    int returnCode =
        (int)
            Libc.GETADDRINFO.invokeExact(
                arena.allocateFrom(name), MemorySegment.NULL, hints, output);
    if (returnCode == EAI_NONAME || returnCode == EAI_NODATA) {
      return List.of();
    }
    if (returnCode != 0) {
      throw new IOException("getaddrinfo(" + name + ") returned " + returnCode);
    }
    MemorySegment first = output.get(ADDRESS, 0);
    try {
      List<InetAddress> addresses = new ArrayList<>();
      for (MemorySegment next = first; next.address() != 0; ) {
        MemorySegment entry = next.reinterpret(ADDRINFO_BYTES);
        boolean isIpv4 = entry.get(JAVA_INT, FAMILY_OFFSET) == AF_INET;
        int offset = isIpv4 ? IPV4_OFFSET : IPV6_OFFSET;
        MemorySegment socketAddress =
            entry.get(ADDRESS, ADDRESS_OFFSET).reinterpret(offset + (isIpv4 ? 4 : 16));
        addresses.add(InetAddress.getByAddress(socketAddress.asSlice(offset).toArray(JAVA_BYTE)));
        next = entry.get(ADDRESS, NEXT_OFFSET);
      }
      return addresses;
    } finally {
      Libc.FREEADDRINFO.invokeExact(first);
    }
  }

  /** Linked at the first lookup, which a cluster with only IP addresses never makes. */
  private static final class Libc {
    static final MethodHandle GETADDRINFO =
        linkFunction(
            "getaddrinfo", FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS, ADDRESS, ADDRESS));
    static final MethodHandle FREEADDRINFO =
        linkFunction("freeaddrinfo", FunctionDescriptor.ofVoid(ADDRESS));

    private static MethodHandle linkFunction(String name, FunctionDescriptor descriptor) {
      Linker linker = Linker.nativeLinker();
      return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
    }
  }
}
