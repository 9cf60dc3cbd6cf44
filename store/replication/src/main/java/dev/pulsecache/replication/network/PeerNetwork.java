package dev.pulsecache.replication.network;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import dev.pulsecache.config.StateDirectoryId;
import dev.pulsecache.protocol.ClusterVersion;
import dev.pulsecache.replication.Member;
import dev.pulsecache.replication.ReplicaSettings;
import dev.pulsecache.transport.ChannelFactory;
import dev.pulsecache.transport.IoLoop;
import dev.pulsecache.transport.WireFormatException;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.util.concurrent.ImmediateEventExecutor;
import java.io.IOException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one connection to each peer; the member with the lower id connects.
 *
 * <p>Messages are delivered only from a peer's newest connection, so nothing from a process arrives
 * after a message from its successor. A peer must report the address that is configured for its id,
 * and no start id older than the latest known one. Both exclude a replica that has been replaced.
 * If that replica restarts, it has no start id, so such a process never displaces a connected,
 * current one. A process that has opened the connection, and whose start id is not the known one,
 * must also pass an {@link AddressCheck}.
 *
 * <p>The handshake names the replication version of the sender's {@link ClusterVersion}, which a
 * release without support for it refuses. A {@link VersionMessage} follows. Confined to the event
 * loop, except {@link #listen}.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Netty reports these failures through the channel.
public final class PeerNetwork {
  private static final Logger logger = LoggerFactory.getLogger(PeerNetwork.class);
  private static final int MAX_INBOUND_CONNECTION_COUNT = 64;

  /** Receives the events of a {@link PeerNetwork} on its event loop. */
  public interface Listener {
    /** Returns the id with which this process has registered at its peers, if it has. */
    default @Nullable UUID getStartId() {
      return null;
    }

    /** Returns whether a later process of {@code peerId} than {@code startId} has registered. */
    default boolean isReplaced(String peerId, UUID startId) {
      return false;
    }

    /** Returns whether the connected process of {@code peerId} has its latest start id. */
    default boolean isCurrent(String peerId) {
      return false;
    }

    /** Returns the latest start id of {@code peerId} that this replica knows. */
    default @Nullable UUID findPeerStartId(String peerId) {
      return null;
    }

    default ClusterVersion getClusterVersion() {
      return ClusterVersion.OLDEST;
    }

    /** Precedes the peer's data of {@code version}. The peer's disk may still be a foreign one. */
    default void onClusterVersion(String peerId, ClusterVersion version) {}

    /** Precedes the messages of each connection. Messages sent earlier may have been lost. */
    void onConnected(String peerId);

    void onDisconnected(String peerId);

    /** Part of a large message has arrived, and the rest is outstanding. */
    void onPartialMessage(String peerId);

    /** {@code message} is valid during the call. An exception closes the connection. */
    void onMessage(String peerId, ByteBuf message);
  }

  private final String groupId;
  private final String localId;
  private final IoLoop loop;
  private final ChannelFactory channelFactory;
  private final Listener listener;
  private final NavigableMap<String, Member> members = new TreeMap<>();
  private final Map<String, PeerConnection> connections = new HashMap<>();
  private final Map<String, Channel> outboundChannels = new HashMap<>();
  private final Map<String, Channel> probes = new HashMap<>();

  /** What the last connected process of each peer has announced support for, if it has. */
  private final Map<String, ClusterVersion> supportedVersions = new HashMap<>();

  private final ChannelGroup channels =
      new DefaultChannelGroup(ImmediateEventExecutor.INSTANCE, /* stayClosed= */ true);
  private final UUID processId = UUID.randomUUID();
  private long failureCount;

  public PeerNetwork(
      ReplicaSettings settings, IoLoop loop, ChannelFactory channelFactory, Listener listener) {
    this.groupId = settings.groupId();
    this.localId = settings.localId();
    this.loop = loop;
    this.channelFactory = channelFactory;
    this.listener = listener;
    settings.members().forEach(member -> members.put(member.id(), member));
  }

  /** Binds the local member's address. Blocks, so it must not be called on the event loop. */
  public void listen() throws IOException {
    channels.add(
        channelFactory.listenToPeers(
            loop,
            getLocalMember().address(),
            MAX_INBOUND_CONNECTION_COUNT,
            this::initializeChannel));
  }

  /** Starts to open the outbound connections that are missing. */
  public void connectPeers() {
    for (Member peer : members.tailMap(localId, false).values()) {
      Channel channel = outboundChannels.get(peer.id());
      if (channel == null || !channel.isOpen()) {
        try {
          outboundChannels.put(peer.id(), connectPeer(peer, this::initializeChannel));
        } catch (ChannelException e) {
          reportFailure(e);
        }
      }
    }
  }

  /**
   * Keeps an idle connection to a disconnected peer, and runs {@code onFailure} if two in a row are
   * refused or closed before the peer is connected again. Whatever reset the peer's connection may
   * reset the first as well.
   */
  public void probePeer(String peerId, Runnable onFailure) {
    openProbe(peerId, () -> openProbe(peerId, onFailure));
  }

  private void openProbe(String peerId, Runnable onFailure) {
    closeProbe(peerId);
    try {
      Channel probe = connectPeer(requireNonNull(members.get(peerId)), this::initializeProbe);
      probes.put(peerId, probe);
      probe
          .closeFuture()
          .addListener(
              _ -> {
                if (probes.remove(peerId, probe)) {
                  onFailure.run();
                }
              });
    } catch (ChannelException e) {
      reportFailure(e);
    }
  }

  /** Sets the peers, and disconnects from those that have left or whose address has changed. */
  public void updateMembers(List<Member> newMembers) {
    Map<String, Member> previousMembers = new HashMap<>(members);
    members.keySet().retainAll(List.of(localId));
    newMembers.forEach(member -> members.putIfAbsent(member.id(), member));
    for (Member previous : previousMembers.values()) {
      Member member = members.get(previous.id());
      if (member == null || !formatMember(member).equals(formatMember(previous))) {
        logger.info("{} now expects the members {}", localId, formatMembers());
        disconnectPeer(previous.id());
      }
    }
  }

  private void disconnectPeer(String peerId) {
    Channel channel = outboundChannels.remove(peerId);
    if (channel != null) {
      channel.close();
    }
    PeerConnection connection = connections.get(peerId);
    if (connection != null) {
      removeConnection(peerId, connection);
      connection.close("its address has changed");
    }
  }

  /** Returns the ids of all configured members, sorted. */
  public List<String> getMemberIds() {
    return List.copyOf(members.keySet());
  }

  /** Sends the message that {@code encoder} writes, or drops it if the peer is not connected. */
  public void sendMessage(String peerId, Consumer<ByteBuf> encoder) {
    PeerConnection connection = connections.get(peerId);
    if (connection != null) {
      connection.send(encoder);
    }
  }

  /** Returns whether the peer is connected and little output is queued for it. */
  public boolean isWritable(String peerId) {
    PeerConnection connection = connections.get(peerId);
    return connection != null && connection.isWritable();
  }

  /** Returns the latest version that the last connected process of every member supports. */
  public ClusterVersion getSupportedVersion() {
    return members.keySet().stream()
        .map(id -> id.equals(localId) ? ClusterVersion.LATEST : getSupportedVersion(id))
        .min(Comparator.naturalOrder())
        .orElseThrow();
  }

  private ClusterVersion getSupportedVersion(String peerId) {
    return supportedVersions.getOrDefault(peerId, ClusterVersion.OLDEST);
  }

  /** Announces the listener's changed version, and disconnects the peers that may lack support. */
  public void announceVersion() {
    for (PeerConnection connection : List.copyOf(connections.values())) {
      if (getSupportedVersion(connection.getPeerId()).isAtLeast(getClusterVersion())) {
        sendVersion(connection);
      } else {
        connection.close("the cluster version has risen");
      }
    }
  }

  private void sendVersion(PeerConnection connection) {
    connection.send(new VersionMessage(ClusterVersion.LATEST, getClusterVersion())::encode);
  }

  ClusterVersion getClusterVersion() {
    return listener.getClusterVersion();
  }

  /** Returns the ids and addresses of all members in a canonical form. */
  public String formatMembers() {
    return members.values().stream().map(PeerNetwork::formatMember).collect(joining(", "));
  }

  /** Stops listening and closes every connection. */
  public void close() {
    connections.clear();
    probes.clear();
    channels.close();
  }

  String getLocalHandshake() {
    return String.join(
        "\n",
        formatHandshake(getClusterVersion(), getLocalMember()),
        Objects.toString(listener.getStartId(), ""),
        // The last line tells processes without a start id apart. Earlier versions have none.
        channelFactory.getStateDirectoryId()
            + (getClusterVersion().isAtLeast(ClusterVersion.V3) ? "\n" + processId : ""));
  }

  /** Returns whether the {@code handshake} of {@code peerId} has its latest known start id. */
  boolean isKnownProcess(String peerId, String handshake) {
    UUID startId = listener.findPeerStartId(peerId);
    return startId != null && startId.toString().equals(handshake.split("\n", -1)[1]);
  }

  /** See {@link AddressCheck}. */
  CompletableFuture<String> fetchHandshake(String peerId) {
    var handshake = new CompletableFuture<String>();
    try {
      connectPeer(
          requireNonNull(members.get(peerId)),
          channel -> AddressCheck.attachTo(channel, handshake));
    } catch (ChannelException e) {
      reportFailure(e);
      handshake.complete("");
    }
    return handshake;
  }

  String identifyPeer(String handshake) {
    String[] lines = handshake.split("\n", -1);
    for (Member member : members.values()) {
      if (lines.length >= 3
          && !member.id().equals(localId)
          && Arrays.stream(ClusterVersion.values())
              .anyMatch(version -> formatHandshake(version, member).equals(lines[0]))) {
        checkProcess(member.id(), lines[1], lines[2]);
        return member.id();
      }
    }
    throw new WireFormatException(
        "handshake \"%s\" is not from a peer in group %s (%s) with a replication version of at most %d"
            .formatted(
                handshake.replaceAll("\\p{Cntrl}", "?"),
                groupId,
                formatMembers(),
                ClusterVersion.LATEST.getReplicationVersion()));
  }

  private void checkProcess(String peerId, String startId, String stateDirectoryId) {
    if (!StateDirectoryId.areCompatible(stateDirectoryId, channelFactory.getStateDirectoryId())) {
      throw new WireFormatException(
          "a process of " + peerId + " belongs to another state directory");
    }
    if (startId.isEmpty() && connections.containsKey(peerId) && listener.isCurrent(peerId)) {
      throw new WireFormatException(
          "a second process of " + peerId + " cannot join while the first is connected; stop one");
    }
    if (!startId.isEmpty() && listener.isReplaced(peerId, UUID.fromString(startId))) {
      throw new WireFormatException(
          "a process of " + peerId + " that has been replaced is still running; stop it");
    }
  }

  void addConnection(String peerId, PeerConnection connection) {
    PeerConnection previous = connections.put(peerId, connection);
    if (previous != null) {
      previous.close("the peer has connected again");
    }
    closeProbe(peerId);
    supportedVersions.remove(peerId);
    sendVersion(connection);
    listener.onConnected(peerId);
  }

  void removeConnection(String peerId, PeerConnection connection) {
    if (connections.remove(peerId, connection)) {
      if (getSupportedVersion(peerId).isAtLeast(getClusterVersion())) {
        failureCount = 0;
        logger.info("{} lost its connection to {}", localId, peerId);
      } else {
        reportFailure(
            new WireFormatException(
                "%s has not announced support for cluster version %d; upgrade it if it runs an earlier release"
                    .formatted(peerId, getClusterVersion().getNumber())));
      }
      listener.onDisconnected(peerId);
    }
  }

  void deliverMessage(String peerId, PeerConnection connection, ByteBuf message) {
    if (!connection.equals(connections.get(peerId))) {
      return;
    }
    VersionMessage versions = VersionMessage.tryDecode(message);
    if (versions == null) {
      listener.onMessage(peerId, message);
      return;
    }
    supportedVersions.put(peerId, versions.supportedVersion());
    listener.onClusterVersion(peerId, versions.currentVersion());
  }

  void reportPartialMessage(String peerId) {
    listener.onPartialMessage(peerId);
  }

  void reportFailure(Throwable cause) {
    // Connections are retried many times a second, so log only at powers of two.
    if (Long.bitCount(++failureCount) == 1) {
      logger.warn("{}: replication connection failed: {}", localId, cause.getMessage());
    }
  }

  private Channel connectPeer(Member peer, Consumer<Channel> initializer) {
    ChannelFuture connection =
        channelFactory.connectToPeer(
            loop,
            peer.address(),
            channel -> {
              channel.attr(ChannelFactory.PEER_ID).set(peer.id());
              channels.add(channel);
              initializer.accept(channel);
            });
    connection.addListener(
        _ -> {
          if (!connection.isSuccess()) {
            reportFailure(connection.cause());
          }
        });
    return connection.channel();
  }

  private void initializeChannel(Channel channel) {
    PeerConnection.attachTo(channel, this, loop);
    channels.add(channel);
  }

  private void initializeProbe(Channel channel) {
    channel
        .pipeline()
        .addLast(
            new SimpleChannelInboundHandler<ByteBuf>() {
              @Override
              protected void channelRead0(ChannelHandlerContext context, ByteBuf handshake) {}

              @Override
              public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
                context.close();
              }
            });
  }

  private void closeProbe(String peerId) {
    Channel probe = probes.remove(peerId);
    if (probe != null) {
      probe.close();
    }
  }

  private Member getLocalMember() {
    return requireNonNull(members.get(localId));
  }

  private String formatHandshake(ClusterVersion version, Member member) {
    return "pulse-replication/%s %s %s"
        .formatted(version.getReplicationVersion(), groupId, formatMember(member));
  }

  private static String formatMember(Member member) {
    return member.id()
        + " at "
        + member.address().getHostString()
        + ":"
        + member.address().getPort();
  }
}
