package dev.pulsecache.bench.load;

import dev.pulsecache.checker.history.Event;
import dev.pulsecache.checker.history.Invocation;
import dev.pulsecache.checker.history.Recorder;
import dev.pulsecache.config.Address;
import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.workload.StreamSpec;
import dev.pulsecache.workload.Workload;
import dev.pulsecache.workload.expression.Bindings;
import dev.pulsecache.workload.expression.EvaluationException;
import dev.pulsecache.workload.expression.Expression;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Sends every n-th arrival of each stream, with its retries and follow-ups. Confined to one event
 * loop.
 */
final class LoadWorker {
  /** A worker that is behind schedule still reads replies after this many arrivals. */
  private static final int MAX_BATCH_SIZE = 64;

  final GatewayClient client;

  private final LoadGenerator generator;
  private final Workload workload;
  private final int workerIndex;
  private final int workerCount;
  private final Recorder recorder;
  private final RandomGenerator random;
  private final List<ArrivalSchedule> schedules = new ArrayList<>();

  /** The arrivals with a request that is in progress or scheduled, plus the unfinished streams. */
  private int activeCount;

  private CompletableFuture<Void> completion = new CompletableFuture<>();

  LoadWorker(
      LoadGenerator generator,
      int workerIndex,
      int workerCount,
      GatewayClient client,
      Recorder recorder) {
    this.generator = generator;
    this.workload = generator.workload;
    this.workerIndex = workerIndex;
    this.workerCount = workerCount;
    this.client = client;
    this.recorder = recorder;
    var seeds = new SplittableRandom(workload.seed());
    workload
        .streams()
        .forEach(stream -> schedules.add(new ArrivalSchedule(stream.arrival(), seeds.nextLong())));
    random = new SplittableRandom(seeds.nextLong() + workerIndex).split();
  }

  /** Starts the streams. The future completes with their last request. */
  void startStreams(List<StreamSpec> streams, double endS, CompletableFuture<Void> completion) {
    this.completion = completion;
    activeCount = streams.size() + 1;
    for (StreamSpec stream : streams) {
      schedules.get(stream.index()).appendRate(stream.rate(), endS);
      startDueArrivals(stream);
    }
    finishActivity();
  }

  private void startDueArrivals(StreamSpec stream) {
    ArrivalSchedule schedule = schedules.get(stream.index());
    for (int startedCount = 0;
        schedule.hasArrival() && !completion.isDone();
        schedule.removeArrival()) {
      if (schedule.getSequence() % workerCount != workerIndex) {
        continue;
      }
      double dueS = schedule.getDueS();
      long dueNs = RunClock.toNanoseconds(dueS);
      long delayNs = dueNs - client.clock.getTimeNs();
      if (delayNs > 0 || startedCount++ == MAX_BATCH_SIZE) {
        client.loop.schedule(() -> startDueArrivals(stream), delayNs);
        return;
      }
      StreamSpec.MixEntry entry = stream.mix().drawOption(random);
      Bindings bindings =
          entry.drawBindings(random, dueS, schedule.getSequence(), generator.allocateUid());
      activeCount++;
      Checkout checkout = generator.getStatistics().startCheckout(stream.index(), entry, dueNs);
      startRequest(new Arrival(stream, entry.requests(), bindings, checkout), 0, dueNs, null);
    }
    finishActivity();
  }

  private void startRequest(
      Arrival arrival, int index, long dueNs, @Nullable Address previousGateway) {
    StreamSpec.Request spec = arrival.requests().get(index);
    try {
      var invocation =
          new Invocation(
              spec.endpoint(), Expression.evaluateAll(spec.arguments(), arrival.bindings()));
      client.sendRequest(
          invocation,
          previousGateway,
          new Request(arrival, index, invocation, dueNs, previousGateway));
    } catch (EvaluationException e) {
      completion.completeExceptionally(
          new InvalidInputException(
              "stream %s: args of %s: %s"
                  .formatted(arrival.stream().name(), spec.endpoint(), e.getMessage())));
    } catch (RuntimeException e) {
      // The event loop would only log it, and the run would go on without this stream.
      completion.completeExceptionally(e);
    }
  }

  private void runAfter(Duration delay, Runnable task) {
    if (delay.isZero()) {
      task.run();
    } else {
      client.loop.schedule(task, delay.toNanos());
    }
  }

  private void finishActivity() {
    if (--activeCount == 0) {
      completion.complete(null);
    }
  }

  private record Arrival(
      StreamSpec stream,
      List<StreamSpec.Request> requests,
      Bindings bindings,
      @Nullable Checkout checkout) {}

  private final class Request implements Attempt.Listener {
    private final Arrival arrival;
    private final int index;
    private final Invocation invocation;
    private final @Nullable Address previousGateway;
    private final LoadStatistics.Measurement measurement;
    private int retryCount;

    Request(
        Arrival arrival,
        int index,
        Invocation invocation,
        long dueNs,
        @Nullable Address previousGateway) {
      this.arrival = arrival;
      this.index = index;
      this.invocation = invocation;
      this.previousGateway = previousGateway;
      measurement =
          generator
              .getStatistics()
              .startMeasurement(
                  arrival.stream().index(), invocation.endpoint(), dueNs, arrival.checkout());
    }

    @Override
    public void handleReply(Event.Reply reply, Address gateway) {
      measurement.recordSuccess(reply.sentNs(), reply.receivedNs());
      recorder.recordEvent(reply);
      if (index + 1 == arrival.requests().size()) {
        finishActivity();
        return;
      }
      Duration delay = arrival.requests().get(index + 1).delay();
      runAfter(
          delay,
          () -> startRequest(arrival, index + 1, reply.receivedNs() + delay.toNanos(), gateway));
    }

    @Override
    public void handleFailure(Failure failure, long sentNs) {
      boolean isWrite = invocation.endpoint().isWrite();
      if (!isWrite && retryCount++ < workload.client().readRetryCount()) {
        runAfter(
            workload.client().retryDelay(),
            () -> client.sendRequest(invocation, previousGateway, this));
        return;
      }
      if (isWrite && failure.mayHaveTakenEffect()) {
        recorder.recordEvent(new Event.InDoubtWrite(invocation, sentNs));
      }
      measurement.recordFailure(failure);
      finishActivity();
    }
  }
}
