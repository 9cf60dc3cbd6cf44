package dev.pulsecache.runtime.call;

import dev.pulsecache.config.Address;
import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.RequestKind;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.manager.Outcome;
import dev.pulsecache.protocol.policy.FailureDomain;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A process that this instance may call. Its link is opened on demand. Event loop only. */
public final class Peer {
  static final long PROBE_INTERVAL_NS = 200_000_000;

  private static final long COPY_TIMEOUT_NS = 5_000_000_000L;

  /** In an impaired zone, so many slow round trips show that a peer is slow and was not paused. */
  private static final int ZONE_EJECTION_ROUND_TRIP_COUNT = 2;

  /** For a store replica, a read that only the leader of its shard answers. */
  final @Nullable CallKey leaderRead;

  private final Caller caller;
  private final Address address;
  private final @Nullable String id;
  private final KeyShare keyShare;

  /** While it is impaired, the peer is <i>ejected</i> (R21). */
  private final FailureDomain domain =
      new FailureDomain(FailureDomain.Kind.INSTANCE, this::pingIfHealthy);

  private final DependencyMonitor dependencyMonitor;
  private @Nullable Connection connection;
  private @Nullable String zone;

  /** Null until it is first needed. */
  private ZoneHealth.@Nullable Zone zoneHealth;

  /** The instances of the peer's service. A store replica has none, and is never ejected. */
  private List<Peer> servicePeers = List.of();

  /** The instances of the caller's zone, if this one is called only while those are unusable. */
  private List<Peer> preferredPeers = List.of();

  /** Whether the last link was lost, and no later one has carried a response. */
  private boolean isDown;

  private long nextProbeNs;

  /** When a call may next try a peer whose application was down, or null. */
  private @Nullable Long applicationRetryNs;

  /**
   * Creates a peer without connecting. Callable on any thread.
   *
   * @param id the instance id that the process must report, or null to accept any
   */
  public Peer(Caller caller, Address address, @Nullable String id) {
    this(caller, address, id, null);
  }

  /** Creates the peer of a store replica, without connecting. */
  public Peer(Caller caller, Address address, @Nullable String id, @Nullable CallKey leaderRead) {
    this.leaderRead = leaderRead;
    this.caller = caller;
    this.address = address;
    this.id = id;
    this.keyShare = new KeyShare(caller.clock);
    this.dependencyMonitor = new DependencyMonitor(this, caller.clock);
  }

  public Address getAddress() {
    return address;
  }

  /** Returns the availability zone of the process, or null if it has none or it is unknown. */
  public @Nullable String getZone() {
    return zone;
  }

  public void setZone(@Nullable String zone) {
    if (!Objects.equals(zone, this.zone)) {
      this.zone = zone;
      zoneHealth = null;
    }
  }

  /** Declares that {@code peers} are the instances of one service, and can replace each other. */
  public static void groupInstances(List<Peer> peers) {
    List<FailureDomain> domains = peers.stream().map(peer -> peer.domain).toList();
    for (Peer peer : peers) {
      peer.servicePeers = peers;
      peer.domain.setSiblings(domains);
    }
  }

  public void setPreferredPeers(List<Peer> peers) {
    preferredPeers = peers;
  }

  /** Returns whether the caller's own zone could hold the entries that this peer has granted. */
  boolean isReplaceable() {
    return preferredPeers.stream()
        .anyMatch(
            peer ->
                !peer.isDown
                    && !peer.isImpaired()
                    && (peer.connection == null || peer.connection.isHealthy())
                    && peer.keyShare.containsAllKeys());
  }

  private ZoneHealth.@Nullable Zone findZoneHealth() {
    if (zoneHealth == null && zone != null) {
      zoneHealth = caller.getZoneHealth().getZone(zone);
    }
    return zoneHealth;
  }

  boolean isZoneImpaired() {
    ZoneHealth.Zone health = findZoneHealth();
    return health != null && health.domain.isImpaired();
  }

