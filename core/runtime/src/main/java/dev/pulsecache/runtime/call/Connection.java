package dev.pulsecache.runtime.call;

import dev.pulsecache.config.Address;
import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.ClusterVersion;
import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.RequestKind;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.UnsavedReason;
import dev.pulsecache.protocol.manager.HolderLink;
import dev.pulsecache.protocol.manager.Outcome;
import dev.pulsecache.protocol.policy.FailureDomain;
import dev.pulsecache.runtime.admission.CongestionSource;
import dev.pulsecache.runtime.admission.TransitMonitor;
import dev.pulsecache.transport.LinkListener;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One link to a peer and the requests outstanding on it. Event loop only.
 *
 * <p>A slow handler and a paused process look alike to a caller, so a link that returns no timely
 * response is pinged. It is stalled from when a ping is overdue until one is answered in time.
 * Other frames prove nothing: leases still cross a one-way partition. While all links are slow,
 * pings are rarer and overdue later, because diverting calls to cold instances would add to the
 * congestion.
 */
final class Connection implements LinkListener {
  private static final long PING_DELAY_NS = 100_000_000;
  private static final long STALL_TIMEOUT_NS = 300_000_000;
  private static final long PATH_CHECK_DELAY_NS = 3_000_000_000L;
  static final long IDLE_TIMEOUT_NS = 60_000_000_000L;

  private static final long FALLBACK_TIMEOUT_NS = 10_000_000_000L;
  private static final long LEADER_CHECK_INTERVAL_NS = 400_000_000;
  private static final long TRANSIT_SAMPLE_INTERVAL_NS = 1_000_000_000;

  /** Both ping times grow by this multiple of the process's mean transit time. */
  private static final int TRANSIT_MULTIPLIER = 4;

  private static final String REMOVAL_REASON = "the peer is no longer a member";

  private enum State {
    SERVING,
    /** The peer is draining or ejected, and its entries move to other links. */
    MIGRATING,
    /** The peer is healthy, but the entries move to the caller's zone. */
    LEAVING_FALLBACK,
    /** The peer is no longer a member. The link closes when no write is outstanding. */
    REMOVED,
    REMOVED_WHILE_MIGRATING
  }

  private record SentRequest(Exchange exchange, long sentNs) {}

  final Peer peer;
  final HolderLink protocolLink;

  private final Caller caller;
  private final BatchingLink link;
  private final TransitMonitor.LinkTransit transit;
  private final Long2ObjectOpenHashMap<SentRequest> requestsById = new Long2ObjectOpenHashMap<>(4);

  /** Reads that have left a removed peer. Their responses may still bring grants to release. */
  private final LongSet abandonedReadIds = new LongOpenHashSet(0);

  /** Writes that wait for the link to be established, and can go elsewhere until then. */
  private final List<Exchange> unsentWrites = new ArrayList<>();

  private long lastRequestId;
  private long lastRequestNs;
  private long lastReadNs = Long.MIN_VALUE;
  private long lastResponseNs = Long.MIN_VALUE;

  /** Whether {@link Caller#activeConnections} contains this connection. */
  private boolean isActive;

  /** When the link last proved timely, or got a request while it had none. */
  private long lastProgressNs;

  private final PingTracker ping = new PingTracker();
  private State state = State.SERVING;

  /** Until then, the link of a removed peer stays open to release its grants. */
  private long releaseDeadlineNs = Long.MIN_VALUE;

  private long probeRequestId;
  private @Nullable Consumer<Outcome> probeListener;

  Connection(Caller caller, Peer peer) {
    this.caller = caller;
    this.peer = peer;
    Address address = peer.getAddress();
    this.transit = caller.transitMonitor.new LinkTransit();
    this.link =
        new BatchingLink(
            caller.transport.connect(
                InetSocketAddress.createUnresolved(address.host(), address.port()),
                peer.getId(),
                this),
            caller.loop,
            caller.clock);
    this.protocolLink = caller.manager.openHolderLink(link, peer.toString(), peer.leaderRead);
    this.lastRequestNs = caller.clock.getMonotonicNs();
    caller.connections.add(this);
    if (peer.leaderRead != null) {
      caller.storeConnections.add(this);
    }
  }

  /** Makes {@link #tick} run until nothing is outstanding. */
  private void activate() {
    if (!isActive) {
      isActive = true;
      caller.activeConnections.add(this);
    }
  }

  /** Returns whether the connection needs no more ticks. */
  boolean tryDeactivate() {
    isActive =
        link.isOpen()
            && (!requestsById.isEmpty()
                || ping.isOutstanding()
                || needsPings()
                || state != State.SERVING);
    return !isActive;
  }

