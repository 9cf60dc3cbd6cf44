package dev.pulsecache.store.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.pulsecache.config.ReplicaConfig;
import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.Clock;
import dev.pulsecache.protocol.RequestKind;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.runtime.call.Caller;
import dev.pulsecache.runtime.call.Peer;
import dev.pulsecache.runtime.call.Route;
import dev.pulsecache.runtime.call.Router;
import dev.pulsecache.store.client.LeaderLocator.Target;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sends one shard's calls to its leader. Event loop only.
 *
 * <p>No call searches for the leader itself. It waits until the {@link LeaderLocator} has found
 * one, so it is sent at most once per successful search. Every attempt of a write has the same id,
 * so repeating it is always safe.
 */
final class ShardRouter implements Router {
  private static final long SESSION_RETRY_DELAY_NS = 10_000_000;

  /** A session that has been idle for this long may have been evicted. */
  private static final long SESSION_CHECK_INTERVAL_NS = 60_000_000_000L;

  private final Clock clock;
  private final WaitingCalls waitingCalls;
  private final LeaderLocator locator;

  /** No shard has this generation, so it refuses these ids and names its own generation. */
  private final ClientSession checkSession = new ClientSession(-1);

  private ClientSession session = new ClientSession(0);
  private long nextSessionCheckNs = Long.MIN_VALUE;

  ShardRouter(Caller caller, Clock clock, Shard shard, List<ReplicaConfig> configs) {
    this.clock = clock;
    this.waitingCalls = new WaitingCalls(shard);
    this.locator = new LeaderLocator(caller, shard.createGetCall(new byte[0]), waitingCalls);
    updateReplicas(configs);
  }

  void updateReplicas(List<ReplicaConfig> configs) {
    locator.updateReplicas(configs);
  }

  @Override
  public Route createRoute(long routingHash, RequestKind kind) {
    return kind == RequestKind.WRITE ? new WriteRoute() : new LeaderRoute();
  }

  private class LeaderRoute implements Route {
    private long attemptStartNs;
    private @Nullable Target target;

    @Override
    public boolean tryDeferAttempt(DeferredCall call) {
      if (!locator.isSearching()) {
        return false;
      }
      waitingCalls.addCall(call, clock.getMonotonicNs());
      return true;
    }

    @Override
    public @Nullable Peer selectPeer() {
      attemptStartNs = clock.getMonotonicNs();
      target = locator.findLeader();
      return target == null ? null : target.replica().peer;
    }

    @Override
    public CallKey prepareAttempt(CallKey key, boolean isEarlierAttemptInDoubt) {
      return getTarget().prepareCall(key);
    }

    @Override
    public void handleAnswer(Peer peer) {
      // An earlier attempt may answer too, but its path is no longer known.
      if (target != null && peer.equals(target.replica().peer)) {
        locator.recordAnswer(getTarget());
      }
    }

    @Override
    public long handleFailedResponse(Peer peer, Status status, byte[] body) {
      if (status != Status.NOT_LEADER) {
        locator.recordAnswer(getTarget());
        return NO_RETRY;
      }
      locator.recordRedirect(getTarget(), new String(body, UTF_8));
      return 0;
    }

    @Override
    public long handleLinkFailure(Peer peer, boolean wasSent) {
      locator.recordLinkFailure(getTarget());
      return 0;
    }

    @Override
    public boolean shouldRetryStalled(Peer peer) {
      return locator.recordStall(getTarget(), attemptStartNs);
    }

    private Target getTarget() {
      return requireNonNull(target);
    }
  }

  /**
   * A write that is in doubt cannot move to a new session. So one whose session may be closed first
   * asks for the shard's generation, with an id under which it cannot apply.
   */
  private final class WriteRoute extends LeaderRoute {
    private WriteId id =
        (clock.getMonotonicNs() < nextSessionCheckNs ? session : checkSession).openWrite();
    private boolean isInDoubt;

    @Override
    public CallKey prepareAttempt(CallKey key, boolean isEarlierAttemptInDoubt) {
      isInDoubt = isEarlierAttemptInDoubt;
      return super.prepareAttempt(
          new CallKey(key.getEndpoint(), WriteRequest.appendId(key.getArgument(), id)), isInDoubt);
    }

    @Override
    public long handleFailedResponse(Peer peer, Status status, byte[] body) {
      if (status != Status.SESSION_EXPIRED) {
        return super.handleFailedResponse(peer, status, body);
      }
      long generation = ByteBuffer.wrap(body).getLong();
      if (session.containsWrite(id) || generation > session.getGeneration()) {
        session = new ClientSession(generation);
      }
      if (checkSession.containsWrite(id)) {
        checkSession.closeWrite(id);
        id = session.openWrite();
        return 0;
      }
      if (isInDoubt) {
        return NO_RETRY; // Under a new id, the write could apply twice.
      }
      id = session.openWrite();
      return SESSION_RETRY_DELAY_NS;
    }

    @Override
    public void handleAnswer(Peer peer) {
      super.handleAnswer(peer);
      if (session.containsWrite(id)) {
        nextSessionCheckNs = clock.getMonotonicNs() + SESSION_CHECK_INTERVAL_NS;
      }
    }

    @Override
    public void handleCompletion() {
      checkSession.closeWrite(id);
      session.closeWrite(id);
    }
  }
}
