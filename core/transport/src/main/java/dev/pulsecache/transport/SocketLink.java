package dev.pulsecache.transport;

import static java.util.Objects.requireNonNull;

import dev.pulsecache.config.DeploymentId;
import dev.pulsecache.config.StateDirectoryId;
import dev.pulsecache.protocol.ClusterVersion;
import dev.pulsecache.protocol.Frame;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A link on a TCP connection, confined to the event loop. */
final class SocketLink extends FramedConnection<Frame> implements Link {
  private static final Logger logger = LoggerFactory.getLogger(SocketLink.class);

  /** The time between two probes, and for which the link may stay silent after an answer to one. */
  private static final long PROBE_INTERVAL_NS = 1_000_000_000;

  private final SocketTransport transport;
  private final @Nullable String expectedPeerId;
  private final FrameEncoder encoder = new FrameEncoder();
  private final FrameDecoder decoder = new FrameDecoder();
  private final StoreIdExchange storeIds = new StoreIdExchange();
  private final IoLoop.Timer handshakeTimer;

  private @Nullable Function<Link, LinkListener> acceptor;
  private @Nullable LinkListener listener;
  private @Nullable InetSocketAddress peerAddress;

  /** Null until the handshake. */
  private @Nullable LinkTimestamps timestamps;

  /** The listed identity that this side's handshake contained. */
  private @Nullable DeploymentIdentity listedIdentity;

  /** The peer's handshake, if the listed identities differ and the reported ones must decide. */
  private @Nullable Handshake unconfirmedPeer;

  /** Null until this side has sent it. */
  private @Nullable DeploymentIdentity reportedIdentity;

  private int wireVersion = LATEST_WIRE_VERSION;

  /** The latest version that either side has announced on this link. */
  private ClusterVersion announcedVersion = ClusterVersion.OLDEST;

  /** The store id of a called replica, or 0. */
  private long replicaStoreId;

  /** Whether a write request has been queued before the link was established. */
  private boolean hasQueuedWrite;

  private boolean isProbeDue = true;
  private long readCount;

  private SocketLink(
      SocketTransport transport, String address, @Nullable String expectedPeerId, long timeoutNs) {
    super(
        transport.getLoop(),
        expectedPeerId == null ? address : expectedPeerId,
        transport.getSettings().maxQueuedBytes());
    setCumulator(FrameCumulator.INSTANCE);
    this.transport = transport;
    this.expectedPeerId = expectedPeerId;
    this.handshakeTimer =
        loop.schedule(
            () -> close("no handshake within " + TimeUnit.NANOSECONDS.toMillis(timeoutNs) + " ms"),
            timeoutNs);
  }

  static SocketLink createOutbound(
      SocketTransport transport,
      InetSocketAddress address,
      @Nullable String expectedPeerId,
      LinkListener listener) {
    var link =
        new SocketLink(
            transport,
            NetUtil.toSocketAddressString(address),
            expectedPeerId,
            transport.getSettings().connectTimeoutNs());
    link.listener = listener;
    link.peerAddress = address;
    return link;
  }

  static SocketLink createInbound(
      SocketTransport transport, String address, Function<Link, LinkListener> acceptor) {
    // The connecting side times out first, so it never sends frames to a side that has closed.
    var link =
        new SocketLink(transport, address, null, 2 * transport.getSettings().connectTimeoutNs());
    link.acceptor = acceptor;
    return link;
  }

  boolean isInbound() {
    return acceptor != null;
  }

  @Override
  public int getWireVersion() {
    return wireVersion;
  }

  @Override
  public boolean isWritable() {
    return isOpen() && getQueuedBytes() < transport.getSettings().maxQueuedBytes() / 4;
  }