  /**
   * Entries from another zone would be hit indefinitely, and that zone's next failure would then
   * suspend their dependents. So they migrate once the link is no longer needed for calls.
   */
  private void leaveFallbackIfIdle(long nowNs) {
    if (!isActive
        && nowNs - lastRequestNs >= FALLBACK_TIMEOUT_NS
        && !protocolLink.isUnused()
        && peer.isReplaceable()) {
      state = State.LEAVING_FALLBACK;
      beginMigration();
    }
  }

  void closeIfIdle(long nowNs) {
    leaveFallbackIfIdle(nowNs);
    if (!isActive && nowNs - lastRequestNs >= IDLE_TIMEOUT_NS) {
      protocolLink.closeIfUnused();
      if (!link.isOpen()) {
        peer.releaseConnection(this);
      }
    }
  }

  boolean isHealthy() {
    return !ping.isStalled() && !protocolLink.isLate() && link.isOpen();
  }

  /** Returns whether the peer has answered nothing for twice the stall timeout, as in a pause. */
  boolean isSilent() {
    long nowNs = caller.clock.getMonotonicNs();
    long timeoutNs = extendTimeout(2 * STALL_TIMEOUT_NS);
    return ping.getAgeNs(nowNs) >= timeoutNs && lastResponseNs <= nowNs - timeoutNs;
  }

  boolean canPing() {
    return state == State.SERVING && !ping.isOutstanding();
  }

  long getRoundTripNs(long nowNs) {
    return ping.getRoundTripNs(nowNs);
  }

  /** Pings the peer, and keeps the link from being closed as idle. */
  void measureRoundTrip() {
    lastRequestNs = caller.clock.getMonotonicNs();
    sendPing();
  }

  /** Pings a store leader whose failure nothing else would show. Its successor waits for us. */
  void checkLeaderIfDue(long nowNs) {
    if (protocolLink.needsLeaderCheck(lastReadNs, nowNs)
        && nowNs - lastProgressNs >= extendTimeout(LEADER_CHECK_INTERVAL_NS)
        && requestsById.isEmpty()
        && !ping.isStalled()) {
      ping.beginLeaderCheck();
      sendPing();
    }
  }

  boolean isGoingAway() {
    return state != State.SERVING && state != State.REMOVED;
  }

  private boolean isPeerRemoved() {
    return state == State.REMOVED || state == State.REMOVED_WHILE_MIGRATING;
  }

  /** Returns whether the peer gets no calls, so that only pings can show its recovery. */
  private boolean needsPings() {
    return ping.isStalled() || peer.isImpaired();
  }

  int getPendingCount() {
    return requestsById.size();
  }

  boolean trySend(Exchange exchange, long nowNs) {
    if (!link.isWritable()) {
      return false;
    }
    RequestKind kind = exchange.kind;
    if (kind == RequestKind.WRITE && !link.wasEstablished() && exchange.hasAlternative(peer)) {
      unsentWrites.add(exchange);
      sendPing();
      return true;
    }
    if (kind == RequestKind.READ) {
      kind = protocolLink.prepareRead();
    }
    if (kind != RequestKind.WRITE) {
      lastReadNs = nowNs;
    }
    lastRequestNs = nowNs;
    activate();
    long timeoutNs = exchange.getDeadlineNs() - nowNs;
    if (requestsById.isEmpty()) {
      lastProgressNs = nowNs;
    }
    requestsById.put(++lastRequestId, new SentRequest(exchange, nowNs));
    exchange.requestId = lastRequestId;
    link.send(
        new Frame.Request(
            lastRequestId,
            kind,
            exchange.prepareAttempt(),
            timeoutNs,
            exchange.traceContext,
            protocolLink.pollClockSample(nowNs),
            hasWireVersion4() ? exchange.criticalityRank : 0));
    if (ping.isDelayed()) {
      reportCongestion(exchange);
    }
    return true;
  }

  /** Returns false while the link's wire version is unknown. */
  boolean trySendCancel(long requestId) {
    if (hasWireVersion4()) {
      link.send(new Frame.Cancel(requestId));
    }
    return link.wasEstablished();
  }

  private boolean hasWireVersion4() {
    return link.wasEstablished() && link.getWireVersion() >= ClusterVersion.V2.getWireVersion();
  }

  private void sendUnsentWrites(long nowNs) {
    for (Exchange write : takeUnsentWrites(_ -> true)) {
      if (!write.isDone() && !trySend(write, nowNs)) {
        write.handleLinkFailure(this, false, "the link is closed or its send queue is full");
      }
    }
  }

  private void redirectUnsentWrites(Predicate<Exchange> filter, String reason) {
    takeUnsentWrites(filter).forEach(write -> write.handleLinkFailure(this, false, reason));
  }