  /** Returns whether the peer or its zone is much slower than others, or silent. */
  boolean isImpaired() {
    return domain.isImpaired() || isZoneImpaired();
  }

  /** Takes the transit time of a call or a ping. Returns whether it ejects the peer. */
  boolean recordRoundTrip(long roundTripNs, long nowNs) {
    ZoneHealth.Zone health = findZoneHealth();
    if (health != null) {
      health.domain.recordRoundTrip(this, roundTripNs, nowNs);
    }
    domain.recordRoundTrip(this, roundTripNs, nowNs);
    if (domain.isImpaired() || roundTripNs < FailureDomain.SLOW_ROUND_TRIP_NS) {
      return false;
    } else if (isZoneImpaired()
        && domain.getSlowObservationCount() >= ZONE_EJECTION_ROUND_TRIP_COUNT
        && !servicePeers.stream().allMatch(Peer::isImpaired)) {
      domain.impair();
      return true;
    }
    return domain.tryImpair(nowNs);
  }

  /** Records a delayed ping or a lost link, which the peer's zone may have caused. */
  void recordZoneDelay(long nowNs) {
    ZoneHealth.Zone health = findZoneHealth();
    if (health != null) {
      health.lastDelayedPeer = this;
      health.domain.recordDelay(this, nowNs, nowNs);
    }
  }

  /** Returns the budget that all peers of this process share. */
  public RetryBudget getRetryBudget() {
    return caller.getRetryBudget();
  }

  public KeyShare getKeyShare() {
    return keyShare;
  }

  public DependencyMonitor getDependencyMonitor() {
    return dependencyMonitor;
  }

  /** Returns whether this caller is moving the peer's entries to other instances (R16). */
  public boolean isMigrationSource() {
    return domain.isImpaired() || (connection != null && connection.isGoingAway());
  }

  public @Nullable String getId() {
    return id;
  }

  /**
   * Returns false if the peer is unreachable, drained, impaired, stalled or late. Asking about an
   * unreachable peer also probes it in the background, so no call has to risk it.
   */
  public boolean checkHealth() {
    if (applicationRetryNs != null) {
      if (caller.clock.getMonotonicNs() < applicationRetryNs) {
        return false;
      }
      applicationRetryNs = null;
    }
    ZoneHealth.Zone health = findZoneHealth();
    if (!isDown && !isImpaired()) {
      if (health != null) {
        keyShare.recordOutageEnd(health.domain.getOutageEndNs());
      }
      return connection == null || connection.isHealthy();
    }
    long nowNs = caller.clock.getMonotonicNs();
    if (connection == null
        && nowNs >= nextProbeNs
        && (health == null || health.tryAcquireProbe(nowNs))
        && getRetryBudget().tryAcquireProbe()) {
      getConnection().sendPing();
    }
    return false;
  }

  /** Returns whether the last link was lost, and no later one has carried a response. */
  public boolean isDown() {
    return isDown;
  }

  /**
   * Returns whether the peer counts as down only by a failure that is older than a probe interval.
   */
  public boolean isFailureOutdated() {
    return isDown && !isImpaired() && caller.clock.getMonotonicNs() >= nextProbeNs;
  }

  /** Returns whether the peer or its zone has failed, unlike one that is merely overloaded. */
  public boolean isSilent() {
    return isZoneImpaired() || (connection != null && connection.isSilent());
  }

  /** Pings the peer, unless a ping is outstanding or its link has just failed. */
  public void measureRoundTrip() {
    if (connection != null || !isDown || caller.clock.getMonotonicNs() >= nextProbeNs) {
      getConnection().measureRoundTrip();
    }
  }

  /**
   * Returns the round trip of the last ping or the age of the outstanding one, whichever is
   * greater. It is {@link Long#MAX_VALUE} while the peer is down, and 0 before the first ping.
   */
  public long getRoundTripNs(long nowNs) {
    return isDown ? Long.MAX_VALUE : connection == null ? 0 : connection.getRoundTripNs(nowNs);
  }

