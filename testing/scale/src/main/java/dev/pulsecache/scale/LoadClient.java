package dev.pulsecache.scale;

import static java.util.Objects.requireNonNull;

import dev.pulsecache.bench.load.ArrivalSchedule;
import dev.pulsecache.bench.load.Balancing;
import dev.pulsecache.bench.load.Checkout;
import dev.pulsecache.bench.load.Failure;
import dev.pulsecache.bench.load.GatewaySelector;
import dev.pulsecache.bench.load.LoadStatistics;
import dev.pulsecache.bench.service.CallResult;
import dev.pulsecache.bench.service.JsonResultCodec;
import dev.pulsecache.checker.history.Event;
import dev.pulsecache.checker.history.Invocation;
import dev.pulsecache.checker.history.Recorder;
import dev.pulsecache.config.Address;
import dev.pulsecache.inmemory.HostCapacity;
import dev.pulsecache.inmemory.InMemoryProcess;
import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.manager.Outcome;
import dev.pulsecache.runtime.ServiceNode;
import dev.pulsecache.runtime.call.Failures;
import dev.pulsecache.runtime.handler.HostedEndpoint;
import dev.pulsecache.workload.StreamSpec;
import dev.pulsecache.workload.Workload;
import dev.pulsecache.workload.expression.Bindings;
import dev.pulsecache.workload.expression.Expression;
import java.nio.ByteBuffer;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * A load generator with its own load balancer. It sends every n-th arrival of each stream, with its
 * retries and follow-ups. Confined to its loop, and to the driver.
 */
final class LoadClient {
  private static final long TIMEOUT_CHECK_INTERVAL_NS = 20_000_000;

  /** A gateway's CPU time to read an HTTP request and write its reply. */
  private static final long HTTP_CPU_NS = 40_000;

  /** A generator is never the bottleneck. */
  private static final HostCapacity HOST_CAPACITY = HostCapacity.ofDedicatedHost(20);

  private final LoadStatistics statistics;
  private final SimulatedCluster cluster;
  private final ScaledWorkload scaled;
  private final InMemoryProcess process;
  private final GatewaySelector selector;
  private final int clientIndex;
  private final int clientCount;
  private final @Nullable Recorder recorder;
  private final long startNs;
  private final SequencedSet<Attempt> attempts = new LinkedHashSet<>();
  private long arrivalCount;
  private int knownStoppedCount;
  private int knownGatewayVersion;

  /** A request of an arrival. */
  private record Request(
      List<StreamSpec.Request> remainingSpecs,
      Bindings bindings,
      Invocation invocation,
      int streamIndex,
      long dueNs,
      @Nullable Checkout checkout,
      LoadStatistics.Measurement measurement) {}

  LoadClient(
      SimulatedCluster cluster,
      ScaledWorkload scaled,
      int clientIndex,
      int clientCount,
      Balancing balancing,
      LoadStatistics statistics,
      @Nullable Recorder recorder) {
    this.statistics = statistics;
    this.selector = new GatewaySelector(balancing, this::getTimeNs);
    this.cluster = cluster;
    this.scaled = scaled;
    this.process =
        cluster.simulation.createProcess(
            "client-" + clientIndex, cluster.simulation.createHost(HOST_CAPACITY));
    this.clientIndex = clientIndex;
    this.clientCount = clientCount;
    this.recorder = recorder;
    this.startNs = process.getTimeNs();
    var seeds = new SplittableRandom(cluster.workload.seed());
    for (StreamSpec stream : cluster.workload.streams()) {
      var schedule = new ArrivalSchedule(stream.arrival(), seeds.nextLong());
      schedule.appendRate(
          scaled.getRate(stream), scaled.toSimulatedNs(cluster.workload.durationS()) / 1e9);
      process.getLoop().execute(() -> startDueArrivals(stream, schedule));
    }
    process.getLoop().scheduleWithFixedDelay(this::failOverdueAttempts, TIMEOUT_CHECK_INTERVAL_NS);
  }

  boolean isIdle() {
    return attempts.isEmpty();
  }

  private long getTimeNs() {
    return process.getTimeNs() - startNs;
  }

  private void startDueArrivals(StreamSpec stream, ArrivalSchedule schedule) {
    for (; schedule.hasArrival(); schedule.removeArrival()) {
      if (schedule.getSequence() % clientCount == clientIndex) {
        long delayNs = (long) (schedule.getDueS() * 1e9) - getTimeNs();
        if (delayNs > 0) {
          process.getLoop().schedule(() -> startDueArrivals(stream, schedule), delayNs);
          return;
        }
        StreamSpec.MixEntry entry = stream.mix().drawOption(process.getRandom());
        long uid = ++arrivalCount * clientCount + clientIndex;
        startRequest(
            stream.index(),
            entry.requests(),
            entry.drawBindings(
                process.getRandom(),
                scaled.toScheduleNs(getTimeNs()) / 1e9,
                schedule.getSequence(),
                uid),
            statistics.startCheckout(stream.index(), entry, scaled.toScheduleNs(getTimeNs())),
            null);
      }
    }
  }

