package dev.pulsecache.replication.raft;

import dev.pulsecache.replication.disk.PeerIndexes;
import dev.pulsecache.replication.disk.SyncRecord.Comparison;
import dev.pulsecache.replication.raft.IncarnationHandshake.Phase;
import dev.pulsecache.replication.raft.ModelTimeline.Origin;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Runs the real {@link DiskEvidence}, {@link Recovery} and {@link GroupGrowth} on a set of {@link
 * ModelDisk}s, in the order of {@link RecoveryGate}. A replica registers and catches up in one
 * step.
 */
final class ModelShard {
  /** What a replica's host knows about its disk. */
  enum Host {
    RUNNING,
    PROVEN,
    /** It has no proof, and a sync record that matches the disk. */
    REBOOTED,
    RECORD_MISSING,
    RECORD_AHEAD;

    Comparison getComparison() {
      return switch (this) {
        case RUNNING, PROVEN, REBOOTED -> Comparison.CONSISTENT;
        case RECORD_MISSING -> Comparison.RECORD_MISSING;
        case RECORD_AHEAD -> Comparison.DATA_BEHIND;
      };
    }
  }

  record Member(Origin origin, Host host, boolean isSilent) {}

  final class Replica {
    final Member member;
    ModelDisk disk;
    boolean isSuperseded;
    private final GroupGrowth growth = new GroupGrowth();
    private Phase phase;
    private boolean isComplete;
    private ReplicaStatus status;

    private Replica(Member member, ModelDisk disk) {
      this.member = member;
      this.disk = disk;
      phase = member.host == Host.RUNNING ? Phase.REGISTERED : Phase.UNVERIFIED;
      isComplete = !disk.writes.isEmpty() && member.host.getComparison() == Comparison.CONSISTENT;
      updateStatus();
    }

    boolean isRunning() {
      return phase == Phase.REGISTERED;
    }

    /** Also stands for the operator, who moves a directory away. */
    void emptyDisk() {
      disk = new ModelDisk(disk.id, disk.memberCount);
      isComplete = false;
      phase = Phase.UNVERIFIED;
      updateStatus();
    }

    private void updateStatus() {
      status =
          new ReplicaStatus(
              disk.lastEntry.term(),
              disk.lastEntry,
              isComplete,
              isSuperseded,
              isRunning(),
              /* recoveryEpoch= */ 0,
              /* members= */ "",
              disk.getState(phase),
              ReplicaStatus.Creation.REFUSED,
              LogTail.EMPTY,
              PeerIndexes.EMPTY,
              isRunning() || (member.host == Host.PROVEN && isComplete),
              disk.memberCount < replicas.size(),
              /* acceptsLoss= */ false,
              /* committedIndex= */ 0,
              disk.isOriginal,
              /* lostStartNumber= */ 0);
    }

    private void runRound(List<Replica> reachable) {
      List<Replica> others = reachable.stream().filter(other -> !other.equals(this)).toList();
      if (status.growing()) {
        continueGrowth(others);
      }
      if (isRunning()) {
        return;
      }
      List<Replica> peers =
          others.stream()
              .filter(other -> GroupGrowth.isAnswerRelevant(status, other.status))
              .filter(other -> listVoterIds().contains(other.disk.id))
              .toList();
      DiskEvidence.Verdict verdict = collectEvidence(peers).decideVerdict();
      if (verdict == DiskEvidence.Verdict.SUPERSEDED) {
        isSuperseded = true;
        emptyDisk();
      }
      if (verdict != DiskEvidence.Verdict.CONFLICTING
          && verdict != DiskEvidence.Verdict.UNDECIDED) {
        phase = Phase.VERIFIED;
        updateStatus();
      }
      List<ReplicaStatus> quorum = collectEvidence(peers).findQuorum();
      if (quorum == null
          || !status.isVerified()
          || !quorum.stream().allMatch(ReplicaStatus::isVerified)) {
        return;
      }
      var recovery =
          new Recovery(listVoterIds().stream().filter(id -> !id.equals(disk.id)).toList());
      recovery.evaluateGroup(status, quorum);
      if (!recovery.isMajorityLost() && !recovery.isGroupEmpty()) {
        joinQuorum(peers.stream().filter(peer -> quorum.contains(peer.status)).toList());
      }
    }

    private void continueGrowth(List<Replica> others) {
      others.forEach(other -> growth.recordStatus(other.status, /* tick= */ 0));
      List<String> listedIds =
          replicas.stream().map(other -> other.disk.id).filter(id -> !id.equals(disk.id)).toList();
      if ((isRunning() && growth.isDue(listedIds, listVoterIds(), /* tick= */ 0))
          || others.stream()
              .anyMatch(other -> growth.mustFollow(status, other.status, listVoterIds()))) {
        disk.memberCount = replicas.size();
        updateStatus();
      }
    }

    private void joinQuorum(List<Replica> peers) {
      List<Replica> quorum = Stream.concat(peers.stream(), Stream.of(this)).toList();
      disk.registerStart(++time, quorum.stream().map(replica -> replica.disk).toList());
      for (Replica peer : peers) {
        if (disk.lastEntry.isBefore(peer.disk.lastEntry)) {
          disk.copyLog(peer.disk);
        }
      }
      phase = Phase.REGISTERED;
      isComplete = true;
      admittedLogs.add(disk.writes);
      quorum.forEach(Replica::updateStatus);
    }

    private DiskEvidence collectEvidence(List<Replica> peers) {
      return new DiskEvidence(
          status,
          member.host.getComparison(),
          peers.stream().map(peer -> peer.status).toList(),
          growth.listStatuses(MEMBER_IDS.subList(disk.memberCount, replicas.size())),
          disk.memberCount);
    }

    private List<String> listVoterIds() {
      return MEMBER_IDS.subList(0, disk.memberCount);
    }
  }

  private static final List<String> MEMBER_IDS = List.of("a", "b", "c", "d", "e");

  final List<Replica> replicas = new ArrayList<>();

  /** The log that each start has accepted as complete. */
  final List<List<String>> admittedLogs = new ArrayList<>();

  private long time;

  ModelShard(ModelTimeline timeline, List<Member> members) {
    time = timeline.getTime() + 1;
    List<ModelDisk> disks = timeline.createDisks(members.stream().map(Member::origin).toList());
    for (int index = 0; index < members.size(); index++) {
      replicas.add(new Replica(members.get(index), disks.get(index)));
    }
    replicas.forEach(Replica::updateStatus);
  }

  /** Runs rounds of {@code reachable}, in that order, until nothing changes. */
  void runRounds(List<Replica> reachable) {
    List<ReplicaStatus> previous = List.of();
    while (!previous.equals(listStatuses())) {
      previous = listStatuses();
      reachable.forEach(replica -> replica.runRound(reachable));
    }
  }

  private List<ReplicaStatus> listStatuses() {
    return replicas.stream().map(replica -> replica.status).toList();
  }
}
