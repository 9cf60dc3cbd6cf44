package dev.pulsecache.bench.multihost;

import dev.pulsecache.bench.fault.FaultOutcome;
import dev.pulsecache.bench.load.RunClock;
import dev.pulsecache.bench.multihost.CoordinatorMessages.Arrival;
import dev.pulsecache.bench.multihost.CoordinatorMessages.FileKind;
import dev.pulsecache.checker.SampledClockBounds;
import dev.pulsecache.config.Address;
import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.http.AdminClient;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.json.JsonMapper;

/**
 * A participant's connection to the coordinator. Requests are retried unless refused. Thread-safe.
 */
final class CoordinatorClient implements AutoCloseable {
  /** How long the participants wait for each other to start. */
  static final Duration START_TIMEOUT = Duration.ofMinutes(10);

  /** How long a coordinator that has answered before may be unavailable. */
  private static final Duration OUTAGE_TIMEOUT = Duration.ofMinutes(2);

  private static final Logger logger = LoggerFactory.getLogger(CoordinatorClient.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(400);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);
  private static final int CHUNK_BYTES = 256 * 1024;
  private static final int ALIGNMENT_EXCHANGE_COUNT = 5;
  private static final int ATTEMPTS_PER_LOG_LINE = 25;

  final Address address;
  final CoordinatorMessages.Sender sender;

  private final AdminClient client;
  private volatile Duration timeout = START_TIMEOUT;

  CoordinatorClient(Plan plan, ClusterConfig config, String participantName) {
    client = new AdminClient(config, REQUEST_TIMEOUT);
    address = Address.parse(plan.coordinatorAddress());
    sender =
        new CoordinatorMessages.Sender(participantName, ThreadLocalRandom.current().nextLong());
  }

  /** Reports {@code stage}, and waits until its barrier is open. */
  void passBarrier(Stage stage, List<String> problems) throws IOException, InterruptedException {
    passBarrier(stage, problems, Map.of());
  }

  void passBarrier(Stage stage, List<String> problems, Map<Integer, FaultOutcome> faults)
      throws IOException, InterruptedException {
    while (!postMessage(
        CoordinatorMessages.ARRIVE, new Arrival(sender, stage, problems, List.of(), faults))) {
      Thread.sleep(POLL_INTERVAL);
    }
  }

  /** Reports {@code stage} without waiting. */
  void reportStage(Stage stage, List<String> problems, List<String> outOfMemoryIds)
      throws IOException, InterruptedException {
    postMessage(
        CoordinatorMessages.ARRIVE, new Arrival(sender, stage, problems, outOfMemoryIds, Map.of()));
  }

  void sendProgress(CoordinatorMessages.Progress progress)
      throws IOException, InterruptedException {
    postMessage(CoordinatorMessages.PROGRESS, progress);
  }

  /** Returns a clock close to the coordinator's. */
  RunClock alignClock() throws IOException, InterruptedException {
    var localClock = new RunClock(0);
    long originNs = Long.MAX_VALUE;
    for (int count = 0; count < ALIGNMENT_EXCHANGE_COUNT; count++) {
      SampledClockBounds.Exchange exchange = exchangeTimestamps(localClock);
      originNs = Math.min(originNs, exchange.receivedNs() - exchange.referenceNs());
    }
    return new RunClock(originNs);
  }

  SampledClockBounds.Exchange exchangeTimestamps(RunClock clock)
      throws IOException, InterruptedException {
    return retryRequest(
        () -> {
          long sentNs = clock.getTimeNs();
          return client
              .getText(address, CoordinatorMessages.CLOCK)
              .thenApply(
                  text ->
                      new SampledClockBounds.Exchange(
                          sentNs, Long.parseLong(text), clock.getTimeNs()));
        });
  }

  void uploadJson(FileKind kind, Object value) throws IOException, InterruptedException {
    uploadFile(kind, new ByteArrayInputStream(JsonMapper.shared().writeValueAsBytes(value)));
  }

  void uploadFile(FileKind kind, InputStream input) throws IOException, InterruptedException {
    long offset = 0;
    byte[] bytes;
    do {
      bytes = input.readNBytes(CHUNK_BYTES);
      postMessage(
          CoordinatorMessages.UPLOAD, new CoordinatorMessages.Chunk(sender, kind, offset, bytes));
      offset += bytes.length;
    } while (bytes.length == CHUNK_BYTES);
  }

  @Override
  public void close() {
    client.close();
  }

  /** Returns whether the answer is {@code true}. */
  private boolean postMessage(String path, Object body) throws IOException, InterruptedException {
    return retryRequest(() -> client.postJson(address, path, body, Object.class)).equals(true);
  }

  private <T> T retryRequest(Supplier<CompletableFuture<T>> request)
      throws IOException, InterruptedException {
    long startNs = System.nanoTime();
    int refusalCount = 0;
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        T response = request.get().get();
        timeout = OUTAGE_TIMEOUT;
        return response;
      } catch (ExecutionException e) {
        // One refusal may be the 404 of a coordinator that is still adding its routes.
        if (e.getCause() instanceof AdminClient.StatusException refusal
            && refusal.isClientError()
            && ++refusalCount > 1) {
          throw refusal;
        }
        if (System.nanoTime() - startNs > timeout.toNanos()) {
          throw new IOException("coordinator " + address + " is unavailable: " + e.getCause(), e);
        }
        if (attemptCount % ATTEMPTS_PER_LOG_LINE == 0) {
          logger.warn("Waiting for coordinator {}: {}", address, e.getMessage());
        }
        Thread.sleep(POLL_INTERVAL);
      }
    }
  }
}
