package dev.pulsecache.protocol.manager;

import dev.pulsecache.protocol.ClusterVersion;
import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.FrameSink;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One end of a link. Confined to the manager's thread. */
public abstract sealed class ProtocolLink permits GrantorLink, HolderLink {
  static final int RETAINED_BATCH_CAPACITY = 512;

  final int id;

  final Manager manager;
  final ExitTracker exits;

  boolean isClosed;

  /** The instance that can report the peer's exit, if the peer has named one (R24). */
  Frame.@Nullable Witness peerWitness;

  private final FrameSink sink;
  private final String peerName;
  private long lastReceivedNs;
  private boolean isWitnessAnnounced;
  private boolean isZoneAnnounced;

  ProtocolLink(Manager manager, FrameSink sink, String peerName) {
    this.id = manager.allocateLinkId();
    this.manager = manager;
    this.exits = manager.exitTracker;
    this.sink = sink;
    this.peerName = peerName;
  }

  public final String getPeerName() {
    return peerName;
  }

  /** Handles any frame but a request or a response. An invalid frame closes the link. */
  public final void receive(Frame frame) {
    if (!isClosed) {
      manager.runStep(
          () -> {
            lastReceivedNs = manager.clock.getMonotonicNs();
            handleControlFrame(frame, lastReceivedNs);
          });
    }
  }

  /** Reports that the connection has closed. Idempotent. */
  public final void onClosed() {
    if (!isClosed) {
      isClosed = true;
      manager.requestLinkScan();
      manager.runStep(this::handleClose);
    }
  }

  abstract void handleControlFrame(Frame frame, long nowNs);

  abstract void handleClose();

  /** Returns whether the peer reads the frames of {@code version}. */
  final boolean supportsVersion(ClusterVersion version) {
    return sink.getWireVersion() >= version.getWireVersion();
  }

  final void send(Frame frame) {
    if (!manager.hasFailed()) {
      sink.send(frame);
    }
  }

  final void announceWitness() {
    Frame.Witness announcement = isWitnessAnnounced ? null : exits.announcement.get();
    if (announcement != null && supportsVersion(ClusterVersion.V2)) {
      isWitnessAnnounced = true;
      send(announcement);
    }
  }

  final void announceZone() {
    String zoneName = isZoneAnnounced ? null : manager.zoneSource.get();
    if (zoneName != null && supportsVersion(ClusterVersion.V2)) {
      isZoneAnnounced = true;
      send(new Frame.Zone(zoneName));
    }
  }

  final void close(String reason) {
    sink.close(reason);
    onClosed();
  }

  /** Sends {@code grantIds}, if there are any, in one frame and clears the list. */
  final void sendBatch(LongArrayList grantIds, Function<long[], Frame> frameFactory) {
    if (!grantIds.isEmpty()) {
      send(frameFactory.apply(grantIds.toLongArray()));
      grantIds.clear();
      grantIds.trim(RETAINED_BATCH_CAPACITY);
    }
  }

  final void rejectFrame(Frame frame) {
    close("invalid or misdirected " + frame.getClass().getSimpleName() + " frame");
  }

  final void resetSilence(long nowNs) {
    lastReceivedNs = nowNs;
  }

  final long getSilenceNs(long nowNs) {
    return nowNs - lastReceivedNs;
  }

  /** R9: closes a leased link on which no control frame has arrived for {@code timeoutNs}. */
  final void closeIfSilent(long nowNs, long timeoutNs) {
    long silenceNs = getSilenceNs(nowNs);
    if (silenceNs > timeoutNs) {
      close("no control frame for " + silenceNs / 1_000_000 + " ms");
    }
  }
}
