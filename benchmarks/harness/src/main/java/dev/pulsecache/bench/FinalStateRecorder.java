package dev.pulsecache.bench;

import dev.pulsecache.bench.cluster.ClusterInspector;
import dev.pulsecache.bench.load.LoadGenerator;
import dev.pulsecache.bench.load.RequestStatistics;
import dev.pulsecache.bench.service.WorkloadCodec;
import dev.pulsecache.bench.service.WorkloadSchema;
import dev.pulsecache.checker.history.Event;
import dev.pulsecache.checker.history.HistoryWriter;
import dev.pulsecache.checker.history.Invocation;
import dev.pulsecache.checker.history.Recorder;
import dev.pulsecache.launcher.local.ConcurrentTasks;
import dev.pulsecache.workload.Workload;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Semaphore;

/** Records what the quiescence and durability checks need, after traffic and faults have ended. */
public final class FinalStateRecorder {
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);
  private static final int MAX_ATTEMPT_COUNT = 30;

  private final Workload workload;
  private final HistoryWriter history;
  private final Recorder recorder;

  public FinalStateRecorder(Workload workload, HistoryWriter history) {
    this.workload = workload;
    this.history = history;
    this.recorder = history.createRecorder();
  }

  /**
   * Sends the recent reads again, after traffic that ended at {@code endS}. Returns the failures.
   */
  public List<String> replayRecentReads(LoadGenerator generator, int endS)
      throws InterruptedException {
    Duration timeout = workload.client().timeout();
    RequestStatistics lastSeconds =
        generator.getStatistics().getWindow(endS - 1 - 3 * (int) timeout.toSeconds(), endS);
    if (generator.getStatistics().getWindow(0, endS + 1).getErrorShare() > 0) {
      // A failed write may run until its deadline, and a resumed gateway may only now start it.
      Thread.sleep(timeout);
    }
    var permits = new Semaphore(Math.clamp(lastSeconds.getMaxInFlightCount() / 2, 32, 2000));
    try {
      List<Event.Reply> replies =
          ConcurrentTasks.runAll(
              history.getRecentReads(),
              read -> {
                permits.acquire();
                Event.Reply reply = sendUntilAnswered(generator, read);
                permits.release();
                return reply;
              });
      replies.forEach(reply -> recorder.recordEvent(new Event.QuiescentReply(reply)));
      return List.of();
    } catch (IOException e) {
      return List.of(String.valueOf(e.getMessage()));
    }
  }

  public void recordFinalRows(ClusterInspector inspector, WorkloadCodec codec)
      throws IOException, InterruptedException {
    var schema = new WorkloadSchema(workload, codec);
    inspector.readRows(
        row -> {
          Event event = schema.decodeRow(row.key(), Objects.requireNonNull(row.value()));
          synchronized (recorder) {
            recorder.recordEvent(event);
          }
        });
  }

  private static Event.Reply sendUntilAnswered(LoadGenerator generator, Invocation read)
      throws IOException, InterruptedException {
    for (int attemptCount = 0; attemptCount < MAX_ATTEMPT_COUNT; attemptCount++) {
      Optional<Event.Reply> reply = generator.sendRequest(read);
      if (reply.isPresent()) {
        return reply.get();
      }
      Thread.sleep(RETRY_DELAY);
    }
    throw new IOException(
        "quiescence was not checked: "
            + read
            + " failed "
            + MAX_ATTEMPT_COUNT
            + " times after the traffic ended");
  }
}
