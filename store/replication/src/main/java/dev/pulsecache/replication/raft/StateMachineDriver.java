package dev.pulsecache.replication.raft;

import static java.util.Objects.requireNonNull;

import dev.pulsecache.replication.LogPosition;
import dev.pulsecache.replication.StateMachine;
import dev.pulsecache.replication.disk.SnapshotFile;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Delivers entries, snapshots and leadership changes to a {@link StateMachine}. MicroRaft would go
 * on after an exception from it; this class stops the replica. Confined to the event loop.
 */
final class StateMachineDriver implements io.microraft.statemachine.StateMachine {
  private static final Logger logger = LoggerFactory.getLogger(StateMachineDriver.class);

  private final StateMachine stateMachine;
  private final Supplier<RaftCore> core;
  private final TaskRunner runner;
  private final RaftStorage storage;
  private final LogCompactor compactor;
  private volatile LogPosition lastApplied = new LogPosition(0, 0);
  private int leadershipTerm;

  StateMachineDriver(
      StateMachine stateMachine,
      Supplier<RaftCore> core,
      TaskRunner runner,
      RaftStorage storage,
      LogCompactor compactor) {
    this.stateMachine = stateMachine;
    this.core = core;
    this.runner = runner;
    this.storage = storage;
    this.compactor = compactor;
  }

  /** Thread-safe. */
  LogPosition getLastApplied() {
    return lastApplied;
  }

  /** Returns the term in which the state machine was told that it leads, or 0 if it does not. */
  int getLeadershipTerm() {
    return leadershipTerm;
  }

  /** Tells the state machine if its leadership has ended. */
  void reportLostLeadership() {
    if (leadershipTerm != 0 && (runner.isStopped() || !isLeaderIn(leadershipTerm))) {
      int term = leadershipTerm;
      leadershipTerm = 0;
      logger.info(
          "{} stopped leading in term {}", core.get().getNode().getLocalEndpoint().getId(), term);
      try {
        stateMachine.onLeadershipStopped(term);
      } catch (Throwable e) {
        runner.reportFailure(e);
      }
    }
  }

  @Override
  public Object runOperation(long index, Object operation) {
    runner.runTask(() -> applyEntry(index, (byte[]) operation));
    return operation;
  }

  @Override
  public void takeSnapshot(long index, Consumer<Object> chunkConsumer) {
    // A stopped replica applies nothing, and so has set no placeholder.
    chunkConsumer.accept(RaftModels.CHUNK_PLACEHOLDER);
  }

  @Override
  public void installSnapshot(long index, List<Object> chunks) {
    runner.runTask(
        () -> {
          SnapshotFile snapshot = requireNonNull(storage.getSnapshot());
          if (snapshot.index() != index) {
            throw new IllegalStateException(
                snapshot + " does not have the expected index " + index);
          }
          snapshot.restoreInto(stateMachine);
          lastApplied = new LogPosition(snapshot.term(), index);
          logger.info("Restored {} at log index {}", snapshot.path(), index);
        });
  }

  /** Returns the first entry of a term, which is empty and so never reaches the state machine. */
  @Override
  public Object getNewTermOperation() {
    return new byte[0];
  }

  private void applyEntry(long index, byte[] data) {
    int term = core.get().getLog().getEntry(index).getTerm();
    lastApplied = new LogPosition(term, index);
    compactor.countAppliedEntry(data);
    compactor.setPlaceholderIfDue(core.get().getLog(), lastApplied);
    if (data.length > 0) {
      stateMachine.applyEntry(term, index, data);
    } else if (isLeaderIn(term) && leadershipTerm != term) {
      leadershipTerm = term;
      logger.info("{} leads in term {}", core.get().getNode().getLocalEndpoint().getId(), term);
      stateMachine.onLeadershipStarted(term);
    }
    // A snapshot in the middle of a replay would have to copy the rest of the log.
    if (index == core.get().getCommitIndex()) {
      compactor.compactIfDue(core.get().getLog(), lastApplied);
    }
  }

  private boolean isLeaderIn(int term) {
    return core.get().isLeader() && core.get().getTerm() == term;
  }
}
