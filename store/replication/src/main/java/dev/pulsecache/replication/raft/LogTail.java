package dev.pulsecache.replication.raft;

import dev.pulsecache.replication.LogPosition;
import io.microraft.model.log.LogEntry;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/**
 * Fingerprints of the last entries of a log. Directories before disk format 4 have no start ids, so
 * only their entries show whether they belong to one history.
 *
 * @param base the position that precedes the first fingerprint
 * @param fingerprints for each entry, its term in the high half and its CRC-32C in the low half
 */
record LogTail(LogPosition base, List<Long> fingerprints) {
  static final LogTail EMPTY = new LogTail(new LogPosition(0, 0), List.of());

  /** Exceeds the number of entries that can be uncommitted, and so be in one log only. */
  private static final int MAX_ENTRY_COUNT = 2 * RaftReplica.MAX_UNCOMMITTED_ENTRY_COUNT;

  static LogTail readFrom(RaftCore.Log log) {
    long lastIndex = log.getLastIndex();
    long baseIndex = Math.max(log.getSnapshotIndex(), lastIndex - MAX_ENTRY_COUNT);
    List<Long> fingerprints = new ArrayList<>();
    for (long index = baseIndex + 1; index <= lastIndex; index++) {
      LogEntry entry = log.getEntry(index);
      var checksum = new CRC32C();
      checksum.update(RaftModels.getData(entry));
      fingerprints.add((long) entry.getTerm() << Integer.SIZE | checksum.getValue());
    }
    return new LogTail(log.getPosition(baseIndex), fingerprints);
  }

  /**
   * Judges this log. The most advanced log will replace the others, so it must continue one of
   * them. If it does not, either it or the others may be outdated, and the operator must decide.
   */
  DiskEvidence.Verdict compareWith(List<LogTail> peerTails) {
    List<LogTail> peers = peerTails.stream().filter(tail -> !tail.equals(EMPTY)).toList();
    if (equals(EMPTY) || peers.isEmpty()) {
      return DiskEvidence.Verdict.CURRENT;
    }
    List<LogTail> tails = Stream.concat(peers.stream(), Stream.of(this)).toList();
    LogPosition mostAdvanced =
        tails.stream()
            .map(tail -> tail.getPosition(tail.getLastIndex()))
            .max(Comparator.comparingInt(LogPosition::term).thenComparingLong(LogPosition::index))
            .orElseThrow();
    for (LogTail tail : tails) {
      // Each log continues itself.
      if (tail.getPosition(tail.getLastIndex()).equals(mostAdvanced)
          && tails.stream().filter(tail::continuesLog).count() > 1) {
        return tail.continuesLog(this)
            ? DiskEvidence.Verdict.CURRENT
            : DiskEvidence.Verdict.SUPERSEDED;
      }
    }
    return peers.stream().anyMatch(peer -> peer.continuesLog(this) || continuesLog(peer))
        ? DiskEvidence.Verdict.CURRENT
        : DiskEvidence.Verdict.CONFLICTING;
  }

  void encode(ByteBuf output) {
    output.writeInt(base.term()).writeLong(base.index()).writeInt(fingerprints.size());
    fingerprints.forEach(output::writeLong);
  }

  static LogTail decode(ByteBuf input) {
    return new LogTail(
        new LogPosition(input.readInt(), input.readLong()),
        Stream.generate(input::readLong).limit(input.readInt()).toList());
  }

  /** Returns whether this tail has the last entry of {@code other}, and the same ones before it. */
  private boolean continuesLog(LogTail other) {
    long endIndex = other.getLastIndex();
    if (endIndex < base.index() || endIndex > getLastIndex()) {
      return false;
    }
    long startIndex = Math.max(base.index(), other.base.index());
    return getPosition(startIndex).equals(other.getPosition(startIndex))
        && listFingerprints(startIndex, endIndex)
            .equals(other.listFingerprints(startIndex, endIndex));
  }

  private List<Long> listFingerprints(long afterIndex, long lastIndex) {
    return fingerprints.subList(
        (int) (afterIndex - base.index()), (int) (lastIndex - base.index()));
  }

  private long getLastIndex() {
    return base.index() + fingerprints.size();
  }

  private LogPosition getPosition(long index) {
    return index == base.index()
        ? base
        : new LogPosition(
            (int) (fingerprints.get((int) (index - base.index()) - 1) >>> Integer.SIZE), index);
  }
}
