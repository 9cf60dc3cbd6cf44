package dev.pulsecache.bench.service;

import dev.pulsecache.api.Application;
import dev.pulsecache.api.Handler;
import dev.pulsecache.api.ReadContext;
import dev.pulsecache.api.ReadEndpoint;
import dev.pulsecache.api.Registry;
import dev.pulsecache.api.WriteEndpoint;
import dev.pulsecache.workload.EndpointSpec;
import dev.pulsecache.workload.Overrides;
import dev.pulsecache.workload.TableSpec;
import dev.pulsecache.workload.Workload;
import dev.pulsecache.workload.WorkloadFile;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The application whose services, tables and handlers a workload file describes. */
public final class WorkloadApplication implements Application {
  private static volatile @Nullable TtlCache ttlCache;
  private static volatile @Nullable WorkloadSchema registeredSchema;

  /** The {@code application.settings} of the cluster file. */
  public record Settings(String workloadFile, double scale, WorkloadCodec codec) {}

  /** Returns the {@code application} section of a cluster file that runs {@code workloadFile}. */
  public static Map<String, Object> createConfigSection(
      Path workloadFile, double scale, WorkloadCodec codec) {
    return Map.of(
        "class", WorkloadApplication.class.getName(),
        "settings",
            Map.of(
                "workload_file",
                workloadFile.toString(),
                "scale",
                Double.toString(scale),
                "codec",
                codec.name()));
  }

  /** Makes the handlers that this process registers later read through {@code cache}. */
  public static void setTtlCache(TtlCache cache) {
    ttlCache = cache;
  }

  /** Returns the schema of the workload that this process runs. */
  public static WorkloadSchema getRegisteredSchema() {
    return Objects.requireNonNull(registeredSchema);
  }

  @Override
  public void register(Registry registry) {
    Settings settings = registry.getSettings(Settings.class);
    Workload workload =
        WorkloadFile.read(
                List.of(Path.of(settings.workloadFile())), Overrides.ofScale(settings.scale()))
            .workload();
    var schema = new WorkloadSchema(workload, settings.codec());
    registeredSchema = schema;
    registerWorkload(registry, workload, schema, HandlerEnvironment.SYSTEM);
  }

  /** Registers the tables and handlers of {@code workload}, whose schema is {@code schema}. */
  public static void registerWorkload(
      Registry registry, Workload workload, WorkloadSchema schema, HandlerEnvironment environment) {
    for (TableSpec table : workload.tables()) {
      registerTable(registry, table, schema.getTable(table));
    }
    schema.getPutFunctions().forEach(put -> registry.addUpdateFunction(put.function));
    registerEndpoints(registry, schema, new BuiltinRowStore(schema, ttlCache), environment);
  }

  static void registerEndpoints(
      Registry registry, WorkloadSchema schema, RowStore rows, HandlerEnvironment environment) {
    TrustedCalls.declareTrustedCalls(registry);
    for (EndpointSpec spec : schema.getWorkload().endpoints()) {
      registerEndpoint(registry, schema, rows, schema.getEndpoint(spec), environment);
    }
  }

  private static <V> void registerTable(Registry registry, TableSpec spec, WorkloadTable<V> table) {
    registry.addInitialValues(
        table.table,
        key ->
            table.rowFormat.createMessage(
                new StoredRow(0, spec.computeInitialValue(WorkloadSchema.decodeKey(key)))));
  }

  private static <Q, R> void registerEndpoint(
      Registry registry,
      WorkloadSchema schema,
      RowStore rows,
      WorkloadEndpoint<Q, R> endpoint,
      HandlerEnvironment environment) {
    switch (endpoint.endpoint) {
      case ReadEndpoint<Q, R> read ->
          registry.addRead(read, createHandler(schema, rows, endpoint, environment));
      case WriteEndpoint<Q, R> write ->
          registry.addWrite(write, createHandler(schema, rows, endpoint, environment));
    }
  }

  private static <C extends ReadContext, Q, R> Handler<C, Q, R> createHandler(
      WorkloadSchema schema,
      RowStore rows,
      WorkloadEndpoint<Q, R> endpoint,
      HandlerEnvironment environment) {
    TtlCache cache = ttlCache;
    return (context, request) ->
        new Interpreter(schema, rows, endpoint.spec, context, environment, cache)
            .runHandler(endpoint, request);
  }
}
