package dev.pulsecache.transport;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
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

/** Accepts and opens the links of one process, all on one event loop. */
@SuppressWarnings("FutureReturnValueIgnored") // Netty reports these failures through the channel.
public final class Transport implements AutoCloseable {
  private final IoLoop loop;
  private final ChannelFactory channelFactory;
  private final Handshake handshake;
  private final LinkSettings settings;
  private final LinkStatistics statistics = new LinkStatistics();
  private final List<Channel> serverChannels = new CopyOnWriteArrayList<>();

  /** Confined to the event loop. */
  private final Set<SocketLink> openLinks = new HashSet<>();

  /** Creates a transport that links only with peers of the same {@code clusterName}. */
  public Transport(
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

  /**
   * Accepts links and returns the bound address. Blocks, so it must not be called on the loop.
   *
   * @param acceptor called on the loop for each established link; returns that link's listener
   */
  @CanIgnoreReturnValue
  public InetSocketAddress listen(InetSocketAddress address, Function<Link, LinkListener> acceptor)
      throws IOException {
    Channel serverChannel =
        channelFactory.listen(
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

  /**
   * Returns a link that connects in the background and buffers frames until it is established.
   * Event loop only.
   *
   * @param address may be unresolved
   * @param expectedPeerId the instance id that the peer must report, or null to accept any
   */
  public Link connect(
      InetSocketAddress address, @Nullable String expectedPeerId, LinkListener listener) {
    loop.checkInEventLoop();
    var link =
        SocketLink.createOutbound(
            this, NetUtil.toSocketAddressString(address), expectedPeerId, listener);
    addLink(link);
    try {
      channelFactory
          .connect(loop, address, link::attachChannel)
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

  public IoLoop getLoop() {
    return loop;
  }

  public LinkStatistics getStatistics() {
    return statistics;
  }

  /** Refuses new connections and keeps the open links. Thread-safe. */
  public void stopListening() {
    serverChannels.forEach(Channel::close);
  }

  /** Stops listening and closes every link, but not the loop. Thread-safe; waits for the loop. */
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
    statistics.openLinkCount++;
  }

  void removeLink(SocketLink link) {
    openLinks.remove(link);
    statistics.openLinkCount--;
  }
}
