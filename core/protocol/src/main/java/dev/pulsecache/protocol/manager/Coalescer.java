package dev.pulsecache.protocol.manager;

import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.Clock;
import dev.pulsecache.protocol.UnsavedReason;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Shares one execution among identical reads (R11). An execution is a request at the caller, or a
 * handler run at the callee. Confined to the manager's thread.
 *
 * <p>A read that arrives during an execution may use its outcome only if that is saved and
 * servable. Otherwise it shares the next execution. That one starts early if the running ones are
 * slow, so a stalled execution does not stall later reads. The delay doubles with each concurrent
 * execution.
 *
 * <p>An execution has the rank of its first read, which is the highest of its reads. A read of a
 * higher rank starts the next execution at once, because the running one may be behind a backlog.
 *
 * @param <R> the driver's representation of a waiting read
 */
public final class Coalescer<R> {
  private static final long INITIAL_DELAY_NS = 50_000_000;

  /** An execution of a key that races writes will probably not be saved, so reads wait less. */
  private static final long WRITTEN_KEY_DELAY_NS = 5_000_000;

  /** Executions may never end, so the delay must stay below the request timeout: 1.6 s. */
  private static final int MAX_DELAY_DOUBLINGS = 5;

  /** Executes and answers reads. Both methods may call back into the coalescer. */
  public interface Driver<R> {
    /** Starts an execution, which must end in exactly one {@link Coalescer#complete}. */
    void start(Execution<R> execution);

    void deliver(R read, Outcome outcome);

    /** Returns the read's {@link dev.pulsecache.protocol.Frame.Request#criticalityRank}. */
    default int getRank(R read) {
      return 0;
    }
  }

  /** One execution and the reads that began before it. */
  public static final class Execution<R> {
    private final CallKey key;
    private List<R> reads;
    private final @Nullable Group<R> group;

    private Execution(CallKey key, List<R> reads, @Nullable Group<R> group) {
      this.key = key;
      this.reads = reads;
      this.group = group;
    }

    public CallKey getKey() {
      return key;
    }

    /** Returns at least one read. The execution should last until the latest of their deadlines. */
    public List<R> getReads() {
      return reads;
    }

    /** Removes and returns the reads other than the first, which then get no outcome from it. */
    public List<R> removeOtherReads() {
      List<R> otherReads = reads.subList(1, reads.size());
      reads = List.of(reads.getFirst());
      return otherReads;
    }

    /** Returns whether every read that may use the outcome, late ones included, is abandoned. */
    public boolean isAbandoned(Predicate<R> isReadAbandoned) {
      return reads.stream().allMatch(isReadAbandoned)
          && (group == null || group.lateReads.stream().allMatch(isReadAbandoned));
    }
  }

  /** The executions of one key, and the reads that arrived after the newest one started. */
  private static final class Group<R> {
    final CallKey key;
    List<R> lateReads = List.of();
    int executionCount;

    /** That of the newest execution, or 0 if an execution has ended since it started. */
    int rank;

    long initialDelayNs = INITIAL_DELAY_NS;
    long nextStartNs;

    Group(CallKey key) {
      this.key = key;
    }
  }

  private final Clock clock;
  private final Driver<R> driver;
  private final Map<CallKey, Group<R>> groups = new HashMap<>();
  private final Set<Group<R>> groupsWithLateReads = new LinkedHashSet<>();

  /** Endpoints whose last outcome could not be shared, so that waiting is unlikely to pay. */
  private final Set<String> unshareableEndpoints = new HashSet<>();

  public Coalescer(Clock clock, Driver<R> driver) {
    this.clock = clock;
    this.driver = driver;
  }

