package dev.pulsecache.bench.process;

import dev.pulsecache.bench.service.PutLog;
import dev.pulsecache.bench.service.TtlCache;
import dev.pulsecache.http.AdminServer;
import dev.pulsecache.launcher.PulseProcess;
import dev.pulsecache.runtime.ServiceNode;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The admin routes of a benchmark process. */
public final class BenchRoutes {
  /** GET: the {@link Metric}s by field name, which cost much less than a scrape of all metrics. */
  public static final String SAMPLE = "/bench/sample";

  /** POST an encoded key to a store replica: a page of the changed rows after that key. */
  public static final String ROWS = "/bench/rows";

  /** POST to a store replica: the number of the workload's {@code stored_rows} that it has. */
  public static final String COUNT_ROWS = "/bench/count-rows";

  /** POST a {@link RowRoutes.RowRange} to a service instance: stores the rows' initial values. */
  public static final String LOAD_ROWS = "/bench/load-rows";

  /** POST to a service instance: removes and returns a page of its {@link PutLog}. */
  public static final String PUTS = "/bench/puts";

  /** POST to a service instance: drops every cached result. */
  public static final String CLEAR_CACHE = "/bench/clear-cache";

  /** POST a {@link FaultEffect}: sets the effect of the fault with the parameter {@code id}. */
  public static final String FAULT = "/bench/fault";

  private BenchRoutes() {}

  static void addRoutes(
      PulseProcess process, @Nullable TtlCache ttlCache, @Nullable ActiveFaults faults) {
    AdminServer server = process.getAdminServer();
    server.addQuery(SAMPLE, new SampleHandler(process.getMeterRegistry(), ttlCache));
    process
        .findStoreNode()
        .ifPresent(
            node -> {
              server.addAction(
                  ROWS,
                  request -> RowRoutes.listChangedRows(node, request.decodeBody(byte[].class)));
              server.addAction(COUNT_ROWS, _ -> RowRoutes.countLoadedRows(node));
            });
    process
        .findServiceNode()
        .ifPresent(
            node -> {
              server.addAction(CLEAR_CACHE, _ -> clearCache(node, ttlCache));
              server.addAction(
                  LOAD_ROWS,
                  request ->
                      RowRoutes.loadRows(node, request.decodeBody(RowRoutes.RowRange.class)));
            });
    server.addAction(PUTS, _ -> PutLog.INSTANCE.removePage());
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
}
