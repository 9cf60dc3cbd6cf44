package dev.pulsecache.replication;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Decides which of several followers becomes the candidate. It performs no I/O, and safety does not
 * depend on it. Confined to one thread.
 *
 * <p>Followers notice a failure at nearly the same instant, and would split their votes. The one
 * with the later log therefore answers a rival's pre-vote request with its own. Among equal logs,
 * the order of {@link ReplicaSettings#members} decides, except that a replica that refuses a
 * transfer of leadership comes last. See journal/successor-order.md.
 */
public final class CandidateOrder {
  /** Followers time out within a tick of each other. A longer preemption could block a majority. */
  private static final int MAX_PREEMPTION_TICKS = 3;

  private final String localId;
  private final Set<String> transferRefuserIds = new HashSet<>();
  private List<String> memberIds = List.of();

  /** The ticks for which this replica may still answer a pre-vote request with its own. */
  private int preemptionTickCount;

  public CandidateOrder(ReplicaSettings settings) {
    localId = settings.localId();
    updateMembers(settings.members());
  }

  public void updateMembers(List<Member> members) {
    memberIds = members.stream().map(Member::id).toList();
  }

  /** See {@link ReplicatedLog#setTransferRefused}. {@code memberId} may be the local id. */
  public void setTransferRefused(String memberId, boolean isRefused) {
    if (isRefused) {
      transferRefuserIds.add(memberId);
    } else {
      transferRefuserIds.remove(memberId);
    }
  }

  public boolean isTransferRefusedBy(String memberId) {
    return transferRefuserIds.contains(memberId);
  }

  public void advanceTick() {
    preemptionTickCount = Math.max(0, preemptionTickCount - 1);
  }

  /** Records that this replica asks for pre-votes because its leader has failed. */
  public void recordLeaderFailure() {
    preemptionTickCount = MAX_PREEMPTION_TICKS;
  }

  /** Returns whether to answer the pre-vote request of {@code rivalId} with a request. */
  public boolean shouldPreempt(LogPosition localLog, String rivalId, LogPosition rivalLog) {
    Comparator<String> order =
        Comparator.comparing(this::isTransferRefusedBy).thenComparingInt(memberIds::indexOf);
    return preemptionTickCount > 0
        && (localLog.equals(rivalLog)
            ? order.compare(localId, rivalId) < 0
            : rivalLog.isBefore(localLog));
  }
}