  /** Submits a read that has missed the cache. */
  public void submit(CallKey key, R read) {
    if (unshareableEndpoints.contains(key.getEndpoint())) {
      startUncoalesced(key, read);
      return;
    }
    Group<R> group = groups.computeIfAbsent(key, Group::new);
    if (group.executionCount == 0) {
      start(group, List.of(read));
      return;
    }
    if (groupsWithLateReads.add(group)) {
      group.lateReads = new ArrayList<>();
      int doublings = Math.min(group.executionCount - 1, MAX_DELAY_DOUBLINGS);
      group.nextStartNs = clock.getMonotonicNs() + (group.initialDelayNs << doublings);
    }
    int rank = driver.getRank(read);
    boolean isHighest =
        group.lateReads.isEmpty() || rank > driver.getRank(group.lateReads.getFirst());
    group.lateReads.add(isHighest ? 0 : group.lateReads.size(), read);
    if (rank > group.rank
        || (group.initialDelayNs < INITIAL_DELAY_NS
            && clock.getMonotonicNs() >= group.nextStartNs)) {
      start(group, takeLateReads(group));
    }
  }

  /** Delivers {@code outcome} to the reads that may use it, and starts executions for the rest. */
  public void complete(Execution<R> execution, Outcome outcome) {
    CallKey key = execution.key;
    Group<R> group = execution.group;
    List<R> lateReads = group == null ? List.of() : takeLateReads(group);
    if (group != null) {
      group.rank = 0;
      if (--group.executionCount == 0) {
        groups.remove(key);
      }
    }
    if (!isShareable(outcome)) {
      unshareableEndpoints.add(key.getEndpoint());
      driver.deliver(execution.reads.getFirst(), outcome);
      execution
          .reads
          .subList(1, execution.reads.size())
          .forEach(read -> startUncoalesced(key, read));
      lateReads.forEach(read -> startUncoalesced(key, read));
      return;
    }
    unshareableEndpoints.remove(key.getEndpoint());
    if (!lateReads.isEmpty()) {
      if (outcome instanceof CachedResponse saved && saved.isServable(clock)) {
        saved.recordHit();
        deliverAll(lateReads, outcome);
      } else {
        Group<R> nextGroup = groups.computeIfAbsent(key, Group::new);
        nextGroup.initialDelayNs = hasRacedWrite(outcome) ? WRITTEN_KEY_DELAY_NS : INITIAL_DELAY_NS;
        start(nextGroup, lateReads);
      }
    }
    deliverAll(execution.reads, outcome);
  }

  /** Starts the executions that are overdue. Call it with {@link Manager#tick}. */
  public void tick() {
    long nowNs = clock.getMonotonicNs();
    for (Group<R> group : List.copyOf(groupsWithLateReads)) {
      if (nowNs >= group.nextStartNs && !group.lateReads.isEmpty()) {
        start(group, takeLateReads(group));
      }
    }
  }

  /**
   * In the modes off and shadow (whose results are saved as expired), and after a caught error,
   * nothing shows that a result depends only on its key.
   */
  private boolean isShareable(Outcome outcome) {
    return switch (outcome) {
      case CachedResponse saved -> saved.expiry == null || !saved.expiry.hasPassed(clock);
      case Outcome.Unsaved unsaved ->
          switch (unsaved.reason()) {
            case DISABLED -> false;
            case ERROR -> !unsaved.status().isCacheable() && !unsaved.status().isRefusal();
            default -> unsaved.reason().isShareable();
          };
    };
  }

  private static boolean hasRacedWrite(Outcome outcome) {
    return outcome instanceof Outcome.Unsaved unsaved
        && (unsaved.reason() == UnsavedReason.INVALIDATED
            || unsaved.reason() == UnsavedReason.WRITE_IN_PROGRESS);
  }

  private List<R> takeLateReads(Group<R> group) {
    List<R> reads = group.lateReads;
    if (!reads.isEmpty()) {
      groupsWithLateReads.remove(group);
      group.lateReads = List.of();
    }
    return reads;
  }

  private void deliverAll(List<R> reads, Outcome outcome) {
    for (R read : reads) {
      driver.deliver(read, outcome);
    }
  }

  private void start(Group<R> group, List<R> reads) {
    group.executionCount++;
    group.rank = driver.getRank(reads.getFirst());
    driver.start(new Execution<>(group.key, reads, group));
  }

  private void startUncoalesced(CallKey key, R read) {
    driver.start(new Execution<>(key, List.of(read), null));
  }
}
