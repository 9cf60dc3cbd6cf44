package dev.pulsecache.runtime.admission;

import static java.util.Objects.requireNonNull;

import dev.pulsecache.api.Criticality;
import dev.pulsecache.protocol.Clock;
import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.BooleanSupplier;

/**
 * Admits the requests of local clients, before any work is spent on them. Event loop only, unless a
 * method says otherwise. See journal/criticality.md.
 *
 * <p>Each {@link Criticality} has its own {@link Limiter}, and a higher one tolerates longer
 * delays. The lowest criticality in use therefore gives way first, and keeps the cluster's queues
 * too short to affect the others.
 */
public final class AdmissionController {
  /** Fewer requests than this in a whole cluster overload nothing, however slow it is. */
  private static final double MIN_CLUSTER_LIMIT = 16;

  /** A new JVM is slow at any load, and a low limit would only take away its batching. */
  private static final double WARM_UP_CLUSTER_LIMIT = 256;

  /** After this many requests, busy compilers no longer mean a new JVM. */
  private static final int MAX_WARM_UP_REQUEST_COUNT = 200_000;

  /** The slots of higher criticalities, divided by this, are the least limit of a lower one. */
  private static final double STARVATION_DIVISOR = 8;

  /** A client's request. The controller calls exactly one of the first two methods. */
  public interface Request {
    void startWork(Permit permit);

    void refuseWork();

    /** Returns whether the request has become useless, because its client has left. */
    default boolean isAbandoned() {
      return false;
    }
  }

  final Clock clock;
  final SlowHostVote slowHostVote = new SlowHostVote();

  /** When the newest request started that has succeeded. */
  long lastSuccessStartNs = Long.MIN_VALUE;

  private final Map<Criticality, CriticalityClass> classes = new EnumMap<>(Criticality.class);
  private final List<CriticalityClass> classesByRank;

  /** Those that had a slot at the last tick, and newer ones. */
  private final Queue<Permit> permits = new ArrayDeque<>();

  private BooleanSupplier isCompilerBusy = () -> false;
  private long measuredLatencyNs;
  private long networkLatencyNs;
  private int instanceCount = 1;
  private long admittedCount;
  private boolean isWarmingUp;
  private long intervalEndNs = Long.MIN_VALUE;

  public AdmissionController(Clock clock) {
    this.clock = clock;
    for (Criticality criticality : Criticality.values()) {
      classes.put(criticality, new CriticalityClass(this, criticality));
    }
    classesByRank = List.copyOf(classes.values()).reversed();
  }

  /** Sets the number of instances that admit requests to this service. */
  public void setInstanceCount(int instanceCount) {
    this.instanceCount = instanceCount;
  }

  public void setNetworkLatencyNs(long latencyNs) {
    measuredLatencyNs = latencyNs;
  }

  public void setCompilerCheck(BooleanSupplier check) {
    isCompilerBusy = check;
  }

  /** Returns the limit of the requests with the default criticality of reads. */
  public double getLimit() {
    return getLimit(Criticality.NORMAL);
  }

  public double getLimit(Criticality criticality) {
    return getCriticalityClass(criticality).sharedLimiter.getLimit();
  }

  public int getWaitingCount() {
    return classesByRank.stream().mapToInt(CriticalityClass::countWaitingRequests).sum();
  }

  /** Returns the queue through which an endpoint's requests are admitted. Thread-safe. */
  public EndpointQueue getQueue(String endpointName, Criticality criticality) {
    return getCriticalityClass(criticality).getQueue(endpointName);
  }

  private CriticalityClass getCriticalityClass(Criticality criticality) {
    return requireNonNull(classes.get(criticality));
  }

  Permit createPermit(EndpointQueue queue, long nowNs) {
    var permit = new Permit(this, queue, nowNs);
    admittedCount++;
    permits.add(permit);
    return permit;
  }

  int getInstanceCount() {
    return instanceCount;
  }

  boolean isWarmingUp() {
    return isWarmingUp;
  }

  long getNetworkLatencyNs() {
    return networkLatencyNs;
  }

  public void tick(long nowNs) {
    permits.removeIf(permit -> permit.checkSlotReleased(nowNs));
    if (nowNs >= intervalEndNs) {
      intervalEndNs = nowNs + ConcurrencyLimit.INTERVAL_NS;
      finishInterval(nowNs);
    }
    classesByRank.forEach(next -> next.tick(nowNs));
  }

  private void finishInterval(long nowNs) {
    boolean isShedding = classesByRank.stream().anyMatch(next -> next.sharedLimiter.isShedding());
    // Queues raise even the least round trip, and must not raise the threshold that limits them.
    networkLatencyNs =
        isShedding ? Math.min(networkLatencyNs, measuredLatencyNs) : measuredLatencyNs;
    isWarmingUp =
        !isShedding && admittedCount < MAX_WARM_UP_REQUEST_COUNT && isCompilerBusy.getAsBoolean();
    double minLimit = (isWarmingUp ? WARM_UP_CLUSTER_LIMIT : MIN_CLUSTER_LIMIT) / instanceCount;
    int higherSlotCount = 0;
    for (int index = 0; index < classesByRank.size(); index++) {
      CriticalityClass next = classesByRank.get(index);
      List<Limiter> congestedLowerLimiters =
          classesByRank.stream()
              .skip(index + 1)
              .map(lower -> lower.sharedLimiter)
              .filter(lower -> lower.hasRecentDelays(nowNs))
              .toList();
      next.sharedLimiter.delayThreshold.setExtended(
          congestedLowerLimiters.stream().anyMatch(lower -> lower.limit.isAboveMinimum()));
      next.updateIsolation(!congestedLowerLimiters.isEmpty(), nowNs);
      next.finishInterval(Math.max(minLimit, higherSlotCount / STARVATION_DIVISOR), nowNs);
      higherSlotCount += next.sharedLimiter.getSlotCount();
    }
  }

  /** Refuses the waiting requests. */
  public void close() {
    classesByRank.forEach(CriticalityClass::refuseWaitingRequests);
  }
}
