package dev.pulsecache.replication;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides when one replica considers a leader failed. It performs no I/O, and safety does not
 * depend on it. Confined to one thread.
 *
 * <p>A new term costs every client its link, so it must be likely to help. Each replica pings its
 * peers in every tick, and a follower counts a tick against the leader only if the other followers
 * did better in it. Congestion that affects all of them, or the follower itself, replaces nobody.
 * Ticks that a process misses are not counted, so it reads its sockets before it suspects a peer.
 * See journal/elections-under-congestion.md.
 */
public final class ElectionPolicy {
  /** The time for which a leader may be silent or slow, with leases of up to 2 s. */
  public static final int LEADER_TIMEOUT_TICKS = 6;

  /** From this delay, a peer counts as silent, or a round trip as slow. */
  private static final int DELAY_TICKS = 3;

  /** A failover can cost more than a delay that lapses no lease, so that is tolerated this long. */
  private static final int TOLERATED_DELAY_TICKS = 40;

  /**
   * A successor is slow while it takes over the clients and their backlog, and the next would have
   * to start again. See journal/bulk-reclaim.md.
   */
  private static final int TAKEOVER_TICKS = 50;

  private static final int QUORUM_TIMEOUT_TICKS = 12;
  private static final int STEP_DOWN_TICKS = 300;
  private static final int MAX_TIMEOUT_FACTOR = 3;
  private static final int FACTOR_DECAY_TICKS = 600;

  private static final class PeerState {
    long lastMessageTick;
    long lastAnsweredPingTick;
    long lastResponsiveTick;
  }

  private final Map<String, PeerState> peers = new LinkedHashMap<>();
  private final int baseTimeoutTicks;

  /** A leader with this round trip cannot renew its leases in time. */
  private final int lapseDelayTicks;

  private final int toleratedDelayTicks;

  private long tickCount;
  private long leaderTerm;
  private long takeoverEndTick;

  /** Null unless this replica follows a leader. */
  private @Nullable PeerState leader;

  private int silentTickCount;
  private int slowTickCount;
  private int lapsingTickCount;

  /** The ticks since the last heartbeat in which the other followers were silent too. */
  private int isolatedTickCount;

  /**
   * The last leader that this replica followed, and the last that timed out, until it answers in
   * time.
   */
  private @Nullable PeerState lastLeader;

  private @Nullable PeerState replacedLeader;
  private long replacementTick = -FACTOR_DECAY_TICKS;
  private int timeoutFactor = 1;
  private long factorDecayTick;

  /** Creates a policy whose limits grow linearly with {@code leaseDuration}, from 2 to 4 s. */
  public ElectionPolicy(List<String> peerIds, Duration leaseDuration) {
    int extraLeaseMs = Math.clamp(leaseDuration.toMillis() - 2000, 0, 2000);
    baseTimeoutTicks = LEADER_TIMEOUT_TICKS + extraLeaseMs / 280;
    lapseDelayTicks = DELAY_TICKS + extraLeaseMs / 200;
    toleratedDelayTicks = TOLERATED_DELAY_TICKS + extraLeaseMs * 8 / 100;
    peerIds.forEach(this::addPeer);
  }

  public void addPeer(String peerId) {
    peers.put(peerId, new PeerState());
  }

  /** Counts one heartbeat interval. Returns the number with which to ping every peer. */
  public long advanceTick() {
    if (leader != null) {
      if (formsMajority(peer -> !peer.equals(leader) && isHeardWithin(peer, DELAY_TICKS))) {
        silentTickCount++;
      } else {
        isolatedTickCount++;
      }
      boolean isOnlyLeaderSlow = !isResponsive(leader) && formsMajority(this::isResponsive);
      // If load delays the leader, it will delay the successor too, which then stays.
      if (!isDelayed(leader)
          || !formsMajority(this::isResponsive)
          || (hasRecentTimeout() && isResponsive(leader))) {
        slowTickCount = 0;
      } else if (isOnlyLeaderSlow || formsMajority(peer -> !isDelayed(peer))) {
        slowTickCount++;
      }
      boolean isLapsing =
          isOnlyLeaderSlow && tickCount - leader.lastAnsweredPingTick >= lapseDelayTicks;
      lapsingTickCount = isLapsing ? lapsingTickCount + 1 : 0;
    }
    if (timeoutFactor > 1 && tickCount >= factorDecayTick) {
      setTimeoutFactor(timeoutFactor - 1);
    }
    return ++tickCount;
  }

  /** Records the leader that this replica knows: itself, a peer, or null. */
  public void recordLeader(@Nullable String leaderId, long term) {
    leader = peers.get(leaderId);
    if (leaderId != null && term > leaderTerm) {
      takeoverEndTick = leaderTerm == 0 ? 0 : tickCount + TAKEOVER_TICKS;
      leaderTerm = term;
      // A crash or a handover ends a term before either count has grown.
      if (Math.max(silentTickCount, slowTickCount) > DELAY_TICKS) {
        replacedLeader = lastLeader;
        replacementTick = tickCount;
      }
      lastLeader = leader;
      recordLargeTransfer();
    }
  }

