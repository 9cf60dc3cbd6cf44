package dev.pulsecache.runtime.call;

import dev.pulsecache.config.Address;
import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.HolderLink;
import dev.pulsecache.protocol.RequestKind;
import dev.pulsecache.transport.Link;
import dev.pulsecache.transport.LinkListener;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * One link to a peer and the requests outstanding on it. Event loop only.
 *
 * <p>A slow handler and a paused process look alike to a caller, so a link with an old request is
 * pinged. It is stalled from when a ping is overdue until one is answered in time. Other frames
 * prove nothing: a delayed peer still responds, and leases still cross a one-way partition.
 */
final class Connection implements LinkListener {
  private static final long PING_DELAY_NS = 100_000_000;
  private static final long STALL_TIMEOUT_NS = 300_000_000;
  private static final long CLOSE_TIMEOUT_NS = 5_000_000_000L;
  private static final long IDLE_TIMEOUT_NS = 60_000_000_000L;

  final Peer peer;
  final HolderLink protocolLink;

  private final Caller caller;
  private final Link link;
  private final LinkCongestion congestion = new LinkCongestion();
  private final Long2ObjectOpenHashMap<Exchange> exchangesByRequestId =
      new Long2ObjectOpenHashMap<>();
  private long lastRequestId;
  private long lastRequestNs;
  private boolean isActive;

  /** The newest request at {@link #lastCheckNs}. If it outlasts the ping delay, a ping follows. */
  private long watchedRequestId;

  private long lastCheckNs;
  private boolean hasProgressSinceCheck = true;
  private boolean isPingOutstanding;
  private long pingSentNs;
  private boolean isPingOverdue;

  private boolean isGoingAway;
  private boolean isPeerRemoved;

  Connection(Caller caller, Peer peer) {
    this.caller = caller;
    this.peer = peer;
    Address address = peer.getAddress();
    this.link =
        caller.transport.connect(
            InetSocketAddress.createUnresolved(address.host(), address.port()), peer.getId(), this);
    this.protocolLink = caller.manager.openHolderLink(link, peer.toString(), peer.leaderRead);
    this.lastRequestNs = caller.clock.getMonotonicNs();
    caller.connections.add(this);
  }

  /** Makes {@link #tick} run until nothing is outstanding. */
  private void activate() {
    if (!isActive) {
      isActive = true;
      lastCheckNs = caller.clock.getMonotonicNs();
      watchedRequestId = lastRequestId;
      hasProgressSinceCheck = true;
      caller.activeConnections.add(this);
    }
  }

  /** Returns whether the connection needs no more ticks. */
  boolean tryDeactivate() {
    isActive =
        link.isOpen()
            && (!exchangesByRequestId.isEmpty()
                || isPingOutstanding
                || isPingOverdue
                || congestion.needsPing()
                || isGoingAway
                || isPeerRemoved);
    return !isActive;
  }

  void closeIfIdle(long nowNs) {
    if (!isActive && nowNs - lastRequestNs >= IDLE_TIMEOUT_NS) {
      protocolLink.closeIfUnused();
      if (!link.isOpen()) {
        peer.releaseConnection(this);
      }
    }
  }

  boolean isHealthy() {
    return !isPingOverdue && !protocolLink.isLate() && link.isOpen();
  }

  int getPendingCount() {
    return exchangesByRequestId.size();
  }

  boolean trySend(Exchange exchange, long nowNs) {
    if (!link.isWritable()) {
      return false;
    }
    RequestKind kind = exchange.kind;
    if (kind == RequestKind.READ) {
      kind = protocolLink.prepareRead();
    }
    lastRequestNs = nowNs;
    activate();
    long timeoutNs = exchange.getDeadlineNs() - nowNs;
    exchangesByRequestId.put(++lastRequestId, exchange);
    congestion.recordRequest(lastRequestId, caller.clock);
    if (congestion.isCongested()) {
      exchange.policy.congestionListener().accept(CongestionSource.computeId(peer.getAddress()));
    }
    link.send(
        new Frame.Request(
            lastRequestId,
            kind,
            exchange.prepareAttempt(),
            timeoutNs,
            exchange.traceContext,
            protocolLink.pollClockSample(nowNs)));
    return true;
  }

