package dev.pulsecache.protocol.policy;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The judgement of processes that fail together: an instance or a zone that this process calls, or
 * a holder of its grants. Event loop only. See journal/health-model.md.
 *
 * <p>A domain becomes <i>suspect</i> at a slow round trip, and any timely one clears that. It
 * becomes <i>impaired</i> once it has stayed suspect, provided that few of its siblings are suspect
 * and that one of them has been fast meanwhile, and provided that its round trips are several times
 * those of the others. Otherwise the cause is congestion or this process itself, and a reaction
 * would only add misses.
 *
 * <p>One fast round trip ends the impairment. A process that has become slow itself never has one,
 * so an impaired domain that answers is also compared with its siblings again every second.
 */
public final class FailureDomain {
  public static final long SLOW_ROUND_TRIP_NS = 100_000_000;
  public static final long FAST_ROUND_TRIP_NS = SLOW_ROUND_TRIP_NS / 2;

  /** A zone that is absent for less than this has neither restarted nor lost its results. */
  public static final long MIN_OUTAGE_NS = 2_000_000_000L;

  /** Older observations, slow or fast, say nothing about the present. */
  private static final long OBSERVATION_LIFETIME_NS = 4_000_000_000L;

  /** The least ratio of an impaired domain's round trips to the median of its timely siblings. */
  private static final int MIN_ROUND_TRIP_RATIO = 3;

  private static final long REVIEW_DURATION_NS = 1_000_000_000;
  private static final long NO_REVIEW = Long.MIN_VALUE;

  /** How much evidence impairs a domain. */
  public enum Kind {
    /** Its entries migrate, which a short fault does not repay. */
    INSTANCE(4, 4_000_000_000L, 1.0 / 3),
    /** It loses its grants (R21). That removes no capacity, so any minority may be impaired. */
    HOLDER(3, 1_300_000_000L, 0.499),
    /** Two of its processes must be slow, and no other may answer when asked. */
    ZONE(2, 200_000_000, 1.0 / 3);

    private final int minObservationCount;
    private final long minSuspicionNs;

    /** The greatest share of suspect siblings at which one is impaired. One alone always may be. */
    private final double maxSuspectShare;

    Kind(int minObservationCount, long minSuspicionNs, double maxSuspectShare) {
      this.minObservationCount = minObservationCount;
      this.minSuspicionNs = minSuspicionNs;
      this.maxSuspectShare = maxSuspectShare;
    }
  }

  private enum State {
    HEALTHY,
    SUSPECT,
    IMPAIRED
  }

  private final Kind kind;
  private final Runnable probe;
  private List<FailureDomain> siblings = List.of();
  private State state = State.HEALTHY;
  private long suspicionStartNs;
  private int observationCount;
  private @Nullable Object lastSlowSource;
  private long lastSlowNs = Long.MIN_VALUE;
  private long lastTimelyNs = Long.MIN_VALUE;
  private long lastTimelyRoundTripNs;
  private long lastFastNs = Long.MIN_VALUE;

  /** The shortest round trip since the suspicion began. It has no bound for a silent domain. */
  private long minSlowRoundTripNs = Long.MAX_VALUE;

  private long nextComparisonNs = Long.MIN_VALUE;
  private int comparisonCount;
  private long outageEndNs = Long.MIN_VALUE;

  /** The first answer since the impairment began or was last confirmed. */
  private long reviewStartNs = NO_REVIEW;

  /** {@code probe} measures a round trip to the domain, and may do nothing. */
  public FailureDomain(Kind kind, Runnable probe) {
    this.kind = kind;
    this.probe = probe;
  }

  /**
   * Sets the domains that can replace this one, itself included. With none it is never impaired.
   */
  public void setSiblings(List<FailureDomain> domains) {
    siblings = domains;
  }

  public boolean isImpaired() {
    return state == State.IMPAIRED;
  }

  /** Returns the independent slow observations since the last timely round trip. */
  public int getSlowObservationCount() {
    return state == State.HEALTHY ? 0 : observationCount;
  }

  /** Returns when the last impairment of at least {@link #MIN_OUTAGE_NS} ended. */
  public long getOutageEndNs() {
    return outageEndNs;
  }

  /** Takes the transit time of a call or a ping to the process {@code source}. */
  public void recordRoundTrip(Object source, long roundTripNs, long nowNs) {
    boolean isTimely = roundTripNs < SLOW_ROUND_TRIP_NS;
    boolean isFast = roundTripNs < FAST_ROUND_TRIP_NS;
    if (isTimely) {
      lastTimelyNs = nowNs;
      lastTimelyRoundTripNs = roundTripNs;
    }
    if (isFast) {
      lastFastNs = nowNs;
    }
    if (isImpaired() && (isFast || !confirmImpairment(nowNs))) {
      endImpairment(nowNs);
    }
    if (!isTimely) {
      recordDelay(source, nowNs - roundTripNs, nowNs);
      minSlowRoundTripNs = Math.min(minSlowRoundTripNs, roundTripNs);
    } else if (!isImpaired()) {
      state = State.HEALTHY;
    }
  }

