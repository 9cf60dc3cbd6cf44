package dev.pulsecache.store;

import static dev.pulsecache.store.StressApplication.COUNTER_COUNT;
import static dev.pulsecache.store.StressApplication.DIVISOR;
import static dev.pulsecache.store.StressApplication.GET_VIEW;
import static dev.pulsecache.store.StressApplication.GROUP_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.api.Endpoint;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.manager.Outcome;
import dev.pulsecache.store.StressApplication.View;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Clients of {@link StressApplication}. Every read must include the writes that were acknowledged
 * before it started, and no more than those that had started when it ended.
 */
final class StressClients implements AutoCloseable {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(1);
  private static final int POPULAR_VIEW_COUNT = 24;
  private static final int VIEW_COUNT = 2000;

  final AtomicLong readCount = new AtomicLong();
  final AtomicLong hitCount = new AtomicLong();
  final AtomicLong writeCount = new AtomicLong();

  private final StoreCluster cluster;
  private final List<Writes> counters = Stream.generate(Writes::new).limit(COUNTER_COUNT).toList();
  private final List<Writes> groups = Stream.generate(Writes::new).limit(GROUP_COUNT).toList();
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final List<Future<?>> clients = new ArrayList<>();
  private volatile boolean isStopped;

  private static final class Writes {
    final AtomicLong startedCount = new AtomicLong();
    final AtomicLong acknowledgedCount = new AtomicLong();
  }

  StressClients(StoreCluster cluster, long seed) {
    this.cluster = cluster;
    for (int index = 0; index < 10; index++) {
      var random = new Random(seed * 100 + index);
      Consumer<Random> step = index < 3 ? this::writeRow : this::readView;
      long pauseNs = index < 3 ? 10_000_000 : 100_000;
      clients.add(
          executor.submit(
              () -> {
                while (!isStopped) {
                  step.accept(random);
                  LockSupport.parkNanos(pauseNs);
                }
              }));
    }
  }

  /** Waits for more successful reads and writes, or for a violation. */
  void waitForProgress() {
    long expectedReadCount = readCount.get() + 1000;
    long expectedWriteCount = writeCount.get() + 30;
    StoreCluster.waitUntil(
        () ->
            hasFailed()
                || (readCount.get() >= expectedReadCount
                    && writeCount.get() >= expectedWriteCount));
  }

  boolean hasFailed() {
    return clients.stream().anyMatch(Future::isDone);
  }

  private void writeRow(Random random) {
    if (random.nextInt(8) == 0) {
      int index = random.nextInt(GROUP_COUNT);
      var insert = new StressApplication.Insert(index, random.nextLong(1, Long.MAX_VALUE));
      sendWrite(random, groups.get(index), StressApplication.INSERT, insert);
    } else {
      int index = random.nextInt(COUNTER_COUNT);
      sendWrite(random, counters.get(index), StressApplication.INCREMENT, index);
    }
  }

  private <Q> void sendWrite(Random random, Writes writes, Endpoint<Q, ?> endpoint, Q request) {
    writes.startedCount.incrementAndGet();
    Outcome outcome =
        cluster.invoke(selectGateway(random), endpoint, request, REQUEST_TIMEOUT).join();
    if (isSuccess(outcome)) {
      writes.acknowledgedCount.incrementAndGet();
      writeCount.incrementAndGet();
    }
  }

  private void readView(Random random) {
    int id = random.nextInt(random.nextInt(4) == 0 ? VIEW_COUNT : POPULAR_VIEW_COUNT);
    Writes hot = counters.getFirst();
    Writes counter = counters.get(id % COUNTER_COUNT);
    Writes group = groups.get(id % GROUP_COUNT);
    long minHotValue = hot.acknowledgedCount.get();
    long minQuotient = counter.acknowledgedCount.get() / DIVISOR;
    long minRowCount = group.acknowledgedCount.get();
    String gatewayId = selectGateway(random);
    hitCount.addAndGet(cluster.isCached(gatewayId, GET_VIEW, id) ? 1 : 0);

    Outcome outcome = cluster.invoke(gatewayId, GET_VIEW, id, REQUEST_TIMEOUT).join();

    if (isSuccess(outcome)) {
      View view = GET_VIEW.getResponseCodec().decode(outcome.body());
      assertThat(view.id()).isEqualTo(id);
      assertThat(view.hotValue()).as("hotValue").isBetween(minHotValue, hot.startedCount.get());
      assertThat(view.quotient())
          .as("quotient")
          .isBetween(minQuotient, counter.startedCount.get() / DIVISOR);
      assertThat(view.group().scannedCount())
          .as("scannedCount")
          .isEqualTo(view.group().recordedCount())
          .isBetween(minRowCount, group.startedCount.get());
      assertThat(view.pagedCount())
          .as("pagedCount")
          .isBetween(minRowCount, group.startedCount.get());
      readCount.incrementAndGet();
    }
  }

  private static boolean isSuccess(Outcome outcome) {
    assertThat(outcome.status())
        .isIn(Status.OK, Status.UNAVAILABLE, Status.OVERLOADED, Status.OUTCOME_UNKNOWN);
    return outcome.status() == Status.OK;
  }

  private static String selectGateway(Random random) {
    return "gateway-" + random.nextInt(2);
  }

  /** Stops the clients, and throws the first violation. */
  @Override
  public void close() throws ExecutionException {
    isStopped = true;
    executor.close();
    for (Future<?> client : clients) {
      if (client.state() == Future.State.FAILED) {
        throw new ExecutionException(client.exceptionNow());
      }
    }
  }
}
