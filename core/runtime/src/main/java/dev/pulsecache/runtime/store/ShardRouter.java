package dev.pulsecache.runtime.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pulsecache.config.ReplicaConfig;
import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.Clock;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.runtime.call.Caller;
import dev.pulsecache.runtime.call.Peer;
import dev.pulsecache.runtime.call.Route;
import dev.pulsecache.runtime.call.Router;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sends one shard's calls to its leader. Event loop only.
 *
 * <p>A call goes to the presumed leader, follows a follower's hint, and otherwise tries the
 * replicas in turn until its deadline. While the leader is stalled, one call at a time polls the
 * other replicas, and the rest wait until a successor answers: a leader that is only overloaded
 * must not get more work. Every attempt of a write has the same id, so retrying is always safe.
 */
final class ShardRouter implements Router {
  private static final int IMMEDIATE_RETRY_COUNT = 2;
  private static final long INITIAL_BACKOFF_NS = 1_000_000;
  private static final int MAX_BACKOFF_DOUBLINGS = 8;

  /** A follower grants no lease, so its link looks stalled although it answers. */
  private static final long MIN_STALLED_ATTEMPT_NS = 100_000_000;

  private static final long POLL_INTERVAL_NS = 100_000_000;

  private final Caller caller;
  private final Clock clock;
  private List<Peer> replicas = List.of();
  private int leaderIndex;
  private int polledIndex;
  private long nextPollNs = Long.MIN_VALUE;
  private long lastAnswerNs = Long.MIN_VALUE;
  private ClientSession session = new ClientSession(0);

  ShardRouter(Caller caller, Clock clock, List<ReplicaConfig> configs) {
    this.caller = caller;
    this.clock = clock;
    updateReplicas(configs);
  }

  void updateReplicas(List<ReplicaConfig> configs) {
    replicas = configs.stream().map(this::findOrCreatePeer).toList();
    leaderIndex = leaderIndex < replicas.size() ? leaderIndex : 0;
  }

  private Peer findOrCreatePeer(ReplicaConfig config) {
    int index = findReplicaIndex(config.id());
    return index >= 0 && replicas.get(index).getAddress().equals(config.linkAddress())
        ? replicas.get(index)
        : new Peer(caller, config.linkAddress(), config.id());
  }

  private int findReplicaIndex(String id) {
    return replicas.stream().map(Peer::getId).toList().indexOf(id);
  }

  private void skipReplica(Peer peer) {
    if (replicas.indexOf(peer) == leaderIndex) {
      leaderIndex = (leaderIndex + 1) % replicas.size();
    }
  }

  @Override
  public Route createRoute(long routingHash, boolean isWrite) {
    return isWrite ? new WriteRoute() : new LeaderRoute();
  }

  private class LeaderRoute implements Route {
    private int failureCount;
    private long attemptStartNs;
    private @Nullable Peer stalledPeer;

    @Override
    public @Nullable Peer selectPeer() {
      if (replicas.isEmpty()) {
        return null;
      }
      attemptStartNs = clock.getMonotonicNs();
      if (stalledPeer == null) {
        return replicas.get(leaderIndex);
      }
      polledIndex = (polledIndex + 1) % replicas.size();
      if (replicas.get(polledIndex).equals(stalledPeer)) {
        polledIndex = (polledIndex + 1) % replicas.size();
      }
      stalledPeer = null;
      return replicas.get(polledIndex);
    }

    @Override
    public void handleAnswer(Peer peer) {
      leaderIndex = Math.max(0, replicas.indexOf(peer));
      lastAnswerNs = clock.getMonotonicNs();
    }

    @Override
    public long handleFailedResponse(Peer peer, Status status, byte[] body) {
      if (status != Status.NOT_LEADER) {
        return NO_RETRY;
      }
      int hintIndex = findReplicaIndex(new String(body, UTF_8));
      if (hintIndex >= 0) {
        leaderIndex = hintIndex;
      } else {
        skipReplica(peer);
      }
      return recordFailure();
    }

    @Override
    public long handleLinkFailure(Peer peer, boolean wasSent) {
      skipReplica(peer);
      return recordFailure();
    }

    @Override
    public boolean shouldRetryStalled(Peer peer) {
      long nowNs = clock.getMonotonicNs();
      if (nowNs - attemptStartNs < MIN_STALLED_ATTEMPT_NS) {
        return false;
      }
      if (lastAnswerNs > attemptStartNs && !peer.equals(replicas.get(leaderIndex))) {
        return true;
      }
      if (nowNs < nextPollNs) {
        return false;
      }
      nextPollNs = nowNs + POLL_INTERVAL_NS;
      stalledPeer = peer;
      return true;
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
      return new CallKey(key.getEndpoint(), WriteRequest.appendId(key.getArgument(), id));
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
