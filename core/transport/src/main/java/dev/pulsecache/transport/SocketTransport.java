package dev.pulsecache.transport;

import io.netty.channel.Channel;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A {@link Transport} on TCP sockets. */
@SuppressWarnings("FutureReturnValueIgnored") // Netty reports these failures through the channel.
final class SocketTransport implements Transport {
  private final IoLoop loop;
  private final ChannelFactory channelFactory;
  private final Handshake handshake;
  private final LinkSettings settings;
  private final LinkStatistics statistics = new LinkStatistics();
  private final List<Channel> serverChannels = new CopyOnWriteArrayList<>();

  /** Confined to the event loop. */
  private final Set<SocketLink> openLinks = new HashSet<>();

  SocketTransport(
      IoLoop loop,
      ChannelFactory channelFactory,
      String clusterName,
      String instanceId,
      LinkSettings settings) {
    this.loop = loop;
    this.channelFactory = channelFactory;
    this.handshake = new Handshake(clusterName, instanceId);
    this.settings = settings;
  }

  @Override
  public InetSocketAddress listen(InetSocketAddress address, Function<Link, LinkListener> acceptor)
      throws IOException {
    Channel serverChannel =
        channelFactory.listenToPeers(
            loop,
            address,
            settings.maxInboundLinkCount(),
            channel -> {
              var link =
                  SocketLink.createInbound(this, String.valueOf(channel.remoteAddress()), acceptor);
              addLink(link);
              link.attachChannel(channel);
            });
    serverChannels.add(serverChannel);
    return (InetSocketAddress) serverChannel.localAddress();
  }

  @Override
  public Link connect(
      InetSocketAddress address, @Nullable String expectedPeerId, LinkListener listener) {
    loop.checkInEventLoop();
    var link =
        SocketLink.createOutbound(
            this, NetUtil.toSocketAddressString(address), expectedPeerId, listener);
    addLink(link);
    try {
      channelFactory
          .connectToPeer(
              loop,
              address,
              channel -> {
                channel.attr(ChannelFactory.PEER_ID).set(expectedPeerId);
                link.attachChannel(channel);
              })
          .addListener(
              connection -> {
                if (!connection.isSuccess()) {
                  link.closeOnFailure(connection.cause());
                }
              });
    } catch (RuntimeException e) {
      // Creating the socket fails when the process has no free file descriptor.
      link.closeOnFailure(e);
    }
    return link;
  }

  @Override
  public IoLoop getLoop() {
    return loop;
  }

  @Override
  public LinkStatistics getStatistics() {
    return statistics;
  }

  @Override
  public void stopListening() {
    serverChannels.forEach(Channel::close);
  }

  @Override
  public void close() {
    loop.runUnlessStopped(
        () -> {
          stopListening();
          List.copyOf(openLinks).forEach(link -> link.close("process is stopping"));
        });
  }

  Handshake getHandshake() {
    return handshake;
  }

  LinkSettings getSettings() {
    return settings;
  }

  private void addLink(SocketLink link) {
    openLinks.add(link);
    statistics.addOpenLinks(1);
  }

  void removeLink(SocketLink link) {
    openLinks.remove(link);
    statistics.addOpenLinks(-1);
  }
}
