package dev.pulsecache.simulator;

import static dev.pulsecache.simulator.InvariantViolation.Kind.FRESHNESS;

import dev.pulsecache.protocol.manager.CachedResponse;
import dev.pulsecache.protocol.manager.Outcome;
import dev.pulsecache.simulator.Coverage.Path;
import dev.pulsecache.simulator.environment.Scheduler;
import dev.pulsecache.simulator.environment.SimulatedProcess;
import dev.pulsecache.simulator.model.Body;
import dev.pulsecache.simulator.model.CallGraph;
import dev.pulsecache.simulator.model.CallNode;
import dev.pulsecache.simulator.model.RowUpdate;
import dev.pulsecache.simulator.model.Snapshot;
import dev.pulsecache.simulator.model.StoreRead;
import java.util.ArrayList;
import java.util.List;

/**
 * The committed history of the store, and the invariant: every servable entry and result, in every
 * process, equals an instantaneous execution without caches.
 *
 * <p>Each commit finds the responses that are stale but still valid. Those are checked after every
 * event, so a violation is found when it first becomes possible, whether or not a read follows.
 */
final class FreshnessInvariant {
  private record TrackedResponse(
      SimulatedProcess process, CallNode call, CachedResponse response, Body body) {
    boolean isValid() {
      return process.isAlive() && response.isValid();
    }

    boolean isServable() {
      return process.isAlive() && response.isServable(process.getClock());
    }
  }

  /** A response that was stale until {@code revertedNs}, on the clock of its process. */
  private record RevertedResponse(TrackedResponse tracked, long revertedNs) {}

  private final Scheduler scheduler;
  private final Coverage coverage;
  private final List<Snapshot> history = new ArrayList<>();
  private final List<TrackedResponse> responses = new ArrayList<>();
  private final List<TrackedResponse> staleResponses = new ArrayList<>();
  private final List<RevertedResponse> revertedResponses = new ArrayList<>();

  FreshnessInvariant(Scheduler scheduler, CallGraph graph, Coverage coverage) {
    this.scheduler = scheduler;
    this.coverage = coverage;
    history.add(new Snapshot(graph));
    scheduler.setInvariantCheck(
        () -> {
          checkStaleResponses();
          revertedResponses.removeIf(this::checkRevertedResponse);
        });
  }

  Snapshot getCommittedState() {
    return history.getLast();
  }

  /** Returns the number of commits so far. */
  int getVersion() {
    return history.size() - 1;
  }

  void commitUpdates(List<RowUpdate> updates) {
    scheduler.writeTrace(() -> "commit " + updates);
    history.add(getCommittedState().withUpdates(updates));
    responses.removeIf(tracked -> !tracked.isValid());
    for (TrackedResponse tracked : staleResponses) {
      if (!isStale(tracked)) {
        revertedResponses.add(
            new RevertedResponse(tracked, tracked.process().getClock().getMonotonicNs()));
      }
    }
    staleResponses.clear();
    responses.forEach(this::addIfStale);
    checkStaleResponses();
    coverage.increment(Path.COMMIT);
    coverage.incrementIf(updates.size() > 1, Path.MULTI_KEY_COMMIT);
    coverage.incrementIf(!staleResponses.isEmpty(), Path.COMMIT_PROTECTED_BY_LEASE);
  }

  /** Starts checking a new entry or result of {@code process}. */
  void trackResponse(SimulatedProcess process, CallNode call, CachedResponse response) {
    if (Body.isExternal(response)) {
      return;
    }
    var tracked = new TrackedResponse(process, call, response, Body.decode(response.body()));
    responses.add(tracked);
    addIfStale(tracked);
    if (tracked.body().expiryNs() != Body.NO_EXPIRY) {
      coverage.increment(Path.SAVED_WITH_EXPIRY);
      scheduler.schedule(
          tracked.body().expiryNs() - scheduler.getNowNs(), () -> checkExpired(tracked));
    }
  }

  private boolean isStale(TrackedResponse tracked) {
    return tracked.body().value() != getCommittedState().getValue(tracked.call());
  }

  private void addIfStale(TrackedResponse tracked) {
    if (isStale(tracked)) {
      staleResponses.add(tracked);
    }
  }

  private void checkStaleResponses() {
    for (TrackedResponse tracked : staleResponses) {
      if (tracked.isServable()) {
        throw new InvariantViolation(
            FRESHNESS,
            "%s can serve %s with value %d, expected %d",
            tracked.process(),
            tracked.call().key(),
            tracked.body().value(),
            getCommittedState().getValue(tracked.call()));
      }
    }
  }

  /** Checks that a write of {@code row} without a barrier would leave nothing stale servable. */
  void checkRowIsUnused(StoreRead row) {
    Snapshot state = getCommittedState();
    Snapshot nextState = state.withUpdates(List.of(new RowUpdate(row, state.getValue(row) + 1001)));
    for (TrackedResponse tracked : responses) {
      if (tracked.isServable() && tracked.body().value() != nextState.getValue(tracked.call())) {
        throw new InvariantViolation(
            FRESHNESS,
            "%s can serve %s after the revocation of %s",
            tracked.process(),
            tracked.call().key(),
            row.key());
      }
    }
  }

  /** An audit that saw the other value must raise no alarm. Returns whether the check is over. */
  private boolean checkRevertedResponse(RevertedResponse reverted) {
    TrackedResponse tracked = reverted.tracked();
    if (tracked.response().isComparable(tracked.process().getClock(), reverted.revertedNs())) {
      throw new InvariantViolation(
          InvariantViolation.Kind.AUDIT,
          "%s would compare %s with an execution from the time when it was stale",
          tracked.process(),
          tracked.call().key());
    }
    coverage.incrementIf(tracked.isServable(), Path.SERVABLE_AFTER_REVERTED_WRITE);
    return tracked.isServable() || !tracked.isValid();
  }

  private static void checkExpired(TrackedResponse tracked) {
    if (tracked.isServable()) {
      throw new InvariantViolation(
          FRESHNESS, "%s can serve %s after its expiry", tracked.process(), tracked.call().key());
    }
  }

  /** Checks that {@code outcome} was the answer at some version since {@code startVersion}. */
  void checkAnswer(SimulatedProcess process, CallNode call, Outcome outcome, int startVersion) {
    if (!outcome.status().isCacheable() || Body.isExternal(outcome)) {
      return;
    }
    long value = Body.decode(outcome.body()).value();
    for (int version = startVersion; version <= getVersion(); version++) {
      if (history.get(version).getValue(call) == value) {
        return;
      }
    }
    throw new InvariantViolation(
        FRESHNESS,
        "%s read %s as %d, which is not its value in versions %d to %d",
        process,
        call.key(),
        value,
        startVersion,
        getVersion());
  }
}
