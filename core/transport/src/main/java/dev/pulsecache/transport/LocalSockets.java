package dev.pulsecache.transport;

import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollDomainSocketChannel;
import io.netty.channel.unix.DomainSocketAddress;
import io.netty.channel.unix.Socket;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/**
 * Unix sockets that stand in for loopback TCP between the processes of a cluster. Their names are
 * abstract, so they have the scope and the lifetime of the port that they replace. See
 * journal/links.md.
 */
final class LocalSockets {
  private LocalSockets() {}

  /** Returns the Unix socket for {@code address}, or null unless it is a loopback literal. */
  static @Nullable DomainSocketAddress findAddress(InetSocketAddress address) {
    InetAddress host =
        address.isUnresolved()
            ? NetUtil.createInetAddressFromIpAddressString(address.getHostString())
            : address.getAddress();
    return host != null && host.isLoopbackAddress()
        ? new DomainSocketAddress("\0pulse/" + host.getHostAddress() + ":" + address.getPort())
        : null;
  }

  /**
   * Returns a connected, unregistered channel, or null if no process listens there: the port may be
   * closed, or belong to a proxy. Never blocks.
   */
  static @Nullable Channel tryConnect(DomainSocketAddress address) {
    Socket socket = Socket.newSocketDomain();
    try {
      if (socket.connect(address)) {
        return new EpollDomainSocketChannel(socket.intValue());
      }
    } catch (IOException _) {
      // TCP either reaches the port or reports the failure.
    }
    try {
      socket.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return null;
  }
}
