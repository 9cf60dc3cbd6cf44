package dev.pulsecache.runtime.routing;

import dev.pulsecache.config.Address;
import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.RequestKind;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.runtime.call.DependencyMonitor;
import dev.pulsecache.runtime.call.Failures;
import dev.pulsecache.runtime.call.Peer;
import dev.pulsecache.runtime.call.Route;
import dev.pulsecache.runtime.call.Route.DeferredCall;
import dev.pulsecache.runtime.call.Router;
import dev.pulsecache.runtime.integration.ApplicationDownException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Routes the calls to one service. Event loop only.
 *
 * <p>A call goes to the best healthy instance for its routing key, in the caller's {@link ZoneRings
 * zone} if it can, or spills to the second best if that instance is much busier or sheds the call.
 * An instance that is warming up or slow, or that owns a hot range, leaves some of its calls to the
 * second best. One that is cut off from a dependency leaves all for which others have capacity.
 *
 * <p>Load alone moves no call to another zone, whose cache would have to compute everything beneath
 * it again. The load balancer evens out the zones.
 */
final class ServiceRouter implements Router {
  private static final int MAX_ATTEMPT_COUNT = 8;

  /** A request that crashes its instance must not be repeated on every other one. */
  private static final int MAX_LOST_ATTEMPT_COUNT = 3;

  /** With no healthy instance, a call fails quickly instead of waiting for its deadline. */
  private static final int MAX_UNHEALTHY_ATTEMPT_COUNT = 2;

  /** Above the size of an ordinary bulk call, which should keep its affinity. */
  private static final int SPILL_MIN_PENDING_COUNT = 256;

  private static final int SPILL_LOAD_RATIO = 4;

  /**
   * A link that carries saved responses needs a lease, and this instance's cache absorbs repeats.
   */
  private static final int MAX_SAVED_READ_SUBSET_SIZE = 32;

  /** A write gains little from the cache of its key's owner. */
  private static final int MAX_WRITE_SUBSET_SIZE = 16;

  /** The calls that wait until the instances are known, or could not be looked up. */
  private final Map<Route, Route.DeferredCall> deferredCalls = new LinkedHashMap<>();

  private boolean hasFinishedLookup;

  private List<Peer> members = List.of();
  private final InstanceSelector unsavedReadSelector;
  private final InstanceSelector savedReadSelector;
  private final InstanceSelector writeSelector;
  private int subsetSize;
  private CallerLocation location = CallerLocation.NO_ZONE;

  ServiceRouter(String callerId) {
    long callerHash = RoutingHash.hashName(callerId);
    unsavedReadSelector = new InstanceSelector(callerHash);
    savedReadSelector = new InstanceSelector(callerHash);
    writeSelector = new InstanceSelector(callerHash);
  }

  /**
   * Replaces the instances. One with an unchanged id and address keeps its link. The link of a
   * removed one is closed, because it may still run, and renew the leases of what old code
   * returned.
   */
  void setPeers(List<Peer> peers, int newSubsetSize, CallerLocation newLocation) {
    List<@Nullable String> previousZones = listZones(members);
    Map<Address, Peer> previous = new LinkedHashMap<>();
    members.forEach(member -> previous.put(member.getAddress(), member));
    List<Peer> newMembers = new ArrayList<>();
    for (Peer peer : peers) {
      Peer member = previous.get(peer.getAddress());
      if (member != null && Objects.equals(member.getId(), peer.getId())) {
        member.setZone(peer.getZone());
        newMembers.add(previous.remove(peer.getAddress()));
      } else {
        newMembers.add(peer);
        if (!members.isEmpty()) {
          peer.getKeyShare().beginWarmUp();
        }
      }
    }
    previous.values().forEach(Peer::releaseLink);
    if (!newMembers.equals(members)
        || newSubsetSize != subsetSize
        || !listZones(peers).equals(previousZones)
        || !newLocation.equals(location)) {
      var rings =
          new ZoneRings(peers.stream().map(Peer::toString).toList(), listZones(peers), newLocation);
      markFallbacks(newMembers, rings);
      unsavedReadSelector.setRings(rings, newSubsetSize);
      savedReadSelector.setRings(rings, Math.min(newSubsetSize, MAX_SAVED_READ_SUBSET_SIZE));
      writeSelector.setRings(rings, Math.min(newSubsetSize, MAX_WRITE_SUBSET_SIZE));
    }
    subsetSize = newSubsetSize;
    location = newLocation;
    members = newMembers;
    Peer.groupInstances(newMembers);
  }