  private List<Exchange> takeUnsentWrites(Predicate<Exchange> filter) {
    List<Exchange> writes = unsentWrites.stream().filter(filter).toList();
    unsentWrites.removeAll(new HashSet<>(writes));
    return writes;
  }

  /** Implements {@link Peer#sendProbe}. */
  void sendProbe(CallKey call, RequestKind kind, long timeoutNs, Consumer<Outcome> listener) {
    if (probeListener == null) {
      probeListener = listener;
      probeRequestId = ++lastRequestId;
      lastRequestNs = caller.clock.getMonotonicNs();
      link.send(new Frame.Request(probeRequestId, kind, call, timeoutNs, null));
    } else {
      sendPing();
    }
  }

  boolean isProbing() {
    return probeListener != null;
  }

  private void completeProbe(Outcome outcome) {
    Consumer<Outcome> listener = probeListener;
    probeListener = null;
    if (listener != null) {
      listener.accept(outcome);
    }
  }

  void abortLink(String reason) {
    link.close(reason);
  }

  /** Implements {@link Peer#releaseLink}. */
  void releaseAndClose() {
    if (link.isOpen() && link.wasEstablished()) {
      // The entries end within one lease. The second leaves a busy process time for the releases.
      releaseDeadlineNs = caller.clock.getMonotonicNs() + 2 * caller.getLeaseDurationNs();
      protocolLink.abandonEntries();
      List<Exchange> reads =
          listExchanges().stream().filter(exchange -> exchange.kind != RequestKind.WRITE).toList();
      requestsById
          .keySet()
          .longStream()
          .filter(id -> requestsById.get(id).exchange.kind != RequestKind.WRITE)
          .forEach(abandonedReadIds::add);
      requestsById.keySet().removeAll(abandonedReadIds);
      reads.forEach(read -> read.handleLinkFailure(this, true, REMOVAL_REASON));
    }
    closeAfterWrites();
  }

  /** Closing earlier would leave the outcome of a write unknown. Retried at every tick. */
  void closeAfterWrites() {
    state = isGoingAway() ? State.REMOVED_WHILE_MIGRATING : State.REMOVED;
    activate();
    boolean isReleasing = caller.clock.getMonotonicNs() < releaseDeadlineNs && mayHoldGrants();
    if (!isReleasing
        && listExchanges().stream()
            .noneMatch(exchange -> exchange.kind == RequestKind.WRITE && !exchange.isDone())) {
      link.close(REMOVAL_REASON);
    }
  }

  private boolean mayHoldGrants() {
    return !protocolLink.isUnused() || !abandonedReadIds.isEmpty();
  }

  /** Does nothing while a ping is outstanding. */
  void sendPing() {
    if (ping.isOutstanding()) {
      return;
    }
    activate();
    ping.recordPing(caller.clock.getMonotonicNs());
    link.send(new Frame.Ping());
  }

  @Override
  public void onFrame(Frame frame) {
    switch (frame) {
      case Frame.Response response -> handleResponse(response);
      case Frame.Pong _ -> handlePong();
      case Frame.Congestion notice -> handleCongestion(notice);
      case Frame.GoAway _ -> beginMigration();
      case Frame.Invalidate _ -> {
        protocolLink.receive(frame);
        sampleTransitIfDue();
      }
      default -> protocolLink.receive(frame);
    }
    closeIfDrained();
  }

  /** R21: writes wait for this instance, and a caller with only hits has no other sample. */
  private void sampleTransitIfDue() {
    if (peer.leaderRead == null
        && caller.clock.getMonotonicNs()
            >= lastResponseNs + extendTimeout(TRANSIT_SAMPLE_INTERVAL_NS)) {
      sendPing();
    }
  }

  private void beginMigration() {
    state =
        switch (state) {
          case SERVING -> State.MIGRATING;
          case REMOVED -> State.REMOVED_WHILE_MIGRATING;
          case MIGRATING, LEAVING_FALLBACK, REMOVED_WHILE_MIGRATING -> state;
        };
    activate();
    protocolLink.migrateEntries();
  }

  private void closeIfDrained() {
    if (state == State.LEAVING_FALLBACK && !protocolLink.acceptsEntries()) {
      peer.releaseConnection(this);
    } else if (isGoingAway() && !protocolLink.acceptsEntries()) {
      peer.detachConnection(this);
    }
    if (isGoingAway() && requestsById.isEmpty() && !mayHoldGrants()) {
      link.close("the peer is draining");
    }
  }

