package dev.pulsecache.store.warmup;

import dev.pulsecache.replication.Member;
import dev.pulsecache.replication.ReplicatedLog;
import dev.pulsecache.replication.StateMachine;
import dev.pulsecache.transport.IoLoop;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The log of {@link LeaderWarmUp}. It stores nothing, and its only member leads in every term. */
public final class VolatileLog implements ReplicatedLog {
  private final String localId;
  private final IoLoop loop;
  private final StateMachine stateMachine;
  private final CompletableFuture<Void> termination = new CompletableFuture<>();
  private long currentTerm = 1;
  private long lastIndex;

  public VolatileLog(String localId, IoLoop loop, StateMachine stateMachine) {
    this.localId = localId;
    this.loop = loop;
    this.stateMachine = stateMachine;
    loop.execute(() -> stateMachine.onLeadershipStarted(1));
  }

  /** Thread-safe. */
  CompletableFuture<Void> startNextTerm() {
    return CompletableFuture.runAsync(
        () -> {
          stateMachine.onLeadershipStopped(currentTerm);
          stateMachine.onLeadershipStarted(++currentTerm);
        },
        loop);
  }

  @Override
  public CompletableFuture<Void> proposeEntry(byte[] data) {
    return CompletableFuture.runAsync(
        () -> stateMachine.applyEntry(currentTerm, ++lastIndex, data), loop);
  }

  @Override
  public CompletableFuture<Long> checkLeadership() {
    return loop.submit(() -> currentTerm);
  }

  @Override
  public void stepDown(long term) {
    if (term == currentTerm) {
      var _ = startNextTerm();
    }
  }

  @Override
  public CompletableFuture<Void> transferLeadership(String memberId) {
    return startNextTerm();
  }

  @Override
  public List<String> getReadyFollowerIds() {
    return List.of();
  }

  @Override
  public void updateMembers(List<Member> members) {}

  @Override
  public String getLeaderId() {
    return localId;
  }

  @Override
  public boolean isReady() {
    return !termination.isDone();
  }

  @Override
  public CompletableFuture<Void> getTermination() {
    return termination;
  }

  @Override
  public void stopAfterFailure(Throwable cause) {
    termination.completeExceptionally(cause);
  }

  @Override
  public void close() {
    termination.complete(null);
  }
}