  /** Tells the instances of other zones when the caller's own zone can take their calls again. */
  private static void markFallbacks(List<Peer> peers, ZoneRings rings) {
    List<Peer> localPeers =
        IntStream.range(0, peers.size())
            .filter(rings::isInCallerZone)
            .mapToObj(peers::get)
            .toList();
    for (int index = 0; index < peers.size(); index++) {
      boolean isFallback = rings.isAlwaysLocal() && !rings.isInCallerZone(index);
      peers.get(index).setPreferredPeers(isFallback ? localPeers : List.of());
    }
  }

  /** Returns null until the first lookup has finished. */
  @Nullable List<Peer> findMembers() {
    return hasFinishedLookup ? members : null;
  }

  private static List<@Nullable String> listZones(List<Peer> peers) {
    return peers.stream().<@Nullable String>map(Peer::getZone).toList();
  }

  void finishLookup() {
    hasFinishedLookup = true;
    List<Route.DeferredCall> calls = List.copyOf(deferredCalls.values());
    deferredCalls.clear();
    calls.forEach(Route.DeferredCall::startAttempt);
  }

  @Override
  public Route createRoute(long routingHash, RequestKind kind) {
    InstanceSelector selector =
        switch (kind) {
          // An audit must reach the instance that holds the cached result.
          case READ, READ_UNCACHED -> savedReadSelector;
          case READ_UNSAVED -> unsavedReadSelector;
          case WRITE -> writeSelector;
        };
    return new ServiceRoute(
        selector, routingHash, kind == RequestKind.WRITE, /* isResend= */ false);
  }

  @Override
  public Route createResendRoute(long routingHash) {
    return new ServiceRoute(
        savedReadSelector, routingHash, /* isWrite= */ false, /* isResend= */ true);
  }

  /**
   * Retries only what the called instance itself may have caused. Retrying a failure from further
   * down at every level would multiply the load by the depth of the graph. A read with an
   * unreachable dependency is repeated only at an instance without a recent such failure, so those
   * retries stop in an outage.
   */
  private final class ServiceRoute implements Route {
    private final InstanceSelector selector;
    private final long routingHash;
    private final boolean isWrite;
    private final boolean isResend;
    private @Nullable Peer lastPeer;
    private int attemptCount;
    private int unhealthyAttemptCount;
    private boolean wasShed;

    /** Attempts that an instance received before it stalled or failed, perhaps because of them. */
    private int lostAttemptCount;

    /** Its stall has been counted, so the failure of that link is no further loss. */
    private @Nullable Peer stalledPeer;

    /** The owner of a read's key, if the next attempt avoids it for being cut off. */
    private @Nullable Peer cutOffOwner;

    private @Nullable Peer skippedOwner;

    /** Runs at an answer. Null until an instance has failed to reach a dependency. */
    private @Nullable Runnable answerListener;

    ServiceRoute(InstanceSelector selector, long routingHash, boolean isWrite, boolean isResend) {
      this.selector = selector;
      this.routingHash = routingHash;
      this.isWrite = isWrite;
      this.isResend = isResend;
    }

    @Override
    public boolean tryDeferAttempt(DeferredCall call) {
      if (!hasFinishedLookup) {
        deferredCalls.put(this, call);
      }
      return !hasFinishedLookup;
    }

