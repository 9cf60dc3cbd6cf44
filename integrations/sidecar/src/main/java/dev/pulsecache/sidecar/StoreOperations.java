package dev.pulsecache.sidecar;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.pulsecache.api.Batch;
import dev.pulsecache.api.CallFuture;
import dev.pulsecache.api.Codec;
import dev.pulsecache.api.Key;
import dev.pulsecache.api.Page;
import dev.pulsecache.api.Row;
import dev.pulsecache.api.Scan;
import dev.pulsecache.api.StoreReader;
import dev.pulsecache.api.Table;
import dev.pulsecache.bridge.Messages;
import dev.pulsecache.bridge.RequestContexts.RequestContext;
import dev.pulsecache.config.HeapShare;
import dev.pulsecache.http.server.HttpExchange;
import dev.pulsecache.http.server.ProblemException;
import dev.pulsecache.http.server.RequestTarget;
import dev.pulsecache.runtime.integration.ClientJson;
import dev.pulsecache.sidecar.api.HttpMessage;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.cfg.JsonNodeFeature;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.util.RawValue;

/** The store's operations as HTTP requests. Keys are JSON arrays, and values are JSON. */
record StoreOperations(Map<String, Integer> partitionPartCounts) {
  /** Keeps decimal numbers exact. */
  static final JsonMapper MAPPER =
      ClientJson.createMapperBuilder().enable(JsonNodeFeature.USE_BIG_DECIMAL_FOR_FLOATS).build();

  private static final byte[] ABSENT_VALUE = "null".getBytes(UTF_8);

  private static final String DEFAULT_VERSION = "1";
  private static final Set<String> WRITE_PARAMETERS = Set.of("key", "version");
  private static final Set<String> PAGE_PARAMETERS =
      Set.of("limit", "cursor", "start", "end", "order");

  /** No handler run accounts for the memory of these scans, so few run at once. */
  private static final Semaphore DETACHED_SCAN_PERMITS =
      new Semaphore(
          Math.clamp(HeapShare.DETACHED_SCANS.getBytes() >> 27, 1, 1024), /* fair= */ true);

  private record JsonRow(List<Object> key, RawValue value) {}

  private record JsonPage(
      List<JsonRow> rows, @JsonProperty("next_cursor") @Nullable String nextCursor) {}

  CompletableFuture<HttpMessage> startOperation(
      RequestContext context, HttpExchange exchange, RequestTarget target) {
    String table =
        target.path().equals("/store") ? "" : target.path().substring("/store/".length());
    CompletableFuture<byte[]> json =
        switch (exchange.getRequest().method().name()) {
          case "GET", "HEAD" ->
              target.parameters().containsKey("prefix")
                  ? scanRows(context, table, target)
                  : getValue(context, parseKey(table, target, "key"));
          case "PUT" ->
              commitBatch(
                  context,
                  new Batch()
                      .put(
                          parseWrittenKey(table, target),
                          encodeValue(MAPPER.readTree(exchange.getRequestBody()))));
          case "DELETE" -> commitBatch(context, new Batch().delete(parseWrittenKey(table, target)));
          case "POST" ->
              commitBatch(context, parseBatch(MAPPER.readTree(exchange.getRequestBody())));
          default ->
              throw new ProblemException(405, "The method is not a store operation")
                  .withHeader("Allow", "GET, PUT, DELETE, POST");
        };
    return json.thenApply(Messages::createJsonResponse);
  }

  private static CompletableFuture<byte[]> getValue(RequestContext context, Key<byte[]> key) {
    return context
        .adaptCall(context.handlerContext.getStore().getAsync(key))
        .thenApply(value -> value.orElse(ABSENT_VALUE));
  }

  private CompletableFuture<byte[]> scanRows(
      RequestContext context, String table, RequestTarget target) {
    StoreReader store = context.handlerContext.getStore();
    Supplier<byte[]> scan =
        () ->
            MAPPER.writeValueAsBytes(
                Collections.disjoint(PAGE_PARAMETERS, target.parameters().keySet())
                    ? convertRows(store.scan(parseKey(table, target, "prefix")))
                    : convertPage(store.scanPage(parseScan(table, target))));
    // A scan may consist of one call per shard, so a thread waits for it.
    return CompletableFuture.supplyAsync(
        context.isDetached() ? () -> runDetachedScan(scan) : scan, Thread::startVirtualThread);
  }

  private static byte[] runDetachedScan(Supplier<byte[]> scan) {
    DETACHED_SCAN_PERMITS.acquireUninterruptibly(); // Each holder has a deadline.
    try {
      return scan.get();
    } finally {
      DETACHED_SCAN_PERMITS.release();
    }
  }

  private Scan<byte[]> parseScan(String table, RequestTarget target) {
    String limit = getParameter(target, "limit", "");
    String order = getParameter(target, "order", "asc");
    if (!limit.matches("\\d{1,9}") || !order.matches("asc|desc")) {
      throw new IllegalArgumentException(
          "A page needs an integer limit (found \"%s\") and an order of asc or desc (found \"%s\")"
              .formatted(limit, order));
    }
    target
        .parameters()
        .forEach(
            (name, values) -> {
              if (values.size() != 1
                  || !(name.equals("prefix") || PAGE_PARAMETERS.contains(name))) {
                throw new IllegalArgumentException(
                    "The query parameter " + name + " of a page is unknown or repeated");
              }
            });
    return new Scan<>(
        requireNonNull(findKey(table, target, "prefix")),
        Integer.parseInt(limit),
        findKey(table, target, "start"),
        findKey(table, target, "end"),
        getParameter(target, "cursor", ""),
        order.equals("desc"));
  }

