package dev.pulsecache.transport;

import dev.pulsecache.protocol.ClusterVersion;
import io.netty.channel.Channel;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A {@link Transport} on TCP sockets. */
@SuppressWarnings("FutureReturnValueIgnored") // Netty reports these failures through the channel.
final class SocketTransport implements Transport {
  private final IoLoop loop;
  private final ChannelFactory channelFactory;

  private final LinkSettings settings;
  private final LinkStatistics statistics = new LinkStatistics();
  private final List<Channel> serverChannels = new CopyOnWriteArrayList<>();

  /** Confined to the event loop. */
  private final Set<SocketLink> openLinks = new HashSet<>();

  private final StoreIdCheck storeIdCheck = new StoreIdCheck();
  private final IdentityLookup identityLookup;
  private final AckDelay.Sweeper ackSweeper;
  private ReplicaAddresses shardPeers = new ReplicaAddresses(Map.of());
  private Handshake handshake;
  private long learnedStoreId;
  private Consumer<ClusterVersion> versionListener = _ -> {};
  private volatile ClusterVersion clusterVersion = ClusterVersion.OLDEST;

  SocketTransport(
      IoLoop loop, ChannelFactory channelFactory, Handshake handshake, LinkSettings settings) {
    this.loop = loop;
    this.channelFactory = channelFactory;
    this.handshake = handshake;
    this.settings = settings;
    this.identityLookup = new IdentityLookup(loop, channelFactory);
    this.ackSweeper = new AckDelay.Sweeper(loop);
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
    if (expectedPeerId != null) {
      storeIdCheck.recordCall(expectedPeerId, address);
    }
    var link = SocketLink.createOutbound(this, address, expectedPeerId, listener);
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
  public void probeAddress(InetSocketAddress address, String peerId, Runnable onAnswer) {
    HandshakeProbe.fetchHandshake(
            loop, channelFactory, address, peerId, settings.connectTimeoutNs())
        .thenRun(onAnswer);
  }

  @Override
  public ClusterVersion getClusterVersion() {
    return clusterVersion;
  }

  @Override
  public void raiseClusterVersion(ClusterVersion version) {
    if (!clusterVersion.isAtLeast(version)) {
      versionListener.accept(version);
      clusterVersion = version;
      List.copyOf(openLinks).forEach(SocketLink::checkPeerVersion);
    }
  }

  @Override
  public void setClusterVersionListener(Consumer<ClusterVersion> listener) {
    versionListener = listener;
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

  @Override
  public void setStoreId(long storeId) {
    if (storeId == handshake.storeId()) {
      return;
    }
    handshake =
        new Handshake(
            handshake.clusterName(), handshake.instanceId(), handshake.stateDirectoryId(), storeId);
    openLinks.stream()
        .filter(link -> link.isInbound() && !link.isUnixSocket())
        .toList()
        .forEach(link -> link.close("the peer has not checked this replica's store id"));
  }

  @Override
  public void setShardPeers(Map<String, InetSocketAddress> addressesById) {
    shardPeers = new ReplicaAddresses(addressesById);
    shardPeers.refreshNames();
  }

  /** Returns false for a replica that may be of another store. */
  boolean confirmStoreId(Handshake peer) {
    return peer.storeId() == 0
        || peer.storeId() == handshake.storeId()
        || storeIdCheck.confirmStoreId(peer);
  }

  /** Returns the id of the store that this process has reached. It is 0 for a replica. */
  long getLearnedStoreId() {
    return handshake.storeId() == 0 ? learnedStoreId : 0;
  }

  /** Takes the id that a called replica has, or 0. Only shard 0 can replace a learned id. */
  void learnStoreId(long storeId) {
    if (storeId == 0 || storeId == learnedStoreId) {
      return;
    }
    if (learnedStoreId == 0) {
      setLearnedStoreId(storeId);
    } else {
      refreshStoreId();
    }
  }

  /** Asks shard 0 for its id, in case the store has been created again. */
  void refreshStoreId() {
    identityLookup.fetchStoreId().thenAcceptAsync(this::setLearnedStoreId, loop);
  }

  private void setLearnedStoreId(long storeId) {
    if (storeId != learnedStoreId) {
      learnedStoreId = storeId;
      List.copyOf(openLinks).forEach(SocketLink::checkPeerStoreId);
    }
  }

  Handshake createOutgoingHandshake(long nowNs) {
    return handshake
        .withTimestamp(nowNs)
        .withShardPeers(shardPeers.formatAddresses(NetUtil::toAddressString))
        .withDeployment(channelFactory.getDeployment().findListedIdentity(), getLearnedStoreId());
  }

  AckDelay.Sweeper getAckSweeper() {
    return ackSweeper;
  }

  IdentityLookup getIdentityLookup() {
    return identityLookup;
  }

  Deployment getDeployment() {
    return channelFactory.getDeployment();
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