  private void handleResponse(Frame.Response response) {
    long nowNs = caller.clock.getMonotonicNs();
    lastResponseNs = nowNs;
    peer.recordResponse(this);
    SentRequest request = requestsById.remove(response.requestId());
    if (request == null) {
      abandonedReadIds.remove(response.requestId());
      protocolLink.discard(response);
      if (response.requestId() == probeRequestId) {
        if (response.status() != Status.NOT_LEADER) {
          lastReadNs = nowNs;
        }
        completeProbe(
            new Outcome.Unsaved(response.status(), response.body(), UnsavedReason.NOT_REQUESTED));
      }
      return;
    }
    if (response.serviceTimeNs() != Frame.Response.UNKNOWN_SERVICE_TIME) {
      long transitNs = Math.max(0, nowNs - request.sentNs - response.serviceTimeNs());
      peer.getKeyShare().recordCall(caller.transitMonitor.isOutlier(transitNs), nowNs);
      recordTransit(transitNs, nowNs);
    }
    request.exchange.handleResponse(this, response);
  }

  private void handlePong() {
    long nowNs = caller.clock.getMonotonicNs();
    long roundTripNs = ping.recordPong(nowNs, STALL_TIMEOUT_NS);
    if (roundTripNs >= FailureDomain.MIN_OUTAGE_NS) {
      peer.getKeyShare().beginWarmUp();
    }
    recordTransit(roundTripNs, nowNs);
    peer.recordResponse(this);
    lastProgressNs = nowNs;
    lastResponseNs = nowNs;
    if (!unsentWrites.isEmpty()) {
      sendUnsentWrites(nowNs);
    }
  }

  private void recordTransit(long transitNs, long nowNs) {
    if (!ping.isStalled() && transitNs < extendTimeout(STALL_TIMEOUT_NS)) {
      lastProgressNs = nowNs;
    }
    link.recordTransit(transitNs);
    if (peer.recordRoundTrip(transitNs, nowNs)) {
      beginMigration();
    }
    // A slow zone would otherwise lengthen every timeout, and look like congestion.
    if (!peer.isImpaired()) {
      transit.recordTransit(transitNs, nowNs);
    }
  }

  private long extendTimeout(long timeoutNs) {
    return timeoutNs + TRANSIT_MULTIPLIER * caller.transitMonitor.getMeanNs();
  }

  private void handleCongestion(Frame.Congestion notice) {
    SentRequest request = requestsById.get(notice.requestId());
    if (request != null) {
      request.exchange.reportCongestion(peer, notice.sourceId());
    }
  }

  @Override
  public void onClosed(String reason) {
    protocolLink.onClosed();
    caller.connections.remove(this);
    caller.storeConnections.remove(this);
    if (state == State.SERVING && peer.isAttached(this)) {
      peer.recordZoneDelay(caller.clock.getMonotonicNs());
    }
    peer.detachConnection(this);
    completeProbe(peer.createLinkFailure(reason));
    redirectUnsentWrites(_ -> true, reason);
    for (Exchange exchange : listExchanges()) {
      exchange.handleLinkFailure(this, link.wasEstablished(), reason);
    }
  }

  /** Returns a copy, because an exchange may send again on this link. */
  private List<Exchange> listExchanges() {
    return requestsById.values().stream().map(SentRequest::exchange).toList();
  }

  /** A request that waits for one of many shards must not hold the slot of one that need not. */
  private void reportCongestion(Exchange exchange) {
    if (!protocolLink.isNarrowlyAffected()) {
      exchange.reportCongestion(peer, CongestionSource.STALL);
      // A late ping may also be in a queue.
      exchange.reportCongestion(peer, CongestionSource.QUEUE);
    }
  }

  void tick(long nowNs) {
    closeIfDrained();
    if (isPeerRemoved()) {
      closeAfterWrites();
    }
    if ((needsPings() || !requestsById.isEmpty())
        && nowNs - lastProgressNs >= extendTimeout(PING_DELAY_NS)) {
      sendPing();
    }
    if (ping.advance(nowNs, extendTimeout(PING_DELAY_NS), extendTimeout(STALL_TIMEOUT_NS))) {
      peer.recordZoneDelay(nowNs);
      listExchanges().forEach(this::reportCongestion);
    }
    boolean isStalled = ping.isStalled() || peer.isZoneImpaired();
    if (isStalled && !unsentWrites.isEmpty()) {
      redirectUnsentWrites(write -> write.hasAlternative(peer), "the link is not established");
    }
    if (ping.pollFailedLeaderCheck()) {
      protocolLink.searchLeader();
    }
    long pingAgeNs = ping.getAgeNs(nowNs);
    if (pingAgeNs >= extendTimeout(PATH_CHECK_DELAY_NS)) {
      link.closeIfPathFailed();
    }
    if (pingAgeNs >= caller.manager.getSettings().getRetentionNs()) {
      link.close("no response for " + TimeUnit.NANOSECONDS.toMillis(pingAgeNs) + " ms");
    } else if (isStalled || protocolLink.isLate()) {
      listExchanges().forEach(exchange -> exchange.handleStall(this));
    }
  }
}