  /**
   * May send a copy of a read that the peer would have got but for its {@link KeyShare}. No client
   * waits for the answer, which warms the peer and shows whether it can take more keys.
   *
   * @param originalLatencyNs how long another instance took for that read
   */
  void copyRead(CallKey read, long routingHash, long originalLatencyNs) {
    long nowNs = caller.clock.getMonotonicNs();
    keyShare.checkOutstandingCopy(nowNs);
    if (checkHealth()
        && !isMigrationSource()
        && (connection == null || !connection.isProbing())
        && keyShare.tryStartCopy(routingHash, originalLatencyNs, nowNs)) {
      caller.warmUpReadCount++;
      getConnection()
          .sendProbe(read, RequestKind.READ_UNSAVED, COPY_TIMEOUT_NS, keyShare::finishCopy);
    }
  }

  /** Makes the peer unhealthy for one probe interval. Its link and its responses stay. */
  public void recordApplicationDown() {
    applicationRetryNs = caller.clock.getMonotonicNs() + PROBE_INTERVAL_NS;
  }

  /** Returns the number of this instance's requests that the peer has not answered. */
  public int getPendingCount() {
    return connection == null ? 0 : connection.getPendingCount();
  }

  /**
   * Closes the link, which drops the responses that came over it, as soon as no write is
   * outstanding on it. Outstanding reads fail over. For a peer that is no longer a member.
   */
  public void closeLink() {
    if (connection != null) {
      connection.closeAfterWrites();
    }
  }

  /**
   * Like {@link #closeLink}, but first returns the peer's grants, which its writes would otherwise
   * await for a lease.
   */
  public void releaseLink() {
    if (connection != null) {
      connection.releaseAndClose();
    }
  }

  /** Closes the link although writes may be outstanding. */
  public void abortLink(String reason) {
    if (connection != null) {
      connection.abortLink(reason);
    }
  }

  /**
   * Sends an uncached read that the peer may hold for long, so that its delay is no sign of a
   * stall. If one is still outstanding, this pings the link instead, which closes it if it is dead.
   */
  public void sendProbe(CallKey call, Consumer<Outcome> listener) {
    sendProbe(call, RequestKind.READ_UNCACHED, Connection.IDLE_TIMEOUT_NS, listener);
  }

  void sendProbe(CallKey call, RequestKind kind, long timeoutNs, Consumer<Outcome> listener) {
    caller.retryCount++;
    getConnection().sendProbe(call, kind, timeoutNs, listener);
  }

  private void pingIfHealthy() {
    if (checkHealth()) {
      getConnection().sendPing();
    }
  }

  Outcome createLinkFailure(String reason) {
    return Failures.create(Status.UNAVAILABLE, "link to " + this + " failed: " + reason);
  }

  Connection getConnection() {
    if (connection == null) {
      connection = new Connection(caller, this);
    }
    return connection;
  }

  void recordResponse(Connection source) {
    if (isDown && source.equals(connection) && !domain.isImpaired()) {
      isDown = false;
      keyShare.recordLinkRestored();
    }
  }

  boolean isAttached(Connection source) {
    return source.equals(connection);
  }

  /** Drops a connection that was closed for being idle. The peer stays healthy. */
  void releaseConnection(Connection source) {
    if (source.equals(connection)) {
      connection = null;
    }
  }

  /** Stops using {@code source} for new requests. */
  void detachConnection(Connection source) {
    if (source.equals(connection)) {
      connection = null;
      isDown = true;
      keyShare.recordLinkLost();
      nextProbeNs = caller.clock.getMonotonicNs() + PROBE_INTERVAL_NS;
    }
  }

  @Override
  public String toString() {
    return id != null ? id : address.toString();
  }
}
