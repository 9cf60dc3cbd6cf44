package dev.pulsecache.runtime.admission;

/**
 * Boyer and Moore's majority vote over the sources of recent congestion reports. One slow host must
 * cost only the requests that need it. Event loop only.
 */
final class SlowHostVote {
  /** A host is the only slow one if its reports outnumber all others by this many. */
  private static final int MIN_VOTE_COUNT = 8;

  private int candidateHostId;
  private int voteCount;

  /** Counts a report, and returns false if its host is the only slow one. */
  boolean checkRelevance(int sourceId) {
    int hostId = CongestionSource.getHostId(sourceId);
    if (voteCount == 0) {
      candidateHostId = hostId;
    }
    voteCount = Math.min(voteCount + (hostId == candidateHostId ? 1 : -1), 4 * MIN_VOTE_COUNT);
    return hostId == CongestionSource.QUEUE
        || hostId != candidateHostId
        || voteCount < MIN_VOTE_COUNT;
  }
}