  /**
   * Returns false at the end of a review, unless all answers during it were slow, a sibling's was
   * timely, and at most half of the siblings are suspect.
   */
  private boolean confirmImpairment(long nowNs) {
    if (reviewStartNs == NO_REVIEW) {
      reviewStartNs = nowNs;
    } else if (nowNs - reviewStartNs >= REVIEW_DURATION_NS) {
      if (lastTimelyNs >= reviewStartNs
          || siblings.stream().noneMatch(sibling -> sibling.lastTimelyNs >= reviewStartNs)
          || 2 * countSuspectSiblings(nowNs) > siblings.size()) {
        return false;
      }
      reviewStartNs = nowNs;
    }
    probeNextSibling(nowNs);
    return true;
  }

  private void endImpairment(long nowNs) {
    if (nowNs - suspicionStartNs >= MIN_OUTAGE_NS) {
      outageEndNs = nowNs;
    }
    state = State.HEALTHY;
    reviewStartNs = NO_REVIEW;
  }

  /** Records that {@code source} has not answered since {@code startNs}, or has lost its link. */
  public void recordDelay(Object source, long startNs, long nowNs) {
    if (isImpaired() || (kind == Kind.ZONE && nowNs < lastTimelyNs + FAST_ROUND_TRIP_NS)) {
      return;
    }
    boolean isFirst = !isSuspect(nowNs);
    // One pause of a process delays all its answers, and counts once.
    if (isFirst || (kind == Kind.ZONE ? !source.equals(lastSlowSource) : startNs >= lastSlowNs)) {
      observationCount = isFirst ? 1 : observationCount + 1;
      lastSlowSource = source;
      lastSlowNs = nowNs;
    }
    if (isFirst) {
      state = State.SUSPECT;
      suspicionStartNs = nowNs;
      minSlowRoundTripNs = Long.MAX_VALUE;
      if (kind == Kind.ZONE) {
        probe.run();
      }
    }
  }

  /** Returns whether this call has made the domain impaired. */
  public boolean tryImpair(long nowNs) {
    long halfNs = kind.minSuspicionNs / 2;
    if (state != State.SUSPECT
        || !isSuspect(nowNs)
        || nowNs - suspicionStartNs < halfNs
        || !isInMinority(nowNs)) {
      return false;
    }
    if (siblings.stream().noneMatch(sibling -> sibling.lastFastNs > nowNs - halfNs)
        || minSlowRoundTripNs < MIN_ROUND_TRIP_RATIO * computeSiblingRoundTripNs(nowNs)) {
      probeNextSibling(nowNs);
    } else if (observationCount >= kind.minObservationCount
        && nowNs - suspicionStartNs >= kind.minSuspicionNs) {
      state = State.IMPAIRED;
    }
    return isImpaired();
  }

  /**
   * Returns the upper median of the timely siblings' recent round trips, or 0. One fast sibling
   * proves little, because a slow host still reaches its own processes at once.
   */
  private long computeSiblingRoundTripNs(long nowNs) {
    long[] roundTripsNs =
        siblings.stream()
            .filter(
                sibling ->
                    !sibling.isSuspect(nowNs)
                        && sibling.lastTimelyNs > nowNs - OBSERVATION_LIFETIME_NS)
            .mapToLong(sibling -> sibling.lastTimelyRoundTripNs)
            .sorted()
            .toArray();
    return roundTripsNs.length == 0 ? 0 : roundTripsNs[roundTripsNs.length / 2];
  }

  /** Impairs the domain without a comparison, because an enclosing one is impaired. */
  public void impair() {
    state = State.IMPAIRED;
  }

  public boolean isSuspect(long nowNs) {
    return isImpaired() || (state == State.SUSPECT && nowNs < lastSlowNs + OBSERVATION_LIFETIME_NS);
  }

  private boolean isInMinority(long nowNs) {
    long suspectCount = countSuspectSiblings(nowNs);
    return suspectCount < siblings.size()
        && suspectCount <= Math.max(1, siblings.size() * kind.maxSuspectShare);
  }

  private long countSuspectSiblings(long nowNs) {
    return siblings.stream().filter(sibling -> sibling.isSuspect(nowNs)).count();
  }

  /** Routing affinity may give this caller no calls to any sibling. */
  private void probeNextSibling(long nowNs) {
    if (nowNs >= nextComparisonNs && siblings.size() > 1) {
      nextComparisonNs = nowNs + FAST_ROUND_TRIP_NS;
      int offset = 1 + Math.floorMod(comparisonCount++, siblings.size() - 1);
      siblings.get((siblings.indexOf(this) + offset) % siblings.size()).probe.run();
    }
  }
}
