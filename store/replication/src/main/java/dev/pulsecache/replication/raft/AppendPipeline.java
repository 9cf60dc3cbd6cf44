package dev.pulsecache.replication.raft;

import io.microraft.model.log.LogEntry;
import io.microraft.model.message.AppendEntriesRequest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Lets a leader send entries and leadership checks to one follower without waiting for the previous
 * response. Confined to the event loop.
 *
 * <p>MicroRaft keeps one request in flight, and starts each after the follower's match index. While
 * the follower keeps up, this class ends that backoff, and removes what the connection has already
 * carried. A follower syncs once per request, so one that lags or refuses a request gets
 * MicroRaft's batches. Safety does not depend on this state: each request is a valid one.
 */
final class AppendPipeline {
  private static final int MAX_ENTRY_COUNT = 4;

  /** Below the size at which {@link MessageCodec} cuts a request. */
  private static final int MAX_BYTES = 256 << 10;

  private int term;
  private long sentIndex;
  private long sentQueryNumber;
  private long refusedMatchIndex;

  /** Returns what to send in place of {@code request}, or null if it has nothing new. */
  @Nullable AppendEntriesRequest trimRequest(
      AppendEntriesRequest request, RaftCore.Follower follower, boolean isHeartbeatDue) {
    List<LogEntry> entries = request.getLogEntries();
    if (term != request.getTerm()) {
      term = request.getTerm();
      refusedMatchIndex = 0;
      forgetRequests();
    }
    if (follower.getMatchIndex() <= refusedMatchIndex
        || follower.getMatchIndex() != request.getPreviousLogIndex()
        || entries.size() > MAX_ENTRY_COUNT
        || RaftModels.countBytes(entries) > MAX_BYTES) {
      forgetRequests();
      // A request without a flow control number only announces a commit.
      return isHeartbeatDue || request.getFlowControlSequenceNumber() != 0 ? request : null;
    }
    follower.endBackoff();
    int sentCount = (int) Math.max(0, sentIndex - request.getPreviousLogIndex());
    if (sentCount == entries.size()
        && sentQueryNumber == request.getQuerySequenceNumber()
        && !isHeartbeatDue) {
      return null; // Followers serve no reads, so they may learn of a commit later.
    }
    sentIndex = request.getPreviousLogIndex() + entries.size();
    sentQueryNumber = request.getQuerySequenceNumber();
    return sentCount == 0 ? request : RaftModels.skipEntries(request, sentCount);
  }

  /** Ends the pipelining until the follower has accepted more entries. */
  void recordRefusal(RaftCore.Follower follower) {
    refusedMatchIndex = follower.getMatchIndex();
    forgetRequests();
  }

  private void forgetRequests() {
    sentIndex = 0;
    sentQueryNumber = -1;
  }
}
