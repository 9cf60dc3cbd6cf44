package dev.pulsecache.runtime;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.pulsecache.protocol.MemoryLimits;
import dev.pulsecache.protocol.manager.ManagerStats;
import dev.pulsecache.transport.LinkStatistics;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The meters of a cache manager or origin manager, and of its links. */
public final class ManagerMetrics implements MeterBinder {
  /** The meters of one scrape share one snapshot. */
  private static final long SNAPSHOT_LIFETIME_NS = 100_000_000;

  private static final long SNAPSHOT_TIMEOUT_MS = 500;

  private final Supplier<CompletableFuture<@Nullable ManagerStats>> source;
  private final MemoryLimits limits;
  private final LinkStatistics links;

  @GuardedBy("this")
  private @Nullable ManagerStats snapshot;

  @GuardedBy("this")
  private long snapshotNs = System.nanoTime() - SNAPSHOT_LIFETIME_NS;

  /** The {@code source} takes a snapshot on the manager's thread; null means no manager. */
  public ManagerMetrics(
      Supplier<CompletableFuture<@Nullable ManagerStats>> source,
      MemoryLimits limits,
      LinkStatistics links) {
    this.source = source;
    this.limits = limits;
    this.links = links;
  }

  @Override
  public void bindTo(MeterRegistry registry) {
    var meters = new Meters(registry);
    meters.addGauge("result.bytes", read(ManagerStats::resultBytes));
    meters.addGauge("result.budget.bytes", limits::resultBytes);
    meters.addGauge("dependency.bytes", read(ManagerStats::dependencyBytes));
    meters.addGauge("dependency.budget.bytes", limits::dependencyBytes);
    meters.addGauge("dependency.edges", read(ManagerStats::edgeCount));
    meters.addGauge("entries", read(ManagerStats::entryCount));
    meters.addGauge("results", read(ManagerStats::resultCount));
    meters.addGauge("grants", read(ManagerStats::grantCount));
    meters.addGauge("revoking.results", read(ManagerStats::revokingResultCount));
    meters.addCounter("migrated.entries", read(ManagerStats::migratedEntryCount));
    meters.addGauge("upstream.links", read(ManagerStats::grantorLinkCount));
    meters.addGauge("downstream.links", read(ManagerStats::holderLinkCount));
    meters.addGauge("late.links", read(ManagerStats::lateLinkCount));
    meters.addGauge("suspended.results", read(ManagerStats::suspendedResultCount));
    meters.addCounter("resumed.results", read(ManagerStats::resumedResultCount));
    meters.addCounter("revoked.results", read(ManagerStats::revokedResultCount));
    meters.addCounter("unchanged.results", read(ManagerStats::unchangedResultCount));
    meters.addCounter("invalidated.grants", read(ManagerStats::invalidatedGrantCount));
    meters.addCounter(
        "timed.out.grants",
        read(
            stats -> {
              updateHolderCounters(registry, stats.awaitedGrantCountsByHolder().keySet());
              return stats.timedOutGrantCount();
            }));
    meters.addCounter("evictions", read(ManagerStats::evictionCount));
    meters.addCounter("link.timeouts", read(ManagerStats::linkTimeoutCount));
    meters.addCounter("lease.frames", read(ManagerStats::leaseFrameCount));
    meters.addCounter("clock.frames", read(ManagerStats::clockFrameCount));
    meters.addCounter("link.sent.frames", links::getSentFrameCount);
    meters.addCounter("link.sent.bytes", links::getSentByteCount);
    meters.addCounter("link.writes", links::getWriteCount);
  }

  /** A counter appears in the scrape after the one that finds its holder. */
  private void updateHolderCounters(MeterRegistry registry, Set<String> holders) {
    registry.find("pulse.awaited.grants").meters().stream()
        .filter(meter -> !holders.contains(meter.getId().getTag("holder")))
        .forEach(registry::remove);
    for (String holder : holders) {
      if (registry.find("pulse.awaited.grants").tag("holder", holder).meter() == null) {
        new Meters(registry)
            .addCounter(
                "awaited.grants",
                read(stats -> stats.awaitedGrantCountsByHolder().getOrDefault(holder, 0L)),
                "holder",
                holder);
      }
    }
  }

  private LongSupplier read(ToLongFunction<ManagerStats> field) {
    return () -> {
      ManagerStats stats = getSnapshot();
      return stats == null ? 0 : field.applyAsLong(stats);
    };
  }

  private synchronized @Nullable ManagerStats getSnapshot() {
    if (System.nanoTime() - snapshotNs >= SNAPSHOT_LIFETIME_NS) {
      try {
        // A timer of CompletableFuture would keep slow handler runs from being saved.
        snapshot = source.get().get(SNAPSHOT_TIMEOUT_MS, TimeUnit.MILLISECONDS);
      } catch (TimeoutException _) {
        // The event loop is stalled, so the previous snapshot stays.
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
      } catch (ExecutionException e) {
        throw new CompletionException(e.getCause());
      }
      snapshotNs = System.nanoTime();
    }
    return snapshot;
  }
}
