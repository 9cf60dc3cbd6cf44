package dev.pulsecache.runtime.store;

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
import dev.pulsecache.runtime.store.LeaderLocator.Target;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sends one shard's calls to its leader. Event loop only.
 *
 * <p>A call goes to the presumed leader, follows a follower's hint, and otherwise tries the
 * replicas in turn until its deadline. While the leader is stalled, one call at a time polls the
 * other replicas, and the rest wait until a successor answers: a leader that is only overloaded
 * must not get more work. If a follower names a leader that this client cannot reach, the calls go
 * through that follower until the leader answers a ping. Every attempt of a write has the same id,
 * so retrying is always safe.
 */
final class ShardRouter implements Router {
  private static final int IMMEDIATE_RETRY_COUNT = 2;
  private static final long INITIAL_BACKOFF_NS = 1_000_000;
  private static final int MAX_BACKOFF_DOUBLINGS = 8;

  /** A follower grants no lease, so its link looks stalled although it answers. */
  private static final long MIN_STALLED_ATTEMPT_NS = 100_000_000;

  private static final long POLL_INTERVAL_NS = 100_000_000;

  private final Clock clock;
  private final LeaderLocator locator;
  private long nextPollNs = Long.MIN_VALUE;
  private long lastAnswerNs = Long.MIN_VALUE;
  private ClientSession session = new ClientSession(0);

  ShardRouter(Caller caller, Clock clock, Shard shard, List<ReplicaConfig> configs) {
    this.clock = clock;
    this.locator = new LeaderLocator(caller, shard.createGetCall(new byte[0]));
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
    private int failureCount;
    private long attemptStartNs;
    private @Nullable Peer stalledPeer;
    private @Nullable Target target;

    @Override
    public @Nullable Peer selectPeer() {
      attemptStartNs = clock.getMonotonicNs();
      target = stalledPeer == null ? locator.findLeader() : locator.selectAlternative(stalledPeer);
      stalledPeer = null;
      return target == null ? null : target.peer();
    }

    @Override
    public CallKey prepareAttempt(CallKey key, boolean isEarlierAttemptInDoubt) {
      return getTarget().isRelay() ? Shard.createRelayCall(key) : key;
    }

    @Override
    public void handleAnswer(Peer peer) {
      // An earlier attempt may answer too, but its path is no longer known.
      if (peer.equals(getTarget().peer())) {
        locator.recordAnswer(getTarget());
        lastAnswerNs = clock.getMonotonicNs();
      }
    }

    @Override
    public long handleFailedResponse(Peer peer, Status status, byte[] body) {
      if (status != Status.NOT_LEADER) {
        return NO_RETRY;
      }
      locator.recordRedirect(getTarget(), new String(body, UTF_8));
      return recordFailure();
    }

    @Override
    public long handleLinkFailure(Peer peer, boolean wasSent) {
      if (!wasSent) {
        locator.recordUnreachable(getTarget());
      }
      locator.recordFailure(getTarget());
      return recordFailure();
    }

    @Override
    public boolean shouldRetryStalled(Peer peer) {
      long nowNs = clock.getMonotonicNs();
      if (nowNs - attemptStartNs < MIN_STALLED_ATTEMPT_NS) {
        return false;
      }
      if (lastAnswerNs > attemptStartNs && !getTarget().equals(locator.findLeader())) {
        return true;
      }
      locator.recordUnreachable(getTarget());
      if (nowNs < nextPollNs) {
        return false;
      }
      nextPollNs = nowNs + POLL_INTERVAL_NS;
      stalledPeer = peer;
      return true;
    }

    private Target getTarget() {
      return requireNonNull(target);
    }

    /** Returns the delay before the next attempt. */
    final long recordFailure() {
      int doublings = failureCount++ - IMMEDIATE_RETRY_COUNT;
      return doublings < 0 ? 0 : INITIAL_BACKOFF_NS << Math.min(doublings, MAX_BACKOFF_DOUBLINGS);
    }
  }

  private final class WriteRoute extends LeaderRoute {
    private WriteId id = session.openWrite();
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
      if (session.containsWrite(id)) {
        session = new ClientSession(ByteBuffer.wrap(body).getLong());
      }
      if (isInDoubt) {
        return NO_RETRY; // Under a new id, the write could apply twice.
      }
      id = session.openWrite();
      return recordFailure();
    }

    @Override
    public void handleCompletion() {
      session.closeWrite(id);
    }
  }
}