  /** Records a Raft message of any type. */
  public void recordMessage(String peerId) {
    getPeer(peerId).lastMessageTick = tickCount;
  }

  public void recordPong(String peerId, long pingTick) {
    recordMessage(peerId);
    PeerState peer = getPeer(peerId);
    peer.lastAnsweredPingTick = pingTick;
    if (!isResponsive(peer)) {
      return;
    }
    if (peer.equals(replacedLeader)) {
      replacedLeader = null;
      // The longest timeout would not have saved a leader that was paused or slow for longer.
      if (tickCount - peer.lastResponsiveTick < computeTimeoutTicks(MAX_TIMEOUT_FACTOR)) {
        setTimeoutFactor(Math.min(timeoutFactor + 1, MAX_TIMEOUT_FACTOR));
      }
    }
    peer.lastResponsiveTick = tickCount;
  }

  /** Records an append or snapshot request of the leader. */
  public void recordHeartbeat() {
    silentTickCount = 0;
    isolatedTickCount = 0;
  }

  /** Records part of a large message of the leader, behind which its other messages wait. */
  public void recordLargeTransfer() {
    recordHeartbeat();
    slowTickCount = 0;
    lapsingTickCount = 0;
  }

  /** Returns whether to stop following the leader, and to ask for and grant pre-votes. */
  public boolean isLeaderSilent() {
    return leader != null && silentTickCount >= getLeaderTimeoutTicks();
  }

  /** Returns whether to ask for and grant pre-votes while still following the leader. */
  public boolean isLeaderSlow() {
    return leader != null
        && tickCount >= takeoverEndTick
        && (lapsingTickCount >= getLeaderTimeoutTicks() || slowTickCount >= toleratedDelayTicks);
  }

  /** Returns whether the leader is silent or slow at present, whatever the cause. */
  public boolean isLeaderDelayed() {
    return leader != null && !isResponsive(leader);
  }

  /** Returns whether this replica has heard from a majority lately. */
  public boolean hasQuorum() {
    return formsMajority(peer -> isHeardWithin(peer, QUORUM_TIMEOUT_TICKS));
  }

  /**
   * A leader without a quorum can commit nothing, and keeps its term in case the quorum returns.
   */
  public boolean shouldStepDown() {
    return !formsMajority(peer -> isHeardWithin(peer, STEP_DOWN_TICKS));
  }

  /** Returns whether the round trip to {@code peerId} is short. */
  public boolean isResponsive(String peerId) {
    return isResponsive(getPeer(peerId));
  }

  private boolean isResponsive(PeerState peer) {
    return tickCount - peer.lastAnsweredPingTick < DELAY_TICKS;
  }

  /** Returns whether {@code peerId} has not answered a ping that is at least one tick old. */
  public boolean isDelayed(String peerId) {
    return tickCount - 1 > getPeer(peerId).lastAnsweredPingTick;
  }

  /** Call it only at the end of a tick. */
  private boolean isDelayed(PeerState peer) {
    return tickCount > peer.lastAnsweredPingTick;
  }

  /** Returns whether a silent or slow leader was replaced recently. */
  public boolean hasRecentTimeout() {
    return tickCount - replacementTick < FACTOR_DECAY_TICKS;
  }

  /** Returns the factor on election timeouts: above 1 if a live leader was replaced recently. */
  public int getTimeoutFactor() {
    return timeoutFactor;
  }

  private void setTimeoutFactor(int factor) {
    timeoutFactor = factor;
    factorDecayTick = tickCount + FACTOR_DECAY_TICKS;
  }

  /** After a stall of the network, connections resume at different times. */
  private int getLeaderTimeoutTicks() {
    boolean wasIsolated = isolatedTickCount >= LEADER_TIMEOUT_TICKS;
    return computeTimeoutTicks(wasIsolated ? MAX_TIMEOUT_FACTOR : timeoutFactor);
  }

  private int computeTimeoutTicks(int factor) {
    return baseTimeoutTicks + (factor - 1) * LEADER_TIMEOUT_TICKS;
  }

  private boolean isHeardWithin(PeerState peer, int maxTickCount) {
    return tickCount - peer.lastMessageTick < maxTickCount;
  }

  /** Returns whether this replica and the peers that satisfy {@code condition} are a majority. */
  private boolean formsMajority(Predicate<PeerState> condition) {
    return peers.values().stream().filter(condition).count() >= peers.size() / 2;
  }

  private PeerState getPeer(String peerId) {
    return requireNonNull(peers.get(peerId));
  }
}
