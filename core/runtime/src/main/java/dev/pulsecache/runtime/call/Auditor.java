package dev.pulsecache.runtime.call;

import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.Clock;
import dev.pulsecache.protocol.UnsavedReason;
import dev.pulsecache.protocol.manager.CacheManager;
import dev.pulsecache.protocol.manager.CachedResponse;
import dev.pulsecache.protocol.manager.Diagnostics;
import dev.pulsecache.protocol.manager.Outcome;
import dev.pulsecache.protocol.manager.ReadSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds handlers with untracked inputs. A cached response that stays valid throughout a fresh
 * execution of its call must equal that execution's output, whatever is written meanwhile. If it
 * does not, this instance stops caching the endpoint, and notifies a listener.
 */
public final class Auditor {
  private static final Logger logger = LoggerFactory.getLogger(Auditor.class);

  /** An audit runs a whole uncached call tree, so audits are also limited in time. */
  private static final long MIN_SAMPLE_INTERVAL_NS = 500_000_000;

  private static final long MAX_SAMPLE_INTERVAL_NS = 60_000_000_000L;
  private static final long INTERVAL_PER_HANDLER_RUN_NS = 100_000_000;

  private final CacheManager manager;
  private final Clock clock;
  private final RandomGenerator random;
  private final Set<String> failedEndpoints = ConcurrentHashMap.newKeySet();
  private final AtomicLong nextSampleNs = new AtomicLong(Long.MIN_VALUE);
  private volatile double sampleRate;
  private volatile Consumer<String> failureListener = _ -> {};
  private long comparisonCount;
  private long mismatchCount;

  Auditor(CacheManager manager, Clock clock, RandomGenerator random) {
    this.random = random;
    this.manager = manager;
    this.clock = clock;
  }

  public void setSampleRate(double sampleRate) {
    this.sampleRate = sampleRate;
  }

  /** Returns whether to audit {@code hit}. Thread-safe. */
  public boolean shouldSample(@Nullable Outcome hit) {
    if (random.nextDouble() >= sampleRate) {
      return false;
    }
    long nowNs = clock.getMonotonicNs();
    int runCount = hit instanceof CachedResponse cached ? cached.getRunCount() : 1;
    long intervalNs =
        Math.clamp(
            runCount * INTERVAL_PER_HANDLER_RUN_NS, MIN_SAMPLE_INTERVAL_NS, MAX_SAMPLE_INTERVAL_NS);
    long dueNs = nextSampleNs.get();
    return nowNs >= dueNs && nextSampleNs.compareAndSet(dueNs, nowNs + intervalNs);
  }

  /** Thread-safe. */
  public boolean hasFailed(String endpoint) {
    return failedEndpoints.contains(endpoint);
  }

  /** Thread-safe. */
  public Set<String> getFailedEndpoints() {
    return Set.copyOf(failedEndpoints);
  }

  /**
   * {@code listener} gets each endpoint that this instance's own audit fails, on the event loop.
   */
  public void setFailureListener(Consumer<String> listener) {
    failureListener = listener;
  }

  /** Adopts another instance's failures, and revokes their results. Event loop only. */
  public void addFailures(Set<String> endpoints) {
    if (failedEndpoints.addAll(endpoints)) {
      logger.warn("The audit of another instance failed {}, which is no longer cached", endpoints);
      manager.clear(key -> endpoints.contains(key.getEndpoint()), () -> {});
    }
  }

  /** Lets the matching endpoints be cached again. Thread-safe. */
  public void clearFailures(Predicate<String> endpointFilter) {
    failedEndpoints.removeIf(endpointFilter);
  }

  /**
   * Compares a handler's output with its result that was cached when the run began at {@code
   * startNs}. Only here are both known to come from one version of the code, so the endpoint fails
   * unless a callee's answer has changed too. Event loop only.
   */
  public void compareResult(
      String endpoint, CachedResponse cached, long startNs, Outcome fresh, ReadSet readSet) {
    CallKey changed =
        cached.isValid() && !AuditReads.haveEqualContent(cached, fresh)
            ? Diagnostics.findChangedDependency(manager, cached, readSet.getAnswers())
            : null;
    compareOutcome(
        endpoint,
        cached,
        startNs,
        fresh,
        changed == null ? endpoint : changed.getEndpoint(),
        changed == null);
  }

  /** Like {@link #compareResult}, for a callee, which another version may have answered. */
  void compareEntry(String endpoint, CachedResponse cached, long startNs, Outcome fresh) {
    compareOutcome(endpoint, cached, startNs, fresh, endpoint, cached.isFromStore());
  }

  /**
   * Any mismatch revokes the responses of {@code endpoint} and {@code sourceEndpoint}. An outcome
   * that met an error proves nothing. One that met a known untracked input fails no endpoint, so
   * only the deepest faulty one of a chain fails.
   */
  private void compareOutcome(
      String endpoint,
      CachedResponse cached,
      long startNs,
      Outcome fresh,
      String sourceEndpoint,
      boolean isConclusive) {
    if (!cached.isComparable(clock, startNs)
        || !fresh.status().isCacheable()
        || (fresh instanceof Outcome.Unsaved unsaved && unsaved.reason() == UnsavedReason.ERROR)) {
      return;
    }
    boolean isMismatch = !AuditReads.haveEqualContent(cached, fresh);
    if (isMismatch) {
      manager.clear(
          key -> key.getEndpoint().equals(endpoint) || key.getEndpoint().equals(sourceEndpoint),
          () -> {});
    }
    if (fresh instanceof Outcome.Unsaved unsaved && !unsaved.reason().isShareable()) {
      return;
    }
    comparisonCount++;
    if (isMismatch && !isConclusive) {
      logger.warn(
          "An audit got other bytes from {} than were cached, which are now revoked. Unless it is"
              + " being deployed, it has an untracked input.",
          sourceEndpoint);
    } else if (isMismatch) {
      mismatchCount++;
      if (failedEndpoints.add(endpoint)) {
        failureListener.accept(endpoint);
      }
      logger.error(
          "Audit failed: {} returned other bytes although no tracked input changed. It is no"
              + " longer cached. Track the input or call markUncacheable().",
          endpoint);
    }
  }

  public long getComparisonCount() {
    return comparisonCount;
  }

  public long getMismatchCount() {
    return mismatchCount;
  }
}