    @Override
    public void handleCompletion() {
      if (!hasFinishedLookup) {
        deferredCalls.remove(this);
      }
    }

    @Override
    public @Nullable Peer selectPeer() {
      attemptCount++;
      int index = answerListener == null ? KeyRing.NO_INSTANCE : findInstanceWithoutFailure();
      if (index == KeyRing.NO_INSTANCE) {
        index = findBestInstance(lastPeer, true);
      }
      if (index == KeyRing.NO_INSTANCE) {
        index = findUnhealthyInstance();
      } else if (lastPeer == null) {
        index = spillIfBusy(index);
        selector.recordCall(index);
      }
      lastPeer = index == KeyRing.NO_INSTANCE ? null : members.get(index);
      return lastPeer;
    }

    /** Only calls cause probes, so an instance may have returned long ago. */
    private int findUnhealthyInstance() {
      int index =
          selector.findInstance(
              routingHash,
              other -> isEligible(members.get(other)) && members.get(other).isFailureOutdated());
      if (index != KeyRing.NO_INSTANCE) {
        return index;
      }
      unhealthyAttemptCount++;
      index = selector.findInstance(routingHash, this::mayBeReachable);
      return index != KeyRing.NO_INSTANCE
          ? index
          : findBestInstance(members.size() > 1 ? lastPeer : null, false);
    }

    /** An instance that is slow, or whose lease is late, still answers. */
    private boolean mayBeReachable(int index) {
      Peer peer = members.get(index);
      return !peer.equals(lastPeer) && isEligible(peer) && !peer.isDown();
    }

    private int spillIfBusy(int index) {
      Peer peer = members.get(index);
      int next = KeyRing.NO_INSTANCE;
      DependencyMonitor monitor = peer.getDependencyMonitor();
      // A write cannot be repeated elsewhere for a comparison, and loses little by moving.
      if (isWrite ? monitor.hasFailedRecently() : monitor.isCutOff()) {
        next =
            selector.findInstance(
                routingHash, other -> !selector.isAboveBound(other) && hasNoFailure(other));
        cutOffOwner = isWrite || next == KeyRing.NO_INSTANCE ? null : peer;
      } else if (!peer.getKeyShare().containsKey(routingHash) || selector.isAboveBound(index)) {
        next =
            peer.getKeyShare().isWarmingUp() && !peer.getKeyShare().containsKey(routingHash)
                ? selector.findInstance(routingHash, this::hasSpareCapacity)
                : selector.findNeighbor(index, routingHash, this::hasSpareCapacity);
        skippedOwner = next == KeyRing.NO_INSTANCE ? null : peer;
      } else if (peer.getPendingCount() >= SPILL_MIN_PENDING_COUNT) {
        int secondIndex =
            selector.findNeighbor(
                index,
                routingHash,
                other ->
                    other != index
                        && isEligible(members.get(other))
                        && members.get(other).checkHealth());
        if (secondIndex != KeyRing.NO_INSTANCE
            && members.get(secondIndex).getPendingCount() * SPILL_LOAD_RATIO
                < peer.getPendingCount()) {
          next = secondIndex;
        }
      }
      return next == KeyRing.NO_INSTANCE ? index : next;
    }

    private boolean hasSpareCapacity(int index) {
      Peer peer = members.get(index);
      return !selector.isAboveBound(index)
          && peer.getKeyShare().containsKey(routingHash)
          && !peer.getDependencyMonitor().isCutOff()
          && isEligible(peer)
          && peer.checkHealth();
    }

    private boolean hasNoFailure(int index) {
      Peer peer = members.get(index);
      return !peer.getDependencyMonitor().hasFailedRecently()
          && isEligible(peer)
          && peer.checkHealth();
    }

    private int findInstanceWithoutFailure() {
      return selector.findInstance(routingHash, this::hasNoFailure);
    }

    private boolean isEligible(Peer peer) {
      return !isResend || !peer.isMigrationSource();
    }

