package dev.pulsecache.runtime.health;

import dev.pulsecache.config.StoreConfig;
import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.Clock;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.UnsavedReason;
import dev.pulsecache.protocol.manager.Outcome;
import dev.pulsecache.protocol.policy.FailureDomain;
import dev.pulsecache.runtime.call.Caller;
import dev.pulsecache.runtime.call.Peer;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether an instance of an entry service belongs in its load balancer. It leaves only if
 * other instances would serve its clients better, so a common outage or a cold cluster leaves all
 * of them ready. Event loop only, unless a method says otherwise. See journal/readiness.md.
 *
 * <p>It pings the store all the time. While the store is slow or unreachable, it compares itself
 * with a sample of the other instances, its {@linkplain Witness witnesses}. After a start or an
 * absence it {@linkplain ReadReplay replays} the reads of one of them before it is ready.
 */
public final class GatewayReadiness {
  private static final Logger logger = LoggerFactory.getLogger(GatewayReadiness.class);
  private static final long CHECK_INTERVAL_NS = 100_000_000;

  /** The comparison must fail so often in a row, which outlasts a witness's outdated status. */
  private static final int CONFIRMATION_COUNT = 4;

  /** The others are slow for some seconds after they have taken over a failed zone's clients. */
  private static final long COMMON_OUTAGE_CONFIRMATION_NS = 5_000_000_000L;

  /** Long enough for a new JVM on busy cores to open its first links. */
  private static final long JOIN_TIMEOUT_NS = 5_000_000_000L;

  /** Instances that start within this time of each other do not wait for each other's reads. */
  private static final long ESTABLISHED_AGE_NS = 15_000_000_000L;

  public enum State {
    /** It looks for an instance whose reads it can replay. */
    JOINING,
    WARMING_UP,
    READY,
    /** Other instances reach the store and this one does not, or only slowly. */
    CUT_OFF
  }

  private final Clock clock;
  private final String instanceId;
  private final Supplier<@Nullable List<Peer>> instanceSource;
  private final BiConsumer<CallKey, Consumer<Outcome>> reader;
  private final StoreProbe storeProbe;
  private final ReadSampler sampler;
  private volatile State state = State.READY;
  private volatile long lastTickNs;
  private long stateStartNs;
  private long joinStartNs;
  private long nextCheckNs = Long.MIN_VALUE;
  private StoreReach reach = StoreReach.MODERATE;
  private boolean wasQueried;
  private int failedComparisonCount;
  private long lastFailedComparisonNs;

  /** Whether the instance was ready before it was cut off, so that it may still be warm. */
  private boolean wasReadyBeforeCutOff;

  /** The instances from which the witnesses were chosen. Null while none are needed. */
  private @Nullable List<Peer> instances;

  private List<Witness> witnesses = List.of();
  private @Nullable Witness source;
  private @Nullable ReadReplay replay;

  /**
   * Creates the readiness of an instance that is ready. Callable on any thread.
   *
   * @param instanceSource returns the instances of this service, or null until they are known
   * @param reader runs a read as if a client had sent it, and passes on its outcome
   */
  public GatewayReadiness(
      Caller caller,
      String instanceId,
      ReadSampler sampler,
      Supplier<@Nullable List<Peer>> instanceSource,
      BiConsumer<CallKey, Consumer<Outcome>> reader) {
    this.clock = caller.getClock();
    this.instanceId = instanceId;
    this.instanceSource = instanceSource;
    this.reader = reader;
    this.storeProbe = new StoreProbe(caller, instanceId);
    this.sampler = sampler;
    this.lastTickNs = clock.getMonotonicNs();
    this.stateStartNs = lastTickNs;
  }

  /** Thread-safe. */
  public State getState() {
    // After a pause, the admin server may run before the event loop.
    boolean wasPaused = clock.getMonotonicNs() - lastTickNs >= FailureDomain.MIN_OUTAGE_NS;
    return wasPaused ? State.JOINING : state;
  }

  public void updateConfig(StoreConfig store) {
    storeProbe.updateConfig(store);
  }

  /** Makes the instance prove itself before it is ready again. */
  public void beginJoin() {
    joinStartNs = clock.getMonotonicNs();
    instances = null;
    enterState(State.JOINING);
  }

  public static boolean isQuery(CallKey call) {
    return call.getEndpoint().equals(GatewayStatus.ENDPOINT);
  }

  /** Answers another instance. {@code isServing} is false if this one is draining or stuck. */
  public Outcome answerQuery(CallKey call, boolean isServing) {
    wasQueried = true;
    long nowNs = clock.getMonotonicNs();
    var status =
        new GatewayStatus(
            instanceId,
            isServing ? reach : StoreReach.MODERATE,
            isServing && getState() == State.READY && nowNs - stateStartNs >= ESTABLISHED_AGE_NS,
            sampler.takeSample(GatewayStatus.decodeReadCount(call), nowNs));
    return new Outcome.Unsaved(Status.OK, status.encode(), UnsavedReason.NOT_REQUESTED);
  }

