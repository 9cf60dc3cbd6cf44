package dev.pulsecache.runtime.admission;

import dev.pulsecache.api.Criticality;
import dev.pulsecache.protocol.Clock;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;

/**
 * Admits the requests of local clients, before any work is spent on them. Event loop only, unless a
 * method says otherwise. See journal/one-limiter.md.
 *
 * <p>Each endpoint has its own {@link EndpointQueue} and limit. One rule connects them: every
 * endpoint may use half as many slots as the heaviest congested one, times the ratio of their
 * criticalities' weights. Congestion therefore holds back the endpoints with the lowest criticality
 * and the most work first, and they keep the cluster's queues short for the others.
 */
public final class AdmissionController {
  /** So few requests of one endpoint in a whole cluster overload nothing, however slow it is. */
  private static final double MIN_CLUSTER_LIMIT = 8;

  /** The weight of a criticality, relative to the next lower one. */
  private static final double CRITICALITY_RATIO = 16;

  /** Ordinary writes can empty a smaller cache. */
  private static final int MIN_LOST_RESULT_COUNT = 1000;

  /** A client's request. The controller calls exactly one of the first two methods. */
  public interface Request {
    void startWork(Permit permit);

    void refuseWork();

    /** Returns whether the request has become useless, because its client has left. */
    default boolean isAbandoned() {
      return false;
    }
  }

  private record QueueKey(String endpointName, Criticality criticality) {}

  final Clock clock;
  final WideCongestionDetector wideCongestion = new WideCongestionDetector();
  boolean isCompilerBusy;

  private final Map<QueueKey, EndpointQueue> queues = new ConcurrentHashMap<>();

  /** Those that had a slot at the last tick, and newer ones. */
  private final Queue<Permit> permits = new ArrayDeque<>();

  long lastShardOutageNs = Long.MIN_VALUE;

  private BooleanSupplier compilerCheck = () -> false;
  private long lastTickNs;
  private long peakResultCount;
  private int instanceCount = 1;

  public AdmissionController(Clock clock) {
    this.clock = clock;
    this.lastTickNs = clock.getMonotonicNs();
  }

  /** Sets the number of instances that admit requests to this service. */
  public void setInstanceCount(int instanceCount) {
    this.instanceCount = instanceCount;
  }

  public void setCompilerCheck(BooleanSupplier check) {
    compilerCheck = check;
  }

  /** Returns the sum of the endpoints' limits. */
  public double getLimit() {
    return queues.values().stream().mapToDouble(queue -> queue.limit.getValue()).sum();
  }

  /** Reports how many results the instance has cached. The loss of most of them is a fault. */
  public void recordResultCount(long newResultCount) {
    if (newResultCount < peakResultCount / 2 && peakResultCount >= MIN_LOST_RESULT_COUNT) {
      long nowNs = clock.getMonotonicNs();
      queues.values().forEach(queue -> queue.recordFault(nowNs));
      peakResultCount = newResultCount;
      wideCongestion.recordFault(nowNs);
    }
    peakResultCount = Math.max(peakResultCount, newResultCount);
  }

  /** Reports that reads are waiting for a shard that has no leader. */
  public void recordShardOutage(long nowNs) {
    lastShardOutageNs = nowNs;
    wideCongestion.recordFault(nowNs);
  }

  public int getWaitingCount() {
    return queues.values().stream().mapToInt(EndpointQueue::getPendingCount).sum();
  }

  /** Returns the queue through which an endpoint's requests are admitted. Thread-safe. */
  public EndpointQueue getQueue(String endpointName, Criticality criticality) {
    var key = new QueueKey(endpointName, criticality);
    EndpointQueue queue = queues.get(key);
    return queue != null ? queue : queues.computeIfAbsent(key, this::createQueue);
  }

  private EndpointQueue createQueue(QueueKey key) {
    return new EndpointQueue(
        this, Math.pow(CRITICALITY_RATIO, key.criticality.compareTo(Criticality.NORMAL)));
  }

  int getInstanceCount() {
    return instanceCount;
  }

  Permit createPermit(EndpointQueue queue, long nowNs) {
    wideCongestion.recordStart();
    var permit = new Permit(queue, nowNs);
    permits.add(permit);
    return permit;
  }

  public void tick(long nowNs) {
    wideCongestion.tick(
        queues.values().stream().anyMatch(EndpointQueue::isShedding), nowNs - lastTickNs, nowNs);
    permits.removeIf(permit -> permit.checkSlotReleased(nowNs));
    isCompilerBusy = compilerCheck.getAsBoolean();
    double maxUsedShare = 0;
    for (EndpointQueue queue : queues.values()) {
      if (queue.limit.isCongested()) {
        maxUsedShare = Math.max(maxUsedShare, queue.limit.getUsedValue() / queue.weight);
      }
    }
    for (EndpointQueue queue : queues.values()) {
      queue.tick(
          MIN_CLUSTER_LIMIT / instanceCount,
          queue.weight * maxUsedShare / 2,
          nowNs - lastTickNs,
          nowNs);
    }
    lastTickNs = nowNs;
  }

  /** Refuses the waiting requests. */
  public void close() {
    queues.values().forEach(EndpointQueue::refuseWaitingRequests);
  }
}
