package dev.pulsecache.runtime.call;

import dev.pulsecache.config.Address;
import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.Outcome;
import dev.pulsecache.protocol.RequestKind;
import dev.pulsecache.protocol.Status;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A process that this instance may call. Its link is opened on demand. Event loop only. */
public final class Peer {
  static final long PROBE_INTERVAL_NS = 200_000_000;

  /** For a store replica, a read that only the leader of its shard answers. */
  final @Nullable CallKey leaderRead;

  private final Caller caller;
  private final Address address;
  private final @Nullable String id;
  private final KeyShare keyShare;
  private final SlowPeerDetector slowPeerDetector = new SlowPeerDetector();
  private final DependencyMonitor dependencyMonitor;
  private @Nullable Connection connection;
  private @Nullable String zone;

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
    this.zone = zone;
  }

  /** Returns the budget that all peers of this process share. */
  public RetryBudget getRetryBudget() {
    return caller.getRetryBudget();
  }

  public KeyShare getKeyShare() {
    return keyShare;
  }

  public SlowPeerDetector getSlowPeerDetector() {
    return slowPeerDetector;
  }

  public DependencyMonitor getDependencyMonitor() {
    return dependencyMonitor;
  }

  /** Returns whether this caller is moving the peer's entries to other instances (R16). */
  public boolean isMigrationSource() {
    return slowPeerDetector.isEjected() || (connection != null && connection.isGoingAway());
  }

  public @Nullable String getId() {
    return id;
  }

  /**
   * Returns false if the peer is unreachable, drained, ejected, stalled or late. Asking about an
   * unreachable peer also probes it in the background, so no call has to risk it.
   */
  public boolean checkHealth() {
    if (applicationRetryNs != null) {
      if (caller.clock.getMonotonicNs() < applicationRetryNs) {
        return false;
      }
      applicationRetryNs = null;
    }
    if (!isDown && !slowPeerDetector.isEjected()) {
      return connection == null || connection.isHealthy();
    }
    if (connection == null
        && caller.clock.getMonotonicNs() >= nextProbeNs
        && getRetryBudget().tryAcquireProbe()) {
      getConnection().sendPing();
    }
    return false;
  }

  /** Returns whether the peer answers nothing, unlike one that is merely overloaded. */
  public boolean isSilent() {
    return connection != null && connection.isSilent();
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

  void measureTransit() {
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
    if (isDown && source.equals(connection) && !slowPeerDetector.isEjected()) {
      isDown = false;
      keyShare.recordLinkRestored();
    }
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
