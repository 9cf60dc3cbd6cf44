package dev.pulsecache.transport;

import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollDatagramChannel;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.codec.dns.DnsQuestion;
import io.netty.handler.codec.dns.DnsResponseCode;
import io.netty.resolver.HostsFileEntriesProvider;
import io.netty.resolver.ResolvedAddressTypes;
import io.netty.resolver.dns.DnsNameResolver;
import io.netty.resolver.dns.DnsNameResolverBuilder;
import io.netty.resolver.dns.DnsNameResolverException;
import io.netty.resolver.dns.DnsQueryLifecycleObserver;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.Future;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Resolves names from {@code /etc/hosts} and then from the name servers of {@code
 * /etc/resolv.conf}, without a cache. As for {@link InetAddress}, the file that {@code
 * jdk.net.hosts.file} names replaces both. {@code InetAddress} itself caches answers for 30 s and
 * failures for 10 s, by settings that a library cannot change, and reports a missing name like an
 * outage.
 */
public final class SystemResolver {
  private SystemResolver() {}

  /** Returns the address to connect to. IPv4 is preferred, as by {@link InetAddress}. */
  static InetAddress resolveHost(String host) throws IOException {
    return resolveName(host).stream()
        .min(Comparator.comparingInt(address -> address.getAddress().length))
        .orElseThrow(() -> new UnknownHostException(host + " has no address"));
  }

  /**
   * Returns the current addresses of {@code name}, or none if it does not exist. Blocks.
   *
   * @throws IOException if there is no answer
   */
  public static List<InetAddress> resolveName(String name) throws IOException {
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(name);
    if (literal != null) {
      return List.of(literal);
    }
    String hostsFile = System.getProperty("jdk.net.hosts.file");
    var parser = HostsFileEntriesProvider.parser();
    var entries = hostsFile == null ? parser.parse() : parser.parse(new File(hostsFile));
    List<InetAddress> addresses =
        Stream.of(entries.ipv4Entries(), entries.ipv6Entries())
            .flatMap(table -> table.getOrDefault(name.toLowerCase(Locale.ROOT), List.of()).stream())
            .toList();
    return hostsFile != null || !addresses.isEmpty()
        ? addresses
        : queryNameServers(name, new DnsNameResolverBuilder());
  }

  /** An empty answer counts only if each search domain and address family confirms it. */
  static List<InetAddress> queryNameServers(String name, DnsNameResolverBuilder builder)
      throws IOException {
    var observer = new FailureObserver();
    try (DnsNameResolver resolver =
        builder
            .eventLoop(LoopHolder.LOOP)
            .datagramChannelType(EpollDatagramChannel.class)
            .socketChannelType(EpollSocketChannel.class)
            .hostsFileEntriesResolver((_, _) -> null)
            .resolvedAddressTypes(ResolvedAddressTypes.IPV4_PREFERRED)
            .completeOncePreferredResolved(false)
            .dnsQueryLifecycleObserverFactory(_ -> observer)
            .build()) {
      Future<List<InetAddress>> answer = resolver.resolveAll(name).awaitUninterruptibly();
      if (answer.isSuccess()) {
        return answer.getNow();
      } else if (observer.failure == null && answer.cause() instanceof UnknownHostException) {
        return List.of();
      }
      throw new IOException(
          "Cannot resolve %s: %s"
              .formatted(name, observer.failure == null ? answer.cause() : observer.failure),
          answer.cause());
    }
  }

  /** Netty reports only the outcome of a lookup's last query. */
  private static final class FailureObserver implements DnsQueryLifecycleObserver {
    volatile @Nullable Object failure;

    @Override
    public DnsQueryLifecycleObserver queryNoAnswer(DnsResponseCode code) {
      if (!code.equals(DnsResponseCode.NOERROR) && !code.equals(DnsResponseCode.NXDOMAIN)) {
        failure = code;
      }
      return this;
    }

    /** Other causes describe an answer without addresses. */
    @Override
    public void queryFailed(Throwable cause) {
      if (cause instanceof DnsNameResolverException || cause instanceof IOException) {
        failure = cause;
      }
    }

    @Override
    public DnsQueryLifecycleObserver queryRedirected(List<InetSocketAddress> nameServers) {
      return this;
    }

    @Override
    public DnsQueryLifecycleObserver queryCNAMEd(DnsQuestion question) {
      return this;
    }

    @Override
    public void queryWritten(InetSocketAddress nameServer, ChannelFuture future) {}

    @Override
    public void queryCancelled(int remainingQueryCount) {}

    @Override
    public void querySucceed() {}
  }

  /** Started at the first query, which a cluster with only IP addresses never makes. */
  private static final class LoopHolder {
    static final EventLoop LOOP =
        new MultiThreadIoEventLoopGroup(
                1,
                new DefaultThreadFactory("pulse-dns", /* daemon= */ true),
                EpollIoHandler.newFactory())
            .next();
  }
}
