package dev.pulsecache.spring;

import dev.pulsecache.protocol.UnsavedReason;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps results with an untracked input out of the cache, and reports why. Thread-safe.
 *
 * <p>A thread without a {@link TrackingScope} may be working for any handler. Each of its
 * operations increments a counter, and a result is not saved if that counter changed while its
 * handler ran.
 */
final class InputMonitor {
  private static final Logger logger = LoggerFactory.getLogger(InputMonitor.class);
  private static final AtomicLong unattributedOperationCount = new AtomicLong();

  /** The {@code reason} tag of {@code pulse.spring.uncacheable}. */
  enum Reason {
    UNDECLARED_QUERY("a JDBC statement ran outside PulseCache.runQuery"),
    UNTRACKED_DATA_SOURCE("a JDBC statement used a data source other than pulse.data-source"),
    SQL_ERROR("a JDBC operation failed"),
    WRITE("it changed a tracked table or sent a request other than GET"),
    EXTERNAL_CALL("an HTTP request was not answered over a link of the cluster"),
    OTHER_THREAD(
        "an unknown thread made a query or call meanwhile; use PulseCache.wrapExecutor or runDetached"),
    LOSSY_ENCODING("its JSON does not decode to an equal value of the declared return type");

    private final String description;

    Reason(String description) {
      this.description = description;
    }
  }

  private final MeterRegistry registry;
  private final Set<String> loggedWarnings = ConcurrentHashMap.newKeySet();

  InputMonitor(MeterRegistry registry) {
    this.registry = registry;
  }

  /** Returns the scope of an operation that the current thread is about to start. */
  static TrackingScope attributeOperation() {
    if (!TrackingScope.CURRENT.isBound()) {
      unattributedOperationCount.incrementAndGet();
    }
    return TrackingScope.getCurrent();
  }

  static long getUnattributedOperationCount() {
    return unattributedOperationCount.get();
  }

  void markUncacheable(TrackingScope scope, Reason reason) {
    scope.updateContext(
        context -> {
          context.getScope().markUnsaved(UnsavedReason.UNTRACKED_INPUT);
          if (scope.isCacheable) {
            reportReason(scope.endpointName, reason);
          }
        });
  }

  private void reportReason(String endpointName, Reason reason) {
    String tag = reason.name().toLowerCase(Locale.ROOT);
    registry
        .counter("pulse.spring.uncacheable", "endpoint", endpointName, "reason", tag)
        .increment();
    if (loggedWarnings.add(endpointName + " " + tag)) {
      logger.warn("A result of {} is not cached: {}", endpointName, reason.description);
    }
  }
}
