package dev.pulsecache.bench.load;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.pulsecache.checker.history.Event;
import dev.pulsecache.checker.history.HistoryWriter;
import dev.pulsecache.checker.history.Invocation;
import dev.pulsecache.config.Address;
import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.launcher.local.ConcurrentTasks;
import dev.pulsecache.transport.ChannelCustomizer;
import dev.pulsecache.transport.ChannelFactory;
import dev.pulsecache.transport.EpollLoop;
import dev.pulsecache.workload.StreamSpec;
import dev.pulsecache.workload.Workload;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * Offers a workload's traffic to the entry service and records every outcome. Requests are sent
 * when they are due, however many are in flight, and latency runs from that time.
 */
public final class LoadGenerator implements AutoCloseable {
  private static final int MAX_CONNECTION_COUNT = 50_000;

  final Workload workload;

  private final TrafficShare share;
  private final AtomicLong arrivalCount = new AtomicLong();
  private final LoadStatistics statistics;
  private final LoadBalancer balancer;
  private final List<LoadWorker> workers = new ArrayList<>();

  /** The gateways come from {@code configSource}, which is polled for membership changes. */
  public LoadGenerator(
      Workload workload,
      Supplier<ClusterConfig> configSource,
      Balancing balancing,
      HistoryWriter history,
      RunClock clock,
      int threadCount,
      TrafficShare share) {
    this.share = share;
    this.workload = workload;
    statistics = new LoadStatistics(workload.objectives());
    ChannelFactory channels =
        ChannelFactory.create(configSource.get(), ChannelCustomizer.NONE).createGatewayFactory();
    balancer =
        new LoadBalancer(
            configSource,
            workload.getEntryService().name(),
            balancing,
            new BalancerPartitions(workload, configSource, clock));
    var system = (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    int connectionCount =
        (int) Math.min(MAX_CONNECTION_COUNT, system.getMaxFileDescriptorCount() / 10 * 9);
    for (int index = 0; index < threadCount; index++) {
      var client =
          new GatewayClient(
              new EpollLoop("load-" + index),
              clock,
              channels,
              balancer,
              workload.client().timeout(),
              connectionCount / threadCount);
      int workerIndex = share.index() + share.generatorCount() * index;
      workers.add(
          new LoadWorker(
              this,
              workerIndex,
              share.generatorCount() * threadCount,
              client,
              history.createRecorder()));
    }
  }

  long allocateUid() {
    return arrivalCount.incrementAndGet() * share.generatorCount() + share.index();
  }

  public LoadStatistics getStatistics() {
    return statistics;
  }

  /**
   * Offers the arrivals that are due before {@code endS}, and returns when their requests and
   * follow-ups are complete. A later call continues the streams' sequence numbers.
   *
   * @param streams the workload's streams, with any rates that start after the previous call's end
   * @throws InvalidInputException if the arguments of a request cannot be evaluated
   */
  public void runStreams(List<StreamSpec> streams, double endS)
      throws IOException, InterruptedException {
    ConcurrentTasks.runAll(
        workers,
        worker -> {
          var completion = new CompletableFuture<Void>();
          worker.client.loop.execute(() -> worker.startStreams(streams, endS, completion));
          return awaitResult(completion);
        });
  }

  /**
   * Makes one attempt that is neither measured nor recorded. Returns empty if it fails.
   * Thread-safe.
   */
  public Optional<Event.Reply> sendRequest(Invocation invocation) throws InterruptedException {
    var outcome = new CompletableFuture<Optional<Event.Reply>>();
    var listener =
        new Attempt.Listener() {
          @Override
          public void handleReply(Event.Reply reply, Address gateway) {
            outcome.complete(Optional.of(reply));
          }

          @Override
          public void handleFailure(Failure failure, long sentNs) {
            outcome.complete(Optional.empty());
          }
        };
    GatewayClient client = workers.get(ThreadLocalRandom.current().nextInt(workers.size())).client;
    client.loop.execute(() -> client.sendRequest(invocation, null, listener));
    return awaitResult(outcome);
  }

  @Override
  public void close() {
    balancer.close();
    workers.forEach(worker -> worker.client.loop.close());
  }

  private static <T> T awaitResult(CompletableFuture<T> future) throws InterruptedException {
    try {
      return future.get();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
    }
  }
}