  private @Nullable Key<byte[]> findKey(String table, RequestTarget target, String name) {
    return target.parameters().containsKey(name)
        ? createKey(table, MAPPER.readTree(getParameter(target, name, "")))
        : null;
  }

  private static String getParameter(RequestTarget target, String name, String defaultValue) {
    return target.parameters().getOrDefault(name, List.of(defaultValue)).getFirst();
  }

  private static JsonPage convertPage(Page<byte[]> page) {
    return new JsonPage(convertRows(page.rows()), page.nextCursor());
  }

  private static List<JsonRow> convertRows(List<Row<byte[]>> rows) {
    return rows.stream()
        .map(row -> new JsonRow(row.key().getParts(), convertValue(row.value())))
        .toList();
  }

  /** Checks the syntax without building a tree, which is many times larger than its text. */
  private static RawValue convertValue(byte[] json) {
    try (JsonParser parser = MAPPER.createParser(json)) {
      boolean isEmpty = parser.nextToken() == null;
      parser.skipChildren();
      if (isEmpty || parser.nextToken() != null) {
        throw new IllegalArgumentException("A row of the table is not one JSON value");
      }
    }
    return new RawValue(new String(json, UTF_8));
  }

  private static CompletableFuture<byte[]> commitBatch(RequestContext context, Batch batch) {
    context.checkWritable();
    CallFuture<Boolean> commit = context.handlerContext.getStore().commitAsync(batch);
    // A commit may take several calls, or be queued behind one that does, so a thread waits for it.
    return CompletableFuture.supplyAsync(commit::join, Thread::startVirtualThread)
        .thenApply(committed -> MAPPER.writeValueAsBytes(Map.of("committed", committed)));
  }

  private Batch parseBatch(JsonNode operations) {
    if (!operations.isArray()) {
      throw new IllegalArgumentException("A batch must be a JSON array of operations");
    }
    var batch = new Batch();
    Map<Key<byte[]>, JsonNode> writtenValues = new HashMap<>();
    for (JsonNode operation : operations) {
      String table = operation.required("table").asString();
      JsonNode version = operation.get("version");
      Key<byte[]> key =
          createKey(
              table,
              operation.required("key"),
              Codec.bytes(),
              parseVersion(version == null ? DEFAULT_VERSION : version.toString()));
      JsonNode value = operation.path("value");
      String name = operation.required("op").asString();
      switch (name) {
        case "put" -> {
          batch.put(key, encodeValue(value));
          writtenValues.put(key, value);
        }
        case "delete" -> batch.delete(key);
        case "expect" -> {
          JsonNode written = writtenValues.get(key);
          if (value.isNull()) {
            batch.expect(key, null);
          } else if (written != null && JsonValueCodec.areEqual(written, value)) {
            batch.expect(key, encodeValue(written)); // Within a batch, the store compares bytes.
          } else {
            batch.expect(
                createKey(table, operation.get("key"), JsonValueCodec.INSTANCE, 1),
                operation.required("value"));
          }
        }
        default ->
            throw new IllegalArgumentException("op must be put, delete or expect, not " + name);
      }
    }
    return batch;
  }

  private static byte[] encodeValue(JsonNode value) {
    if (value.isNull() || value.isMissingNode()) {
      throw new IllegalArgumentException("A value must be JSON other than null");
    }
    return MAPPER.writeValueAsBytes(value);
  }

  private Key<byte[]> parseKey(String table, RequestTarget target, String parameter) {
    List<String> values = target.parameters().getOrDefault(parameter, List.of());
    if (values.size() != 1 || target.parameters().size() != 1) {
      throw new IllegalArgumentException(
          "Expected only the query parameter " + parameter + ", once");
    }
    return createKey(table, MAPPER.readTree(values.getFirst()));
  }

  private Key<byte[]> parseWrittenKey(String table, RequestTarget target) {
    Map<String, List<String>> parameters = target.parameters();
    if (!parameters.containsKey("key")
        || !WRITE_PARAMETERS.containsAll(parameters.keySet())
        || parameters.values().stream().anyMatch(values -> values.size() != 1)) {
      throw new IllegalArgumentException(
          "Expected only the query parameter key and optionally version, each once");
    }
    return createKey(
        table,
        MAPPER.readTree(getParameter(target, "key", "")),
        Codec.bytes(),
        parseVersion(getParameter(target, "version", DEFAULT_VERSION)));
  }

  private static int parseVersion(String text) {
    if (!text.matches("[1-9]\\d{0,8}")) {
      throw new IllegalArgumentException(
          "The version of a row must be an integer from 1 to 999999999, not " + text);
    }
    return Integer.parseInt(text);
  }

  private Key<byte[]> createKey(String tableName, JsonNode parts) {
    return createKey(tableName, parts, Codec.bytes(), 1);
  }

  private <V> Key<V> createKey(String tableName, JsonNode parts, Codec<V> codec, int version) {
    if (tableName.startsWith("pulse.")) {
      throw new IllegalArgumentException("The table name " + tableName + " is reserved");
    }
    if (!parts.isArray()
        || !parts.valueStream().allMatch(part -> part.isString() || part.isIntegralNumber())) {
      throw new IllegalArgumentException(
          "A key must be a JSON array of strings and integers, not " + parts);
    }
    Table<V> table = Table.of(tableName, codec).withVersion(version);
    Integer partCount = partitionPartCounts.get(tableName);
    return (partCount == null ? table : table.withPartitionParts(partCount))
        .getKey(
            parts
                .valueStream()
                .<Object>map(part -> part.isString() ? part.asString() : part.longValue())
                .toArray());
  }
}