  public void tick(long nowNs) {
    if (nowNs - lastTickNs >= FailureDomain.MIN_OUTAGE_NS && state == State.READY) {
      beginJoin();
    }
    lastTickNs = nowNs;
    if (replay != null) {
      replay.tick(nowNs);
    }
    if (nowNs >= nextCheckNs) {
      nextCheckNs = nowNs + CHECK_INTERVAL_NS;
      sampler.tick(nowNs);
      reach = storeProbe.measureReach(/* isUrgent= */ wasQueried, nowNs);
      wasQueried = false;
      queryWitnesses(nowNs);
      advanceState(nowNs);
    }
  }

  private void queryWitnesses(long nowNs) {
    if (state == State.READY && !reach.isDegraded()) {
      instances = null;
      witnesses = List.of();
      return;
    }
    List<Peer> currentInstances = instanceSource.get();
    if (currentInstances != null && !currentInstances.equals(instances)) {
      instances = currentInstances;
      witnesses = Witness.selectWitnesses(currentInstances, instanceId);
    }
    for (Witness witness : witnesses) {
      if (replay != null && witness.equals(source)) {
        witness.sendQuery(replay.computeReadCount(CHECK_INTERVAL_NS * 5 / 4), nowNs);
      } else if (state == State.JOINING || reach.isDegraded()) {
        witness.sendQuery(state == State.JOINING ? 1 : 0, nowNs);
      }
    }
  }

  private void advanceState(long nowNs) {
    failedComparisonCount = isWorseThanWitnesses() ? failedComparisonCount + 1 : 0;
    if (failedComparisonCount > 0) {
      lastFailedComparisonNs = nowNs;
    }
    if (state == State.CUT_OFF) {
      if (!reach.isDegraded() || nowNs - lastFailedComparisonNs >= COMMON_OUTAGE_CONFIRMATION_NS) {
        finishCutOff(nowNs);
      }
    } else if (failedComparisonCount >= CONFIRMATION_COUNT) {
      logger.warn("The instance is not ready: for it, the store is {}", describeReach());
      wasReadyBeforeCutOff = state == State.READY;
      enterState(State.CUT_OFF);
    } else if (state == State.JOINING) {
      continueJoin(nowNs);
    } else if (state == State.WARMING_UP) {
      continueWarmUp();
    }
  }

  private String describeReach() {
    return reach == StoreReach.SLOW ? "slower than for most others" : "unreachable";
  }

  private boolean isWorseThanWitnesses() {
    if (!reach.isDegraded()) {
      return false;
    }
    // Before the first contact with the store, other instances may just not have started.
    long voterCount =
        1
            + countWitnesses(
                witness ->
                    storeProbe.wasEverReached()
                        || witness.getState() != Witness.State.DISCONNECTED);
    long fastCount =
        countWitnesses(
            witness -> {
              GatewayStatus status = witness.getStatus();
              return status != null && status.reach() == StoreReach.FAST;
            });
    if (reach == StoreReach.SLOW) {
      return 2 * fastCount > voterCount;
    }
    // Without a majority of its peers, it cannot know that the outage is common.
    long reachableCount =
        1
            + countWitnesses(
                witness ->
                    witness.getState() == Witness.State.ANSWERING
                        || witness.getState() == Witness.State.UNKNOWN);
    return fastCount > 0 || 2 * reachableCount <= voterCount;
  }

  /** A DNS name also lists this instance, which is recognized by its answer. */
  private long countWitnesses(Predicate<Witness> filter) {
    return witnesses.stream()
        .filter(
            witness -> {
              GatewayStatus status = witness.getStatus();
              return status == null || !status.instanceId().equals(instanceId);
            })
        .filter(filter)
        .count();
  }

  private void finishCutOff(long nowNs) {
    if (wasReadyBeforeCutOff && nowNs - stateStartNs < FailureDomain.MIN_OUTAGE_NS) {
      logger.info("The instance is ready again");
      enterState(State.READY);
    } else {
      beginJoin();
    }
  }

  private void continueJoin(long nowNs) {
    for (Witness witness : witnesses) {
      GatewayStatus status = witness.getStatus();
      if (instances != null && status != null && status.isEstablished()) {
        logger.info("The instance warms up with the reads of {}", status.instanceId());
        enterState(State.WARMING_UP);
        source = witness;
        replay = new ReadReplay(clock, reader, status.sample(), joinStartNs);
        return;
      }
    }
    boolean hasAllAnswers =
        instances != null
            && witnesses.stream()
                .allMatch(
                    witness ->
                        witness.getState() == Witness.State.ANSWERING
                            || witness.getState() == Witness.State.DISCONNECTED);
    if (failedComparisonCount == 0 && (hasAllAnswers || nowNs - stateStartNs >= JOIN_TIMEOUT_NS)) {
      enterState(State.READY);
    }
  }

  private void continueWarmUp() {
    GatewayStatus status = source != null && witnesses.contains(source) ? source.getStatus() : null;
    if (replay == null || status == null || !status.isEstablished()) {
      enterState(State.JOINING);
      return;
    }
    replay.addSample(status.sample(), sampler::isReplayable);
    if (replay.isComplete()) {
      logger.info("The instance is warm and ready");
      enterState(State.READY);
    }
  }

  private void enterState(State newState) {
    state = newState;
    stateStartNs = clock.getMonotonicNs();
    source = null;
    replay = null;
  }
}
