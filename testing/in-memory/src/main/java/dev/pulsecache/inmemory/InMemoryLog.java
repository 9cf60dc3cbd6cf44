package dev.pulsecache.inmemory;

import dev.pulsecache.replication.Member;
import dev.pulsecache.replication.NotLeaderException;
import dev.pulsecache.replication.ReplicatedLog;
import dev.pulsecache.replication.StateMachine;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One replica of a {@link LogGroup}. An entry is committed when it reaches the followers, half a
 * round trip before its leader learns of that, so a crash can leave its outcome unknown.
 */
final class InMemoryLog implements ReplicatedLog {
  private static final long NO_TERM = -1;
  private static final long DISK_SYNC_NS = 500_000;

  /** A proposal, or a leadership check if it has no {@code entry}. */
  private record QuorumRound(
      LogGroup.@Nullable Entry entry, long arrivalNs, CompletableFuture<Long> future) {}

  final String id;
  final SimulatedProcess process;

  // The driver reads these between windows.
  long resignedTerm = NO_TERM;
  @Nullable String successorId;

  private final LogGroup group;
  private final StateMachine stateMachine;
  private final Queue<QuorumRound> sentRounds = new ArrayDeque<>();
  private final Queue<QuorumRound> confirmedRounds = new ArrayDeque<>();
  private final CompletableFuture<Void> termination = new CompletableFuture<>();
  private long leaderTerm = NO_TERM;
  private int appliedCount;

  InMemoryLog(LogGroup group, String id, SimulatedProcess process, StateMachine stateMachine) {
    this.group = group;
    this.id = id;
    this.process = process;
    this.stateMachine = stateMachine;
  }

  boolean isRunning() {
    return process.isRunning() && !termination.isDone();
  }

  /** Driver only. */
  void follow(int entryCount) {
    if (appliedCount < entryCount) {
      process.loop.execute(() -> applyEntries(entryCount));
    }
  }

  /** Driver only. */
  void lead(long term, int entryCount) {
    process.loop.execute(
        () -> {
          applyEntries(entryCount);
          leaderTerm = term;
          successorId = null;
          stateMachine.onLeadershipStarted(term);
        });
  }

  void endTerm(long term) {
    if (term != leaderTerm) {
      return;
    }
    leaderTerm = NO_TERM;
    resignedTerm = term;
    List<QuorumRound> rounds = new ArrayList<>(confirmedRounds);
    rounds.addAll(sentRounds);
    confirmedRounds.clear();
    sentRounds.clear();
    stateMachine.onLeadershipStopped(term);
    for (QuorumRound round : rounds) {
      round.future.completeExceptionally(
          round.entry == null
              ? createRefusal()
              : new IllegalStateException("term " + term + " ended; the outcome is unknown"));
    }
  }

  private void applyEntries(int entryCount) {
    while (appliedCount < entryCount) {
      LogGroup.Entry entry = group.entries.get(appliedCount++);
      stateMachine.applyEntry(entry.term(), appliedCount, entry.data());
    }
  }

  private CompletableFuture<Long> startRound(LogGroup.@Nullable Entry entry) {
    var future = new CompletableFuture<Long>();
    if (leaderTerm == NO_TERM) {
      process.loop.execute(() -> future.completeExceptionally(createRefusal()));
    } else {
      long arrivalNs = process.drawArrivalNs();
      sentRounds.add(new QuorumRound(entry, arrivalNs, future));
      process.loop.schedule(this::confirmRounds, arrivalNs - process.getTimeNs());
    }
    return future;
  }

  private void confirmRounds() {
    while (!sentRounds.isEmpty() && sentRounds.element().arrivalNs <= process.getTimeNs()) {
      if (!group.canCommit(this, leaderTerm)) {
        process.loop.schedule(this::confirmRounds, LogGroup.POLL_INTERVAL_NS);
        return;
      }
      QuorumRound round = sentRounds.remove();
      if (round.entry != null) {
        group.entries.add(round.entry);
      }
      confirmedRounds.add(round);
      long term = leaderTerm;
      int entryCount = group.entries.size();
      process.loop.schedule(
          () -> {
            if (term == leaderTerm) {
              applyEntries(entryCount);
              confirmedRounds.remove().future.complete(term);
            }
          },
          process.simulation.costs.latencyNs() + DISK_SYNC_NS);
    }
  }

  private NotLeaderException createRefusal() {
    return new NotLeaderException(id + " does not lead");
  }

  @Override
  public CompletableFuture<Void> proposeEntry(byte[] data) {
    var applied = new CompletableFuture<Void>();
    var _ =
        startRound(new LogGroup.Entry(leaderTerm, data))
            .whenComplete(
                (_, failure) -> {
                  if (failure == null) {
                    applied.complete(null);
                  } else {
                    applied.completeExceptionally(failure);
                  }
                });
    return applied;
  }

  @Override
  public CompletableFuture<Long> checkLeadership() {
    return startRound(null);
  }

  @Override
  public void stepDown(long term) {
    process.loop.execute(() -> endTerm(term));
  }

  @Override
  public CompletableFuture<Void> transferLeadership(String memberId) {
    long term = leaderTerm;
    successorId = memberId;
    return startRound(null).thenRun(() -> endTerm(term));
  }

  @Override
  public List<String> getReadyFollowerIds() {
    return leaderTerm == NO_TERM
        ? List.of()
        : group.streamConnectedPeers(this).map(peer -> peer.id).toList();
  }

  /** Replicas find each other by id, so addresses do not matter. */
  @Override
  public void updateMembers(List<Member> members) {}

  @Override
  public @Nullable String getLeaderId() {
    return group.getLeaderId();
  }

  @Override
  public boolean isReady() {
    return getLeaderId() != null;
  }

  @Override
  public CompletableFuture<Void> getTermination() {
    return termination;
  }

  @Override
  public void stopAfterFailure(Throwable cause) {
    process.simulation.recordFailure(process, cause);
    stepDown(leaderTerm);
    termination.completeExceptionally(cause);
  }

  @Override
  public void close() {
    process.loop.runUnlessStopped(() -> endTerm(leaderTerm));
    termination.complete(null);
  }
}
