package dev.pulsecache.workload;

import dev.pulsecache.config.yaml.YamlNode;
import dev.pulsecache.workload.expression.Expression;
import dev.pulsecache.workload.expression.Scope;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** Decodes the top level of a workload file and applies scaling. */
final class WorkloadDecoder {
  private static final long MAX_STORED_ROW_COUNT = 10_000_000_000L;

  private final YamlNode root;
  private final Overrides overrides;
  private final double scale;
  private final Map<String, Long> params = new LinkedHashMap<>();
  private final Map<String, Workload.Service> services = new LinkedHashMap<>();
  private final Map<String, TableSpec> tables = new LinkedHashMap<>();

  WorkloadDecoder(YamlNode root, Overrides overrides) {
    this.root = root;
    this.overrides = overrides;
    double defaultScale = root.get("default_scale").orDefault(1).asDouble(1e-9, 1e6);
    scale = Objects.requireNonNullElse(overrides.scale(), defaultScale);
  }

  Workload decodeWorkload() {
    int fileDurationS = root.get("duration_s").asInt(1, Workload.MAX_DURATION_S);
    int fileWarmupS = root.get("warmup_s").orDefault(0).asInt(0, Workload.MAX_DURATION_S);
    if (fileWarmupS >= fileDurationS && root.get("duration_s").isValid()) {
      root.get("warmup_s").reportError("expected less than duration_s, which is " + fileDurationS);
    }
    int durationS = Objects.requireNonNullElse(overrides.durationS(), fileDurationS);
    // A run shortened to within the file's warm-up keeps the warm-up's share of the duration.
    int defaultWarmupS =
        fileWarmupS < durationS
            ? fileWarmupS
            : (int) ((long) fileWarmupS * durationS / fileDurationS);
    decodeParams();
    decodeServices();
    root.get("tables").asMap().forEach(this::decodeTable);
    Map<String, EndpointSpec> endpoints =
        new EndpointDecoder(root.get("endpoints").require(), params, services.keySet(), tables)
            .decodeEndpoints();
    List<StreamSpec> streams =
        new TrafficDecoder(root.get("distributions"), params, services, endpoints)
            .decodeStreams(root.get("streams")).stream().map(this::scaleStream).toList();
    YamlNode deployment = root.get("deployment");
    YamlNode client = root.get("client");
    return new Workload(
        root.get("name").asString(),
        root.get("description").orDefault("").asString().strip(),
        root.get("seed").orDefault(0).asLong(Long.MIN_VALUE, Long.MAX_VALUE),
        durationS,
        Objects.requireNonNullElse(overrides.warmupS(), defaultWarmupS),
        scale,
        Collections.unmodifiableMap(params),
        decodeMebibytes(deployment.get("result_mib_per_instance").orDefault(256)),
        decodeMebibytes(deployment.get("dependency_mib_per_instance").orDefault(128)),
        new Workload.Client(
            Fields.decodeMilliseconds(client.get("timeout_ms").orDefault(5000), 1),
            client.get("read_retries").orDefault(0).asInt(0, 1000),
            Fields.decodeMilliseconds(client.get("retry_after_ms").orDefault(0), 0)),
        List.copyOf(services.values()),
        List.copyOf(tables.values()),
        List.copyOf(endpoints.values()),
        streams,
        root.get("faults").asList(new FaultDecoder(params, services, tables)::decodeFault),
        root.get("objectives").asList(node -> decodeObjective(node, streams, endpoints)));
  }

  private void decodeParams() {
    root.get("params")
        .asMap()
        .forEach(
            (name, node) ->
                params.put(
                    Fields.checkVariableName(node, name),
                    node.asLong(Long.MIN_VALUE, Long.MAX_VALUE)));
    Map<String, Long> unscaled = Map.copyOf(params);
    for (YamlNode node : root.get("scaled_params").asList()) {
      Long value = Fields.resolveReference(node, "parameter", unscaled);
      if (value != null) {
        params.put(node.asString(), Math.max(1, applyScale(BigDecimal.valueOf(value))));
      }
    }
  }

  private void decodeServices() {
    YamlNode section = root.get("services").require();
    section
        .asMap()
        .forEach(
            (name, node) -> {
              if (!name.matches("[A-Za-z][\\w-]*")) {
                node.reportError(
                    "expected a name of letters, digits, _ and - that starts with a letter");
              }
              int count = node.get("instances").asInt(1, 100_000);
              if (scale < 1) {
                count =
                    (int)
                        Math.max(
                            overrides.minInstanceCount(), applyScale(BigDecimal.valueOf(count)));
              }
              services.put(
                  name,
                  new Workload.Service(
                      name,
                      Math.max(count, overrides.zoneCount()),
                      node.get("entry").orDefault(false).asBoolean()));
            });
    long entryCount = services.values().stream().filter(Workload.Service::isEntry).count();
    if (entryCount != 1) {
      section.reportError("expected one service with entry: true, found " + entryCount);
    }
  }

