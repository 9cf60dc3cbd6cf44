package dev.pulsecache.replication.raft;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Decides when a replica counts the members that its configuration has added. It does no I/O.
 *
 * <p>No log entry records the change. An added member is a replica with an empty disk, so it takes
 * part only after {@link Recovery} has heard from a majority of witnesses that count it. From three
 * members to five, those are all of the earlier members. Until then, every majority of either size
 * consists of earlier members, and any two of them intersect. See journal/adding-replicas.md.
 */
final class GroupGrowth {
  private static final int MAX_STATUS_AGE_TICKS = 5;

  private record Report(ReplicaStatus status, long tick) {}

  private final Map<String, Report> reports = new HashMap<>();

  /**
   * Returns whether the group has counted the added members, so that {@code local} must. Unless its
   * disk and that of {@code peer} are of one history, a majority must have done so.
   */
  boolean mustFollow(ReplicaStatus local, ReplicaStatus peer, List<String> voterIds) {
    if (local.hasHistory() && peer.hasHistory() && !local.conflictsWith(peer)) {
      return hasGrown(peer);
    }
    List<String> grownIds =
        reports.values().stream()
            .map(Report::status)
            .filter(GroupGrowth::hasGrown)
            .map(ReplicaStatus::getMemberId)
            .toList();
    // As many members as there are voters are a majority of the larger group.
    return local.registration().getStartId() == null
        && (grownIds.size() >= voterIds.size()
            || grownIds.stream().filter(voterIds::contains).count() > voterIds.size() / 2);
  }

  /**
   * Returns whether the answer of {@code peer} counts in the recovery of {@code local}. A peer that
   * counts more members is no voter, but its conflict may expose a copy from before the growth.
   */
  static boolean isAnswerRelevant(ReplicaStatus local, ReplicaStatus peer) {
    return peer.growing() == local.growing()
        || (local.growing() && !local.isVerified() && local.conflictsWith(peer));
  }

  private static boolean hasGrown(ReplicaStatus peer) {
    return !peer.growing() && !peer.registration().startIds().localIds().isEmpty();
  }

  /** Records the status of a peer that is configured with the same members. */
  void recordStatus(ReplicaStatus peer, long tick) {
    reports.put(peer.registration().memberId(), new Report(peer, tick));
  }

  /** Returns the last status of each of {@code addedIds} that has sent one, however old. */
  List<ReplicaStatus> listStatuses(List<String> addedIds) {
    return addedIds.stream()
        .map(reports::get)
        .filter(Objects::nonNull)
        .map(Report::status)
        .toList();
  }

  /**
   * Returns whether to start the change. The group then needs every earlier member until an added
   * one has caught up, so all of them must be running.
   */
  boolean isDue(List<String> configuredPeerIds, List<String> voterIds, long tick) {
    return configuredPeerIds.stream()
        .allMatch(
            id -> {
              Report report = reports.get(id);
              return report != null
                  && tick - report.tick <= MAX_STATUS_AGE_TICKS
                  && (report.status.recovered() || !voterIds.contains(id));
            });
  }
}
