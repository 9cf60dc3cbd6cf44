package dev.pulsecache.bench.service;

import dev.pulsecache.api.CallFuture;
import dev.pulsecache.api.Key;
import dev.pulsecache.api.StoreWriter;
import dev.pulsecache.checker.history.Event;
import dev.pulsecache.checker.history.RowId;
import dev.pulsecache.workload.EndpointSpec;
import dev.pulsecache.workload.Step;
import dev.pulsecache.workload.TableSpec;
import dev.pulsecache.workload.Workload;
import dev.pulsecache.workload.expression.Expression;
import dev.pulsecache.workload.expression.IntegerValue;
import dev.pulsecache.workload.expression.ListValue;
import dev.pulsecache.workload.expression.Value;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The API's endpoints, tables and update functions for one workload. Immutable. */
public final class WorkloadSchema {
  private final Workload workload;
  private final List<WorkloadTable<?>> tables;
  private final List<byte[]> keyPrefixes;
  private final List<WorkloadEndpoint<?, ?>> endpoints;
  private final Map<String, TableSpec> routingTablesByService = new HashMap<>();
  private final IdentityHashMap<Step.Put, PutFunction<?, ?, ?>> putFunctions =
      new IdentityHashMap<>();

  /** Creates a schema for keys and routing, which are the same with every codec. */
  public WorkloadSchema(Workload workload) {
    this(workload, WorkloadCodec.PADDING);
  }

  public WorkloadSchema(Workload workload, WorkloadCodec codec) {
    this.workload = workload;
    String entryService = workload.getEntryService().name();
    WorkloadFormats formats =
        codec == WorkloadCodec.DEFAULT ? new RecordFormats(workload) : new PaddedFormats();
    tables =
        workload.tables().stream()
            .<WorkloadTable<?>>map(
                spec -> new WorkloadTable<>(spec.name(), formats.createRowFormat(spec)))
            .toList();
    workload.endpoints().stream()
        .collect(Collectors.groupingBy(EndpointSpec::service))
        .forEach(
            (service, specs) ->
                findRoutingTable(specs)
                    .ifPresent(table -> routingTablesByService.put(service, table)));
    keyPrefixes = tables.stream().map(table -> table.getKey(ListValue.EMPTY).toBytes()).toList();
    endpoints =
        workload.endpoints().stream()
            .<WorkloadEndpoint<?, ?>>map(
                spec -> createEndpoint(spec, formats, spec.service().equals(entryService)))
            .toList();
    for (EndpointSpec endpoint : workload.endpoints()) {
      List<Step> steps = endpoint.steps().stream().flatMap(Step::streamSteps).toList();
      for (int index = 0; index < steps.size(); index++) {
        if (steps.get(index).action() instanceof Step.Put put) {
          String name = endpoint.getName() + "." + index;
          putFunctions.put(
              put,
              new PutFunction<>(
                  name,
                  put,
                  endpoint.slotCount(),
                  getTable(put.table()),
                  formats.createPutArgumentFormat(),
                  formats.createPutChangeFormat()));
        }
      }
    }
  }

  public int getShardIndex(TableSpec table, ListValue key, int shardCount) {
    return Math.floorMod(getTable(table).getKey(key).getPartitionHash(), shardCount);
  }

  public Workload getWorkload() {
    return workload;
  }

  /** Stores the initial value of a row, at version 0. */
  public CallFuture<?> putInitialRow(StoreWriter store, TableSpec table, ListValue key) {
    return getTable(table).putRow(store, key, new StoredRow(0, table.computeInitialValue(key)));
  }

  /** Decodes a row as the store holds it. */
  public Event.FinalRow decodeRow(byte[] key, byte[] value) {
    for (int index = 0; index < tables.size(); index++) {
      byte[] prefix = keyPrefixes.get(index);
      if (Arrays.equals(key, 0, Math.min(key.length, prefix.length), prefix, 0, prefix.length)) {
        StoredRow row = tables.get(index).decodeRow(value);
        return new Event.FinalRow(
            new RowId(index, decodeKey(Key.decode(tables.get(index).table, key))),
            row.version(),
            row.value());
      }
    }
    throw new IllegalArgumentException(
        "key " + Arrays.toString(key) + " is in no table of the workload");
  }

  public WorkloadEndpoint<?, ?> getEndpoint(EndpointSpec spec) {
    return endpoints.get(spec.index());
  }

  WorkloadTable<?> getTable(TableSpec spec) {
    return tables.get(spec.index());
  }

  PutFunction<?, ?, ?> getPutFunction(Step.Put put) {
    return Objects.requireNonNull(putFunctions.get(put));
  }

  Collection<PutFunction<?, ?, ?>> getPutFunctions() {
    return putFunctions.values();
  }

  static ListValue decodeKey(Key<?> key) {
    List<Object> parts = key.getParts();
    var values = new Value[parts.size()];
    Arrays.setAll(
        values,
        index ->
            parts.get(index) instanceof Long integer
                ? Value.of(integer)
                : ValueJson.parse((String) parts.get(index)));
    return ListValue.of(values);
  }

  private WorkloadEndpoint<?, ?> createEndpoint(
      EndpointSpec spec, WorkloadFormats formats, boolean isEntry) {
    TableSpec routingTable = routingTablesByService.get(spec.service());
    return new WorkloadEndpoint<>(
        spec,
        formats.createRequestFormat(spec, isEntry),
        formats.createResponseFormat(spec, isEntry),
        arguments -> getRoutingKey(routingTable, arguments));
  }

  /** Returns a table whose whole key is the first argument of one of a service's read endpoints. */
  private static Optional<TableSpec> findRoutingTable(List<EndpointSpec> specs) {
    return specs.stream()
        .filter(spec -> !spec.isWrite() && !spec.argumentNames().isEmpty())
        .flatMap(spec -> spec.steps().stream())
        .flatMap(Step::streamSteps)
        .flatMap(
            step ->
                step.action() instanceof Step.Get get
                        && get.key().size() == 1
                        && get.key().getFirst() instanceof Expression.Variable part
                        && part.slot() == 0
                    ? Stream.of(get.table())
                    : Stream.empty())
        .findFirst();
  }

  private Object getRoutingKey(@Nullable TableSpec routingTable, ListValue arguments) {
    Value first = arguments.size() == 0 ? Value.ZERO : arguments.get(0);
    if (routingTable != null) {
      return getTable(routingTable).getKey(ListValue.of(first));
    }
    return first instanceof IntegerValue(long integer) ? integer : first;
  }
}
