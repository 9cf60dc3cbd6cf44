package dev.pulsecache.replication.raft;

import dev.pulsecache.replication.LogPosition;
import io.microraft.Ordered;
import io.microraft.QueryPolicy;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.RaftNodeStatus;
import io.microraft.RaftRole;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.log.RaftLog;
import io.microraft.impl.state.FollowerState;
import io.microraft.impl.state.LeaderState;
import io.microraft.impl.state.RaftState;
import io.microraft.impl.statemachine.NoOp;
import io.microraft.impl.task.FlushTask;
import io.microraft.impl.task.LeaderElectionTimeoutTask;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.BaseLogEntry;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.log.SnapshotEntry;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A MicroRaft node, and the only class that uses the library's {@code impl} packages. Its public
 * API cannot step down, time elections, sync or snapshot in the background, or reset a follower's
 * progress. Confined to the event loop, unless a method says otherwise.
 *
 * <p>Another version of those internals could link and still lose writes, so {@link
 * #checkLibraryVersion} accepts only one. Before you change {@link #LIBRARY_VERSION}, check each
 * method here against the new source.
 */
final class RaftCore {
  static final String LIBRARY_VERSION = "0.9";

  private static final Logger logger = LoggerFactory.getLogger(RaftCore.class);

  /** A response with it restarts MicroRaft's timeout, and acknowledges nothing. */
  private static final long UNUSED_SEQUENCE_NUMBER = -1;

  private final RaftNodeImpl node;

  RaftCore(RaftNode node) {
    this.node = (RaftNodeImpl) node;
  }

  /** Throws if the class path has another version of MicroRaft than {@link #LIBRARY_VERSION}. */
  static void checkLibraryVersion() {
    checkLibraryVersion(RaftNode.class.getPackage().getImplementationVersion());
  }

  static void checkLibraryVersion(@Nullable String version) {
    if (version == null) {
      logger.warn(
          "The jar of MicroRaft names no version; a store replica needs {}", LIBRARY_VERSION);
    } else if (!version.equals(LIBRARY_VERSION)) {
      throw new IllegalStateException(
          "The class path has io.microraft:microraft of version %s; a store replica needs version %s"
              .formatted(version, LIBRARY_VERSION));
    }
  }

  static RaftModelFactory createModelFactory() {
    return new DefaultRaftModelFactory();
  }

  /** Returns whether {@code task} is the leader's blocking sync of its log. */
  static boolean isFlushTask(Runnable task) {
    return task instanceof FlushTask;
  }

  static boolean isElectionTimeoutTask(Runnable task) {
    return task instanceof LeaderElectionTimeoutTask;
  }

  /** Returns the public API. Thread-safe. */
  RaftNode getNode() {
    return node;
  }

  /** Starts the node as a follower that has already voted in {@code term}. */
  void startInTerm(int term, Runnable beforeStart) {
    RaftState state = node.state();
    state.toFollower(term);
    if (state.votedEndpoint() == null) {
      // A vote for itself, which it never counts, keeps the replica from voting again in this term.
      state.grantVote(term, state.localEndpoint());
    }
    beforeStart.run();
    node.start().join();
  }

  boolean hasStarted() {
    return node.getStatus() != RaftNodeStatus.INITIAL;
  }

  int getTerm() {
    return node.state().term();
  }

  RaftRole getRole() {
    return node.state().role();
  }

  boolean isLeader() {
    return node.state().leaderState() != null;
  }

  /** Thread-safe. */
  @Nullable String getLeaderId() {
    RaftEndpoint leader = node.getLeaderEndpoint();
    return leader == null ? null : MemberEndpoint.getIdOf(leader);
  }

  long getCommitIndex() {
    return node.state().commitIndex();
  }

  Log getLog() {
    return new Log(node.state().log());
  }

  /** Adopts {@code term}, which may be the current one, as a follower. */
  void becomeFollower(int term) {
    node.toFollower(term);
  }

  void forgetLeader() {
    node.leader(null);
  }

  /** Restarts MicroRaft's own timeout for the leader. */
  void recordLeaderHeartbeat() {
    node.leaderHeartbeatReceived();
  }

  /** Restarts MicroRaft's own timeout for the leader's quorum. */
  void recordFollowerHeartbeats() {
    for (FollowerState follower : node.state().leaderState().getFollowerStates().values()) {
      follower.responseReceived(UNUSED_SEQUENCE_NUMBER, node.getClock().millis());
    }
  }

  /** Sends pre-vote requests, even while a leader is known. */
  void sendPreVoteRequests() {
    node.preCandidate();
  }

  /** Sends pre-vote requests, unless a leader is known. */
  void runPreVote() {
    node.runPreVote();
  }

  boolean isPreCandidate() {
    return node.state().preCandidateState() != null;
  }

  /** Starts an election in which followers vote although they have a leader. */
  void forceElection() {
    node.leader(null);
    node.toCandidate(/* sticky= */ false);
  }

  /** Counts {@code peerId}, which {@code members} lists already. */
  void addVoter(String peerId, RaftGroupMembersView members) {
    var _ = node.state().installGroupMembers(members);
    LeaderState leader = node.state().leaderState();
    if (leader != null) {
      leader.add(new MemberEndpoint(peerId), getLog().getLastIndex(), node.getClock().millis());
    } else if (getRole() == RaftRole.CANDIDATE) {
      becomeFollower(getTerm()); // Its election counts the smaller majority.
    }
  }

  boolean canReplicate(byte[] data) {
    return node.canReplicateNewOperation(data);
  }

  /** Starts a quorum round that logs nothing. */
  CompletableFuture<Ordered<Object>> checkLeadership() {
    return node.query(NoOp.INSTANCE, QueryPolicy.LINEARIZABLE, Optional.empty(), Optional.empty());
  }

  /**
   * Takes over the leader's flush. Returns what to run once the present log is synced, which counts
   * it in the quorum, or null if no entry awaits a sync.
   */
  @Nullable Runnable beginLeaderSync() {
    LeaderState leader = node.state().leaderState();
    if (leader == null) {
      return null;
    }
    leader.flushTaskSubmitted(false);
    long lastIndex = getLog().getLastIndex();
    if (lastIndex <= leader.flushedLogIndex()) {
      return null;
    }
    return () -> {
      if (leader.equals(node.state().leaderState())) {
        leader.flushedLogIndex(lastIndex);
        node.tryAdvanceCommitIndex();
      }
    };
  }

  /** Returns null unless this node leads and counts {@code peerId}. */
  @Nullable Follower findFollower(String peerId) {
    LeaderState leader = node.state().leaderState();
    var endpoint = new MemberEndpoint(peerId);
    FollowerState state = leader == null ? null : leader.getFollowerStateOrNull(endpoint);
    return state == null ? null : new Follower(endpoint, state);
  }

  /** A leader's view of one follower, in one term. */
  final class Follower {
    private final MemberEndpoint endpoint;
    private final FollowerState state;

    private Follower(MemberEndpoint endpoint, FollowerState state) {
      this.endpoint = endpoint;
      this.state = state;
    }

    long getMatchIndex() {
      return state.matchIndex();
    }

    long getNextIndex() {
      return state.nextIndex();
    }

    void setNextIndex(long index) {
      state.nextIndex(index);
    }

    /** Forgets what the follower has acknowledged, and searches for the end of its log again. */
    void resetProgress() {
      state.matchIndex(0);
      state.nextIndex(getLog().getLastIndex() + 1);
      endBackoff();
    }

    /** Permits a request although the last one is unanswered. */
    void endBackoff() {
      state.resetRequestBackoff();
    }

    void recordResponse(long flowControlSequenceNumber) {
      state.responseReceived(flowControlSequenceNumber, node.getClock().millis());
    }

    void acknowledgeQuery(long querySequenceNumber) {
      node.tryAckQuery(querySequenceNumber, endpoint);
    }

    /** Sends nothing during a backoff. */
    void sendAppendRequest() {
      node.sendAppendEntriesRequest(endpoint);
    }

    void sendSnapshotChunk(long snapshotIndex, int chunkIndex) {
      node.sendSnapshotChunk(endpoint, snapshotIndex, chunkIndex);
    }
  }

  /** The log in memory: a snapshot, the entries after it, and some before it. */
  static final class Log {
    private final RaftLog log;

    private Log(RaftLog log) {
      this.log = log;
    }

    /** Returns how many entries MicroRaft has room for before a snapshot. */
    static int getMaxRetainedEntryCount(int snapshotInterval) {
      return RaftLog.getMaxLogEntryCountToKeepAfterSnapshot(snapshotInterval);
    }

    long getLastIndex() {
      return log.lastLogOrSnapshotIndex();
    }

    LogPosition getLastPosition() {
      return getPositionOf(log.lastLogOrSnapshotEntry());
    }

    long getSnapshotIndex() {
      return log.snapshotIndex();
    }

    /** Returns the position of the snapshot or of the entry at {@code index}. */
    LogPosition getPosition(long index) {
      return getPositionOf(index == log.snapshotIndex() ? log.snapshotEntry() : getEntry(index));
    }

    boolean containsEntry(long index) {
      return log.containsLogEntry(index);
    }

    LogEntry getEntry(long index) {
      return log.getLogEntry(index);
    }

    List<LogEntry> listEntriesAfter(long index) {
      return index < getLastIndex()
          ? log.getLogEntriesBetween(index + 1, getLastIndex())
          : List.of();
    }

    /** Installs {@code snapshot}, and drops the entries up to {@code truncationIndex}. */
    void setSnapshot(SnapshotEntry snapshot, long truncationIndex) {
      log.setSnapshot(snapshot, truncationIndex);
    }

    int getSnapshotChunkCount() {
      return log.snapshotEntry().getSnapshotChunkCount();
    }

    /** MicroRaft refuses a second snapshot at one index. The first must have a mutable list. */
    void replaceSnapshotChunks(List<SnapshotChunk> newChunks) {
      @SuppressWarnings("unchecked")
      var chunks = (List<SnapshotChunk>) log.snapshotEntry().getOperation();
      chunks.clear();
      chunks.addAll(newChunks);
    }

    private static LogPosition getPositionOf(BaseLogEntry entry) {
      return new LogPosition(entry.getTerm(), entry.getIndex());
    }
  }
}
