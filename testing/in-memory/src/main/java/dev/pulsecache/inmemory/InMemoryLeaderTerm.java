package dev.pulsecache.inmemory;

import dev.pulsecache.replication.NotLeaderException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * One term of a leading {@link InMemoryLog}. Each proposal and leadership check is a numbered
 * round, which an append request confirms with all earlier ones. As in MicroRaft, a follower has
 * one request in flight, apart from heartbeats.
 */
final class InMemoryLeaderTerm {

  private record Round(
      long number, long lastIndex, boolean isCheck, CompletableFuture<Long> future) {}

  private static final class Follower {
    final String id;
    long sentRound;
    long confirmedRound;

    Follower(String id) {
      this.id = id;
    }
  }

  private final InMemoryLog log;
  private final long term;
  private final List<Follower> followers;
  private final Queue<Round> rounds = new ArrayDeque<>();
  private long lastRound;

  private boolean isFlushRequested;
  private boolean hasEnded;

  InMemoryLeaderTerm(InMemoryLog log, long term, List<String> followerIds) {
    this.log = log;
    this.term = term;
    this.followers = followerIds.stream().map(Follower::new).toList();
  }

  /** Completes with the term once a majority has the present log, and the leader has applied it. */
  CompletableFuture<Long> startRound(boolean isCheck) {
    var round = new Round(++lastRound, log.getLastIndex(), isCheck, new CompletableFuture<>());
    rounds.add(round);
    if (!isFlushRequested) {
      isFlushRequested = true;
      log.process.loop.executeBeforeFlush(
          () -> {
            isFlushRequested = false;
            advanceRounds();
          });
    }
    return round.future;
  }

  void sendHeartbeats() {

    followers.forEach(this::sendAppendRequest);
  }

  void failRounds() {
    hasEnded = true;
    for (Round round : rounds) {
      round.future.completeExceptionally(
          round.isCheck
              ? new NotLeaderException("term " + term + " ended")
              : new IllegalStateException("term " + term + " ended; the outcome is unknown"));
    }
  }

  private void sendAppendRequest(Follower follower) {
    long round = lastRound;
    follower.sentRound = round;
    log.sendAppendRequest(
        follower.id,
        () -> {
          follower.confirmedRound = Math.max(follower.confirmedRound, round);

          advanceRounds();
        });
  }

  private void advanceRounds() {
    long quorumRound = getQuorumRound();
    while (!hasEnded && !rounds.isEmpty() && rounds.element().number <= quorumRound) {
      Round round = rounds.remove();
      log.applyEntries(round.lastIndex);
      round.future.complete(term);
    }
    for (Follower follower : followers) {
      if (!hasEnded
          && follower.confirmedRound == follower.sentRound
          && follower.sentRound < lastRound) {
        sendAppendRequest(follower);
      }
    }
  }

  /** Returns the last round that a majority of the members has confirmed. */
  private long getQuorumRound() {
    long[] numbers = new long[followers.size() + 1];
    Arrays.setAll(
        numbers, index -> index == 0 ? lastRound : followers.get(index - 1).confirmedRound);
    Arrays.sort(numbers);
    return numbers[numbers.length / 2];
  }
}