  @Override
  public void closeIfPathFailed() {
    if (peerAddress == null || !isProbeDue || !wasEstablished() || isUnixSocket()) {
      return;
    }
    isProbeDue = false;
    loop.schedule(() -> isProbeDue = true, PROBE_INTERVAL_NS);
    long initialReadCount = readCount;
    Runnable closeIfSilent =
        () -> {
          if (readCount == initialReadCount) {
            close("the link is silent, but its address answers a new connection");
          }
        };
    transport.probeAddress(
        peerAddress, getPeerId(), () -> loop.schedule(closeIfSilent, PROBE_INTERVAL_NS));
  }

  @Override
  public long getLastWriteDelayNs() {
    return timestamps == null ? 0 : timestamps.getLastDelayNs();
  }

  @Override
  protected void writeHandshake(ByteBuf output) {
    Handshake handshake = transport.createOutgoingHandshake(SystemClock.INSTANCE.getMonotonicNs());
    listedIdentity = handshake.deployment();
    storeIds.sentStoreId = handshake.learnedStoreId();
    handshake.encode(transport.getClusterVersion(), output);
  }

  @Override
  protected @Nullable String readHandshake(ByteBuf input) {
    if (unconfirmedPeer != null) {
      return readReportedIdentity(input) ? unconfirmedPeer.instanceId() : null;
    }
    Handshake peer = Handshake.decode(input);
    if (peer == null) {
      return null;
    }
    checkIdentity("cluster name", peer.clusterName(), transport.getHandshake().clusterName());
    if (expectedPeerId != null) {
      checkIdentity("instance id", peer.instanceId(), expectedPeerId);
    }
    if (!StateDirectoryId.areCompatible(
            peer.stateDirectoryId(), transport.getHandshake().stateDirectoryId())
        || (!isInbound() && transport.getDeployment().lacksRequiredId(peer))) {
      throw new WireFormatException(
          "the peer belongs to another state directory or has another " + DeploymentId.VARIABLE);
    }
    if (!isInbound() && !transport.confirmStoreId(peer) && !isUnixSocket()) {
      close("no second replica has confirmed the store id of " + peer.instanceId());
      return null;
    }
    replicaStoreId = isInbound() ? 0 : peer.storeId();
    storeIds.peerStoreId = peer.learnedStoreId();
    checkPeerStoreId();
    wireVersion = peer.wireVersion();
    checkPeerVersion();
    if (!isOpen()) {
      return null;
    }
    timestamps =
        new LinkTimestamps(
            SystemClock.INSTANCE, peer.timestampNs(), transport.getSettings().maxClockDrift());
    if (listedIdentity == null
        || peer.deployment() == null
        || listedIdentity.matches(peer.deployment())) {
      return peer.instanceId();
    }
    unconfirmedPeer = peer;
    var _ =
        transport
            .getIdentityLookup()
            .fetchIdentity()
            .whenCompleteAsync(this::sendReportedIdentity, loop);
    return null;
  }

  /**
   * Closes the link if the peer's handshake shows that it lacks support for the cluster version.
   */
  void checkPeerVersion() {
    ClusterVersion version = transport.getClusterVersion();
    if (wireVersion < version.getWireVersion()) {
      closeOnFailure(
          new WireFormatException(
              "the peer runs a release without support for cluster version %d; upgrade it"
                  .formatted(version.getNumber())));
    }
  }

  /** Closes the link if both sides have learned a store id, and those differ. */
  void checkPeerStoreId() {
    long ownId = transport.getLearnedStoreId();
    long peerId = storeIds.peerStoreId;
    if (ownId != 0 && peerId != 0 && ownId != peerId) {
      transport.refreshStoreId();
      closeOnFailure(
          new WireFormatException(
              "the peer belongs to another deployment: it uses the store %016x, and this process %016x"
                  .formatted(peerId, ownId)));
    }
  }

  private void adoptVersion(ClusterVersion version) {
    announcedVersion = version.isAtLeast(announcedVersion) ? version : announcedVersion;
    transport.raiseClusterVersion(version);
  }

