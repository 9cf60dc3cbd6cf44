package dev.pulsecache.bench.process;

import com.sun.management.OperatingSystemMXBean;
import dev.pulsecache.http.AdminHandler;
import dev.pulsecache.http.AdminServer;
import dev.pulsecache.launcher.PulseProcess;
import dev.pulsecache.runtime.ServiceNode;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import java.lang.management.ManagementFactory;
import java.util.Collection;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The admin routes of a benchmark process. */
public final class BenchRoutes {
  /** GET: a {@link ProcessSample}, which costs much less than a scrape of all metrics. */
  public static final String SAMPLE = "/bench/sample";

  /** POST an encoded key to a store replica: a page of the rows after that key. */
  public static final String ROWS = "/bench/rows";

  /** POST to a service instance: drops every cached result. */
  public static final String CLEAR_CACHE = "/bench/clear-cache";

  /** POST a {@link FaultEffect}: sets the effect of the fault with the parameter {@code id}. */
  public static final String FAULT = "/bench/fault";

  private static final int ROWS_PER_PAGE = 2000;

  private BenchRoutes() {}

  static void addRoutes(
      PulseProcess process, @Nullable TtlCache ttlCache, @Nullable ActiveFaults faults) {
    AdminServer server = process.getAdminServer();
    if (ttlCache != null) {
      process.findServiceNode().ifPresent(node -> node.setReadInterceptor(ttlCache));
    }
    server.addQuery(SAMPLE, createSampleHandler(process.getMeterRegistry(), ttlCache));
    process
        .findStoreNode()
        .ifPresent(
            node ->
                server.addAction(
                    ROWS,
                    request ->
                        node.listRows(request.decodeBody(byte[].class), ROWS_PER_PAGE).join()));
    process
        .findServiceNode()
        .ifPresent(node -> server.addAction(CLEAR_CACHE, _ -> clearCache(node, ttlCache)));
    if (faults != null) {
      server.addAction(
          FAULT,
          request ->
              faults.setEffect(request.getParameter("id"), request.decodeBody(FaultEffect.class)));
    }
  }

  private static Object clearCache(ServiceNode node, @Nullable TtlCache ttlCache) {
    if (ttlCache != null) {
      ttlCache.clear();
    }
    node.clearCache(_ -> true).join();
    return Map.of();
  }

  private static AdminHandler createSampleHandler(
      MeterRegistry registry, @Nullable TtlCache ttlCache) {
    long pid = ProcessHandle.current().pid();
    var system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    LongSupplier handlerRuns = sumMeters(registry, "pulse.handler.runs");
    LongSupplier revokedResults = sumMeters(registry, "pulse.revoked.results");
    LongSupplier resultBytes =
        ttlCache == null ? sumMeters(registry, "pulse.result.bytes") : ttlCache::getUsedBytes;
    LongSupplier dependencyBytes = sumMeters(registry, "pulse.dependency.bytes");
    LongSupplier dependencyEdges = sumMeters(registry, "pulse.dependency.edges");
    return _ ->
        new ProcessSample(
            pid,
            system.getProcessCpuTime(),
            handlerRuns.getAsLong(),
            revokedResults.getAsLong(),
            resultBytes.getAsLong(),
            dependencyBytes.getAsLong(),
            dependencyEdges.getAsLong());
  }

  private static LongSupplier sumMeters(MeterRegistry registry, String name) {
    Collection<Meter> meters = registry.find(name).meters();
    return () ->
        meters.stream()
            .mapToLong(meter -> (long) meter.measure().iterator().next().getValue())
            .sum();
  }
}