  /** Closing earlier would leave the outcome of a write unknown. Retried at every tick. */
  void closeAfterWrites() {
    isPeerRemoved = true;
    activate();
    if (exchangesByRequestId.values().stream()
        .noneMatch(exchange -> exchange.kind == RequestKind.WRITE && !exchange.isDone())) {
      link.close("the peer is no longer a member");
    }
  }

  void sendPing() {
    activate();
    isPingOutstanding = true;
    pingSentNs = caller.clock.getMonotonicNs();
    link.send(new Frame.Ping());
  }

  @Override
  public void onFrame(Frame frame) {
    switch (frame) {
      case Frame.Response response -> handleResponse(response);
      case Frame.Pong _ -> handlePong();
      case Frame.Congestion notice -> handleCongestion(notice);
      case Frame.GoAway _ -> {
        isGoingAway = true;
        activate();
        peer.detachConnection(this);
        protocolLink.migrateEntries();
      }
      default -> protocolLink.receive(frame);
    }
    closeIfDrained();
  }

  private void closeIfDrained() {
    if (isGoingAway && exchangesByRequestId.isEmpty() && protocolLink.isUnused()) {
      link.close("the peer is draining");
    }
  }

  private void handleResponse(Frame.Response response) {
    recordProgress();
    congestion.recordResponse(response.requestId(), caller.clock);
    Exchange exchange = exchangesByRequestId.remove(response.requestId());
    if (exchange == null) {
      protocolLink.discard(response);
    } else {
      exchange.handleResponse(this, response);
    }
  }

  private void handlePong() {
    recordProgress();
    isPingOutstanding = false;
    long roundTripNs = caller.clock.getMonotonicNs() - pingSentNs;
    isPingOverdue &= roundTripNs >= STALL_TIMEOUT_NS;
    congestion.recordPing(roundTripNs);
  }

  private void recordProgress() {
    hasProgressSinceCheck = true;
    peer.recordResponse(this);
  }

  private void handleCongestion(Frame.Congestion notice) {
    Exchange exchange = exchangesByRequestId.get(notice.requestId());
    if (exchange != null) {
      exchange.policy.congestionListener().accept(notice.sourceId());
    }
  }

  @Override
  public void onClosed(String reason) {
    protocolLink.onClosed();
    caller.connections.remove(this);
    peer.detachConnection(this);
    for (Exchange exchange : List.copyOf(exchangesByRequestId.values())) {
      exchange.handleLinkFailure(this, link.wasEstablished(), reason);
    }
  }

  void tick(long nowNs) {
    closeIfDrained();
    if (isPeerRemoved) {
      closeAfterWrites();
    }
    if (nowNs - lastCheckNs >= PING_DELAY_NS) {
      boolean hasOldRequest =
          exchangesByRequestId.containsKey(watchedRequestId)
              || (!hasProgressSinceCheck && !exchangesByRequestId.isEmpty());
      if (!isPingOutstanding && (hasOldRequest || isPingOverdue || congestion.needsPing())) {
        sendPing();
      }
      lastCheckNs = nowNs;
      watchedRequestId = lastRequestId;
      hasProgressSinceCheck = exchangesByRequestId.isEmpty();
    }
    long pingAgeNs = isPingOutstanding ? nowNs - pingSentNs : 0;
    isPingOverdue |= pingAgeNs >= STALL_TIMEOUT_NS;

    if (pingAgeNs >= CLOSE_TIMEOUT_NS) {
      link.close("no response for " + TimeUnit.NANOSECONDS.toMillis(pingAgeNs) + " ms");
    } else if (isPingOverdue || protocolLink.isLate()) {
      List.copyOf(exchangesByRequestId.values()).forEach(exchange -> exchange.handleStall(this));
    }
  }
}
