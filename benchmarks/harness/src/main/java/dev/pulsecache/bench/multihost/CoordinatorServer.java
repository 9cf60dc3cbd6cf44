package dev.pulsecache.bench.multihost;

import dev.pulsecache.bench.load.RunClock;
import dev.pulsecache.bench.multihost.CoordinatorMessages.Arrival;
import dev.pulsecache.bench.multihost.CoordinatorMessages.Chunk;
import dev.pulsecache.bench.multihost.CoordinatorMessages.Progress;
import dev.pulsecache.bench.multihost.CoordinatorMessages.Sender;
import dev.pulsecache.config.Address;
import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.http.AdminServer;
import dev.pulsecache.http.server.ProblemException;
import dev.pulsecache.transport.ChannelCustomizer;
import dev.pulsecache.transport.ChannelFactory;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Receives the {@link CoordinatorMessages} of a run, under the cluster's security settings. It
 * tells the participants only the time and which barriers are open; the plan tells them what to do.
 * Thread-safe.
 */
final class CoordinatorServer implements AutoCloseable {
  /** The time for the participants to synchronize before the first request is due. */
  private static final Duration START_DELAY = Duration.ofSeconds(3);

  /** The time for the participants' next requests to learn of an abort. */
  private static final Duration ABORT_DELAY = Duration.ofSeconds(2);

  private static final int CONNECTIONS_PER_PARTICIPANT = 8;

  private final Plan plan;
  private final Path directory;
  private final Map<String, Sender> generators = new ConcurrentHashMap<>();
  private final AdminServer server;
  private volatile @Nullable RunClock clock;
  private volatile @Nullable String abortReason;

  CoordinatorServer(
      Plan plan, ClusterConfig config, Path directory, Barriers barriers, ProgressMonitor monitor)
      throws IOException {
    this.plan = plan;
    this.directory = directory;
    server =
        new AdminServer(
            ChannelFactory.create(config, ChannelCustomizer.NONE),
            Address.parse(plan.coordinatorAddress()).toSocketAddress(),
            new PrometheusMeterRegistry(PrometheusConfig.DEFAULT),
            () -> true,
            CONNECTIONS_PER_PARTICIPANT * plan.listParticipants().size());
    server.addQuery(CoordinatorMessages.CLOCK, _ -> readClock());
    server.addAction(
        CoordinatorMessages.UPLOAD, request -> writeChunk(request.decodeBody(Chunk.class)));
    server.addAction(
        CoordinatorMessages.PROGRESS,
        request -> {
          Progress progress = request.decodeBody(Progress.class);
          checkSender(progress.sender());
          monitor.addProgress(progress);
          return true;
        });
    server.addAction(
        CoordinatorMessages.ARRIVE,
        request -> {
          Arrival arrival = request.decodeBody(Arrival.class);
          checkSender(arrival.sender());
          return barriers.addArrival(arrival);
        });
  }

  RunClock startClock() {
    RunClock started = RunClock.startAfter(START_DELAY);
    clock = started;
    return started;
  }

  /** Makes the participants exit with {@code reason}. */
  void abortRun(String reason) throws InterruptedException {
    abortReason = reason;
    Thread.sleep(ABORT_DELAY);
  }

  @Override
  public void close() {
    server.close();
  }

  /** A host may join again after a restart. A generator may not, because its history is lost. */
  private void checkSender(Sender sender) {
    if (abortReason != null) {
      throw new ProblemException(409, "the coordinator has aborted the run: " + abortReason);
    }
    if (plan.hosts().contains(sender.name())) {
      return;
    }
    if (!plan.listGenerators().contains(sender.name())) {
      throw new ProblemException(400, "the coordinator's plan has no participant " + sender.name());
    }
    if (!generators.computeIfAbsent(sender.name(), _ -> sender).equals(sender)) {
      throw new ProblemException(409, "another process has registered as " + sender.name());
    }
  }

  private long readClock() {
    RunClock started = clock;
    if (started == null) {
      throw new ProblemException(409, "the run has not started");
    }
    return started.getTimeNs();
  }

  private int writeChunk(Chunk chunk) throws IOException {
    checkSender(chunk.sender());
    Path path = directory.resolve(chunk.kind().getFileName(chunk.sender().name()));
    try (var file = new RandomAccessFile(path.toFile(), "rw")) {
      file.seek(chunk.offset());
      file.write(chunk.bytes());
    }
    return chunk.bytes().length;
  }
}
