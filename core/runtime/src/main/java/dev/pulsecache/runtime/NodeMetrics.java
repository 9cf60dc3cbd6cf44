package dev.pulsecache.runtime;

import dev.pulsecache.config.CacheMode;
import dev.pulsecache.protocol.FillCause;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.UnsavedReason;
import dev.pulsecache.runtime.admission.AdmissionController;
import dev.pulsecache.runtime.call.CallCounters;
import dev.pulsecache.runtime.call.Callee;
import dev.pulsecache.runtime.call.LatencyHistogram;
import dev.pulsecache.runtime.call.ZoneHealth;
import dev.pulsecache.runtime.handler.HostedEndpoint;
import io.micrometer.core.instrument.MeterRegistry;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/**
 * The meters of a {@link ServiceNode}. The call graph is discovered at run time, and most statuses
 * and reasons never occur, so each labelled counter is registered within a second of becoming
 * non-zero.
 */
final class NodeMetrics {
  static final long REFRESH_INTERVAL_NS = 1_000_000_000;

  private static final long STALL_LIMIT_US = 500_000;

  private record LazyCounter(LongSupplier value, Runnable registration) {}

  private final ServiceNode node;
  private final Meters meters;
  private final Set<CallCounters> knownCounters = new HashSet<>();
  private final Set<String> knownZones = new HashSet<>();
  private boolean hasZoneGauge;
  private final List<LazyCounter> zeroCounters = new ArrayList<>();

  NodeMetrics(ServiceNode node, MeterRegistry registry) {
    this.node = node;
    this.meters = new Meters(registry);
    new ManagerMetrics(node::getStats, node.getConfig().memory(), node.transport.getStatistics())
        .bindTo(registry);
    meters.addGauge("running.handlers", node.dispatcher.getAdmission()::getRunningHandlerCount);
    meters.addGauge("stalled.handlers", node.dispatcher.getAdmission()::getStalledHandlerCount);
    meters.addCounter("stalled.requests", this::countStalledRequests);
    AdmissionController admission = node.dispatcher.getAdmissionController();
    meters.addGauge("admission.limit", () -> (long) admission.getLimit());
    meters.addGauge("admission.waiting.requests", admission::getWaitingCount);
    meters.addGauge("link.latency.nanoseconds", node.caller.getTransitMonitor()::getMeanLatencyNs);
    meters.addGauge("queue.delay.nanoseconds", node.dispatcher.getAdmission()::getStandingDelayNs);
    meters.addCounter("audit.comparisons", node.caller.getAuditor()::getComparisonCount);
    meters.addCounter("audit.mismatches", node.caller.getAuditor()::getMismatchCount);
    meters.addCounter("link.sent.requests", node.transport.getStatistics()::getSentRequestCount);
    meters.addCounter("call.retries", node.caller::getRetryCount);
    meters.addCounter("handler.slices", node.scheduler::getInlineSliceCount, "carrier", "loop");
    meters.addCounter("handler.slices", node.scheduler::getWorkerSliceCount, "carrier", "worker");
    meters.addCounter("handler.preemptions", node.scheduler::getPreemptedSliceCount);
    node.readiness.addMeters(meters);
    refresh();
  }

  /** Registers the counters that have appeared. Calls must not overlap. */
  void refresh() {
    String discoveredZone = node.membership.findDiscoveredZone();
    if (discoveredZone != null && !hasZoneGauge) {
      hasZoneGauge = true;
      meters.addGauge("zone.info", () -> 1, "zone", discoveredZone);
    }
    ZoneHealth zones = node.caller.getZoneHealth();
    for (String zone : zones.getZoneNames()) {
      if (knownZones.add(zone)) {
        meters.addGauge("zone.impaired", () -> zones.isImpaired(zone) ? 1 : 0, "peer_zone", zone);
      }
    }
    for (HostedEndpoint endpoint : node.getEndpoints()) {
      if (knownCounters.add(endpoint.getCounters())) {
        meters.addCounter(
            "handler.runs", endpoint::getHandlerRunCount, "endpoint", endpoint.getName());
        meters.addGauge(
            "overdue.handlers", endpoint::getOverdueHandlerCount, "endpoint", endpoint.getName());
        addCallCounters("request", endpoint.getName(), endpoint.getCounters());
        for (FillCause cause : FillCause.values()) {
          addLazyCounter(
              "request.fills",
              () -> endpoint.getCounters().getFillCount(cause),
              endpoint.getName(),
              "reason",
              cause);
        }
        addLazyCounter(
            "request.application.errors", endpoint::getApplicationErrorCount, endpoint.getName());
        addModeGauges(endpoint);
        addLatencyBuckets(endpoint);
      }
    }
    for (Callee callee : node.caller.getCallees()) {
      // The store client has callees for every shard, most of which an instance never calls.
      if (callee.getCounters().hasCalls() && knownCounters.add(callee.getCounters())) {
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

  /** A scrape reads the buckets at different times, so their difference cannot replace this. */
  private long countStalledRequests() {
    return node.getEndpoints().stream()
        .mapToLong(endpoint -> endpoint.getMissLatencies().getCountAbove(STALL_LIMIT_US))
        .sum();
  }

  private void addModeGauges(HostedEndpoint endpoint) {
    if (endpoint.isWrite()) {
      meters.addGauge("endpoint.mode", () -> 1, "endpoint", endpoint.getName(), "mode", "write");
      return;
    }
    for (CacheMode mode : CacheMode.values()) {
      LongSupplier isCurrent = () -> endpoint.getMode() == mode ? 1 : 0;
      String label = mode.name().toLowerCase(Locale.ROOT);
      zeroCounters.add(
          new LazyCounter(
              isCurrent,
              () ->
                  meters.addGauge(
                      "endpoint.mode", isCurrent, "endpoint", endpoint.getName(), "mode", label)));
    }
  }

  /**
   * Plain counters with an {@code le} label in seconds, which {@code histogram_quantile} accepts.
   */
  private void addLatencyBuckets(HostedEndpoint endpoint) {
    List<Long> limitsUs = LatencyHistogram.LIMITS_US;
    LatencyHistogram histogram = endpoint.getMissLatencies();
    IntConsumer addBucket =
        index ->
            meters.addCounter(
                "request.miss.latency",
                () -> histogram.getCumulativeCount(index),
                "endpoint",
                endpoint.getName(),
                "le",
                index == limitsUs.size()
                    ? "+Inf"
                    : BigDecimal.valueOf(limitsUs.get(index), 6)
                        .stripTrailingZeros()
                        .toPlainString());
    zeroCounters.add(
        new LazyCounter(
            () -> histogram.getCumulativeCount(limitsUs.size()),
            () -> IntStream.rangeClosed(0, limitsUs.size()).forEach(addBucket)));
  }

  private void addCallCounters(String prefix, String endpoint, CallCounters counters) {
    meters.addCounter(prefix + ".hits", counters::getHitCount, "endpoint", endpoint);
    addLazyCounter(prefix + ".saved.runs", counters::getSavedRunCount, endpoint);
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

  private void addLazyCounter(String name, LongSupplier value, String endpoint) {
    zeroCounters.add(
        new LazyCounter(value, () -> meters.addCounter(name, value, "endpoint", endpoint)));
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
