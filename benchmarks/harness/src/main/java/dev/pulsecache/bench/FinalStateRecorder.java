package dev.pulsecache.bench;

import dev.pulsecache.bench.cluster.ClusterInspector;
import dev.pulsecache.bench.load.LoadGenerator;
import dev.pulsecache.bench.load.RequestStatistics;
import dev.pulsecache.bench.load.RunClock;
import dev.pulsecache.bench.process.BenchRoutes;
import dev.pulsecache.bench.service.PutLog;
import dev.pulsecache.bench.service.WorkloadCodec;
import dev.pulsecache.bench.service.WorkloadSchema;
import dev.pulsecache.checker.history.Event;
import dev.pulsecache.checker.history.HistoryWriter;
import dev.pulsecache.checker.history.Invocation;
import dev.pulsecache.checker.history.Recorder;
import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.InstanceConfig;
import dev.pulsecache.config.ProcessConfig;
import dev.pulsecache.launcher.local.ConcurrentTasks;
import dev.pulsecache.workload.Workload;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Semaphore;

/** Records what the quiescence and durability checks need, after traffic and faults have ended. */
public final class FinalStateRecorder {
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);
  private static final int MAX_ATTEMPT_COUNT = 30;

  /** NTP changes the rate of each of two clocks by at most 0.05%. */
  private static final double MAX_CLOCK_DRIFT = 0.001;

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

  /**
   * Collects the services' put logs. Call it before {@link #recordFinalRows}, which may be newer.
   */
  public void recordLoggedPuts(ClusterInspector inspector, ClusterConfig config, RunClock clock)
      throws IOException, InterruptedException {
    ConcurrentTasks.runAll(
        config.getProcesses().stream().filter(InstanceConfig.class::isInstance).toList(),
        process -> {
          try {
            while (tryRecordPage(inspector, process, clock)) {}
          } catch (IOException _) {
            // The process has ended, or is of another build. The checker then derives the values.
          }
          return process;
        });
  }

  /** Returns false if the log of {@code process} is empty. */
  private boolean tryRecordPage(ClusterInspector inspector, ProcessConfig process, RunClock clock)
      throws IOException, InterruptedException {
    long sentNs = clock.getTimeNs();
    PutLog.Page page = inspector.postAction(process, BenchRoutes.PUTS, Map.of(), PutLog.Page.class);
    long receivedNs = clock.getTimeNs();
    synchronized (recorder) {
      page.readPuts(
          (put, startNs, endNs) -> {
            long maxAgeNs = (long) ((page.nowNs() - startNs) * (1 + MAX_CLOCK_DRIFT));
            long minAgeNs = (long) ((page.nowNs() - endNs) * (1 - MAX_CLOCK_DRIFT));
            recorder.recordEvent(
                new Event.LoggedPut(put, sentNs - maxAgeNs, receivedNs - minAgeNs));
          });
    }
    return page.puts().length > 0;
  }

  public void recordFinalRows(ClusterInspector inspector, WorkloadCodec codec)
      throws IOException, InterruptedException {
    var schema = new WorkloadSchema(workload, codec);
    inspector.readRows(
        row -> recordRow(schema.decodeRow(row.key(), Objects.requireNonNull(row.value()))));
  }

  /** Thread-safe. */
  void recordRow(Event.FinalRow row) {
    synchronized (recorder) {
      recorder.recordEvent(row);
    }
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
