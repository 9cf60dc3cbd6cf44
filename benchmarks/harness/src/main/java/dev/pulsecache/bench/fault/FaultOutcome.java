package dev.pulsecache.bench.fault;

import dev.pulsecache.bench.load.LoadStatistics;
import dev.pulsecache.workload.Fault;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What became of one fault.
 *
 * @param durationS the planned duration, or 0 if it has none
 * @param targets the ids of the affected processes, the name of a zone, or {@code all_caches}
 * @param startS when the injection began; null if it never did
 * @param endS when the fault had been undone; null if it never was
 * @param error why the fault was not injected or not undone
 */
public record FaultOutcome(
    String action,
    double atS,
    double durationS,
    boolean injected,
    List<String> targets,
    @Nullable Double startS,
    @Nullable Double endS,
    @Nullable String error,
    @Nullable Impact impact,
    @Nullable FaultCost cost) {
  public static final List<String> ALL_CACHES = List.of("all_caches");

  private static final int MAX_LISTED_TARGET_COUNT = 4;

  /**
   * The failures among the requests that were due in {@code [startS, endS)}.
   *
   * @param errorsEndS when the errors fell to 0.1% for good; null if they never exceeded that
   */
  public record Impact(
      int startS,
      int endS,
      @Nullable Integer errorsEndS,
      long failedRequests,
      double readErrorShare) {}

  public static FaultOutcome ofSkipped(Fault fault, String reason) {
    return of(fault, false, List.of(), null, null, reason);
  }

  public static FaultOutcome of(
      Fault fault,
      boolean isInjected,
      List<String> targets,
      @Nullable Double startS,
      @Nullable Double endS,
      @Nullable String error) {
    return new FaultOutcome(
        fault.action().getName(),
        fault.atS(),
        fault.durationS().orElse(0),
        isInjected,
        targets,
        startS,
        endS,
        error,
        null,
        null);
  }

  public FaultOutcome withImpact(Impact newImpact) {
    return new FaultOutcome(
        action, atS, durationS, injected, targets, startS, endS, error, newImpact, cost);
  }

  /** Adds the cost of this fault, which is one of {@code faults}, if it was injected. */
  public FaultOutcome withCost(List<FaultOutcome> faults, LoadStatistics load, int trafficEndS) {
    return !injected || startS == null
        ? this
        : new FaultOutcome(
            action,
            atS,
            durationS,
            injected,
            targets,
            startS,
            endS,
            error,
            impact,
            FaultCost.measureCost(this, faults, load, trafficEndS));
  }

  /** Combines the outcomes of one fault on two hosts. */
  public FaultOutcome mergeWith(FaultOutcome other) {
    return new FaultOutcome(
        action,
        atS,
        durationS,
        injected && other.injected,
        Stream.concat(targets.stream(), other.targets.stream()).distinct().sorted().toList(),
        startS == null || other.startS == null ? null : Math.min(startS, other.startS),
        endS == null || other.endS == null ? null : Math.max(endS, other.endS),
        error == null ? other.error : error,
        null,
        null);
  }

  public boolean dropsAllCaches() {
    return targets.equals(ALL_CACHES);
  }

  /** Returns the action as it happened: a crash of {@code all_caches} ends no process. */
  public String describeAction() {
    return dropsAllCaches() ? "cache drop" : action;
  }

  /** Returns the action and its targets. */
  public String describeFault() {
    if (targets.isEmpty()) {
      return action;
    }
    if (dropsAllCaches()) {
      return describeAction() + " in all instances";
    }
    return action
        + " of "
        + String.join(", ", targets.subList(0, Math.min(targets.size(), MAX_LISTED_TARGET_COUNT)))
        + (targets.size() > MAX_LISTED_TARGET_COUNT
            ? " and " + (targets.size() - MAX_LISTED_TARGET_COUNT) + " more"
            : "");
  }

  /** Returns a failure for each of {@code faults} that was injected but not undone. */
  public static List<String> describeFailures(List<FaultOutcome> faults) {
    return faults.stream()
        .filter(fault -> fault.injected && fault.error != null)
        .map(fault -> fault.describeFault() + " was not undone: " + fault.error)
        .toList();
  }
}
