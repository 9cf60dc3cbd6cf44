package dev.pulsecache.replication;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pulsecache.transport.ChannelFactory;
import dev.pulsecache.transport.EpollLoop;
import dev.pulsecache.transport.IoLoop;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** One run of a replica, on its own event loop. */
public final class TestReplica implements AutoCloseable {
  final String id;
  final RecordingStateMachine stateMachine;
  final ReplicatedLog log;

  private final IoLoop loop;
  private final CompletableFuture<Boolean> creation;
  private CompletableFuture<Void> resumption = new CompletableFuture<>();

  TestReplica(
      ReplicaSettings settings, ChannelFactory channelFactory, RecordingStateMachine stateMachine)
      throws IOException {
    this.stateMachine = stateMachine;
    id = settings.localId();
    loop = new EpollLoop(id);
    try {
      log = ReplicatedLog.open(settings, loop, channelFactory, stateMachine);
      creation = log.createGroup();
    } catch (IOException e) {
      loop.close();
      throw e;
    }
  }

  public void withdrawCreation() {
    creation.cancel(false);
  }

  public CompletableFuture<Boolean> retryCreation() {
    return log.createGroup();
  }

  boolean isLeader() {
    return stateMachine.getLeadershipTerm() != 0;
  }

  <T> CompletableFuture<T> callLog(Function<ReplicatedLog, CompletableFuture<T>> call) {
    return CompletableFuture.completedFuture(log)
        .thenComposeAsync(call, loop)
        .orTimeout(TestGroup.TIMEOUT.toSeconds(), TimeUnit.SECONDS);
  }

  CompletableFuture<Void> proposeValue(String value) {
    return callLog(_ -> log.proposeEntry(value.getBytes(UTF_8)));
  }

  /** Blocks the event loop. The sockets stay open, as after SIGSTOP. */
  void pause() {
    var paused = new CompletableFuture<Void>();
    var resumed = new CompletableFuture<Void>();
    resumption = resumed;
    loop.execute(
        () -> {
          paused.complete(null);
          resumed.join();
        });
    paused.join();
  }

  void resume() {
    resumption.complete(null);
  }

  /** Stops the replica, which like a crash writes nothing more and tells its peers nothing. */
  @Override
  public void close() {
    resume();
    log.close();
    loop.close();
  }
}
