package dev.pulsecache.replication;

import dev.pulsecache.protocol.ClusterVersion;
import dev.pulsecache.replication.raft.RaftReplica;
import dev.pulsecache.transport.ChannelFactory;
import dev.pulsecache.transport.IoLoop;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One replica of a shard's replicated log.
 *
 * <p>The replica runs on the event loop that it is opened with. A follower syncs its disk on that
 * loop; a leader uses a background thread. Call every method on that event loop unless it says
 * otherwise. Only {@link #close} blocks. Futures complete on the event loop, never inside the call
 * that returned them.
 */
public interface ReplicatedLog extends AutoCloseable {
  /** The largest entry that {@link #proposeEntry} accepts. */
  int MAX_ENTRY_BYTES = 32 << 20;

  /** {@link ReplicatedLog#open}, or a simulation of it. */
  interface Factory {
    ReplicatedLog open(
        ReplicaSettings settings,
        IoLoop loop,
        ChannelFactory channelFactory,
        StateMachine stateMachine)
        throws IOException;
  }

  /**
   * Locks and reads the data directory, creating it if necessary, and listens on the local member's
   * address. The replica takes part in its group once it has heard from enough other members.
   * Blocks, so it must not be called on {@code loop}. {@code stateMachine} may be called before it
   * returns.
   */
  static ReplicatedLog open(
      ReplicaSettings settings,
      IoLoop loop,
      ChannelFactory channelFactory,
      StateMachine stateMachine)
      throws IOException {
    return RaftReplica.open(settings, loop, channelFactory, stateMachine);
  }

  /**
   * Starts an empty log if no member has any data; without this call, they wait. Thread-safe.
   *
   * @return whether the group is new, once every member has answered. Completing it earlier
   *     withdraws the request, unless a member has acted on it.
   */
  default CompletableFuture<Boolean> createGroup() {
    return CompletableFuture.completedFuture(false);
  }

  /** Like {@link #createGroup}, but has an effect only if every member calls it. Thread-safe. */
  default void permitCreation() {}

  /**
   * Agrees to continue with the most advanced log of all members, if the group waits because a
   * majority of its disks are lost. It has no effect unless every member is called within about 10
   * s. Thread-safe.
   *
   * @return whether this replica was waiting for that
   */
  default CompletableFuture<Boolean> acceptLoss() {
    return CompletableFuture.completedFuture(false);
  }

  /**
   * Lets a starting replica count itself in a bare majority, although nothing proves that its disk
   * is not an old copy. Thread-safe.
   *
   * @return false if the replica has caught up, or its disk is known to be lost
   */
  default CompletableFuture<Boolean> trustDisk() {
    return CompletableFuture.completedFuture(false);
  }

  /**
   * Appends {@code data}, which must not be empty, nor be modified afterwards. An entry has a fixed
   * cost far above that of its bytes, so batch writes into entries. Proposals are logged in call
   * order, and are never forwarded to another replica or retried. Callers need not wait for one
   * before the next: it waits, and delays all later ones, while too many entries are uncommitted,
   * the leadership is being transferred, or the log outgrows a running snapshot.
   *
   * @return completes after this replica has applied the entry. {@link NotLeaderException} means
   *     that the entry was not logged. After any other failure the outcome is unknown, and {@link
   *     StateMachine#onLeadershipStopped} has been called.
   */
  CompletableFuture<Void> proposeEntry(byte[] data);

  /**
   * Confirms leadership with a quorum round that is sent after this call. No leader lease is used.
   * Concurrent checks share rounds.
   *
   * @return the term in which this replica still led at some instant after the call, once every
   *     entry committed before the call is applied; or {@link NotLeaderException}
   */
  CompletableFuture<Long> checkLeadership();

  /** Ends this replica's leadership if it still leads in {@code term}. */
  void stepDown(long term);

  /**
   * Lets {@code memberId} catch up and start an election. Proposals are refused meanwhile. On
   * failure, which takes a bounded time, this replica may still lead.
   */
  CompletableFuture<Void> transferLeadership(String memberId);

  /**
   * Returns the ids of the followers that respond, may vote and have caught up, which makes them
   * suitable for {@link #transferLeadership}. Empty unless this replica leads.
   */
  List<String> getReadyFollowerIds();

  /**
   * Returns, while this replica leads, a lower bound of the time since a leader of an earlier term
   * began its last successful {@link #checkLeadership}. It is a sum of intervals on the monotonic
   * clocks of two members.
   */
  default long getPredecessorSilenceNs() {
    return 0;
  }

  /**
   * Keeps this replica out of every leader's {@link #getReadyFollowerIds}. It still votes, and wins
   * an election only if its log is the latest, or no other replica is a candidate.
   */
  default void setTransferRefused(boolean isRefused) {}

  /** Returns whether the round trip to {@code memberId} would get it replaced as a leader. */
  default boolean isPeerDelayed(String memberId) {
    return false;
  }

  /** Makes this follower stand for election, because clients cannot reach the leader. */
  default void forceElection() {}

  /** Returns whether a silent or slow leader was replaced within about the last minute. */
  default boolean hasRecentLeaderTimeout() {
    return false;
  }

  /**
   * Sets the addresses and the order of the members, whose ids must be unchanged or grow from three
   * to five. To replace a replica, stop it, call this on the others, and start its id at the new
   * address with an empty data directory. Added members count once all five run with the same list,
   * and the cluster version is at least 2. Thread-safe.
   */
  void updateMembers(List<Member> members);

  /**
   * Returns a number that changes whenever committed entries may have been lost, which takes two
   * members that restart together. They cannot tell whether their disks are old copies.
   */
  default long getRecoveryEpoch() {
    return 0;
  }

  /** Returns the version of the data directory. Thread-safe. */
  default ClusterVersion getClusterVersion() {
    return ClusterVersion.LATEST;
  }

  /**
   * Returns the version that this process may pass on. It includes that of the data directory only
   * once the directory is known to be the group's, which {@link
   * StateMachine#onClusterVersionRaised} reports.
   */
  default ClusterVersion getConfirmedVersion() {
    return getClusterVersion();
  }

  /** Returns the latest version that the last connected process of every member supports. */
  default ClusterVersion getSupportedVersion() {
    return ClusterVersion.LATEST;
  }

  /**
   * Syncs {@code version} to the data directory if it is later, and announces it to the peers. Each
   * does the same before it receives another entry, or is disconnected if it lacks support.
   */
  default void raiseClusterVersion(ClusterVersion version) {}

  /** Returns the id of the last known leader, which is only a hint. Thread-safe. */
  @Nullable String getLeaderId();

  /**
   * Returns whether the last known leader is a peer that answers this replica late, or not at all.
   */
  default boolean isLeaderDelayed() {
    return false;
  }

  /**
   * Returns whether this replica has caught up, may vote, hears from a majority and knows a leader.
   * Thread-safe.
   */
  boolean isReady();

  /**
   * Returns a future that completes after {@link #close}, or fails when the replica stops itself
   * after a disk or state machine error; the process should then exit. Thread-safe.
   */
  CompletableFuture<Void> getTermination();

  /** Stops the replica as a state machine error does, because its owner's state is in doubt. */
  void stopAfterFailure(Throwable cause);

  /** Stops the replica and unlocks its data directory. Blocks; call it off the event loop. */
  @Override
  void close();
}
