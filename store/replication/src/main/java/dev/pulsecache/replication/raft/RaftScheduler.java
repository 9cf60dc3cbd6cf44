package dev.pulsecache.replication.raft;

import dev.pulsecache.replication.ElectionPolicy;
import dev.pulsecache.transport.IoLoop;
import io.microraft.executor.RaftNodeExecutor;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/**
 * MicroRaft's executor and clock. Confined to the event loop.
 *
 * <p>MicroRaft's timeouts are whole seconds, so it runs on a logical clock on which one second is
 * one tick, the heartbeat interval. Ticks that the process misses are not counted. Safety does not
 * depend on this clock.
 */
final class RaftScheduler implements RaftNodeExecutor {
  /** It bounds a transfer of leadership. {@link ElectionTrigger} decides when else it expires. */
  static final int HEARTBEAT_TIMEOUT_TICKS = 12;

  static final int ELECTION_TIMEOUT_TICKS = 2;

  private static final int MAX_ELECTION_TIMEOUT_FACTOR = 16;
  private static final double MAX_JITTER_FACTOR = 1.5;

  private final IoLoop loop;
  private final TaskRunner runner;
  private final Runnable leaderSync;
  private final long tickIntervalNs;
  private long tickCount = HEARTBEAT_TIMEOUT_TICKS;
  private int electionTimeoutFactor = 1;

  /** Creates a scheduler that runs {@code leaderSync} instead of MicroRaft's blocking flush. */
  RaftScheduler(IoLoop loop, TaskRunner runner, Duration leaderTimeout, Runnable leaderSync) {
    this.loop = loop;
    this.runner = runner;
    this.leaderSync = leaderSync;
    tickIntervalNs = leaderTimeout.toNanos() / ElectionPolicy.LEADER_TIMEOUT_TICKS;
  }

  Clock getClock() {
    InstantSource source = () -> Instant.ofEpochSecond(tickCount);
    return source.withZone(ZoneOffset.UTC);
  }

  long getTickCount() {
    return tickCount;
  }

  /** Runs {@code task} now and at every tick, until the replica stops. */
  void runTicks(TaskRunner.Task task) {
    runner.runTask(
        () -> {
          tickCount++;
          task.run();
          loop.schedule(() -> runTicks(task), tickIntervalNs);
        });
  }

  /** MicroRaft refuses every vote until this timeout has passed since the last heartbeat. */
  void expireHeartbeatTimeout() {
    tickCount += HEARTBEAT_TIMEOUT_TICKS;
  }

  void resetElectionTimeout(int factor) {
    electionTimeoutFactor = factor;
  }

  /** Runs {@code task} inline: this package never calls MicroRaft from one of its callbacks. */
  @Override
  public void execute(Runnable task) {
    runner.runTask(task::run);
  }

  @Override
  public void submit(Runnable task) {
    loop.executeBeforeFlush(() -> execute(RaftCore.isFlushTask(task) ? leaderSync : task));
  }

  @Override
  public void schedule(Runnable task, long delay, TimeUnit unit) {
    double delayTicks =
        unit.toMillis(delay)
            / 1000.0
            * ThreadLocalRandom.current().nextDouble(1, MAX_JITTER_FACTOR);
    if (RaftCore.isElectionTimeoutTask(task)) {
      // Without backoff, no election would finish on a slow disk or network.
      delayTicks *= electionTimeoutFactor;
      electionTimeoutFactor = Math.min(2 * electionTimeoutFactor, MAX_ELECTION_TIMEOUT_FACTOR);
    }
    loop.schedule(() -> execute(task), (long) (delayTicks * tickIntervalNs));
  }
}
