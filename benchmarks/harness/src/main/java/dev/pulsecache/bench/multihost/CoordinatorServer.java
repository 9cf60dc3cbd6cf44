package dev.pulsecache.bench.multihost;

import dev.pulsecache.bench.load.RunClock;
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
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The coordinator's HTTP interface. Generators register, read the reference clock and upload their
 * files. It carries only data, under the cluster's security settings. Thread-safe.
 */
final class CoordinatorServer implements AutoCloseable {
  /** POST a {@link Sender}. */
  static final String REGISTER = "/multihost/register";

  /** GET the time of the run in nanoseconds; 503 until every generator has registered. */
  static final String CLOCK = "/multihost/clock";

  /** POST a {@link Chunk}. Idempotent. */
  static final String UPLOAD = "/multihost/upload";

  /** POST a {@link Sender} after its last upload. */
  static final String FINISH = "/multihost/finish";

  /** The time for the generators to synchronize before the first request is due. */
  private static final Duration START_DELAY = Duration.ofSeconds(3);

  /** The files of a generator. */
  enum FileKind {
    HISTORY,
    RESULT
  }

  /** Identifies a generator process; {@code nonce} distinguishes two that claim one index. */
  record Sender(int index, long nonce) {}

  @SuppressWarnings("ArrayRecordComponent")
  record Chunk(Sender sender, FileKind kind, long offset, byte[] bytes) {}

  private final Path directory;
  private final int generatorCount;
  private final Map<Integer, Sender> senders = new ConcurrentHashMap<>();
  private final Set<Integer> finishedIndexes = ConcurrentHashMap.newKeySet();
  private final AdminServer server;
  private volatile @Nullable RunClock clock;

  CoordinatorServer(Plan plan, ClusterConfig config, Path directory) throws IOException {
    this.directory = directory;
    generatorCount = plan.generatorCount();
    server =
        new AdminServer(
            ChannelFactory.create(config, ChannelCustomizer.NONE),
            Address.parse(plan.coordinatorAddress()).toSocketAddress(),
            new PrometheusMeterRegistry(PrometheusConfig.DEFAULT),
            () -> true);
    server.addQuery(CLOCK, _ -> readClock());
    server.addAction(UPLOAD, request -> writeChunk(request.decodeBody(Chunk.class)));
    server.addAction(
        FINISH, request -> finishedIndexes.add(registerSender(request.decodeBody(Sender.class))));
    server.addAction(REGISTER, request -> registerSender(request.decodeBody(Sender.class)));
  }

  /** Waits until every generator has registered, then starts the reference clock. */
  RunClock startRun(Duration timeout) throws IOException, InterruptedException {
    waitForGenerators(senders.keySet(), "register", timeout);
    RunClock started = RunClock.startAfter(START_DELAY);
    clock = started;
    return started;
  }

  void waitForUploads(Duration timeout) throws IOException, InterruptedException {
    waitForGenerators(finishedIndexes, "upload their histories", timeout);
  }

  Path getFile(int generatorIndex, FileKind kind) {
    return directory.resolve(
        "generator-" + generatorIndex + "." + kind.name().toLowerCase(Locale.ROOT));
  }

  @Override
  public void close() {
    server.close();
  }

  private void waitForGenerators(Set<Integer> indexes, String action, Duration timeout)
      throws IOException, InterruptedException {
    for (long startNs = System.nanoTime();
        indexes.size() < generatorCount;
        Thread.sleep(CoordinatorClient.POLL_INTERVAL)) {
      if (System.nanoTime() - startNs > timeout.toNanos()) {
        List<Integer> missing =
            IntStream.range(0, generatorCount)
                .filter(index -> !indexes.contains(index))
                .boxed()
                .toList();
        throw new IOException(
            "generators %s did not %s within %d s".formatted(missing, action, timeout.toSeconds()));
      }
    }
  }

  private int registerSender(Sender sender) {
    if (sender.index < 0 || sender.index >= generatorCount) {
      throw new ProblemException(
          400, "expected a generator index below " + generatorCount + ", found " + sender.index);
    }
    if (!senders.computeIfAbsent(sender.index, _ -> sender).equals(sender)) {
      throw new ProblemException(409, "another generator has registered index " + sender.index);
    }
    return sender.index;
  }

  private long readClock() {
    RunClock started = clock;
    if (started == null) {
      throw new ProblemException(
          503, senders.size() + " of " + generatorCount + " generators have registered");
    }
    return started.getTimeNs();
  }

  private int writeChunk(Chunk chunk) throws IOException {
    try (var file =
        new RandomAccessFile(getFile(registerSender(chunk.sender), chunk.kind).toFile(), "rw")) {
      file.seek(chunk.offset);
      file.write(chunk.bytes);
    }
    return chunk.bytes.length;
  }
}
