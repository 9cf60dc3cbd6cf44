package dev.pulsecache.bench.multihost;

import dev.pulsecache.bench.load.RunClock;
import dev.pulsecache.checker.SampledClockBounds;
import dev.pulsecache.config.Address;
import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.http.AdminClient;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.json.JsonMapper;

/** A generator's side of the {@link CoordinatorServer} interface. Requests are retried. */
final class CoordinatorClient implements AutoCloseable {
  static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** How long a participant waits for the others to start, and to finish after the traffic. */
  static final Duration PEER_TIMEOUT = Duration.ofMinutes(10);

  private static final Logger logger = LoggerFactory.getLogger(CoordinatorClient.class);
  static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);
  private static final int CHUNK_BYTES = 64 * 1024;
  private static final int ALIGNMENT_EXCHANGE_COUNT = 10;
  private static final int ATTEMPTS_PER_LOG_LINE = 100;

  private final AdminClient client;
  private final Address address;
  private final CoordinatorServer.Sender sender;

  CoordinatorClient(Plan plan, ClusterConfig config, int generatorIndex) {
    client = new AdminClient(config, REQUEST_TIMEOUT);
    address = Address.parse(plan.coordinatorAddress());
    sender = new CoordinatorServer.Sender(generatorIndex, ThreadLocalRandom.current().nextLong());
  }

  /** Registers, waits for the other generators, and returns a clock close to the coordinator's. */
  RunClock joinRun() throws IOException, InterruptedException {
    postAction(CoordinatorServer.REGISTER, sender);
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
              .getText(address, CoordinatorServer.CLOCK)
              .thenApply(
                  text ->
                      new SampledClockBounds.Exchange(
                          sentNs, Long.parseLong(text), clock.getTimeNs()));
        });
  }

  void uploadResults(Path historyFile, GeneratorResult result)
      throws IOException, InterruptedException {
    try (InputStream history = Files.newInputStream(historyFile)) {
      uploadFile(CoordinatorServer.FileKind.HISTORY, history);
    }
    uploadFile(
        CoordinatorServer.FileKind.RESULT,
        new ByteArrayInputStream(JsonMapper.shared().writeValueAsBytes(result)));
    postAction(CoordinatorServer.FINISH, sender);
  }

  @Override
  public void close() {
    client.close();
  }

  private void uploadFile(CoordinatorServer.FileKind kind, InputStream input)
      throws IOException, InterruptedException {
    long offset = 0;
    byte[] bytes;
    do {
      bytes = input.readNBytes(CHUNK_BYTES);
      postAction(
          CoordinatorServer.UPLOAD, new CoordinatorServer.Chunk(sender, kind, offset, bytes));
      offset += bytes.length;
    } while (bytes.length == CHUNK_BYTES);
  }

  private void postAction(String path, Object body) throws IOException, InterruptedException {
    retryRequest(() -> client.postJson(address, path, body, Object.class));
  }

  private <T> T retryRequest(Supplier<CompletableFuture<T>> request)
      throws IOException, InterruptedException {
    long startNs = System.nanoTime();
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        return request.get().get();
      } catch (ExecutionException e) {
        if (System.nanoTime() - startNs > PEER_TIMEOUT.toNanos()) {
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