  private void startRequest(
      int streamIndex,
      List<StreamSpec.Request> specs,
      Bindings bindings,
      @Nullable Checkout checkout,
      @Nullable Address previousGateway) {
    StreamSpec.Request spec = specs.getFirst();
    var invocation =
        new Invocation(spec.endpoint(), Expression.evaluateAll(spec.arguments(), bindings));
    var measurement =
        statistics.startMeasurement(
            streamIndex, spec.endpoint(), scaled.toScheduleNs(getTimeNs()), checkout);
    sendAttempt(
        new Request(
            specs.subList(1, specs.size()),
            bindings,
            invocation,
            streamIndex,
            getTimeNs(),
            checkout,
            measurement),
        0,
        previousGateway);
  }

  private void sendAttempt(Request request, int retryCount, @Nullable Address previousGateway) {
    if (knownGatewayVersion != cluster.getGatewayVersion()) {
      knownGatewayVersion = cluster.getGatewayVersion();
      selector.setGateways(cluster.getGatewayStatuses());
    }
    var attempt =
        new Attempt(
            request,
            retryCount,
            selector.acquireGateway(request.invocation, previousGateway, process.getRandom()));
    attempts.add(attempt);
    process.sendMessage(attempt.gateway.process, attempt::handleAtGateway);
  }

  private void failOverdueAttempts() {
    long oldestSentNs = getTimeNs() - cluster.workload.client().timeout().toNanos();
    while (!attempts.isEmpty() && attempts.getFirst().sentNs <= oldestSentNs) {
      attempts.getFirst().handleFailure(Failure.TIMEOUT);
    }
    if (knownStoppedCount != cluster.getStoppedCount()) {
      knownStoppedCount = cluster.getStoppedCount();
      attempts.stream()
          .filter(attempt -> attempt.gateway.process.isStopped())
          .toList()
          .forEach(attempt -> attempt.handleFailure(Failure.DISCONNECTED));
    }
  }

  private final class Attempt {
    final Request request;
    final int retryCount;
    final Address address;
    final Node gateway;
    final long sentNs = getTimeNs();

    Attempt(Request request, int retryCount, Address address) {
      this.request = request;
      this.retryCount = retryCount;
      this.address = address;
      this.gateway = cluster.getGateway(address);
    }

    /** Does what the HTTP gateway does, on its loop. */
    void handleAtGateway() {
      gateway.consumeCpu(HTTP_CPU_NS);
      var endpoint = cluster.schema.getEndpoint(request.invocation.endpoint());
      ServiceNode node = requireNonNull(gateway.service);
      HostedEndpoint hosted = requireNonNull(node.findEndpoint(endpoint.getName()));
      var key =
          new CallKey(endpoint.getName(), endpoint.encodeRequest(request.invocation.arguments()));
      Outcome hit = hosted.isWrite() ? null : node.findHit(hosted, key);
      if (hit != null) {
        sendReply(hit);
      } else {
        node.invoke(
            hosted, key, node.getConfig().requestTimeout().toNanos(), null, this::sendReply);
      }
    }

    private void sendReply(Outcome outcome) {
      Status status = outcome.status();
      byte[] body = outcome.body();
      gateway.process.sendMessage(
          process,
          () -> {
            switch (status) {
              case OK -> handleReply(body);
              case OUTCOME_UNKNOWN -> handleFailure(Failure.OUTCOME_UNKNOWN);
              default ->
                  handleFailure(
                      Failures.mayHaveEffect(status) ? Failure.BAD_RESPONSE : Failure.REFUSED);
            }
          });
    }

    private boolean tryComplete(boolean hasFailed) {
      boolean wasOutstanding = attempts.remove(this);
      if (wasOutstanding) {
        selector.releaseGateway(address, hasFailed);
      }
      return wasOutstanding;
    }

    void handleFailure(Failure failure) {
      if (!tryComplete(/* hasFailed= */ true)) {
        return;
      }
      boolean isWrite = request.invocation.endpoint().isWrite();
      Workload.Client settings = cluster.workload.client();
      if (!isWrite && retryCount < settings.readRetryCount()) {
        process
            .getLoop()
            .schedule(
                () -> sendAttempt(request, retryCount + 1, address),
                settings.retryDelay().toNanos());
      } else {
        request.measurement.recordFailure(failure);
        if (recorder != null && isWrite && failure != Failure.REFUSED) {
          recorder.recordEvent(new Event.InDoubtWrite(request.invocation, sentNs));
        }
      }
    }

    private void handleReply(byte[] body) {
      if (!tryComplete(/* hasFailed= */ false)) {
        return;
      }
      // The due time is in the schedule, and the latency is not shortened.
      long offsetNs = scaled.toScheduleNs(request.dueNs) - request.dueNs;
      request.measurement.recordSuccess(sentNs + offsetNs, getTimeNs() + offsetNs);
      if (recorder != null) {
        CallResult result = JsonResultCodec.decodeBody(ByteBuffer.wrap(body));
        recorder.recordEvent(
            new Event.Reply(
                request.invocation, sentNs, getTimeNs(), result.value(), result.witness()));
      }
      List<StreamSpec.Request> specs = request.remainingSpecs;
      if (!specs.isEmpty()) {
        process
            .getLoop()
            .schedule(
                () ->
                    startRequest(
                        request.streamIndex, specs, request.bindings, request.checkout, address),
                specs.getFirst().delay().toNanos());
      }
    }
  }
}
