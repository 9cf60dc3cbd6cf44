package dev.pulsecache.replication.raft;

import dev.pulsecache.replication.disk.SyncRecord.Comparison;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Everything that shows whether a starting replica's data is its latest, and the one decision that
 * follows from it. It does no I/O.
 *
 * <p>Current disks never {@linkplain ReplicaStatus#conflictsWith conflict}, so they are part of a
 * <i>consistent majority</i>: one without a conflict among its members. A replica keeps its data if
 * it conflicts with no such majority, and sets it aside if it conflicts with all. Otherwise the
 * operator must decide. See journal/one-history-per-shard.md.
 *
 * <p>A peer that does not answer may have formed a majority with an earlier process of this
 * replica. Every majority has a member in common with a majority of {@linkplain
 * ReplicaStatus#isWitness witnesses}, so nothing is decided without one, unless all peers answer.
 * See journal/restart-with-a-majority.md.
 *
 * @param syncRecord the comparison of the local data with its sync record
 * @param peers the statuses of the other members that have answered
 * @param addedPeers those of configured members that the local data does not count. They are no
 *     voters, but may expose it as a copy from before the growth.
 */
record DiskEvidence(
    ReplicaStatus local,
    Comparison syncRecord,
    List<ReplicaStatus> peers,
    List<ReplicaStatus> addedPeers,
    int memberCount) {
  enum Verdict {
    CURRENT,
    /** The data is part of the group's history, but may lack entries that it had acknowledged. */
    INCOMPLETE,
    /** The group has continued without the data, or the data has run elsewhere. */
    SUPERSEDED,
    /** The data conflicts with that of a peer, and either may be the group's. */
    CONFLICTING,
    /** More peers must answer. */
    UNDECIDED
  }

  Verdict decideVerdict() {
    if (findQuorum() == null) {
      return Verdict.UNDECIDED;
    }
    Verdict lineage = checkLineage();
    return lineage == Verdict.CURRENT
            && (syncRecord != Comparison.CONSISTENT
                || predatesGrowth()
                || getWitnessedIndex() > local.lastEntry().index())
        ? Verdict.INCOMPLETE
        : lineage;
  }

  /**
   * Returns whether an added member has lost a disk on which it started after every start that the
   * counted members know. It could do so only once all of them had counted it, so their disks are
   * old. The record of an earlier store has an earlier start, and a running peer refutes any other.
   */
  boolean predatesGrowth() {
    long latestNumber =
        streamMembers()
            .mapToLong(member -> member.registration().startIds().getLatestKnownNumber())
            .reduce(0, Math::max);
    return local.hasHistory()
        && peers.stream().noneMatch(ReplicaStatus::recovered)
        && addedPeers.stream().anyMatch(peer -> peer.lostStartNumber() > latestNumber);
  }

  /**
   * Returns the peers whose statuses bound all that the group has committed or voted for, or null
   * if too few have answered. A replica makes progress only if it and all of them are verified, and
   * then no two of them conflict. Until then, every answer is evidence about the local data.
   */
  @Nullable List<ReplicaStatus> findQuorum() {
    if (!local.isVerified()) {
      return hasEveryPeer()
              || streamMembers().filter(ReplicaStatus::isWitness).count() > memberCount / 2
          ? peers
          : null;
    }
    boolean areAllVerified = peers.stream().allMatch(ReplicaStatus::isVerified);
    if (hasEveryPeer() && areAllVerified && listConflictingIds().isEmpty()) {
      return peers;
    }
    List<List<ReplicaStatus>> majorities =
        listConsistentMajorities(member -> member.isWitness() && member.isVerified());
    if (majorities.size() == 1 && !local.conflictsWithAny(majorities.getFirst())) {
      return peers.stream().filter(majorities.getFirst()::contains).toList();
    }
    return hasEveryPeer() && !areAllVerified ? peers : null;
  }

  /** Returns the members that conflict with another, each with the ids of those others. */
  List<String> listConflictingIds() {
    return listConflictingIds(streamMembers().toList());
  }

  /** Like {@link #listConflictingIds()}, but includes the added members. */
  List<String> listAllConflictingIds() {
    return listConflictingIds(Stream.concat(streamMembers(), addedPeers.stream()).toList());
  }

  private static List<String> listConflictingIds(List<ReplicaStatus> members) {
    return members.stream()
        .filter(member -> member.conflictsWithAny(members))
        .map(
            member ->
                member.getMemberId()
                    + " with "
                    + members.stream()
                        .filter(member::conflictsWith)
                        .map(ReplicaStatus::getMemberId)
                        .sorted()
                        .toList())
        .sorted()
        .toList();
  }

  /**
   * Returns the highest committed index that a peer has seen on the local disk. It exposes a copy
   * that was made since the last start, and so has the current start ids.
   */
  long getWitnessedIndex() {
    IncarnationHandshake.State own = local.registration();
    return peers.stream()
        .filter(peer -> peer.registration().knowsDataOf(own) && !peer.conflictsWith(local))
        .mapToLong(peer -> peer.peerIndexes().getIndex(own.memberId()))
        .max()
        .orElse(0);
  }

  /**
   * Returns whether the peers know a start of this replica, and none after {@code startNumber}. A
   * sync record with that number is then not left from an earlier store.
   */
  boolean isLatestStart(long startNumber) {
    return peers.stream()
        .filter(ReplicaStatus::hasHistory)
        .map(peer -> peer.registration().findStartIdOf(local.registration()))
        .filter(Objects::nonNull)
        .max(UUID::compareTo)
        .filter(id -> id.getMostSignificantBits() <= startNumber)
        .isPresent();
  }

  /** Decides whether the data belongs to the group's history, however much of its end it lacks. */
  private Verdict checkLineage() {
    if (!local.hasHistory()) {
      return Verdict.CURRENT;
    }
    if (syncRecord == Comparison.DATA_FORKED && peers.stream().anyMatch(this::hasOriginalData)) {
      return Verdict.SUPERSEDED;
    }
    List<List<ReplicaStatus>> majorities = listConsistentMajorities(ReplicaStatus::recovered);
    if (!majorities.isEmpty()) {
      return compareWithMajorities(majorities);
    }
    if (isKnownToBeOld(local)) {
      return Verdict.SUPERSEDED;
    }
    if (hasEveryPeer()
        && !local.conflictsWithAny(peers)
        && peers.stream()
            .allMatch(peer -> peer.registration().findStartIdOf(local.registration()) == null)) {
      // Every peer is empty, or has the data of a release without start ids.
      return local.logTail().compareWith(peers.stream().map(ReplicaStatus::logTail).toList());
    }
    majorities = listTrustedMajorities();
    if (!hasEveryPeer()
        && listConsistentMajorities(member -> member.isWitness() && !isKnownToBeOld(member))
            .isEmpty()) {
      return Verdict.UNDECIDED;
    }
    if (!majorities.isEmpty()) {
      return compareWithMajorities(majorities);
    }
    if (!local.conflictsWithAny(peers)) {
      return Verdict.CURRENT;
    }
    return syncRecord.exposesData() && isRefutedBy(peers.stream().filter(this::isTrusted).toList())
        ? Verdict.SUPERSEDED
        : Verdict.CONFLICTING;
  }

  private Verdict compareWithMajorities(List<List<ReplicaStatus>> majorities) {
    if (majorities.stream().noneMatch(local::conflictsWithAny)) {
      boolean isContested =
          majorities.stream()
              .anyMatch(
                  majority ->
                      Stream.concat(peers.stream(), addedPeers.stream())
                          .anyMatch(peer -> mayBeNewer(peer, majority)));
      return isContested ? Verdict.CONFLICTING : Verdict.CURRENT;
    }
    return majorities.stream().allMatch(this::isRefutedBy)
        ? Verdict.SUPERSEDED
        : Verdict.CONFLICTING;
  }

  private boolean isRefutedBy(List<ReplicaStatus> members) {
    return local.conflictsWithAny(members)
        && (syncRecord == Comparison.DATA_FORKED || !mayBeNewer(local, members));
  }

  /**
   * Returns whether {@code disk} may be the only current one, which looks like a later store's disk
   * beside a current majority. Only a running member refutes that, because a proof stays on a host
   * from which its replica has moved.
   */
  private static boolean mayBeNewer(ReplicaStatus disk, List<ReplicaStatus> majority) {
    IncarnationHandshake.State state = disk.registration();
    return disk.conflictsWithAny(majority)
        && majority.stream()
            .filter(disk::conflictsWith)
            .allMatch(
                member ->
                    !member.recovered()
                        && state.knowsSuccessorOf(member.registration())
                        && !member.registration().knowsSuccessorOf(state));
  }

  /**
   * Members that have missed some starts can belong to two. A witness in one excludes the other,
   * and so does a disk that has never run in a partial copy of the group.
   */
  private List<List<ReplicaStatus>> listTrustedMajorities() {
    List<ReplicaStatus> candidates =
        listConsistentMajorities(this::isTrusted).stream().flatMap(List::stream).toList();
    return listConsistentMajorities(
        member ->
            isTrusted(member)
                && (member.isWitness()
                    || candidates.stream().noneMatch(other -> provesOutdated(other, member))));
  }

  private static boolean provesOutdated(ReplicaStatus other, ReplicaStatus member) {
    return other.registration().knowsSuccessorOf(member.registration())
        && (other.isWitness()
            || (other.original() && member.registration().knowsDataOf(other.registration())));
  }

  private boolean isTrusted(ReplicaStatus member) {
    return member.complete() && member.hasHistory() && !isKnownToBeOld(member);
  }

  /** A disk whose last start {@code member} knows has not run elsewhere, so its claims are true. */
  private boolean isKnownToBeOld(ReplicaStatus member) {
    IncarnationHandshake.State state = member.registration();
    return streamMembers()
        .map(ReplicaStatus::registration)
        .anyMatch(other -> other.knowsSuccessorOf(state) && state.knowsLastStartOf(other));
  }

  /** Returns the majorities of {@code filter}'s members to which no other can be added. */
  private List<List<ReplicaStatus>> listConsistentMajorities(Predicate<ReplicaStatus> filter) {
    List<ReplicaStatus> candidates = streamMembers().filter(filter).toList();
    List<List<ReplicaStatus>> subsets = new ArrayList<>(List.of(List.of()));
    for (ReplicaStatus candidate : candidates) {
      subsets.addAll(
          subsets.stream()
              .filter(subset -> !candidate.conflictsWithAny(subset))
              .map(subset -> Stream.concat(subset.stream(), Stream.of(candidate)).toList())
              .toList());
    }
    return subsets.stream()
        .filter(subset -> subset.size() > memberCount / 2)
        .filter(
            subset ->
                candidates.stream()
                    .allMatch(other -> subset.contains(other) || other.conflictsWithAny(subset)))
        .toList();
  }

  private Stream<ReplicaStatus> streamMembers() {
    return Stream.concat(peers.stream(), Stream.of(local));
  }

  private boolean hasEveryPeer() {
    return peers.size() == memberCount - 1;
  }

  /** Returns whether {@code peer} has complete data, and had no part in the local fork. */
  private boolean hasOriginalData(ReplicaStatus peer) {
    UUID knownId = peer.registration().findStartIdOf(local.registration());
    return peer.complete()
        && knownId != null
        && knownId.getMostSignificantBits() != local.registration().startIds().getStartNumber();
  }
}
