package dev.pulsecache.runtime.routing;

import dev.pulsecache.config.Address;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.runtime.call.Failures;
import dev.pulsecache.runtime.call.Peer;
import dev.pulsecache.runtime.call.Route;
import dev.pulsecache.runtime.call.Router;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Routes the calls to one service. Event loop only.
 *
 * <p>The instances are ranked by their rendezvous weight for this caller. The first {@code
 * subsetSize} healthy ones are its subset, which bounds its links. A call goes to the member of the
 * subset with the greatest weight for its routing key, or spills to the runner-up if that member is
 * much busier or sheds the call. A change of membership or health moves only the keys of the
 * instance concerned.
 */
final class ServiceRouter implements Router {
  private static final int MAX_ATTEMPT_COUNT = 8;

  /** With no healthy instance, a call fails quickly instead of waiting for its deadline. */
  private static final int MAX_UNHEALTHY_ATTEMPT_COUNT = 2;

  /** Above the size of an ordinary bulk call, which should keep its affinity. */
  private static final int SPILL_MIN_PENDING_COUNT = 256;

  private static final int SPILL_LOAD_RATIO = 4;

  private record Member(Peer peer, long hash) {}

  /** Completes when the instances are known, or could not be looked up. Thread-safe. */
  final CompletableFuture<@Nullable Void> firstLookup = new CompletableFuture<>();

  private final long callerHash;
  private List<Member> members = List.of();
  private int subsetSize;

  ServiceRouter(String callerId) {
    this.callerHash = RoutingHash.hashName(callerId);
  }

  /** Replaces the instances. One with an unchanged id and address keeps its link. */
  void setPeers(List<Peer> peers, int newSubsetSize) {
    Map<Address, Member> previous = new HashMap<>();
    members.forEach(member -> previous.put(member.peer.getAddress(), member));
    subsetSize = newSubsetSize;
    members =
        peers.stream()
            .map(
                peer -> {
                  Member member = previous.get(peer.getAddress());
                  return member != null && Objects.equals(member.peer.getId(), peer.getId())
                      ? member
                      : new Member(peer, RoutingHash.hashName(peer.toString()));
                })
            .sorted(
                Comparator.comparingLong(member -> RoutingHash.getWeight(member.hash, callerHash)))
            .toList();
  }

  @Override
  public Route createRoute(long routingHash, boolean isWrite) {
    return new ServiceRoute(routingHash, isWrite);
  }

  private @Nullable Peer findBestPeer(
      long routingHash, @Nullable Peer excluded, boolean mustBeHealthy) {
    Peer best = null;
    long bestWeight = Long.MIN_VALUE;
    int candidateCount = 0;
    for (int index = 0;
        index < members.size() && (candidateCount < subsetSize || best == null);
        index++) {
      Member member = members.get(index);
      if (!mustBeHealthy || member.peer.checkHealth()) {
        candidateCount++;
        long weight = RoutingHash.getWeight(member.hash, routingHash);
        if (weight >= bestWeight && !member.peer.equals(excluded)) {
          best = member.peer;
          bestWeight = weight;
        }
      }
    }
    return best;
  }

  /**
   * Retries only what the called instance itself caused. Retrying a failure from further down at
   * every level would multiply the load by the depth of the graph.
   */
  private final class ServiceRoute implements Route {
    private final long routingHash;
    private final boolean isWrite;
    private @Nullable Peer lastPeer;
    private int attemptCount;
    private int unhealthyAttemptCount;
    private boolean wasShed;

    ServiceRoute(long routingHash, boolean isWrite) {
      this.routingHash = routingHash;
      this.isWrite = isWrite;
    }

    @Override
    public @Nullable Peer selectPeer() {
      attemptCount++;
      Peer peer = findBestPeer(routingHash, lastPeer, true);
      if (peer == null) {
        unhealthyAttemptCount++;
        peer = findBestPeer(routingHash, members.size() > 1 ? lastPeer : null, false);
      } else if (lastPeer == null && peer.getPendingCount() >= SPILL_MIN_PENDING_COUNT) {
        Peer next = findBestPeer(routingHash, peer, true);
        if (next != null && next.getPendingCount() * SPILL_LOAD_RATIO < peer.getPendingCount()) {
          peer = next;
        }
      }
      lastPeer = peer;
      return peer;
    }

    @Override
    public long handleFailedResponse(Peer peer, Status status, byte[] body) {
      if (wasShed || status != Status.OVERLOADED || !Arrays.equals(body, Failures.SHED.body())) {
        return NO_RETRY;
      }
      wasShed = true;
      return hasAlternative(peer) ? 0 : NO_RETRY;
    }

    @Override
    public long handleLinkFailure(Peer peer, boolean wasSent) {
      boolean hasAttemptsLeft =
          attemptCount < MAX_ATTEMPT_COUNT && unhealthyAttemptCount < MAX_UNHEALTHY_ATTEMPT_COUNT;
      return hasAttemptsLeft && !(isWrite && wasSent) ? 0 : NO_RETRY;
    }

    @Override
    public boolean shouldRetryStalled(Peer peer) {
      return !isWrite && hasAlternative(peer);
    }

    private boolean hasAlternative(Peer peer) {
      return attemptCount < MAX_ATTEMPT_COUNT && findBestPeer(routingHash, peer, true) != null;
    }
  }
}
