package dev.pulsecache.scale;

import static java.util.Objects.requireNonNull;

import dev.pulsecache.bench.load.ArrivalSchedule;
import dev.pulsecache.bench.service.CallResult;
import dev.pulsecache.bench.service.JsonResultCodec;
import dev.pulsecache.checker.history.Event;
import dev.pulsecache.checker.history.Invocation;
import dev.pulsecache.checker.history.Recorder;
import dev.pulsecache.inmemory.SimulatedProcess;
import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.Outcome;
import dev.pulsecache.protocol.Status;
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
import java.util.Set;
import java.util.SplittableRandom;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * A load generator behind a load balancer, which is random or hashes the first argument. It sends
 * every n-th arrival of each stream, with its retries and follow-ups. Confined to its loop, and to
 * the driver.
 */
final class Client {
  private static final long TIMEOUT_CHECK_INTERVAL_NS = 20_000_000;

  /** A gateway's CPU time to read an HTTP request and write its reply. */
  private static final long HTTP_CPU_NS = 15_000;

  // Of the requests that have ended since the driver last reset these.
  final Histogram readLatenciesUs = new Histogram(2);
  final Histogram writeLatenciesUs = new Histogram(2);
  long errorCount;

  private final SimulatedCluster cluster;
  private final ScaledWorkload scaled;
  private final SimulatedProcess process;
  private final boolean hasAffinity;
  private final int clientIndex;
  private final int clientCount;
  private final @Nullable Recorder recorder;
  private final long startNs;
  private final Set<Attempt> attempts = new LinkedHashSet<>();
  private long arrivalCount;

  /** A request of an arrival. */
  private record Request(
      List<StreamSpec.Request> remainingSpecs,
      Bindings bindings,
      Invocation invocation,
      long dueNs) {}

  Client(
      SimulatedCluster cluster,
      ScaledWorkload scaled,
      int clientIndex,
      int clientCount,
      boolean hasAffinity,
      @Nullable Recorder recorder) {
    this.hasAffinity = hasAffinity;
    this.cluster = cluster;
    this.scaled = scaled;
    this.process = cluster.simulation.createProcess("client-" + clientIndex);
    this.clientIndex = clientIndex;
    this.clientCount = clientCount;
    this.recorder = recorder;
    this.startNs = process.getTimeNs();
    var seeds = new SplittableRandom(cluster.workload.seed());
    for (StreamSpec stream : cluster.workload.streams()) {
      var schedule = new ArrivalSchedule(stream.arrival(), seeds.nextLong());
      schedule.appendRate(scaled.getRate(stream), cluster.workload.durationS() * scaled.keyShare());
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
            entry.requests(),
            entry.drawBindings(
                process.getRandom(),
                schedule.getDueS() / scaled.keyShare(),
                schedule.getSequence(),
                uid),
            null);
      }
    }
  }

  private void startRequest(
      List<StreamSpec.Request> specs, Bindings bindings, @Nullable Node previousGateway) {
    StreamSpec.Request spec = specs.getFirst();
    var invocation =
        new Invocation(spec.endpoint(), Expression.evaluateAll(spec.arguments(), bindings));
    sendAttempt(
        new Request(specs.subList(1, specs.size()), bindings, invocation, getTimeNs()),
        0,
        previousGateway);
  }

  private void sendAttempt(Request request, int retryCount, @Nullable Node previousGateway) {
    var attempt =
        new Attempt(request, retryCount, selectGateway(request.invocation, previousGateway));
    attempts.add(attempt);
    process.sendMessage(attempt.gateway.process, attempt::handleAtGateway);
  }

  /** A stopped gateway refuses the connection, and a follow-up goes through another gateway. */
  private Node selectGateway(Invocation invocation, @Nullable Node previousGateway) {
    List<Node> gateways = cluster.getHealthyGateways();
    int firstIndex =
        hasAffinity && invocation.arguments().size() > 0
            ? new SplittableRandom(invocation.arguments().get(0).hashCode())
                .nextInt(gateways.size())
            : process.getRandom().nextInt(gateways.size());
    for (int offset = 0; offset < gateways.size(); offset++) {
      Node gateway = gateways.get((firstIndex + offset) % gateways.size());
      if (!gateway.equals(previousGateway) && !gateway.process.isStopped()) {
        return gateway;
      }
    }
    return gateways.get(firstIndex);
  }

  private void failOverdueAttempts() {
    long oldestSentNs = getTimeNs() - cluster.workload.client().timeout().toNanos();
    attempts.stream()
        .filter(attempt -> attempt.sentNs <= oldestSentNs || attempt.gateway.process.isStopped())
        .toList()
        .forEach(attempt -> attempt.finish(Status.OUTCOME_UNKNOWN, new byte[0]));
  }

  private final class Attempt {
    final Request request;
    final int retryCount;
    final Node gateway;
    final long sentNs = getTimeNs();

    Attempt(Request request, int retryCount, Node gateway) {
      this.request = request;
      this.retryCount = retryCount;
      this.gateway = gateway;
    }

    /** Does what the HTTP gateway does, on its loop. */
    void handleAtGateway() {
      gateway.consumeCpu(HTTP_CPU_NS);
      var endpoint = cluster.schema.getEndpoint(request.invocation.endpoint());
      ServiceNode node = requireNonNull(gateway.service);
      HostedEndpoint hosted = requireNonNull(node.findEndpoint(endpoint.getName()));
      var key =
          new CallKey(
              endpoint.getName(),
              endpoint.getRequestCodec().encode(request.invocation.arguments()));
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
      gateway.process.sendMessage(process, () -> finish(status, body));
    }

    void finish(Status status, byte[] body) {
      if (!attempts.remove(this)) {
        return;
      }
      boolean isWrite = request.invocation.endpoint().isWrite();
      Workload.Client settings = cluster.workload.client();
      if (status == Status.OK) {
        handleReply(body, isWrite);
      } else if (!isWrite && retryCount < settings.readRetryCount()) {
        process
            .getLoop()
            .schedule(
                () -> sendAttempt(request, retryCount + 1, gateway),
                settings.retryDelay().toNanos());
      } else {
        errorCount++;
        if (recorder != null && isWrite && Failures.mayHaveEffect(status)) {
          recorder.recordEvent(new Event.InDoubtWrite(request.invocation, sentNs));
        }
      }
    }

    private void handleReply(byte[] body, boolean isWrite) {
      (isWrite ? writeLatenciesUs : readLatenciesUs)
          .recordValue((getTimeNs() - request.dueNs) / 1000);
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
                () -> startRequest(specs, request.bindings, gateway),
                specs.getFirst().delay().toNanos());
      }
    }
  }
}