    private int findBestInstance(@Nullable Peer excluded, boolean mustBeHealthy) {
      return selector.findInstance(
          routingHash,
          index ->
              !members.get(index).equals(excluded)
                  && isEligible(members.get(index))
                  && (!mustBeHealthy || members.get(index).checkHealth()));
    }

    @Override
    public long handleFailedResponse(Peer peer, Status status, byte[] body) {
      if (ApplicationDownException.matchesResponse(status, body)) {
        peer.recordApplicationDown();
        return hasAlternative(peer) ? 0 : NO_RETRY;
      }
      if (status == Status.UNKNOWN_ENDPOINT) {
        // No handler ran. The address may have passed to an instance of another service.
        return hasAlternative(peer) ? 0 : NO_RETRY;
      }
      if (wasShed || !Failures.isShed(status, body)) {
        return NO_RETRY;
      }
      wasShed = true;
      return tryAcquireAlternative(peer) ? 0 : NO_RETRY;
    }

    @Override
    public boolean handleUnreachableDependency(Peer peer, CallKey call, boolean hasTimeLeft) {
      peer.getDependencyMonitor().recordFailure();
      if (isWrite || isResend || answerListener != null || attemptCount >= MAX_ATTEMPT_COUNT) {
        return false;
      }
      int index = findInstanceWithoutFailure();
      if (index == KeyRing.NO_INSTANCE) {
        return false;
      }
      String endpoint = call.getEndpoint();
      answerListener = () -> peer.getDependencyMonitor().recordAnswerElsewhere(endpoint);
      if (hasTimeLeft && peer.getRetryBudget().tryAcquireRetry()) {
        return true;
      }
      members.get(index).getDependencyMonitor().sendProbeIfDue(call, answerListener);
      return false;
    }

    @Override
    public CallKey prepareAttempt(CallKey key, boolean isEarlierAttemptInDoubt) {
      if (cutOffOwner != null) {
        cutOffOwner.getDependencyMonitor().probeRecovery(key);
        cutOffOwner = null;
      }
      return key;
    }

    @Override
    public @Nullable Peer getSkippedOwner() {
      return skippedOwner;
    }

    @Override
    public void handleAnswer(Peer peer) {
      if (answerListener != null) {
        answerListener.run();
      }
    }

    @Override
    public long handleLinkFailure(Peer peer, boolean wasSent) {
      // After a partition, all silent links close together, and a new one would answer.
      boolean hasAttemptsLeft =
          attemptCount < MAX_ATTEMPT_COUNT
              && (wasSent || unhealthyAttemptCount < MAX_UNHEALTHY_ATTEMPT_COUNT);
      if (peer.equals(stalledPeer)) {
        stalledPeer = null;
      } else if (wasSent) {
        lostAttemptCount++;
      }
      boolean mayRepeat = !wasSent || (!isWrite && lostAttemptCount < MAX_LOST_ATTEMPT_COUNT);
      return hasAttemptsLeft && mayRepeat ? 0 : NO_RETRY;
    }

    @Override
    public boolean shouldRetryStalled(Peer peer) {
      // The calls of a silent instance are lost like those of a crashed one, so they take no token.
      if (isWrite
          || lostAttemptCount > 0
          || !(peer.isSilent() ? hasAlternative(peer) : tryAcquireAlternative(peer))) {
        return false;
      }
      lostAttemptCount++;
      stalledPeer = peer;
      return true;
    }

    /** For an attempt that adds to the load, because {@code peer} has worked on the call too. */
    private boolean tryAcquireAlternative(Peer peer) {
      return hasAlternative(peer) && peer.getRetryBudget().tryAcquireRetry();
    }

    @Override
    public boolean hasAlternative(Peer peer) {
      return attemptCount < MAX_ATTEMPT_COUNT
          && findBestInstance(peer, true) != KeyRing.NO_INSTANCE;
    }
  }
}