  private void decodeTable(String name, YamlNode node) {
    if (!name.matches("[\\w.-]{1,100}")) {
      node.reportError("expected a name of at most 100 letters, digits, _, . and -");
    }
    var scope = new Scope(params);
    Fields.resolveReference(node.get("service"), "service", services);
    List<String> keyNames = Fields.declareVariables(node.get("key"), scope);
    Expression init = Fields.decodeDeterministicExpression(node.get("init").orDefault(0), scope);
    int valueBytes = node.get("value_bytes").orDefault(0).asInt(0, Fields.MAX_PADDED_BYTES);
    String service = node.get("service").asString();
    tables.put(
        name,
        new TableSpec(
            tables.size(),
            name,
            service,
            keyNames,
            init,
            scope.getSlotCount(),
            valueBytes,
            decodeStoredKeys(root.get("stored_rows").get(name), keyNames)));
  }

  private KeySpace decodeStoredKeys(YamlNode node, List<String> keyNames) {
    if (!node.isPresent()) {
      return KeySpace.EMPTY;
    }
    List<Long> sizes = node.asList(size -> Fields.decodeInteger(size, params, 1));
    double rowCount = sizes.stream().mapToDouble(size -> size).reduce(1, (a, b) -> a * b);
    if (sizes.size() != keyNames.size()) {
      node.reportError(
          "expected %d size(s) for %s, found %d"
              .formatted(keyNames.size(), keyNames, sizes.size()));
    } else if (rowCount > MAX_STORED_ROW_COUNT) {
      node.reportError(
          "expected at most %d rows, found the sizes %s".formatted(MAX_STORED_ROW_COUNT, sizes));
    }
    return new KeySpace(sizes);
  }

  private StreamSpec scaleStream(StreamSpec stream) {
    if (!stream.isScaled()) {
      return stream;
    }
    List<StreamSpec.RatePoint> points = new ArrayList<>();
    for (StreamSpec.RatePoint point : stream.rate()) {
      double rate = (double) applyScale(BigDecimal.valueOf(point.arrivalsPerSecond()));
      points.add(new StreamSpec.RatePoint(point.timeS(), rate * overrides.rateFactor()));
    }
    return stream.withRate(List.copyOf(points));
  }

  /** Decimal arithmetic, so that a product such as 0.01 * 250 is exactly a half. */
  private long applyScale(BigDecimal value) {
    return value.multiply(BigDecimal.valueOf(scale)).setScale(0, RoundingMode.HALF_UP).longValue();
  }

  private static long decodeMebibytes(YamlNode node) {
    return Math.round(node.asDouble(0, 1 << 20) * (1 << 20));
  }

  private static Objective decodeObjective(
      YamlNode node, List<StreamSpec> streams, Map<String, EndpointSpec> endpoints) {
    int streamIndex =
        streams.stream().map(StreamSpec::name).toList().indexOf(node.get("stream").asString());
    if (streamIndex < 0) {
      node.get("stream").reportError("unknown stream");
    }
    List<Integer> window =
        node.get("window_s").require().asList(bound -> bound.asInt(0, Workload.MAX_DURATION_S));
    if (window.size() != 2 || window.get(0) >= window.get(1)) {
      node.get("window_s").reportError("expected [start, end] with start < end, found " + window);
      window = List.of(0, 1);
    }
    List<EndpointSpec> selected = new ArrayList<>();
    for (YamlNode name : node.get("only").asList()) {
      Optional.ofNullable(Fields.resolveReference(name, "endpoint", endpoints))
          .ifPresent(selected::add);
    }
    Map<Objective.Metric, Double> limits = new EnumMap<>(Objective.Metric.class);
    for (Objective.Metric metric : Objective.Metric.values()) {
      YamlNode limit = node.get(metric.getFieldName());
      if (limit.isPresent()) {
        limits.put(metric, limit.asDouble(0, 1e12));
      }
    }
    return new Objective(
        streamIndex,
        window.get(0),
        window.get(1),
        List.copyOf(selected),
        Collections.unmodifiableMap(limits));
  }
}