  private void sendReportedIdentity(DeploymentIdentity identity, @Nullable Throwable failure) {
    if (failure != null) {
      close("the peer lists other store addresses, and " + failure.getMessage());
    } else if (isOpen()) {
      reportedIdentity = identity;
      continueHandshake(identity::encode);
    }
  }

  /** Returns false until both sides have sent their reported identities. */
  private boolean readReportedIdentity(ByteBuf input) {
    if (reportedIdentity == null) {
      return false;
    }
    DeploymentIdentity peerIdentity = DeploymentIdentity.decode(input);
    if (peerIdentity != null && !peerIdentity.matches(reportedIdentity)) {
      throw new WireFormatException(
          "the peer belongs to another deployment: it uses %s, and this process %s"
              .formatted(peerIdentity, reportedIdentity));
    }
    return peerIdentity != null;
  }

  private static void checkIdentity(String field, String actual, String expected) {
    if (!actual.equals(expected)) {
      throw new WireFormatException(
          "peer's %s is '%s', expected '%s'".formatted(field, actual, expected));
    }
  }

  @Override
  protected void writeFrame(Frame frame, ByteBuf output) {
    if (announcedVersion != transport.getClusterVersion()) {
      announcedVersion = transport.getClusterVersion();
      ClusterVersionFrame.writeVersion(announcedVersion, output);
    }
    if (wasEstablished() && wireVersion >= ClusterVersion.V3.getWireVersion()) {
      storeIds.writeIfChanged(transport.getLearnedStoreId(), output);
    }
    if (!wasEstablished() && LinkTimestamps.isWrite(frame)) {
      hasQueuedWrite = true;
      encodeCurrentTime(output);
    } else if (timestamps != null && !isInbound()) {
      timestamps.writeTimestamp(frame, output);
    }
    encoder.encode(frame, output);
    transport.getStatistics().recordFrame(frame);
  }

  private static void encodeCurrentTime(ByteBuf output) {
    LinkTimestamps.encodeTimestamp(SystemClock.INSTANCE.getMonotonicNs(), output);
  }

  @Override
  protected void readFrame(ByteBuf input) {
    readCount++;
    LinkTimestamps linkTimestamps = requireNonNull(timestamps);
    if (linkTimestamps.readTimestamp(input)) {
      return;
    }
    if (storeIds.readStoreId(input)) {
      checkPeerStoreId();
      return;
    }
    if (ClusterVersionFrame.isNextIn(input)) {
      ClusterVersionFrame.readVersion(input).ifPresent(this::adoptVersion);
      return;
    }
    Frame frame = decoder.decode(input);
    if (frame != null) {
      requireNonNull(listener).onFrame(linkTimestamps.subtractDelay(frame));
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) throws Exception {
    transport.getAckSweeper().recordRead(getAckDelay());
    super.channelReadComplete(context);
  }

  @Override
  protected void onEstablished() {
    handshakeTimer.cancel();
    if (hasQueuedWrite) {
      // A slow handshake is a bad sample of the clocks' offset, and the write's timestamp is old.
      sendBeforeQueuedFrames(SocketLink::encodeCurrentTime);
    }
    transport.learnStoreId(replicaStoreId);
    if (acceptor != null) {
      LinkListener accepted = acceptor.apply(this);
      listener = accepted;
      if (!isOpen()) {
        loop.execute(() -> accepted.onClosed("closed while it was being accepted"));
      }
    }
  }

  @Override
  protected void onSocketWrite(int byteCount) {
    transport.getStatistics().recordWrite(byteCount);
  }

  @Override
  protected void onProtocolError(Throwable cause) {
    logger.warn("Closing the link with {}: {}", getPeerId(), cause.getMessage());
  }

  @Override
  protected void onClosed(String reason) {
    handshakeTimer.cancel();
    transport.removeLink(this);
    LinkListener closedListener = listener;
    if (closedListener != null) {
      loop.execute(() -> closedListener.onClosed(reason));
    }
  }
}
