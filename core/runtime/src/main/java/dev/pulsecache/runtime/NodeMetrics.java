package dev.pulsecache.runtime;

import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.UnsavedReason;
import dev.pulsecache.runtime.call.CallCounters;
import dev.pulsecache.runtime.call.Callee;
import dev.pulsecache.runtime.handler.HostedEndpoint;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * The meters of a {@link ServiceNode}. The call graph is discovered at run time, and most statuses
 * and reasons never occur, so each labelled counter is registered within a second of becoming
 * non-zero.
 */
final class NodeMetrics {
  static final long REFRESH_INTERVAL_NS = 1_000_000_000;

  private record LazyCounter(LongSupplier value, Runnable registration) {}

  private final ServiceNode node;
  private final Meters meters;
  private final Set<CallCounters> knownCounters = new HashSet<>();
  private final List<LazyCounter> zeroCounters = new ArrayList<>();

  NodeMetrics(ServiceNode node, MeterRegistry registry) {
    this.node = node;
    this.meters = new Meters(registry);
    new ManagerMetrics(node::getStats, node.getConfig().memory(), node.transport.getStatistics())
        .bindTo(registry);
    meters.addGauge("running.handlers", node.dispatcher.getAdmission()::getRunningHandlerCount);
    meters.addGauge("queue.delay.nanoseconds", node.dispatcher.getAdmission()::getStandingDelayNs);
    meters.addCounter("audit.comparisons", node.caller.getAuditor()::getComparisonCount);
    meters.addCounter("audit.mismatches", node.caller.getAuditor()::getMismatchCount);
    meters.addCounter("link.sent.requests", node.transport.getStatistics()::getSentRequestCount);
    meters.addCounter("call.retries", node.caller::getRetryCount);
    meters.addCounter("handler.slices", node.scheduler::getInlineSliceCount, "carrier", "loop");
    meters.addCounter("handler.slices", node.scheduler::getWorkerSliceCount, "carrier", "worker");
    meters.addCounter("handler.preemptions", node.scheduler::getPreemptedSliceCount);
    refresh();
  }

  /** Registers the counters that have appeared. Calls must not overlap. */
  void refresh() {
    for (HostedEndpoint endpoint : node.getEndpoints()) {
      if (knownCounters.add(endpoint.getCounters())) {
        meters.addCounter(
            "handler.runs", endpoint::getHandlerRunCount, "endpoint", endpoint.getName());
        meters.addGauge(
            "overdue.handlers", endpoint::getOverdueHandlerCount, "endpoint", endpoint.getName());
        addCallCounters("request", endpoint.getName(), endpoint.getCounters());
      }
    }
    for (Callee callee : node.caller.getCallees()) {
      if (knownCounters.add(callee.getCounters())) {
        addCallCounters("call", callee.getName(), callee.getCounters());
      }
    }
    zeroCounters.removeIf(
        counter -> {
          boolean isUsed = counter.value.getAsLong() != 0;
          if (isUsed) {
            counter.registration.run();
          }
          return isUsed;
        });
  }

  private void addCallCounters(String prefix, String endpoint, CallCounters counters) {
    meters.addCounter(prefix + ".hits", counters::getHitCount, "endpoint", endpoint);
    LongSupplier auditFailed = () -> node.hasFailedAudit(endpoint) ? 1 : 0;
    zeroCounters.add(
        new LazyCounter(
            auditFailed, () -> meters.addGauge("audit.failed", auditFailed, "endpoint", endpoint)));
    for (Status status : Status.values()) {
      addLazyCounter(
          prefix + ".misses", () -> counters.getMissCount(status), endpoint, "status", status);
    }
    for (UnsavedReason reason : UnsavedReason.values()) {
      addLazyCounter(
          prefix + ".unsaved", () -> counters.getUnsavedCount(reason), endpoint, "reason", reason);
    }
  }

  private void addLazyCounter(
      String name, LongSupplier value, String endpoint, String label, Enum<?> constant) {
    zeroCounters.add(
        new LazyCounter(
            value,
            () ->
                meters.addCounter(
                    name,
                    value,
                    "endpoint",
                    endpoint,
                    label,
                    constant.name().toLowerCase(Locale.ROOT))));
  }
}
